package writer

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This file is the stage of Save that keeps removed samples gone: see shard/protection.go.

// heldMargin allows for the error in two nodes' agreed time, so that a try which follows a removal's reply is not taken for a held one.
const heldMargin = 100 * time.Millisecond

// earlierSamplesWait bounds how long a silent shard holds up a dataset's first samples.
const earlierSamplesWait = 5 * time.Second

var errConditionErased = apierr.New(apierr.Unavailable, "some of the samples are dated before a delete of the last key window, whose condition erase_within has had erased: "+
	"send them again after that window, or under a new UUIDv7 as the Idempotency-Key")

// RemovedSamples refuses a block that has samples which a delete or a replacement has taken within the key window.
type RemovedSamples struct{ Rows engine.RowSet }

func (*RemovedSamples) Error() string { return "some of the samples have just been deleted" }

func isRemovedSamples(err error) bool {
	_, is := errors.AsType[*RemovedSamples](err)
	return is
}

// Protects reports whether the cluster's version allows what shard/protection.go has.
func (c *Client) Protects() bool { return c.ClusterVersion() >= version.V5 }

// A sampleScreen is the home's answer at a position. It never changes.
type sampleScreen struct {
	shard.AskRecentRemovals
	at logtypes.Position
	// criteria has that of each removal which has a condition, by position. It is parsed when it is first needed.
	criteria map[logtypes.Position]func() (*engine.Criterion, error)
}

// screenSamples gives a record of samples its Screened, unless it returns a refusal or the batches that were held across a removal.
//
// It goes by the screen that it has, since the shard voids a record whose screen lacks a removal. Only a match needs a fresh one.
func (c *Client) screenSamples(ctx context.Context, id shard.DatasetID, b *Block, record *shard.Data) (conflicts []shard.Conflict, err error) {
	if !b.Upload.IsSamples() || !c.Protects() {
		return nil, nil
	}
	s := c.knowledge(id).samples.Load()
	if s != nil && s.noteFor(b) == nil {
		if found, err := c.applyScreen(ctx, s, b); err == nil && found.isClear() {
			record.Screened = &shard.Screened{Through: s.at, Version: s.Version}
			return nil, nil
		}
	}
	for range maxUploads {
		s, err = c.readSampleScreen(ctx, id, s)
		if err != nil {
			return nil, errCannotCheck(err)
		}
		note := s.noteFor(b)
		if note == nil {
			record.Screened = &shard.Screened{Through: s.at, Version: s.Version}
			found, err := c.applyScreen(ctx, s, b)
			if err != nil || found.held != nil {
				return found.held, err
			}
			return nil, c.refuseRemoved(ctx, id, b, found)
		}
		note.Unlisted.AnyPlain = !s.TakesSamples && c.mayHaveHadSamples(ctx, s)
		if _, err := c.Append(ctx, c.Layout.Home(id), note); err != nil {
			return nil, errCannotCheck(err)
		}
	}
	return nil, errCannotCheck(errors.New("the dataset's settings keep changing"))
}

// mayHaveHadSamples finds those that were saved before cluster version 5, whose keys no home has listed.
func (c *Client) mayHaveHadSamples(ctx context.Context, home *sampleScreen) bool {
	if home.HadSamples || home.Span < 2 {
		return home.HadSamples
	}
	ctx, cancel := context.WithTimeout(ctx, earlierSamplesWait)
	defer cancel()
	answers, err := c.removalsIn(ctx, home.Dataset, c.Layout.ReadSet(home.Dataset, home.Span)[1:])
	return err != nil || slices.ContainsFunc(answers, func(q shard.AskRecentRemovals) bool { return q.HadSamples })
}

func (c *Client) removalsIn(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard) ([]shard.AskRecentRemovals, error) {
	answers := make([]shard.AskRecentRemovals, len(shards))
	err := ForEach(shards, func(i int, at logtypes.Shard) error {
		answers[i] = shard.AskRecentRemovals{Dataset: id, KeyWindow: c.KeyWindow}
		_, err := shard.Ask(ctx, c.Log, at, &answers[i])
		return err
	})
	return answers, err
}

// recentRemovals leaves out those whose key windows have ended, and takes back the times that have not come.
func (c *Client) recentRemovals(ctx context.Context, id shard.DatasetID) (shard.AskRecentRemovals, logtypes.Position, error) {
	q := shard.AskRecentRemovals{Dataset: id, KeyWindow: c.KeyWindow}
	at, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q)
	horizon := deleteHorizon(q.Horizon, c.KeyWindow)
	q.Recent = slices.DeleteFunc(q.Recent, func(r shard.RecentRemoval) bool { return r.Stamp < horizon })
	now := c.LogTime()
	for i := range q.Recent {
		if r := &q.Recent[i]; r.Time > now.Add(idempotency.RepeatAfter) { // Clocks had leapt ahead, which its stamp doubted.
			r.Time, r.Taken.To = r.Stamp, min(r.Taken.To, r.Stamp+1)
		}
	}
	return q, at, err
}

// narrowRemoval follows a delete that all of its shards have. Until it has succeeded, the delete also bars samples that it never took.
func (c *Client) narrowRemoval(ctx context.Context, id shard.DatasetID, positions Positions) error {
	if len(positions) < 2 || !c.Protects() {
		return nil
	}
	record := shard.NarrowRemoval{Dataset: id, Delete: positions[c.Layout.Home(id)]}
	isWide := func(r shard.RecentRemoval) bool {
		return r.Position == record.Delete && r.Bars.BarsSamples() && r.Taken.From == shard.Always.From
	}
	if home, _, err := c.recentRemovals(ctx, id); err != nil || !slices.ContainsFunc(home.Recent, isWide) {
		return err
	}
	answers, err := c.removalsIn(ctx, id, slices.Collect(maps.Keys(positions)))
	for _, q := range answers {
		record.Times.AddAll(q.SampleTimes)
	}
	if err == nil {
		_, err = c.Append(ctx, c.Layout.Home(id), &record)
	}
	return err
}

// readSampleScreen keeps the criteria of an earlier screen, which may be nil.
func (c *Client) readSampleScreen(ctx context.Context, id shard.DatasetID, earlier *sampleScreen) (_ *sampleScreen, err error) {
	s := &sampleScreen{criteria: map[logtypes.Position]func() (*engine.Criterion, error){}}
	s.AskRecentRemovals, s.at, err = c.recentRemovals(ctx, id)
	if err != nil {
		return nil, err
	}
	for _, r := range s.Recent {
		if earlier != nil && earlier.criteria[r.Position] != nil {
			s.criteria[r.Position] = earlier.criteria[r.Position]
		} else if r.Bars == shard.BarsMatching {
			s.criteria[r.Position] = sync.OnceValues(func() (*engine.Criterion, error) {
				var one screen
				if err := one.add(shard.Predicate{Position: r.Position, Where: r.Where, Meaning: r.Meaning}); err != nil {
					return nil, err
				}
				return one.criteria[0], nil
			})
		}
	}
	c.knowledge(id).samples.Store(s)
	return s, nil
}

func hashOfSampleKey(key string) uint64 {
	hash := shard.KeyOf(key)
	return binary.LittleEndian.Uint64(hash[:])
}

// noteFor returns what the home must hear before a block is saved, or nil.
func (s *sampleScreen) noteFor(b *Block) *shard.NoteSamples {
	var keys []uint64
	var ahead shard.UnlistedKeys
	for i, key := range b.SampleKeys {
		switch made := clock.KeyTime(key); {
		case key == "":
		case made == 0 && s.Lacks(hashOfSampleKey(key)):
			keys = append(keys, hashOfSampleKey(key))
		case made > max(b.Batches[i].Date.Latest, s.Unlisted.Until):
			ahead.Until = max(ahead.Until, made)
		}
	}
	if s.TakesSamples && keys == nil && ahead.Until == 0 {
		return nil
	}
	return &shard.NoteSamples{Dataset: s.Dataset, Keys: keys, KeyWindow: s.KeyWindow, Version: s.Version, Unlisted: ahead}
}

// isUnderNewKeys reports whether all of a block's batches have keys from after a removal.
func (s *sampleScreen) isUnderNewKeys(b *Block, r shard.RecentRemoval) bool {
	return len(b.SampleKeys) > 0 && !slices.ContainsFunc(b.SampleKeys, func(key string) bool {
		return key == "" || clock.KeyTime(key) <= max(r.Time, r.KeysUntil) && s.FirstUse(hashOfSampleKey(key)) <= r.Position
	})
}

// heldAcross returns the batches that arrived before a removal. Their senders may have had them saved by other tries, which it took.
func heldAcross(b *Block, r shard.RecentRemoval) (held []shard.Conflict) {
	for i, batch := range b.Batches {
		if batch.Date.Earliest != 0 && batch.Date.Earliest.Add(clock.UnnoticedStall+heldMargin) < r.Time {
			held = append(held, shard.Conflict{Batch: uint32(i), Clash: shard.Outlived})
		}
	}
	return held
}

// A screening is what a screen finds in a block.
type screening struct {
	// barred are the rows that are left out, and doubted those that are if a lookup finds them deleted.
	barred, doubted engine.RowSet
	// held are the batches of a try that was held across a removal which may have taken any other of its samples.
	held []shard.Conflict
}

func (s screening) isClear() bool { return s.held == nil && s.barred.Count()+s.doubted.Count() == 0 }

func (c *Client) refuseRemoved(ctx context.Context, id shard.DatasetID, b *Block, found screening) (err error) {
	barred := found.barred
	if found.doubted.Count() > 0 {
		deleted, err := c.justDeletedAmong(ctx, id, b, found.doubted)
		if err != nil {
			return err
		}
		barred.Add(nil, deleted)
	}
	if barred.Count() > 0 {
		err = &RemovedSamples{barred}
	}
	return err
}

func (c *Client) applyScreen(ctx context.Context, s *sampleScreen, b *Block) (found screening, err error) {
	var removals []shard.RecentRemoval
	for _, r := range s.Recent {
		held := heldAcross(b, r)
		mayBar := r.Taken.Meets(&b.Upload) && r.Bars.BarsSamples() && !s.isUnderNewKeys(b, r)
		switch {
		case r.Bars == shard.BarsTables:
		case held != nil && r.Bars != shard.BarsMatching:
			return screening{held: held}, nil
		case mayBar && r.Bars == shard.BarsUnknown && !s.IsTraced(r):
			return screening{}, errConditionErased
		case mayBar || held != nil:
			removals = append(removals, r)
		}
	}
	if removals == nil {
		return screening{}, nil
	}
	err = c.Planning(ctx, s.Dataset.Tenant, func() error {
		found, err = s.search(ctx, b, removals)
		return err
	})
	return found, err
}

func (s *sampleScreen) search(ctx context.Context, b *Block, removals []shard.RecentRemoval) (found screening, _ error) {
	header, err := block.ReadHeader(b.Bytes)
	if err != nil {
		return screening{}, err
	}
	samples := engine.Block{Header: header, Columns: wholeBlock{header, b.Bytes, map[int]*block.Column{}}}
	times, err := samples.Columns.Column(block.TimeColumn)
	if err != nil {
		return screening{}, err
	}
	found.barred, found.doubted = found.barred.Clone(header.Rows), found.doubted.Clone(header.Rows)
	for _, r := range removals {
		rows, err := s.matching(ctx, samples, r)
		if err != nil {
			return screening{}, err
		}
		matched, isNew := len(rows), s.isUnderNewKeys(b, r)
		rows = slices.DeleteFunc(rows, func(row uint32) bool { return isNew || !r.Taken.Has(logtypes.Time(times.Int(int(row)))) })
		if held := heldAcross(b, r); held != nil && len(rows) < matched {
			return screening{held: held}, nil
		}
		if s.IsTraced(r) {
			found.doubted.Add(nil, rows)
		} else {
			found.barred.Add(nil, rows)
		}
	}
	return found, nil
}

// matching returns the rows that a removal may have taken, whatever their times.
func (s *sampleScreen) matching(ctx context.Context, samples engine.Block, r shard.RecentRemoval) ([]uint32, error) {
	if r.Bars != shard.BarsMatching {
		rows := make([]uint32, samples.Header.Rows)
		for i := range rows {
			rows[i] = uint32(i)
		}
		return rows, nil
	}
	criterion, err := s.criteria[r.Position]()
	if err != nil {
		return nil, err
	}
	found, err := engine.Search(ctx, samples, []*engine.Criterion{criterion})
	return slices.Concat(found...), err
}
