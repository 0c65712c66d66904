package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
	"github.com/lanternwatch/shardlog/internal/wire"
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
		f, _ := scratch.Freeze()
		_ = workers[i].MergeFrozen(f)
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
	ask := Ask{Abridged: true, Share: 1 / float64(pick(rng, 1, len(nodes), len(nodes)))}
	for try := 1; ; try++ {
		if ask.Abridged {
			ask.Numbering = nodes[0].share(plan).Numbering()
		}
		if rng.IntN(20) == 0 {
			clear(pick(rng, nodes...).dictionaries)
		}
		send := func(from, to *Partial) {
			sent := ReadAsk(wire.NewReader(ask.Append(nil)))
			data, err := from.Append(nil, sent)
			if err = errors.Join(err, to.MergeBytes(data)); err != nil {
				t.Fatal(err)
			}
			seen.note(from)
			for _, l := range from.Lessons() {
				if d := nodes[0].dictionaries[l.Field]; d != nil && rng.IntN(4) > 0 {
					l.numbers = l.numbers[rng.IntN(2)*len(l.numbers)/2:]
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
		doubt, doubtful := errors.AsType[*Doubt](err)
		if !doubtful {
			seen.note(partials[0])
			seen[fmt.Sprint("try ", try, " abridged ", ask.Abridged)]++
			return result, err
		}
		if ask = doubt.Next; try == 3 {
			t.Fatal("still in doubt")
		}
	}
}

// skewedRows has keys from steep to flat, and values that leaders may lose by.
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

func TestAbridgedRepliesGiveTheReferenceAnswerOrADoubt(t *testing.T) {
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
	for _, way := range append([]string{"try 1 abridged true", "try 2 abridged true", "try 2 abridged false"}, ShortcutNames...) {
		if seen[way] == 0 {
			t.Errorf("never: %s", way)
		}
	}
}

func TestPagesLoseRowsAndKeepTheirCeilingsTrue(t *testing.T) {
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
			all, gone, total, hidden := shared.NewPartial(nil), shared.NewPartial(nil), shared.NewPartial(nil), b
			_ = all.Scan(t.Context(), b, sql.AllTime)
			f, _ := all.Freeze()
			if hidden.Only, _ = Hide(t.Context(), b, conditionOf(t, where)); hidden.Only == nil {
				continue
			}
			_ = gone.Scan(t.Context(), hidden, sql.AllTime)
			rest, ok := shared.Without(f, gone, nil, sql.AllTime)
			if !ok {
				t.Fatalf("%s cannot lose %s", text, where)
			}
			paged += oneIf(rest.numbered != nil && rest.numbered.frozen.book != nil)
			_ = total.MergeFrozen(rest)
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
