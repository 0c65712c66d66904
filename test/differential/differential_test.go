package differential

import (
	"bytes"
	dbsql "database/sql"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	parser "github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

var (
	firstSeed = flag.Uint64("from", 0, "the first seed")
	seeds     = flag.Uint64("seeds", 8, "how many datasets to generate")
)

const queriesPerSeed, numericsPerSeed = 150, 50

// TestAnswers checks each query's answer against DuckDB, and that every way of
// cutting the events gives the same bytes. Half way through it deletes some.
func TestAnswers(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := random{rand.New(rand.NewPCG(seed, 0))}
			events := r.events([]int{20, 200, 1000, 5000}[seed%4])
			db := loadDuckDB(t, events)
			small := r.ingest(t, events, 1+len(events)/20)
			layouts := [][]*block.Block{r.ingest(t, events, 0), small, compact(t, small, len(events)/2)}

			var deletes []*sql.Condition
			for i := range queriesPerSeed + numericsPerSeed {
				if i == queriesPerSeed/2 {
					where := r.expand("{B} AND {B}", 1)
					condition, err := planner.Condition(sql.CurrentDialect, withoutNow(where.ours), nil)
					must(t, err)
					deletes = append(deletes, condition)
					_, err = db.Exec("DELETE FROM d WHERE " + where.duck)
					must(t, err)
				}
				next := r.query
				if i >= queriesPerSeed {
					next = r.numericQuery
				}
				q := next()
				first := r.answer(t, q.ours, layouts[0], deletes)
				for _, blocks := range layouts[1:] {
					if other := r.answer(t, q.ours, blocks, deletes); !bytes.Equal(first, other) {
						t.Fatalf("%s\nin one block: %.600s\nin %d: %.600s", q.ours, first, len(blocks), other)
					}
				}
				if err := compare(db, q, first); err != nil {
					t.Errorf("%v\n  ours: %s\nDuckDB: %s", err, q.ours, q.duck)
				}
			}
		})
	}
}

// ingest shuffles the events and parses them into blocks of up to most, or with zero into one.
func (r random) ingest(t *testing.T, events []event, most int) []*block.Block {
	events = slices.Clone(events)
	r.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	var blocks []*block.Block
	var builder block.Builder
	for len(events) > 0 {
		n := len(events)
		if most > 0 {
			n = min(n, 1+r.IntN(most))
		}
		var body []byte
		for _, e := range events[:n] {
			body = append(body, r.line(e)...)
		}
		events = events[n:]
		builder.Reset()
		must(t, parser.Parse(&builder, parser.Body{Format: parser.NDJSON, Data: body}))
		data, err := builder.Encode(block.Fast)
		must(t, err)
		b, err := block.Open(bytes.Clone(data))
		must(t, err)
		blocks = append(blocks, b)
	}
	return blocks
}

func compact(t *testing.T, blocks []*block.Block, maxRows int) []*block.Block {
	var inputs []block.MergeInput
	for _, b := range blocks {
		inputs = append(inputs, block.MergeInput{Block: b})
	}
	merge, err := block.NewMerge(inputs)
	must(t, err)
	merged, err := merge.Write(nil, maxRows, block.Small)
	must(t, err)
	return merged
}

// answer runs a query as a cluster would, with blocks spread over shards whose
// results arrive as bytes, and returns the rows as JSON.
func (r random) answer(t *testing.T, text string, blocks []*block.Block, deletes []*sql.Condition) []byte {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
	}
	statement, err := parse.Query(text)
	check(err)
	plan, err := planner.Plan(statement, nil, now.UnixNano())
	check(err)
	shards := make([]*engine.Partial, 1+r.IntN(4))
	for i := range shards {
		shards[i] = engine.NewPartial(plan, nil)
	}
	for _, b := range blocks {
		scanned, shard := engine.Block{Header: b.Header, Columns: b}, pick(r, shards...)
		scanned.Hidden, err = engine.Hide(t.Context(), scanned, deletes...)
		check(err)
		if r.IntN(2) == 0 {
			check(shard.Scan(t.Context(), scanned, plan.Range))
			continue
		}
		alone := engine.NewPartial(plan, nil)
		check(alone.Scan(t.Context(), scanned, plan.Range))
		cached, err := alone.Encode()
		check(err)
		check(shard.MergeEncoded(cached))
	}
	for _, shard := range shards[1:] {
		data, err := shard.Append(nil, engine.Ask{})
		check(err)
		check(shards[0].MergeBytes(data))
	}
	result, err := shards[0].Finish(t.Context(), engine.Shape{})
	check(err)
	rows, err := json.Marshal(result.Rows)
	check(err)
	return rows
}

func compare(db *dbsql.DB, q query, answer []byte) error {
	var got [][]any
	decoder := json.NewDecoder(bytes.NewReader(answer))
	decoder.UseNumber()
	if err := decoder.Decode(&got); err != nil {
		return err
	}
	rows, err := db.Query(q.duck)
	if err != nil {
		return err
	}
	defer rows.Close()
	want, targets := make([]any, len(q.checks)), make([]any, len(q.checks))
	for i := range want {
		targets[i] = &want[i]
	}
	n := 0
	for ; rows.Next(); n++ {
		if err := rows.Scan(targets...); err != nil {
			return err
		}
		for i := 0; i < len(want) && n < len(got); i++ {
			if err := q.checks[i](got[n][i], want[i]); err != nil {
				return fmt.Errorf("row %d, column %d: %w", n+1, i+1, err)
			}
		}
	}
	if rows.Err() == nil && n != len(got) {
		return fmt.Errorf("got %d rows, want %d", len(got), n)
	}
	return rows.Err()
}
