package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// testNode has dictionaries that outlast a query, and some blocks.
type testNode struct {
	dictionaries map[string]*Dictionary
	limit        int64
	blocks       []Block
}

func (n *testNode) share(plan *sql.Plan) *Shared {
	return Share(plan, func(field string) *Dictionary {
		if n.dictionaries[field] == nil && n.limit > 0 {
			n.dictionaries[field] = NewDictionary(n.limit)
		}
		return n.dictionaries[field]
	}).Hurried()
}

// scan goes over the node's blocks as two workers would, with some results cached by
// a plan of another order, and some bundled.
func (n *testNode) scan(t *testing.T, rng *rand.Rand, plan, reordered *sql.Plan) *Partial {
	shared := n.share(plan)
	workers := []*Partial{shared.NewPartial(nil), shared.NewPartial(nil)}
	for _, b := range n.blocks {
		i := rng.IntN(2)
		if rng.IntN(4) == 0 {
			_ = workers[i].Scan(t.Context(), b, sql.AllTime)
			continue
		}
		scratch := n.share(pick(rng, plan, plan, plan, reordered)).NewPartial(nil)
		_ = scratch.Scan(t.Context(), b, sql.AllTime)
		if rng.IntN(5) == 0 {
			_ = scratch.Merge(workers[i])
			workers[i] = shared.NewPartial(nil)
		}
		f, _ := scratch.Encode()
		_ = workers[i].MergeEncoded(f)
	}
	_ = workers[0].Merge(workers[1])
	return workers[0]
}

// outcomes counts the ways that queries went.
type outcomes map[string]int

func (o outcomes) note(p *Partial) {
	for i, name := range ShortcutNames {
		o[name] += int(p.Shortcuts() >> i & 1)
	}
}

// gather answers on the first node, with the last ones behind a relay at times.
func gather(t *testing.T, rng *rand.Rand, nodes []*testNode, plan, reordered *sql.Plan, seen outcomes) (*Result, error) {
	ask := Ask{Pruned: true, Share: 1 / float64(pick(rng, 1, len(nodes), len(nodes)))}
	for try := 1; ; try++ {
		if ask.Pruned {
			ask.Numbering = nodes[0].share(plan).Numbering()
		}
		if rng.IntN(10) == 0 {
			clear(pick(rng, nodes[0], pick(rng, nodes...)).dictionaries)
		}
		send := func(from, to *Partial) {
			sent := ReadAsk(wire.NewReader(ask.Append(nil)))
			from.Spread = func(n int, work func(int)) {
				var all sync.WaitGroup
				for i := range n {
					all.Go(func() { work(i) })
				}
				all.Wait()
			}
			data, err := from.Append(nil, sent)
			err = errors.Join(err, to.MergeBytes(data))
			if err != nil {
				t.Fatal(err)
			}
			seen.note(from)
			for _, l := range from.IDLookups() {
				if d := nodes[0].dictionaries[l.Field]; d != nil && rng.IntN(4) > 0 {
					l.Numbers = l.Numbers[rng.IntN(2)*len(l.Numbers)/2:]
					_ = l.Learn(d.Answer) // It fails if the dictionary has been replaced.
				}
			}
		}
		var partials []*Partial
		for _, n := range nodes {
			partials = append(partials, n.scan(t, rng, plan, reordered))
		}
		for i := len(nodes) - 1; i > 0; i-- {
			if to := partials[pick(rng, 0, i-1)]; to == partials[0] && rng.IntN(4) == 0 {
				_ = to.Merge(partials[i]) // as when a node relays for itself
			} else {
				send(partials[i], to)
			}
		}
		result, err := partials[0].Finish(t.Context(), Shape{Asked: ask})
		doubt, unproven := errors.AsType[*UnprovenError](err)
		if !unproven {
			seen.note(partials[0])
			seen[fmt.Sprint("try ", try, " pruned ", ask.Pruned)]++
			return result, err
		}
		ask = doubt.Next
		if try == 3 {
			t.Fatal("still in doubt")
		}
	}
}

// skewedRows has keys from steep to flat, and values that candidates may lose by.
func skewedRows(rng *rand.Rand, n int) []block.Row {
	users := rand.NewZipf(rng, pick(rng, 1.05, 1.05, 1.5), pick(rng, 1.0, 1, 30, 3000), 2999)
	rows, names := make([]block.Row, n), rng.Perm(3000)
	for i := range rows {
		user := users.Uint64()
		fields := map[string]any{
			"who": fmt.Sprint("u", names[user]), "zone": rng.IntN(3), "bytes": 1 << rng.IntN(12), "signed": rng.IntN(200) - 90,
			"ms": float64(rng.IntN(90_000)) / 1000, "raw": rng.NormFloat64(), "status": pick(rng, 200, 200, 200, 404, 500),
			"mixed": pick[any](rng, rng.IntN(50), float64(rng.IntN(500))/10, rng.Float64()*50, 1<<40+rng.IntN(9), "n/a"),
			"wild":  pick(rng, 1, 1, 1, 1e-300, 0.1) * pick(rng, 1.0, 1, -1),
		}
		if user%7 != 3 && rng.IntN(3) > 0 {
			fields["rare"] = rng.IntN(100)
		}
		if rng.IntN(500) == 0 {
			fields["bytes"], fields["wild"] = 1<<20, pick(rng, 1e300, -1e300, 1e18)
		}
		if rng.IntN(30) == 0 {
			delete(fields, "who")
		}
		rows[i] = block.Row{Time: epoch + rng.Int64N(180)*value.Second, Fields: fields}
	}
	return rows
}

// heavyQuery returns a query, and one with the same scan and another order.
func heavyQuery(rng *rand.Rand) (text, reordered string) {
	number := func() string { return pick(rng, "bytes", "signed", "ms", "raw", "status", "mixed", "wild", "rare") }
	if rng.IntN(2) == 0 {
		score := pick(rng, "count(*)", "count(rare)", "count(*) FILTER (WHERE status = 500)", "sum("+number()+")", "sum("+number()+")")
		keys := pick(rng, "who", "who", "who", "who, zone")
		floor := fmt.Sprint(pick(rng, " > ", " >= "), pick(rng, 0, 2, 5, 20, 99.5, 3000))
		having := pick(rng, "", "", "", "HAVING "+score+floor, "HAVING count(*) % 2 = 0 AND "+score+floor, "HAVING count(*) < 50",
			"HAVING sum(status)"+floor, "HAVING "+score+floor+" OR count(*) = 3")
		text = fmt.Sprintf("SELECT %s, %s a, sum(status) b%s FROM e GROUP BY %s %s ORDER BY ", keys, score, pick(rng, "", ", min(ms), avg(raw)"), keys, having)
		if having != "" && rng.IntN(2) == 0 {
			return text + pick(rng, "a DESC", "who", "b LIMIT 7"), text + "a DESC LIMIT 1"
		}
		limit := fmt.Sprint(" LIMIT ", pick(rng, 1, 3, 10, 40), pick(rng, "", "", " OFFSET 2"))
		return text + "a DESC" + pick(rng, "", " NULLS LAST", " NULLS LAST, b", ", who DESC") + limit, text + pick(rng, "b DESC", "a DESC NULLS LAST", "a DESC", "a") + limit
	}
	agg := fmt.Sprintf("percentile_%s(%v) WITHIN GROUP (ORDER BY %s%s)", pick(rng, "disc", "cont"), pick(rng, 0, 0.01, 0.5, 0.5, 0.6, 0.95, 1), number(), pick(rng, "", " DESC"))
	agg = pick(rng, agg, agg, "count(DISTINCT who)", "count(DISTINCT who), count(DISTINCT ms), "+agg)
	text = pick(rng, "SELECT "+agg+" FROM e", "SELECT zone, "+agg+" FROM e WHERE signed > "+fmt.Sprint(rng.IntN(200)-90)+" GROUP BY 1", "SELECT who, "+agg+" FROM e GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
		"SELECT date_trunc('minute', time), zone, "+agg+" FROM e GROUP BY 1, 2")
	return text, text
}

func TestPrunedRepliesGiveTheReferenceAnswerOrAreUnproven(t *testing.T) {
	seen := outcomes{}
	for seed := range *datasets {
		rng := rand.New(rand.NewPCG(seed, 21))
		events, nodes := skewedRows(rng, 5000), make([]*testNode, 1+seed%5)
		if seed%4 == 3 { // The nodes are then nothing like each other.
			by := pick(rng, "who", "ms", "signed")
			slices.SortStableFunc(events, func(a, b block.Row) int { return value.Order(valueOf(a.Fields[by]), valueOf(b.Fields[by])) })
		}
		for i := range nodes {
			nodes[i] = &testNode{dictionaries: map[string]*Dictionary{}, limit: pick[int64](rng, 0, 20_000, 1<<30, 1<<30, 1<<30)}
			for rows := range slices.Chunk(events[i*len(events)/len(nodes):(i+1)*len(events)/len(nodes)], 400) {
				nodes[i].blocks = append(nodes[i].blocks, blockOf(t, rows...))
			}
		}
		for range 50 {
			text, reordered := heavyQuery(rng)
			ref := reference{plan: planOf(t, text)}
			want := ref.answer(events, nil)
			got, err := gather(t, rng, nodes, ref.plan, planOf(t, reordered), seen)
			if err != nil {
				t.Fatalf("seed %d: %s: %v", seed, text, err)
			}
			compareAnswers(t, fmt.Sprint("seed ", seed, ": ", text), &ref, got, want)
		}
	}
	t.Log(seen)
	for _, way := range append([]string{"try 1 pruned true", "try 2 pruned true", "try 2 pruned false"}, ShortcutNames...) {
		if seen[way] == 0 {
			t.Errorf("never: %s", way)
		}
	}
}

func TestPagesLoseRowsAndKeepTheirBoundsTrue(t *testing.T) {
	paged := 0
	for seed := range *datasets {
		rng := rand.New(rand.NewPCG(seed, 22))
		events := skewedRows(rng, 3000)
		b, node := blockOf(t, events...), &testNode{dictionaries: map[string]*Dictionary{}, limit: pick[int64](rng, 20_000, 1<<30)}
		for range 30 {
			score := pick(rng, "count(*)", "sum(signed)", "sum(rare)", "sum(bytes)")
			text := "SELECT who, " + score + " FROM e %s GROUP BY 1 ORDER BY 2 DESC LIMIT " + pick(rng, "1", "10", "4000")
			where := pick(rng, "signed < 0", "rare >= 0", "who > 'u2'", "zone >= 0", fmt.Sprintf("who = '%v'", pick(rng, events...).Fields["who"]))
			shared := node.share(planOf(t, fmt.Sprintf(text, "")))
			all, gone, total := shared.NewPartial(nil), shared.NewPartial(nil), shared.NewPartial(nil)
			_ = all.Scan(t.Context(), b, sql.AllTime)
			f, _ := all.Encode()
			hidden, _ := Hide(t.Context(), b, conditionOf(t, where))
			if hidden == nil {
				continue
			}
			_ = gone.Scan(t.Context(), showing(b, hidden), sql.AllTime)
			rest, ok := shared.Subtract(f, gone, nil, sql.AllTime)
			if !ok {
				t.Fatalf("%s cannot lose %s", text, where)
			}
			paged += vector.OneIf(rest.pageIndex != nil)
			_ = total.MergeEncoded(rest)
			got, err := total.Finish(t.Context(), Shape{})
			if err != nil {
				t.Fatal(err)
			}
			ref := reference{plan: planOf(t, fmt.Sprintf(text, "WHERE ("+where+") IS NOT TRUE"))}
			compareAnswers(t, text+" less "+where, &ref, got, ref.answer(events, nil))
		}
	}
	if paged == 0 {
		t.Error("nothing was paged")
	}
}

func TestPagedResultsAreAddedUpAPageAtATime(t *testing.T) {
	paged := 0
	for seed := range *datasets {
		rng := rand.New(rand.NewPCG(seed, 23))
		events, node := skewedRows(rng, 6000), &testNode{dictionaries: map[string]*Dictionary{}, limit: pick[int64](rng, 20_000, 1<<30)}
		for range 3 {
			score := pick(rng, "count(*)", "sum(signed)", "sum(rare)", "sum(ms)")
			text := "SELECT who, " + score + pick(rng, "", ", min(mixed), avg(raw)") + " FROM e GROUP BY 1 ORDER BY 2 DESC LIMIT " + pick(rng, "1", "10", "4000")
			ref := reference{plan: planOf(t, text)}
			shared := node.share(ref.plan)
			sum, total := shared.NewPartial(nil), shared.NewPartial(nil)
			for rows := range slices.Chunk(events, pick(rng, 40, 1000, 2500)) {
				part := pick(rng, sum, shared.NewPartial(nil), shared.NewPartial(nil))
				_ = part.Scan(t.Context(), blockOf(t, rows...), sql.AllTime)
				if part != sum {
					f, _ := part.Encode()
					_ = sum.MergeEncoded(f)
				}
			}
			if rng.IntN(2) == 0 { // This opens some of the pages.
				_, _ = sum.Append(nil, Ask{Pruned: true, Share: 1})
			}
			g := sum.state.(*groups)
			before := g.len()
			paged += vector.OneIf(len(g.indexes) > 1)
			f, _ := sum.Encode()
			if g.len() != before {
				t.Fatalf("%s: encoding took the table from %d groups to %d", text, before, g.len())
			}
			_ = total.MergeEncoded(f)
			got, err := total.Finish(t.Context(), Shape{})
			if err != nil {
				t.Fatal(err)
			}
			compareAnswers(t, text, &ref, got, ref.answer(events, nil))
		}
	}
	if paged == 0 {
		t.Error("nothing was paged")
	}
}

// unevenRows is one node's few rows. Its candidates and its percentiles are somewhat its own,
// and it has a little of many keys, so that what it leaves out often decides the answer.
func unevenRows(rng *rand.Rand, keys int) (rows []block.Row) {
	shift, tail := rng.IntN(1<<rng.IntN(8)), 1+rng.IntN(30)
	for key := range keys {
		n := rng.IntN(tail + 1)
		switch {
		case key < 6 && rng.IntN(4) == 0, key >= 6 && rng.IntN(12) > 0:
		case rng.IntN(10) == 0:
			n = -n
		default:
			n = 60 + rng.IntN(60)
		}
		rows = append(rows, block.Row{Time: epoch, Fields: map[string]any{"who": key, "n": n, "ms": shift + rng.IntN(100)}})
	}
	rng.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return rows
}

func TestWhatNodesLeaveOutCannotChangeACloseAnswer(t *testing.T) {
	var plans []*sql.Plan
	for _, text := range []string{
		"SELECT who, sum(n) FROM e GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
		"SELECT who, sum(n) FROM e GROUP BY 1 ORDER BY 2 DESC LIMIT 4",
		"SELECT who, sum(n) FROM e GROUP BY 1 HAVING sum(n) >= 110",
		"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY ms) FROM e",
		"SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY ms) FROM e",
		"SELECT count(DISTINCT who) FROM e WHERE n > 20",
	} {
		plans = append(plans, planOf(t, text))
	}
	for seed := range 60 * *datasets {
		rng := rand.New(rand.NewPCG(seed, 23))
		keys, nodes, events := pick(rng, 24, 80), make([]*testNode, 2+rng.IntN(7)), []block.Row(nil)
		for i := range nodes {
			rows := unevenRows(rng, keys)
			nodes[i] = &testNode{dictionaries: map[string]*Dictionary{}, limit: 1 << 30, blocks: []Block{blockOf(t, rows...)}}
			if rng.IntN(2) == 0 { // The keys are then in several pages.
				d := NewDictionary(1 << 30)
				for _, key := range rng.Perm(4 * topk.PageWidth) {
					d.Refer([][]byte{value.AppendBinary(nil, value.Int(int64(key)))}, []uint32{0})
				}
				nodes[i].dictionaries["who"] = d
			}
			events = append(events, rows...)
		}
		for _, plan := range append(plans, plans[len(plans)-1]) {
			ref := reference{plan: plan}
			got, err := gather(t, rng, nodes, plan, plan, outcomes{})
			if err != nil {
				t.Fatal(err)
			}
			compareAnswers(t, fmt.Sprint("seed ", seed, ": ", plan.Aggs), &ref, got, ref.answer(events, nil))
		}
	}
}

// On a second try the named groups are whole, though the rows may have changed since the first.
func TestAGroupThatNoNodeSentCanStillWin(t *testing.T) {
	plan := planOf(t, "SELECT who, sum(n) FROM e GROUP BY 1 ORDER BY 2 DESC LIMIT 1")
	keyOf := func(who int) []byte { return value.AppendBinary(nil, value.Int(int64(who))) }
	const hidden = 3 * topk.PageWidth
	for _, c := range []struct{ here, senders int }{{0, 6}, {60, 3}} {
		ask := Ask{Pruned: true}
		for node := range c.senders + 1 {
			ask.Whole = append(ask.Whole, keyOf(node))
		}
		var total *Partial
		for node := range c.senders + 1 {
			d := NewDictionary(1 << 30)
			for who := range hidden + 1 {
				d.Refer([][]byte{keyOf(who)}, []uint32{0})
			}
			rows := []block.Row{{Fields: map[string]any{"who": node, "n": 100}}, {Fields: map[string]any{"who": hidden, "n": 20}}}
			if node == 0 {
				rows[1].Fields["n"] = c.here
			}
			for who := 0; who < 2*hurryMinPagedGroups && (node > 0 || c.here > 0); who++ {
				rows = append(rows, block.Row{Fields: map[string]any{"who": 100 + who, "n": 1}})
			}
			if node == 0 && c.here == 0 { // Then only the bound speaks for it.
				rows = rows[:1]
			}
			shared := Share(plan, func(string) *Dictionary { return d }).Hurried()
			scanned, p := shared.NewPartial(nil), shared.NewPartial(nil)
			_ = scanned.Scan(t.Context(), blockOf(t, rows...), sql.AllTime)
			f, _ := scanned.Encode()
			_ = p.MergeEncoded(f)
			if node == 0 {
				total = p
				continue
			}
			data, _ := p.Append(nil, ask)
			_ = total.MergeBytes(data)
		}
		result, err := total.Finish(t.Context(), Shape{Asked: ask})
		if _, unproven := errors.AsType[*UnprovenError](err); !unproven {
			t.Errorf("%+v: got %v and %v, though a group with 120 was left out", c, result, err)
		}
	}
}
