package kafka

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// All inboxes together hold about allInboxBytes, each within the other two bounds, and one more fetch.
	allInboxBytes, leastInboxBytes, mostInboxBytes = 256 << 20, 256 << 10, 8 << 20
	// recordBytes is about what a record takes besides its key and value.
	recordBytes = 200
	// A fetch's wait is also how long a partition that was paused may wait for its next, so a longer one lasts only for raisedFor.
	usualFetchWait, longestFetchWait, raisedFor = 100 * time.Millisecond, 10 * time.Second, 5 * time.Minute
)

// A fetcher reads partitions into their inboxes, over one set of connections.
//
// Offsets have holes, so a partition can't tell whether a record follows the last one. It relies on getting none
// from before it opened its inbox. That holds because one goroutine both polls and changes what is consumed.
type fetcher struct {
	connection []kgo.Opt
	topic      string
	// link belongs to that goroutine. breaks counts for all the links that there have been.
	link   *link
	breaks atomic.Uint64

	mu        sync.Mutex
	wanted    map[int32]*inbox
	interrupt context.CancelFunc
	wait      time.Duration
	raised    time.Time
}

func newFetcher(connection []kgo.Opt, topic string) *fetcher {
	return &fetcher{connection: connection, topic: topic, wanted: map[int32]*inbox{}, interrupt: func() {}, wait: usualFetchWait}
}

// waitLonger is for a partition that has got nothing since some moment, although Kafka has messages for it.
// Kafka 3.6 and 3.7 cancel a read from tiered storage once the fetch's wait has passed.
func (f *fetcher) waitLonger(since time.Time) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.raised.Before(since) {
		f.wait, f.raised = min(5*f.wait, longestFetchWait), time.Now()
		f.interrupt()
	}
	return f.wait
}

// open starts reading a partition. Its last inbox must have been closed.
func (f *fetcher) open(partition int32, from kgo.Offset) *inbox {
	in := &inbox{fetcher: f, partition: partition, from: from, breaks: f.breaks.Load(), arrived: make(chan struct{}, 1), full: make(chan struct{}, 1)}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.wanted[partition] = in
	f.interrupt()
	return in
}

func (f *fetcher) run(ctx context.Context, log *slog.Logger) error {
	defer f.unlink()
	for active := map[int32]*inbox(nil); ctx.Err() == nil; {
		unchanged, interrupt := context.WithTimeout(ctx, raisedFor)
		f.mu.Lock()
		wanted := maps.Clone(f.wanted)
		if time.Since(f.raised) >= raisedFor {
			f.wait = usualFetchWait
		}
		wait := f.wait
		f.interrupt = interrupt
		f.mu.Unlock()
		if f.link == nil || f.link.wait != wait {
			next, err := newLink(f.connection, wait, &f.breaks)
			if err != nil {
				return err
			}
			f.unlink()
			f.link, active = next, nil
		}
		f.consume(active, wanted)
		active = wanted
		limit := min(max(allInboxBytes/max(len(active), 1), leastInboxBytes), mostInboxBytes)
		for unchanged.Err() == nil {
			for _, fetch := range f.link.PollFetches(unchanged) {
				for _, topic := range fetch.Topics {
					for _, p := range topic.Partitions {
						if in := active[p.Partition]; in != nil && topic.Topic == f.topic {
							in.put(p, topic.TopicID, limit)
						} else if p.Err != nil && !errors.Is(p.Err, unchanged.Err()) {
							log.Warn("trouble with fetching", "error", p.Err)
						}
					}
				}
			}
		}
	}
	return nil
}

func (f *fetcher) unlink() {
	if f.link != nil {
		f.link.Close()
		f.breaks.Add(1) // which also keeps the inboxes from getting their records again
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
		f.link.RemoveConsumePartitions(map[string][]int32{f.topic: removed})
		f.link.ResumeFetchPartitions(map[string][]int32{f.topic: removed})
	}
	added := map[int32]kgo.Offset{}
	for partition, in := range wanted {
		if active[partition] != in {
			added[partition] = in.from
		}
	}
	if len(added) > 0 {
		f.link.AddConsumePartitions(map[string]map[int32]kgo.Offset{f.topic: added})
	}
}

// An inbox has a partition's records from one offset on. While it is full, the partition is not fetched.
type inbox struct {
	fetcher   *fetcher
	partition int32
	from      kgo.Offset
	// breaks is the fetcher's count from when it was opened.
	breaks uint64
	// arrived and full each hold a token from when that is so until the next take.
	arrived, full chan struct{}

	mu       sync.Mutex
	waiting  delivery
	bytes    int
	pausedOn *link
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
	if in.breaks != in.fetcher.breaks.Load() {
		p.Records, p.Err = nil, cmp.Or(p.Err, errBroken)
	}
	in.waiting = delivery{append(in.waiting.records, p.Records...), topicID, p.HighWatermark, p.Err}
	for _, r := range p.Records {
		in.bytes += recordBytes + len(r.Key) + len(r.Value)
	}
	signal(in.arrived)
	if in.bytes >= limit {
		in.pausedOn = in.fetcher.link
		in.pausedOn.PauseFetchPartitions(map[string][]int32{in.fetcher.topic: {in.partition}})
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
	if in.pausedOn != nil {
		in.pausedOn.ResumeFetchPartitions(map[string][]int32{in.fetcher.topic: {in.partition}})
	}
	for _, token := range [...]chan struct{}{in.arrived, in.full} {
		select {
		case <-token:
		default:
		}
	}
	d := in.waiting
	in.waiting.records, in.bytes, in.pausedOn = nil, 0, nil
	return d
}

func (in *inbox) close() {
	f := in.fetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.wanted, in.partition)
	f.interrupt()
}
