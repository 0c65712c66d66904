package kafka

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// All inboxes together hold about allInboxBytes, each within the other two bounds, and one more fetch.
	allInboxBytes, leastInboxBytes, mostInboxBytes = 256 << 20, 256 << 10, 8 << 20
	// recordBytes is about what a record takes besides its key and value.
	recordBytes = 200
	// fetchWait is also how long a partition that was paused may wait for its next fetch.
	fetchWait = 100 * time.Millisecond
)

// A fetcher reads partitions into their inboxes, over one set of connections.
//
// Offsets have holes, so a partition can't tell whether a record follows the last one. It relies on getting none
// from before it opened its inbox. That holds because one goroutine both polls and changes what is consumed.
type fetcher struct {
	kafka *kgo.Client
	topic string

	mu        sync.Mutex
	wanted    map[int32]*inbox
	interrupt context.CancelFunc
}

func newFetcher(connection []kgo.Opt, topic string) (*fetcher, error) {
	kafka, err := kgo.NewClient(append([]kgo.Opt{
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(), // a transaction's end has an offset too
		kgo.ConsumeResetOffset(kgo.NoResetOffset()), kgo.FetchMaxWait(fetchWait),
	}, connection...)...)
	return &fetcher{kafka: kafka, topic: topic, wanted: map[int32]*inbox{}, interrupt: func() {}}, err
}

// open starts reading a partition. Its last inbox must have been closed.
func (f *fetcher) open(partition int32, from kgo.Offset) *inbox {
	in := &inbox{fetcher: f, partition: partition, from: from, arrived: make(chan struct{}, 1), full: make(chan struct{}, 1)}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.wanted[partition] = in
	f.interrupt()
	return in
}

func (f *fetcher) run(ctx context.Context, log *slog.Logger) {
	for active := map[int32]*inbox(nil); ctx.Err() == nil; {
		unchanged, interrupt := context.WithCancel(ctx)
		f.mu.Lock()
		wanted := maps.Clone(f.wanted)
		f.interrupt = interrupt
		f.mu.Unlock()
		f.consume(active, wanted)
		active = wanted
		limit := min(max(allInboxBytes/max(len(active), 1), leastInboxBytes), mostInboxBytes)
		for unchanged.Err() == nil {
			for _, fetch := range f.kafka.PollFetches(unchanged) {
				for _, topic := range fetch.Topics {
					for _, p := range topic.Partitions {
						if in := active[p.Partition]; in != nil && topic.Topic == f.topic {
							in.put(p, topic.TopicID, limit)
						} else if p.Err != nil && !errors.Is(p.Err, context.Canceled) {
							log.Warn("trouble with fetching", "error", p.Err)
						}
					}
				}
			}
		}
	}
}

func (f *fetcher) consume(active, wanted map[int32]*inbox) {
	var removed []int32
	for partition, in := range active {
		if wanted[partition] != in {
			removed = append(removed, partition)
		}
	}
	if len(removed) > 0 {
		f.kafka.RemoveConsumePartitions(map[string][]int32{f.topic: removed})
		f.kafka.ResumeFetchPartitions(map[string][]int32{f.topic: removed})
	}
	added := map[int32]kgo.Offset{}
	for partition, in := range wanted {
		if active[partition] != in {
			added[partition] = in.from
		}
	}
	if len(added) > 0 {
		f.kafka.AddConsumePartitions(map[string]map[int32]kgo.Offset{f.topic: added})
	}
}

// An inbox has a partition's records from one offset on. While it is full, the partition is not fetched.
type inbox struct {
	fetcher   *fetcher
	partition int32
	from      kgo.Offset
	// arrived and full each hold a token from when that is so until the next take.
	arrived, full chan struct{}

	mu      sync.Mutex
	waiting delivery
	bytes   int
	paused  bool
}

type delivery struct {
	records []*kgo.Record
	topicID [16]byte
	// end is the offset after the partition's last.
	end int64
	// err follows the records, and nothing follows it.
	err error
}

func (in *inbox) put(p kgo.FetchPartition, topicID [16]byte, limit int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.waiting.err != nil {
		return
	}
	in.waiting = delivery{append(in.waiting.records, p.Records...), topicID, p.HighWatermark, p.Err}
	for _, r := range p.Records {
		in.bytes += recordBytes + len(r.Key) + len(r.Value)
	}
	signal(in.arrived)
	if in.bytes >= limit {
		in.fetcher.kafka.PauseFetchPartitions(map[string][]int32{in.fetcher.topic: {in.partition}})
		in.paused = true
		signal(in.full)
	}
}

func signal(token chan struct{}) {
	select {
	case token <- struct{}{}:
	default:
	}
}

func (in *inbox) take() delivery {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.paused {
		in.fetcher.kafka.ResumeFetchPartitions(map[string][]int32{in.fetcher.topic: {in.partition}})
	}
	for _, token := range [...]chan struct{}{in.arrived, in.full} {
		select {
		case <-token:
		default:
		}
	}
	d := in.waiting
	in.waiting.records, in.bytes, in.paused = nil, 0, false
	return d
}

func (in *inbox) close() {
	f := in.fetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.wanted, in.partition)
	f.interrupt()
}
