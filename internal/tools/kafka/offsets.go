package kafka

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/client"
)

// The dataset has a source for each partition, whose offsets are Kafka's and begin at 0, and one for
// the topic, which has no events. The latter says that feeding has begun: from then on, messages that
// are gone before they were read are a gap, also in a partition that has no source yet.

func (f *feed) topicSource() string { return "kafka/" + cmp.Or(f.Source, f.Topic) }

func (f *feed) partitionSource(partition int32) string {
	return fmt.Sprintf("%s/%d", f.topicSource(), partition)
}

// A position is where a partition's source stands. All but next and until is its metadata, which is stored.
type position struct {
	next int64
	// until, unless it is zero, ends the gap that next is in.
	until   int64
	topicID string
	// epoch is the leader epoch of the last message, or -1. By it Kafka can tell whether it still has that message.
	epoch int32
	// accepted is the source's first offset, once a person has accepted the gap below that.
	accepted uint64
	// last is the fingerprint of the message before next, or zero if there is none to compare.
	last uint64
}

func (p position) metadata() string {
	words := fmt.Sprintf("%s %d %d", p.topicID, p.epoch, p.accepted)
	if p.last != 0 {
		words += fmt.Sprintf(" %d", p.last)
	}
	return words
}

func (b bounds) start() position { return position{topicID: fmt.Sprintf("%x", b.id), epoch: -1} }

// checkTopicID lets through the zeros of brokers that have no ids, which may have been upgraded since.
func (f *feed) checkTopicID(saved string, now [16]byte) error {
	if saved == fmt.Sprintf("%x", now) || now == [16]byte{} || strings.Trim(saved, "0") == "" {
		return nil
	}
	return faultf("topic %q has been made anew since its offsets were saved, or this is another Kafka cluster: "+
		"to feed all of it in beside the events that are saved, give --source with a new name", f.Topic)
}

// enrol starts a topic that is new to the dataset at what Kafka still has of it.
func (f *feed) enrol(ctx context.Context) error {
	b, err := f.topic.look(ctx)
	if err != nil {
		return err
	}
	for {
		s, err := f.api.Source(ctx, f.dataset, f.topicSource())
		if err != nil {
			return err
		}
		if s.Exists() {
			f.topicID, f.id, _ = strings.Cut(s.Metadata, " ")
			return f.checkTopicID(f.topicID, b.id)
		}
		var starts errgroup.Group
		starts.SetLimit(32)
		for partition := range int32(b.partitions) {
			starts.Go(func() error {
				has, err := b.of(ctx, partition)
				if err != nil || has.start == 0 {
					return err
				}
				return f.startSource(ctx, f.partitionSource(partition), has.start, b.start().metadata())
			})
		}
		if err := starts.Wait(); err != nil {
			return err
		}
		const idLength = 8
		if err := f.startSource(ctx, f.topicSource(), 1, b.start().topicID+" "+strings.ToLower(rand.Text()[:idLength])); err != nil {
			return err
		}
	}
}

// startSource leaves a source that exists as it is.
func (f *feed) startSource(ctx context.Context, name string, next int64, metadata string) error {
	_, err := f.api.SendSource(ctx, f.dataset, name, client.SourceBatch{To: uint64(next), Metadata: metadata})
	if at, _ := client.OffsetMismatch(err); at.Exists() {
		return nil
	}
	return err
}

// locate returns where a partition goes on, and where it ends in Kafka. It fails if Kafka can't go on from there.
func (p *partition) locate(ctx context.Context) (at position, end int64, err error) {
	s, err := p.api.Source(ctx, p.dataset, p.source)
	if err != nil {
		return at, 0, err
	}
	if !s.Exists() {
		if topic, err := p.api.Source(ctx, p.dataset, p.topicSource()); err != nil {
			return at, 0, err
		} else if !strings.HasSuffix(topic.Metadata, " "+p.id) {
			return at, 0, faultf("dataset %q has been dropped, or has forgotten the topic's offsets: run the command again to feed it from the topic's start", p.dataset)
		}
	}
	b, err := p.topic.look(ctx)
	if err != nil {
		return at, 0, err
	}
	at = b.start()
	topicID := p.topicID
	if s.Exists() {
		if _, err := fmt.Sscan(s.Metadata+" 0", &topicID, &at.epoch, &at.accepted, &at.last); err != nil {
			return at, 0, faultf("the source %q is another program's: give --source with another name", p.source)
		}
	}
	if err := p.checkTopicID(topicID, b.id); err != nil {
		return at, 0, err
	}
	at.next = int64(s.Next)
	has, err := b.of(ctx, p.number)
	start, end := has.start, has.end
	if has.noEpochs {
		at.epoch = -1
	}
	if s.Gap.To > at.accepted && at.next <= end {
		at.next, at.until, at.epoch, at.last = int64(s.Gap.From), int64(s.Gap.To), -1, 0
	}
	if at.next <= start {
		at.last = 0
	}
	switch {
	case err != nil:
		return at, 0, err
	case at.next > end:
		return at, 0, faultf("it ends at offset %d in Kafka, but is saved up to %d: Kafka has lost messages, or the topic has been made anew. "+
			"To feed all of the topic in beside the events that are saved, give --source with a new name", end, at.next)
	case s.First > at.accepted && at.until == 0:
		beyond := at
		beyond.accepted = s.First
		err = p.passGap(ctx, at, beyond, fmt.Sprintf("a recovery of the cluster has given up some of its messages below offset %d, and kept later ones", s.First))
		return beyond, end, err
	case at.next < start:
		// Another feeder may have saved them since the source was read.
		if again, err := p.api.Source(ctx, p.dataset, p.source); err != nil || again != s {
			return at, 0, cmp.Or(err, errOvertaken)
		}
		beyond := at
		beyond.next, beyond.epoch = min(start, cmp.Or(at.until, start)), -1
		err = p.passGap(ctx, at, beyond, fmt.Sprintf("Kafka has dropped offsets %d to %d, which are not saved", at.next, beyond.next-1))
		if beyond.next == at.until {
			err = cmp.Or(err, errOvertaken)
		}
		return beyond, end, err
	}
	return at, end, nil
}

func (p *partition) passGap(ctx context.Context, at, beyond position, gap string) error {
	if !p.AcceptGap {
		return faultf("%s: to go on without them, give --accept-gap", gap)
	}
	p.log.Warn("going on past a gap", "gap", gap)
	return p.send(ctx, at, beyond, nil)
}

// send saves the events of the offsets between two positions.
func (p *partition) send(ctx context.Context, from, to position, body []byte) error {
	batch := client.SourceBatch{Body: body, From: uint64(from.next), To: uint64(to.next), Metadata: to.metadata()}
	if from.next > 0 || from.until > 0 {
		batch.Follows = "*"
	}
	_, err := p.api.SendSource(ctx, p.dataset, p.source, batch)
	if now, refused := client.OffsetMismatch(err); refused {
		// Whoever saved those offsets, an earlier try or another feeder, saved the same messages.
		if now.Next == batch.To && now.First <= batch.From {
			return nil
		}
		return errOvertaken
	}
	return err
}
