package query

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// estate is a dataset with blocks large enough to have pages, and a plain copy of its events.
type estate struct {
	*cluster
	rng     *rand.Rand
	users   *rand.Zipf
	shards  []logtypes.Shard
	began   int64
	clock   int64
	batches []*plainBatch
	// deletes says what each condition matches, without the engine's help.
	deletes map[string]func(block.Row) bool
	// starved says that queries are short of memory, so they may be refused for that.
	starved           bool
	answered, refused atomic.Int64
}

type plainBatch struct {
	shard  logtypes.Shard
	rows   []block.Row
	block  *block.Block
	hidden engine.RowSet
}

// row has a field for each way in which a block stores one.
func (e *estate) row(at int64) block.Row {
	r, user := e.rng, e.users.Uint64()
	f := map[string]any{
		"usr": fmt.Sprint("u", user), "host": fmt.Sprint("h", r.IntN(300)), "same": "s", "trace": fmt.Sprintf("%032x", r.Uint64()),
		"n": r.Int64N(1000) - 450, "ms": float64(r.IntN(1_000_000)) / 1000, "ok": r.IntN(9) > 0,
	}
	if r.IntN(3) == 0 {
		f["noise"], f["text"] = r.NormFloat64()*1e6, fmt.Sprint("line ", r.Int64N(1<<40), strings.Repeat("x", r.IntN(20)))
	}
	if r.IntN(500) == 0 {
		f["rare"], f["n"] = fmt.Sprint("r", r.IntN(40)), r.Int64N(1<<62)
	}
	if user%7 == 3 && at/(5*second)%4 == 0 { // Whole pages lack it.
		f["mixed"] = []any{int64(r.IntN(50)), float64(r.IntN(50)) / 2, fmt.Sprint(r.IntN(50)), true}[r.IntN(4)]
	}
	if r.IntN(200) == 0 {
		delete(f, "usr")
	}
	return block.Row{Time: at, Fields: f}
}

func uploadOf(b *block.Block) shard.Upload {
	headerBytes, _ := block.HeaderBytes(b.Data())
	return shard.Upload{
		Rows: uint32(b.Rows), Bytes: uint32(b.Bytes), HeaderBytes: uint32(headerBytes),
		MinTime: logtypes.Time(b.MinTime), MaxTime: logtypes.Time(b.MaxTime),
	}
}

func (e *estate) arrive(n int) {
	e.clock += second
	rows := make([]block.Row, n)
	for i := range rows {
		rows[i] = e.row(e.clock - e.rng.Int64N(second)/1e6*1e6)
	}
	rows[0].Time = e.began + e.rng.Int64N(e.clock-e.began)
	data, err := block.Build(rows, block.Fast)
	e.must(err)
	b, err := block.Open(data)
	e.must(err)
	var fields []shard.Field
	for _, name := range strings.Fields("host mixed ms n noise ok rare same text trace usr") {
		fields = append(fields, shard.Field{Name: name, Types: shard.Boolean | shard.Number | shard.String})
	}
	for key := shard.KeyOf(fmt.Sprint(e.rng.Uint64())); ; {
		to, err := e.writer.Route(e.Context(), e.id, key)
		e.must(err)
		saved, err := e.writer.Save(e.Context(), e.id, to, writer.Block{Bytes: data, Upload: uploadOf(b), Batches: []shard.Batch{{Key: key}}, Fields: fields})
		e.must(err)
		if saved.Position != 0 {
			e.batches = append(e.batches, &plainBatch{shard: to, rows: rows, block: b})
			return
		}
	}
}

func (b *plainBatch) hide(matches func(block.Row) bool) {
	var rows []uint32
	for i, r := range b.rows {
		if matches(r) {
			rows = append(rows, uint32(i))
		}
	}
	b.hidden = b.hidden.With(len(b.rows), rows)
}

func (e *estate) delete() {
	from := e.batches[e.rng.IntN(len(e.batches))].rows
	sample := from[e.rng.IntN(len(from))]
	field := []string{"usr", "usr", "usr", "usr", "host", "trace", "text", "rare", "mixed"}[e.rng.IntN(9)]
	text, ok := sample.Fields[field].(string)
	if !ok {
		instead := [][2]string{{"rare", "r1"}, {"mixed", "7"}, {"usr", "u9"}}[e.rng.IntN(3)]
		field, text = instead[0], instead[1]
	}
	// A quoted literal also equals the number that it reads as.
	equal := func(r block.Row) bool { return fmt.Sprint(r.Fields[field]) == text }
	where, matches := fmt.Sprintf("%s = '%s'", field, text), equal
	switch e.rng.IntN(8) {
	case 0:
		where, matches = where+" AND time < "+quoted(sample.Time), func(r block.Row) bool { return equal(r) && r.Time < sample.Time }
	case 1:
		where, matches = "ms > 999.5 OR "+where, func(r block.Row) bool {
			ms, _ := r.Fields["ms"].(float64) // A whole one is read back as an integer.
			return equal(r) || ms > 999.5
		}
	}
	_, err := dataset.New(e.writer).Delete(e.Context(), e.id, dataset.Deletion{Where: where})
	e.must(err)
	e.deletes[where] = matches
	for _, b := range e.batches {
		b.hide(matches)
	}
}

func quoted(t int64) string { return "'" + time.Unix(0, t).UTC().Format(time.RFC3339Nano) + "'" }

func (e *estate) expire(s logtypes.Shard) {
	retention := time.Since(time.Unix(0, e.began+e.rng.Int64N((e.clock-e.began)/4))).Truncate(time.Second)
	_, err := dataset.New(e.writer).Configure(e.Context(), e.id, dataset.Change{Retention: &retention})
	e.must(err)
	result, err := e.writer.Append(e.Context(), s, &shard.Expire{Dataset: e.id})
	e.must(err)
	if result.Outcome != shard.Applied {
		return
	}
	before := int64(e.snapshot(s).Expiry.Before)
	for _, b := range e.batches {
		if b.shard == s {
			b.hide(func(r block.Row) bool { return r.Time < before })
		}
	}
}

// rewrite merges some blocks, or erases from one, as the compactor does.
func (e *estate) rewrite(s logtypes.Shard, d *shard.Dataset, at logtypes.Position, blocks []*shard.Block) error {
	record := &shard.Compaction{Dataset: e.id, Stamp: at}
	var inputs []block.MergeInput
	for _, b := range blocks {
		data, err := e.blobs.Get(e.Context(), b.Blob.Name(s), 0, int64(b.Bytes))
		if err != nil {
			return err
		}
		plain := plainBatch{}
		plain.block, err = block.Open(data)
		if err == nil && (len(d.DeletesFor(b)) > 0 || d.ExpiredIn(b)) {
			plain.rows, err = plain.block.ReadRows()
		}
		if err != nil {
			return err
		}
		for _, p := range d.DeletesFor(b) {
			plain.hide(e.deletes[p.Where])
		}
		plain.hide(func(r block.Row) bool { return d.ExpiredIn(b) && r.Time < int64(d.Expiry.Before) })
		inputs, record.Inputs = append(inputs, block.MergeInput{Block: plain.block, Drop: plain.hidden}), append(record.Inputs, b.ID)
	}
	outputs, err := merged(inputs)
	for _, b := range outputs {
		upload := uploadOf(b)
		id, naming := e.writer.NewBlob(e.Context(), s, 0)
		upload.Blob, upload.Level = id, 1
		err = errors.Join(err, naming, e.blobs.Put(e.Context(), id.Name(s), b.Data()))
		record.Outputs = append(record.Outputs, upload)
	}
	if err == nil && len(inputs) > 0 {
		_, err = e.writer.Append(e.Context(), s, record)
	}
	return err
}

func merged(inputs []block.MergeInput) ([]*block.Block, error) {
	if len(inputs) == 1 {
		if b, ok, err := block.Erase(inputs[0], block.Fast); ok || err != nil {
			return slices.DeleteFunc([]*block.Block{b}, func(b *block.Block) bool { return b == nil }), err
		}
	}
	m, err := block.NewMerge(inputs)
	if err != nil {
		return nil, err
	}
	return m.Write(nil, 1<<18, block.Fast)
}

var estateQueries = []string{
	"SELECT usr, count(*) FROM d WHERE %s GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
	"SELECT usr, count(*) FROM d WHERE %s GROUP BY 1 ORDER BY 2 DESC LIMIT 20 OFFSET 400",
	"SELECT usr, sum(n), count(*) FROM d WHERE %s GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
	"SELECT usr, sum(n), count(*) FROM d WHERE %s GROUP BY 1 ORDER BY 3 DESC, 2 LIMIT 10",
	"SELECT usr, sum(noise), avg(ms) FROM d WHERE %s GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 5",
	"SELECT usr, sum(noise) FROM d WHERE %s GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
	"SELECT usr, sum(mixed), max(mixed) FROM d WHERE %s GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 5",
	"SELECT usr, count(rare), min(ms) FROM d WHERE %s GROUP BY 1 HAVING count(*) > 50 AND min(ms) > 3 ORDER BY 2 DESC LIMIT 7",
	"SELECT usr, sum(-ms) FROM d WHERE %s GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
	"SELECT usr, count(*) FROM d WHERE %s GROUP BY 1 HAVING count(*) >= 200",
	"SELECT usr, ok, count(*) FROM d WHERE %s GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10",
	"SELECT count(DISTINCT usr), count(DISTINCT mixed), count(DISTINCT usr) FILTER (WHERE NOT ok) FROM d WHERE %s",
	"SELECT ok, count(DISTINCT usr), approx_count_distinct(usr) FROM d WHERE %s GROUP BY 1",
	"SELECT ok, count(DISTINCT usr) FROM d WHERE %s GROUP BY 1",
	"SELECT count(DISTINCT text), count(DISTINCT trace) FROM d WHERE %s AND n > 400",
	"SELECT percentile_disc(0.99) WITHIN GROUP (ORDER BY ms), percentile_cont(0.5) WITHIN GROUP (ORDER BY noise) FROM d WHERE %s",
	"SELECT ok, percentile_disc(0.9) WITHIN GROUP (ORDER BY n DESC), approx_percentile(ms, 0.5), count(DISTINCT host) FROM d WHERE %s GROUP BY 1",
	"SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY mixed), percentile_disc(0.5) WITHIN GROUP (ORDER BY time) FROM d WHERE %s",
	"SELECT date_bin('10 seconds', time, '1970-01-01'), same, count(*), sum(ms), sum(n), sum(noise) FROM d WHERE %s GROUP BY 1, 2",
	"SELECT mixed, count(*), count(text), max(trace) FROM d WHERE %s AND usr <> 'u3' GROUP BY 1",
	"SELECT rare, count(*), sum(n) FROM d WHERE %s AND usr = 'u9' GROUP BY 1",
	"SELECT time, trace, text, mixed FROM d WHERE %s AND rare IS NOT NULL ORDER BY time, trace LIMIT 5",
}

// plainAnswer scans each batch as it came, with no cache, dictionary or peer.
func (e *estate) plainAnswer(text string) string {
	statement, err := parse.Query(text)
	e.must(err)
	plan, err := planner.Plan(statement, nil, 0)
	e.must(err)
	p := engine.NewPartial(plan, nil)
	for _, b := range e.batches {
		e.must(p.Scan(e.Context(), engine.Block{Header: b.block.Header, Columns: b.block, Hidden: b.hidden}, plan.Range))
	}
	result, err := p.Finish(e.Context(), engine.Shape{})
	e.must(err)
	return fmt.Sprint(result.Rows, result.Warnings)
}

// ask puts every query to two nodes at once. Each has a window of its own, which slides.
func (e *estate) ask() {
	for i, form := range estateQueries {
		from := e.clock - (e.clock-e.began)*int64(2+i%5)/6 + e.rng.Int64N(second)
		window := "time >= " + quoted(from)
		if i%3 == 0 {
			window += " AND time < " + quoted(e.clock-e.rng.Int64N(9*second))
		}
		text := fmt.Sprintf(form, window)
		want := e.plainAnswer(text)
		var asking sync.WaitGroup
		for range 2 {
			n := e.nodes[e.rng.IntN(len(e.nodes))]
			asking.Go(func() {
				a, err := n.Query(e.Context(), tenant, Request{SQL: text, Timeout: MaxTimeout})
				if e.starved && (apierr.Is(err, apierr.QueryTooLarge) || apierr.Is(err, apierr.OverLimit)) {
					e.refused.Add(1)
					return
				}
				if err != nil {
					e.Errorf("%s: %v", text, err)
					return
				}
				defer a.Release()
				e.answered.Add(1)
				if got := fmt.Sprint(a.Rows, slices.DeleteFunc(slices.Clone(a.Warnings), IsExpiryWarning)); got != want {
					e.Errorf("%s\n got %.600s\nwant %.600s", text, got, want)
				}
			})
		}
		asking.Wait()
	}
}

// round makes a change, and asks while a shard's blocks are rewritten.
func (e *estate) round() {
	s := e.shards[e.rng.IntN(len(e.shards))]
	snap := e.snapshot(s)
	e.arrive(3000)
	for range e.rng.IntN(3) {
		e.delete()
	}
	if e.rng.IntN(6) == 0 {
		e.expire(s)
	}
	if e.rng.IntN(2) == 0 {
		snap = e.snapshot(s)
	}
	chosen := slices.DeleteFunc(slices.Clone(snap.Blocks), func(b *shard.Block) bool { return b.Level > 0 })
	if e.rng.IntN(3) > 0 && len(snap.Blocks) > 0 {
		chosen = snap.Blocks[e.rng.IntN(len(snap.Blocks)):]
		chosen = chosen[:min(len(chosen), 1+e.rng.IntN(2))]
	}
	rewritten := make(chan error)
	go func() { rewritten <- e.rewrite(s, &snap.Dataset, snap.Position, chosen) }()
	e.ask()
	e.must(<-rewritten)
}

// Pages, picked rows, repaired panes and pruned replies each have tests of their
// own. Here they meet, at the sizes that production has. SHARDLOG_LARGE_SEED starts a long run.
// Of each eight seeds, 2 and 3 have small caches, and 6 and 7 leave the queries short of memory too,
// so that repairs fail halfway.
func TestLargeBlocksGiveThePlainAnswerThroughDeletesAndRewrites(t *testing.T) {
	seed, _ := strconv.ParseUint(os.Getenv("SHARDLOG_LARGE_SEED"), 10, 64)
	nodes, width, batches, rounds := 3, shard.Width(2), 30, 4
	if seed != 0 {
		nodes, width, batches, rounds = 2+int(seed%3), 4, 100, 40
	}
	starved := seed%8 >= 6
	feed := func(n *Node) {
		if !starved { // Only the caches are to be short of room.
			n.memory, n.queryMemory = budget.NewPool(1<<30), 1<<29
		}
	}
	c := newAdjustedCluster(t, nodes, 16, feed, func(cfg *Config) {
		cfg.Hurry = seed%2 == 1
		if seed%4 >= 2 {
			cfg.MemoryBytes = 96 << 20 // Columns and results are then evicted all the time.
		}
	})
	c.must(c.resize(width))
	e := &estate{cluster: c, starved: starved, rng: rand.New(rand.NewPCG(seed, 1)), shards: c.layout.ReadSet(c.id, uint32(width)), deletes: map[string]func(block.Row) bool{}}
	e.users, e.began = rand.NewZipf(e.rng, 1.05, 20, 200_000), time.Now().Add(-24*time.Hour).Truncate(time.Hour).UnixNano()
	e.clock = e.began
	for range batches {
		e.arrive(6000)
	}
	for _, s := range e.shards {
		snap := e.snapshot(s)
		for blocks := range slices.Chunk(snap.Blocks, 20) {
			e.must(e.rewrite(s, &snap.Dataset, snap.Position, blocks))
		}
	}
	e.ask()
	for i := 0; i < rounds && !t.Failed(); i++ {
		e.round()
	}
	var repaired int64
	for _, n := range c.nodes {
		repaired += n.views.Count(tally.PaneRepaired)
	}
	if repaired == 0 {
		t.Error("no result was carried through a delete")
	}
	answered, refused := e.answered.Load(), e.refused.Load()
	t.Logf("%d queries were answered, and %d refused", answered, refused)
	if refused > answered {
		t.Error("too few answers were compared")
	}
}
