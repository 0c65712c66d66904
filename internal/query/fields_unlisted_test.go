package query

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// overfullCluster has one shard, which lists w and userId, and had no room left for "d.w" and n.
func overfullCluster(t *testing.T) *cluster {
	c := newCluster(t, 1, 1)
	filling := map[string]any{"w": int64(1), "userId": "a"}
	for i := 0; len(filling) < shard.MaxFields; i++ {
		filling[fmt.Sprint("f", i)] = int64(0)
	}
	for _, fields := range []map[string]any{filling, {"d.w": int64(5), "n": int64(5)}} {
		_, err := c.sendFields(fields)
		c.must(err)
	}
	return c
}

func isForTooManyFields(err error) bool {
	return err != nil && strings.Contains(err.Error(), "too many fields")
}

// SX1. What depends on a field that is not listed is refused, and the way that the refusal advises works.
func TestNothingIsDecidedByAFieldsAbsenceFromAFullList(t *testing.T) {
	t.Parallel()
	c := overfullCluster(t)
	for _, test := range []struct{ refused, advised, rows string }{
		{`SELECT sum(d.w) FROM d`, `SELECT sum("d.w") FROM d`, "[[5]]"},
		{`SELECT sum(public.d.w) FROM d`, `SELECT sum(x.w) FROM d x`, "[[1]]"},
		{`SELECT count(*) FROM d WHERE coalesce(n, '0') < 3`, `SELECT count(*) FROM d WHERE coalesce(n, 0) < 3`, "[[1]]"},
		{`SELECT (SELECT sum(d.w) FROM d)`, `SELECT (SELECT sum(x.w) FROM d x)`, "[[1]]"},
		{`SELECT sum(coalesce(d.w, '2')) FROM d`, `SELECT sum(coalesce(x.w, '2')) FROM d x`, "[[3]]"},
		{
			`SELECT (SELECT sum(n) FROM d) FROM (VALUES (7)) v(n)`,
			`SELECT (SELECT sum(x.n) FROM d x) FROM (VALUES (7)) v(n)`, "[[5]]",
		},
		{
			`SELECT count(*) FROM d x, (VALUES (3)) v(m) WHERE coalesce(x.n, '0', x.n + v.m) < v.m`,
			`SELECT count(*) FROM d x, (VALUES (3)) v(m) WHERE coalesce(x.n, 0, x.n + v.m) < v.m`, "[[1]]",
		},
		{`SELECT count(*) FROM d NATURAL JOIN (VALUES (5)) v(n)`, `SELECT count(*) FROM d x JOIN (VALUES (5)) v(n) ON x.n = v.n`, "[[1]]"},
	} {
		a, err := c.try(Request{SQL: test.refused})
		if err == nil {
			t.Errorf("%s gave %v", test.refused, a.Rows)
		} else if !isForTooManyFields(err) {
			t.Errorf("%s: %v", test.refused, err)
		}
		a, err = c.try(Request{SQL: test.advised})
		c.must(err)
		if got := fmt.Sprint(a.Rows); got != test.rows {
			t.Errorf("%s gave %s, want %s", test.advised, got, test.rows)
		}
	}
	for _, where := range []string{"d.w = 1", "coalesce(n, '0') < 3"} {
		_, err := dataset.New(c.writer).Delete(t.Context(), c.id, dataset.Deletion{Where: where, Force: true})
		if !isForTooManyFields(err) {
			t.Errorf("a delete of %s: %v", where, err)
		}
	}
	// This needs the type of w, which is listed, and not that of n.
	_, err := dataset.New(c.writer).Delete(t.Context(), c.id, dataset.Deletion{Where: "coalesce(w, '2') = 2 AND n = 5", Force: true})
	c.must(err)
	c.expect("SELECT count(*), sum(w) FROM d", "[[1 1]]")
}

// TG2. These literals take their types by another way than those of coalesce.
func TestNoLiteralOfASetOrAWindowIsTypedByAFullList(t *testing.T) {
	t.Parallel()
	c := overfullCluster(t)
	for _, test := range []struct{ statement, rows string }{
		{`SELECT count(*) FROM (SELECT n FROM d INTERSECT SELECT %s) t`, "[[1]]"},
		{`SELECT count(*) FROM (SELECT %s EXCEPT SELECT n FROM d) t`, "[[0]]"},
		{`SELECT count(*) FROM (SELECT n FROM d UNION SELECT %s) t`, "[[2]]"},
		{`SELECT sum(x) FROM (SELECT lag(n, 2, %s) OVER () AS x FROM d) t`, "[[10]]"},
	} {
		quoted := fmt.Sprintf(test.statement, "'5'")
		a, err := c.try(Request{SQL: quoted})
		if err == nil {
			t.Errorf("%s gave %v", quoted, a.Rows)
		} else if !isForTooManyFields(err) {
			t.Errorf("%s: %v", quoted, err)
		}
		advised := fmt.Sprintf(test.statement, "5")
		a, err = c.try(Request{SQL: advised})
		c.must(err)
		if got := fmt.Sprint(a.Rows); got != test.rows {
			t.Errorf("%s gave %s, want %s", advised, got, test.rows)
		}
	}
}

// SX1. One shard lists k and v, and the other, which is full, lists neither. Each node is asked in turn.
func TestOneFullShardLeavesNamesInDoubtForAll(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 2)
	c.must(c.resize(2))
	other := c.send(events(1, 0)).shard
	data, upload, err := encode(events(1, 0))
	c.must(err)
	b := writer.Block{Bytes: data, Upload: upload}
	for i := range shard.MaxFields + 1 {
		b.Fields = append(b.Fields, shard.Field{Name: fmt.Sprintf("f%05d", i), Types: shard.Number})
	}
	for i, to := 0, other; to == other; i++ {
		b.Batches = []shard.Batch{{Key: shard.KeyOf(fmt.Sprint(i))}}
		to, err = c.writer.Route(t.Context(), c.id, b.Batches[0].Key)
		c.must(err)
		if to != other {
			_, err = c.writer.Save(t.Context(), c.id, to, b)
			c.must(err)
		}
	}
	for _, text := range []string{"SELECT sum(d.k) FROM d", "SELECT coalesce(k, '0') FROM d", "SELECT (SELECT sum(d.k) FROM d)"} {
		for _, n := range c.nodes {
			_, err := n.Query(t.Context(), Tenant{ID: c.id.Tenant}, Request{SQL: text})
			if !isForTooManyFields(err) {
				t.Errorf("%s: %v", text, err)
			}
		}
	}
}

// SX2.
func TestAnUnknownFieldIsRefusedBesideAFullList(t *testing.T) {
	t.Parallel()
	c := overfullCluster(t)
	for _, req := range []Request{
		{SQL: "SELECT count(userId) FROM d"},
		{SQL: "SELECT count(typo) FROM d", UnknownFields: UnknownIsError},
		{SQL: "SELECT count(n), count(typo->>'w') FROM d", UnknownFields: UnknownIsError},
		{SQL: "SELECT (SELECT count(x.typo) FROM d x)", UnknownFields: UnknownIsError},
		{SQL: "SELECT (SELECT count(x.userId) FROM d x)"},
	} {
		_, err := c.try(req)
		if !errors.Is(err, dataset.ErrUnknownField) {
			t.Errorf("%s: %v", req.SQL, err)
		}
	}
	c.expect("SELECT count(typo) FROM d", "[[0]]")

	// A field that is only not listed stays readable, also where the statement meets no event that has it.
	_, err := c.sendFields(map[string]any{"userid": "b", "o.k": "v", `Odd "name"`: false, "text": "not JSON", "e": int64(1)})
	c.must(err)
	for text, want := range map[string]string{
		"SELECT sum(n), count(time), count(e) FROM d":                  "[[5 3 1]]",
		"SELECT count(n) FROM d WHERE w = 1":                           "[[0]]",
		`SELECT count(userId), count("Odd ""name""") FROM d`:           "[[1 1]]",
		"SELECT count(o->>'k'), count(o.k), count(text->>'k') FROM d":  "[[1 1 0]]",
		"SELECT (SELECT sum(x.n) FROM d x), (SELECT count(*) FROM d)":  "[[5 3]]",
		"SELECT sum(n) OVER () FROM (SELECT sum(x.n) AS n FROM d x) t": "[[5]]",
	} {
		a, err := c.try(Request{SQL: text, UnknownFields: UnknownIsError})
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if got := fmt.Sprint(a.Rows); got != want {
			t.Errorf("%s gave %s, want %s", text, got, want)
		}
	}
}

// SW2. The field that was meant comes just before the scan, and is dropped just after it.
func TestAMiscasedDottedNameIsRefusedThoughItsFieldIsDropped(t *testing.T) {
	t.Parallel()
	var c *cluster
	var snapshots, saved atomic.Int64
	c = newCluster(t, 1, 1, func(cfg *Config) {
		cfg.Log = interruptedLog{cfg.Log, func() {
			var err error
			switch snapshots.Add(1) {
			case 2:
				at, sending := c.sendFields(map[string]any{"d.userId": "a"})
				saved.Store(int64(at))
				err = sending
			case 3:
				dropping := dataset.New(c.writer).Drop(t.Context(), c.id, "")
				_, err = c.trySend(events(1, 0))
				err = errors.Join(dropping, err)
			}
			if err != nil {
				t.Error(err)
			}
		}}
	})
	c.send(events(1, 0))
	a, err := c.try(Request{SQL: "SELECT count(d.userId) FROM d"})
	if errors.Is(err, dataset.ErrUnknownField) {
		return
	}
	c.must(err)
	if int64(a.Positions[0]) == saved.Load() {
		t.Errorf("the answer is from between the batch and the drop, and is %v %q", a.Rows, a.Warnings)
	}
}
