package writer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This is the writer's side of the replay period that follows a rollback: see shard/rollback_epoch.go.

// screenLife is how long a screen may refuse batches after the period has ended. What it lets through, the shard checks.
const screenLife = time.Second

type epochKey struct{}

// WithEpoch returns the context of a request that names an epoch.
func WithEpoch(ctx context.Context, e shard.Epoch) context.Context {
	return context.WithValue(ctx, epochKey{}, e)
}

// NamedEpoch returns the epoch that ctx's request names, or zero.
func NamedEpoch(ctx context.Context) shard.Epoch {
	e, _ := ctx.Value(epochKey{}).(shard.Epoch)
	return e
}

// What a replay would do, and when its sender may name the epoch.
const (
	removalHarm = "and take what was saved after it. If it is meant for all that is there now"
	batchHarm   = "and bring back events that a delete or a drop took. If it has never been acknowledged, or has none of those"
)

func epochRequired(e shard.Epoch, harm string) error {
	refusal := apierr.New(apierr.EpochRequired, "this may be the replay of a request from before a restore or an accepted loss, %s, send it with the header Shardlog-Epoch: %v, or --epoch %[2]v", harm, e)
	refusal.Epoch = e.String()
	return refusal
}

// CheckReplay is for a call that gives up events or their offsets, whose key is not known, and that no shard judges by itself.
// The guard may be any shard's.
func CheckReplay(ctx context.Context, guard shard.ReplayGuard, arrival idempotency.Date) error {
	switch guard.Judge(NamedEpoch(ctx), arrival) {
	case shard.EpochRequired:
		return epochRequired(guard.Epoch, removalHarm)
	case shard.Late:
		return clock.ErrLate
	}
	return nil
}

// epochForCopy is for the copy of a delete that a shard has refused. Periods end a little apart, so if the
// home has taken the delete as new since the rollback, the others must finish it. If not, the shard may have lost it.
func (c *Client) epochForCopy(ctx context.Context, record *shard.Delete) (shard.Epoch, error) {
	home, err := c.GuardOf(ctx, record.Dataset)
	if err != nil || record.Origin > home.Began {
		return home.Epoch, err
	}
	return 0, epochRequired(home.Epoch, removalHarm)
}

// A screen has the conditions of all of a dataset's deletes and drops. It never changes. The zero screen is out of date.
type screen struct {
	until time.Time
	epoch shard.Epoch
	// version is that of the home's settings, and guarded has the position of each shard that was in its replay period.
	version uint64
	guarded map[logtypes.Shard]logtypes.Position
	// criteria are all that there are, unless matchesAll is set.
	criteria   []*engine.Criterion
	matchesAll bool
	// timed has the conditions among them that depend on time.
	timed []*sql.Condition
}

// clearance checks, after a rollback, that a block would not bring deleted rows back. It returns the proof that the shard
// wants, or refuses the block. A dataset has a screen only once a shard has asked for the epoch, so at other times this costs nothing.
func (c *Client) clearance(ctx context.Context, id shard.DatasetID, k *knowledge, to logtypes.Shard, b *Block) (shard.Clearance, error) {
	named := shard.Clearance{Epoch: b.Epoch, Named: b.Epoch != 0}
	if s := k.screen.Load(); s == nil || b.replaces != nil || named.Named && b.Epoch == s.epoch {
		return named, nil
	}
	s, err := c.freshScreen(ctx, id, k)
	if err != nil {
		return named, err
	}
	through, isGuarded := s.guarded[to]
	if !isGuarded || b.Epoch == s.epoch {
		return named, nil
	}
	matches := s.matchesAll
	if !matches && len(s.criteria) > 0 {
		err = c.Planning(ctx, id.Tenant, func() error {
			rows, err := s.matches(ctx, b)
			matches = len(rows) > 0
			return err
		})
	}
	if matches {
		err = epochRequired(s.epoch, batchHarm)
	}
	return shard.Clearance{Epoch: s.epoch, Through: through, Version: s.version}, err
}

// freshScreen has one caller ask the shards while the others wait.
func (c *Client) freshScreen(ctx context.Context, id shard.DatasetID, k *knowledge) (*screen, error) {
	select {
	case k.screening <- struct{}{}:
		defer func() { <-k.screening }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if s := k.screen.Load(); s == nil {
		return &screen{}, nil
	} else if time.Now().Before(s.until) {
		return s, nil
	}
	s, err := c.readScreen(ctx, id)
	if err != nil || len(s.guarded) == 0 {
		k.screen.Store(nil) // until a shard asks again
	} else {
		k.screen.Store(s)
	}
	return s, err
}

func (c *Client) readScreen(ctx context.Context, id shard.DatasetID) (*screen, error) {
	began, home := time.Now(), shard.AskConditions{Dataset: id}
	homeAt, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &home)
	if err != nil {
		return nil, err
	}
	deletes := map[logtypes.Position]shard.Predicate{}
	for _, d := range home.Deletes {
		deletes[d.Origin] = d
	}
	shards, inHome := c.Layout.ReadSet(id, home.Extent), slices.Sorted(maps.Keys(deletes))
	answers, positions := make([]shard.AskConditions, len(shards)), make([]logtypes.Position, len(shards))
	answers[0], positions[0] = home, homeAt
	err = ForEach(shards[1:], func(i int, at logtypes.Shard) (err error) {
		answers[i+1] = shard.AskConditions{Dataset: id, Except: inHome}
		positions[i+1], err = shard.Ask(ctx, c.Log, at, &answers[i+1])
		return err
	})
	if err != nil {
		return nil, err
	}
	s := &screen{epoch: home.Guard.Epoch, version: home.Version, guarded: Positions{}}
	var erased []logtypes.Position
	for i, q := range answers {
		if q.Guard.Active {
			s.guarded[shards[i]] = positions[i]
		}
		for _, d := range q.Deletes {
			deletes[d.Origin] = d
		}
		s.matchesAll, erased = s.matchesAll || q.MatchesAll, append(erased, q.Erased...)
	}
	s.matchesAll = s.matchesAll || slices.ContainsFunc(erased, func(origin logtypes.Position) bool { return deletes[origin].Origin == 0 })
	if !s.matchesAll && len(s.guarded) > 0 && len(deletes) > 0 {
		err = c.Planning(ctx, id.Tenant, func() error {
			for _, d := range deletes {
				if err := s.add(d); err != nil {
					return err
				}
			}
			return nil
		})
	}
	// Thousands of shards or of deletes take a while, and must leave the batches most of the time.
	s.until = time.Now().Add(min(max(screenLife, 5*time.Since(began)), 5*screenLife))
	return s, err
}

func (s *screen) add(d shard.Predicate) error {
	condition, err := ParseCondition(d.Where, d.Meaning)
	if err != nil {
		return fmt.Errorf("this node cannot read the delete at %d: %v", cmp.Or(d.Origin, d.Position), err) // not %w: it is not the sender's fault
	}
	s.criteria = append(s.criteria, engine.NewCriterion(condition))
	if !condition.Range.Empty() && (condition.Range != sql.AllTime || slices.Contains(condition.Fields, sql.TimeField)) {
		s.timed = append(s.timed, condition)
	}
	return nil
}

// matches returns the block's rows that a delete may have taken, had that been saved earlier. A row may be there twice.
func (s *screen) matches(ctx context.Context, b *Block) ([]uint32, error) {
	header, err := block.ReadHeader(b.Bytes)
	if err != nil {
		return nil, err
	}
	events := engine.Block{Header: header, Columns: wholeBlock{header, b.Bytes, map[int]*block.Column{}}}
	found, err := engine.Search(ctx, events, s.criteria)
	if err != nil {
		return nil, err
	}
	if len(s.timed) == 0 {
		return slices.Concat(found...), nil
	}
	times, err := events.Columns.Column(block.TimeColumn)
	if err != nil {
		return nil, err
	}
	var undated []uint32
	for row := range header.Rows {
		if slices.Contains(b.Arrivals, times.Int(row)) {
			undated = append(undated, uint32(row))
		}
	}
	for _, condition := range s.timed {
		rows, err := matchAtSomeTime(ctx, events, *condition, undated)
		if err != nil {
			return nil, err
		}
		found = append(found, rows)
	}
	return slices.Concat(found...), nil
}

// matchAtSomeTime returns those of some rows that match if every part of the condition that reads the time is true.
func matchAtSomeTime(ctx context.Context, events engine.Block, c sql.Condition, among []uint32) (rows []uint32, _ error) {
	switch e := c.Filter; {
	case e == nil || len(among) == 0:
		return among, nil
	case !slices.Contains(e.Slots, slices.Index(c.Fields, sql.TimeField)):
		c.Range = sql.AllTime
		matching, err := engine.Hide(ctx, events, &c)
		return slices.DeleteFunc(slices.Clone(among), func(row uint32) bool { return !matching.Has(int(row)) }), err
	case e.Op == sql.OpAnd || e.Op == sql.OpOr:
		for _, c.Filter = range e.Args {
			some, err := matchAtSomeTime(ctx, events, c, among)
			if err != nil {
				return nil, err
			}
			if e.Op == sql.OpAnd {
				rows, among = nil, some
			}
			rows = append(rows, some...)
		}
		slices.Sort(rows)
		return slices.Compact(rows), nil
	}
	return among, nil
}

// wholeBlock decodes each column of a block in memory once.
type wholeBlock struct {
	header  *block.Header
	data    []byte
	decoded map[int]*block.Column
}

func (b wholeBlock) Column(i int) (_ *block.Column, err error) {
	if info := b.header.Info(i); b.decoded[i] == nil {
		b.decoded[i], err = b.header.Decode(i, b.data[info.Offset:][:info.Length])
	}
	return b.decoded[i], err
}

// CheckEpoch refuses a delete or a drop that the home would refuse if it did not recognize it. That comes
// before other checks: a sender takes "no such dataset" as the end of the matter, and the dataset may yet be replayed.
// charge, if set, bounds the names of absent datasets that a tenant has shards remember.
func (c *Client) CheckEpoch(ctx context.Context, id shard.DatasetID, charge func() error) (shard.ReplayGuard, error) {
	home, err := c.GuardOf(ctx, id)
	if err != nil || !home.Active {
		return home, err
	}
	if NamedEpoch(ctx) != home.Epoch {
		return home, epochRequired(home.Epoch, removalHarm)
	}
	s, err := c.Metadata(ctx, id)
	if err == nil && !s.Exists && charge != nil {
		err = charge()
	}
	if err != nil || s.Exists {
		return home, err
	}
	_, err = c.Append(ctx, c.Layout.Home(id), &shard.NoteRemoval{Dataset: id, Epoch: home.Epoch})
	return home, err
}
