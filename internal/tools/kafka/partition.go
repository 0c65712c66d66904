package kafka

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
)

// batchBytes of events end a batch.
const batchBytes = 4 << 20

// errOvertaken means that a source is not where this process left it.
var errOvertaken = errors.New("the saved offset has moved")

// A partition is fed by one goroutine, one batch at a time.
type partition struct {
	*feed
	number int32
	source string
	log    *slog.Logger
	stop   context.CancelFunc
	// stopped is closed once the goroutine has ended.
	stopped chan struct{}

	at position
	// starved is since when Kafka has had messages for it and given none, or zero.
	starved time.Time
	// saved is at.next for other goroutines.
	saved atomic.Int64
	lag   prometheus.Gauge
}

func (f *feed) startPartition(ctx context.Context, number int32) *partition {
	label := strconv.Itoa(int(number))
	p := &partition{feed: f, number: number, source: f.partitionSource(number), log: f.log.With("partition", number), stopped: make(chan struct{})}
	p.lag = f.lag.WithLabelValues(label)
	ctx, p.stop = context.WithCancel(ctx)
	go func() {
		defer close(p.stopped)
		defer f.lag.DeleteLabelValues(label)
		var watching sync.WaitGroup
		defer watching.Wait()
		watching.Go(func() { p.watchLag(ctx) })
		p.run(ctx)
	}()
	return p
}

// watchLag has a goroutine of its own, since the lag matters most while a batch is stuck.
func (p *partition) watchLag(ctx context.Context) {
	for beat.Sleep(ctx, untilNext(checkEvery)) {
		if b, err := p.topic.look(ctx); err == nil {
			if has, err := b.of(ctx, p.number); err == nil {
				p.noteLag(has.end)
			}
		}
	}
}

func (p *partition) noteLag(end int64) { p.lag.Set(float64(max(end-p.saved.Load(), 0))) }

func (p *partition) moveTo(at position) {
	p.at = at
	p.saved.Store(at.next)
}

// untilNext makes all partitions act at the same moments, so that they share calls to Kafka, and blocks.
func untilNext(period time.Duration) time.Duration {
	return time.Until(time.Now().Truncate(period).Add(period))
}

func (p *partition) run(ctx context.Context) {
	for {
		switch err := p.follow(ctx); {
		case ctx.Err() != nil:
			return
		case isDataLoss(err) && !p.AcceptGap:
			p.fail(fmt.Errorf("partition %d: %w", p.number, lostByKafka(err.Error())))
		case needsPerson(err):
			p.fail(fmt.Errorf("partition %d: %w", p.number, err))
		case err != errOvertaken && err != errBroken:
			p.failures.Inc()
			p.log.Warn("starting again from the saved offset", "error", err)
		}
		beat.Sleep(ctx, restAfterFailure)
	}
}

// follow reads from the saved offset on, until anything goes wrong.
func (p *partition) follow(ctx context.Context) error {
	at, end, err := p.locate(ctx)
	if err != nil {
		return err
	}
	p.moveTo(at)
	p.noteLag(end)
	if at.until != 0 {
		p.log.Info("filling a gap that a recovery has left", "from", at.next, "to", at.until)
	}
	in := p.fetcher.open(p.number, p.readFrom())
	defer in.close()
	joined := false
	p.starved = time.Time{}
	for check := time.After(untilNext(checkEvery)); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-check:
			// No batch would find out that a quiet partition's source has gone back, or that its topic has gone.
			at, end, err := p.locate(ctx)
			if err != nil || at.next != p.at.next {
				return cmp.Or(err, errOvertaken)
			}
			p.noteHunger(end > at.next && len(in.arrived) == 0 && p.topic.hasCommitted(ctx, p.number, at.next))
			check = time.After(untilNext(checkEvery))
			continue
		case <-in.arrived:
			p.noteHunger(false)
		}
		select {
		case <-ctx.Done():
		case <-in.full:
		case <-time.After(untilNext(p.Linger)):
		}
		d := in.take()
		if err := p.checkTopicID(p.at.topicID, d.topicID); err != nil {
			return err
		}
		if !joined && len(d.records) > 0 {
			joined = true
			d.records, err = p.joinSaved(ctx, d.records)
			if err != nil {
				return err
			}
		}
		if n := len(d.records); p.at.until != 0 && n > 0 && d.records[n-1].Offset+1 >= p.at.until {
			return cmp.Or(p.closeGap(ctx, d), errOvertaken)
		}
		if err := p.saveAll(ctx, d); err != nil {
			return err
		}
	}
}

// closeGap takes a delivery that reaches the end of a gap.
func (p *partition) closeGap(ctx context.Context, d delivery) error {
	d.records = slices.DeleteFunc(d.records, func(r *kgo.Record) bool { return r.Offset >= p.at.until })
	if err := p.saveAll(ctx, d); err != nil || p.at.next == p.at.until {
		return err
	}
	end := p.at
	end.next = end.until
	return p.send(ctx, p.at, end, nil)
}

// noteHunger is told whether Kafka has messages for the partition and has given none.
func (p *partition) noteHunger(starves bool) {
	switch {
	case !starves:
		p.starved = time.Time{}
	case p.starved.IsZero():
		p.starved = time.Now()
	case time.Since(p.starved) > checkEvery*3/2:
		p.log.Warn("Kafka has messages, and gives none", "offset", p.at.next, "next_fetches_wait", p.fetcher.waitLonger(p.starved))
		p.starved = time.Now()
	}
}

func (p *partition) saveAll(ctx context.Context, d delivery) error {
	for records := d.records; len(records) > 0; {
		messages := readMessages(p.Format, records, batchBytes)
		if err := p.save(ctx, messages); err != nil {
			return err
		}
		records = records[len(messages.each):]
		if d.err == nil {
			p.noteLag(d.end)
		}
	}
	return d.err
}

// save halves a batch that the cluster refuses for its events, until it has the message that is to blame.
func (p *partition) save(ctx context.Context, b batch) error {
	err := p.saveAsIs(ctx, b)
	refusal := refusalOfEvents(err)
	switch {
	case refusal == nil:
		return err
	case len(b.each) > 1:
		first, second := b.halves()
		if err := p.save(ctx, first); err != nil {
			return err
		}
		return p.save(ctx, second)
	}
	for s := newSalvage(formats[p.Format], b.each[0].record); refusal != nil; refusal = refusalOfEvents(err) {
		next, ok := s.after(refusal)
		if !ok {
			break
		}
		err = p.saveAsIs(ctx, next)
	}
	return err
}

func (p *partition) saveAsIs(ctx context.Context, b batch) error {
	last, to := b.each[len(b.each)-1].record, p.at
	to.next, to.epoch, to.last = last.Offset+1, last.LeaderEpoch, fingerprint(last)
	if err := p.send(ctx, p.at, to, b.body); err != nil {
		return err
	}
	p.moveTo(to)
	p.events.Add(float64(bytes.Count(b.body, []byte("\n"))))
	for _, m := range b.each {
		p.unparsed.Add(float64(m.unparsed))
	}
	return nil
}

// refusalOfEvents returns the cluster's error if a batch was refused for what its events are, and not for how many the tenant has.
func refusalOfEvents(err error) *client.Error {
	refusal, ok := errors.AsType[*client.Error](err)
	if ok && (refusal.Code == "bad_event" || refusal.Code == "too_large" ||
		refusal.Code == "quota_exceeded" && (strings.Contains(refusal.Message, "value_bytes") || strings.Contains(refusal.Message, "field_"))) {
		return refusal
	}
	return nil
}
