package query

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// interruptedLog calls before whenever a query is about to take a snapshot.
type interruptedLog struct {
	log.Log
	before func()
}

func (l interruptedLog) Committed(ctx context.Context, s logtypes.Shard) (logtypes.Position, error) {
	if _, ofAQuery := ctx.Value(plannedKey{}).(*atomic.Int64); ofAQuery {
		l.before()
	}
	return l.Log.Committed(ctx, s)
}

// sendFields saves one event, whose values are int64 or string, in a cluster of one shard.
func (c *cluster) sendFields(fields map[string]any) (logtypes.Position, error) {
	data, upload, err := encodeRows([]block.Row{{Time: 1, Fields: fields}})
	if err != nil {
		return 0, err
	}
	b := writer.Block{Bytes: data, Upload: upload, Batches: []shard.Batch{{Key: shard.KeyOf(fmt.Sprint(rand.Uint64()))}}}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		types := shard.Number
		if _, isString := fields[name].(string); isString {
			types = shard.String
		}
		b.Fields = append(b.Fields, shard.Field{Name: name, Types: types})
	}
	saved, err := c.writer.Save(c.Context(), c.id, 0, b)
	return saved.Position, err
}

// ST1. A batch, or a drop and a batch, comes before each of a statement's snapshots in turn.
// The answer must be the one that is given in peace on the same side of that batch.
func TestNamesAndTypesAreResolvedAtTheAnswersPositions(t *testing.T) {
	t.Parallel()
	type fields = map[string]any
	one, five := int64(1), int64(5)
	const typed = "SELECT count(*) FROM d WHERE coalesce(n, '0') < 3"
	for name, test := range map[string]struct {
		sql         string
		first, then fields
		drop        bool
	}{
		"the whole name appears": {sql: "SELECT sum(d.n) FROM d", first: fields{"n": one}, then: fields{"d.n": five}},
		"the short name appears": {sql: "SELECT sum(d.n) FROM d", first: fields{"d.n": one}, then: fields{"n": five}},
		"the whole name is gone": {sql: "SELECT sum(d.n) FROM d", first: fields{"d.n": one}, then: fields{"n": five}, drop: true},
		"a first type":           {sql: typed, first: fields{"k": one}, then: fields{"n": five}},
		"another type":           {sql: "SELECT coalesce(n, '00') FROM d WHERE n IS NULL", first: fields{"n": one}, then: fields{"k": one, "n2": "x"}, drop: true},
		"a composite's one scan": {sql: "SELECT c, rank() OVER () FROM (" + typed + ") t(c)", first: fields{"k": one}, then: fields{"n": five}},
		"a composite's held scans": {
			sql: "SELECT (SELECT sum(k) FROM d), (" + typed + ")", first: fields{"k": one}, then: fields{"n": five},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for nth, interrupted := int64(1), true; interrupted; nth++ {
				var c *cluster
				var left, saved atomic.Int64
				c = newCluster(t, 1, 1, func(cfg *Config) {
					cfg.Log = interruptedLog{cfg.Log, func() {
						if left.Add(-1) != 0 {
							return
						}
						var dropping error
						if test.drop {
							dropping = dataset.New(c.writer).Drop(t.Context(), c.id, "")
						}
						at, err := c.sendFields(test.then)
						if err := errors.Join(dropping, err); err != nil {
							t.Error(err)
						}
						saved.Store(int64(at))
					}}
				})
				ask := func() (string, logtypes.Position) {
					a, err := c.try(Request{SQL: test.sql})
					c.must(err)
					return fmt.Sprintf("%v %q", a.Rows, a.Warnings), a.Positions[0]
				}
				_, err := c.sendFields(test.first)
				c.must(err)
				want, _ := ask()
				left.Store(nth)
				got, at := ask()
				interrupted = left.Swap(0) <= 0
				if interrupted && int64(at) >= saved.Load() {
					want, _ = ask()
				}
				if got != want {
					t.Errorf("with the batch before snapshot %d, the answer is %s, want %s", nth, got, want)
				}
			}
		})
	}
}

// ST1. The field that was meant is dropped between the scan and the read that looks for a hint.
func TestAMiscasedNameIsRefusedAtTheAnswersPositions(t *testing.T) {
	t.Parallel()
	var c *cluster
	var snapshots atomic.Int64
	c = newCluster(t, 1, 1, func(cfg *Config) {
		cfg.Log = interruptedLog{cfg.Log, func() {
			if snapshots.Add(1) == 2 {
				dropping := dataset.New(c.writer).Drop(t.Context(), c.id, "")
				_, err := c.trySend(events(1, 0))
				if err := errors.Join(dropping, err); err != nil {
					t.Error(err)
				}
			}
		}}
	})
	_, err := c.sendFields(map[string]any{"userId": "a"})
	c.must(err)
	a, err := c.try(Request{SQL: "SELECT count(*) FROM d WHERE userId IS NULL"})
	if !errors.Is(err, dataset.ErrUnknownField) {
		t.Errorf("got %+v, %v", a, err)
	}
}

// A shard that lists its fields, but whose blocks can't be read, still has its say in a partial answer.
func TestAPartialAnswerResolvesNamesOverAllShards(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 2, func(cfg *Config) {
		cfg.Blobs = hookedStore{cfg.Blobs, func(context.Context, string) error { return blob.ErrDamaged }}
	})
	c.must(c.resize(2))
	c.send(events(10, 0))
	a, err := c.try(Request{SQL: "SELECT sum(coalesce(d.k, '0')) FROM d", AllowPartial: true})
	c.must(err)
	if !a.Partial || len(a.Resolved) != 2 {
		t.Errorf("partial is %v, and %q are resolved", a.Partial, a.Resolved)
	}
}

// SW2. A dotted field's first batch comes before each of a statement's snapshots in turn.
func TestAMiscasedDottedNameIsRefusedAtTheAnswersPositions(t *testing.T) {
	t.Parallel()
	for nth, interrupted := int64(1), true; interrupted; nth++ {
		var c *cluster
		var left, saved atomic.Int64
		c = newCluster(t, 1, 1, func(cfg *Config) {
			cfg.Log = interruptedLog{cfg.Log, func() {
				if left.Add(-1) != 0 {
					return
				}
				at, err := c.sendFields(map[string]any{"d.userId": "a"})
				if err != nil {
					t.Error(err)
				}
				saved.Store(int64(at))
			}}
		})
		c.send(events(1, 0))
		left.Store(nth)
		a, err := c.try(Request{SQL: "SELECT count(d.userId) FROM d"})
		interrupted = left.Swap(0) <= 0
		if interrupted && errors.Is(err, dataset.ErrUnknownField) {
			continue
		}
		c.must(err)
		if interrupted && int64(a.Positions[0]) >= saved.Load() {
			t.Errorf("with the batch before snapshot %d, the answer covers it and is %v %q", nth, a.Rows, a.Warnings)
		}
	}
}
