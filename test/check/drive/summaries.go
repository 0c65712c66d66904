package drive

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// summaryClients are the further ones of the dataset that is there for summaries. It needs more events than other tallies to have any.
func (d *Driver) summaryClients(withWriters bool) []client {
	clients := []client{sometimes(250*time.Millisecond, 16, d.readHistory), sometimes(300*time.Millisecond, 4, d.explain)}
	if withWriters {
		clients = append(clients, sometimes(writePeriod/2, 64, d.write))
	}
	return clients
}

// historyQuery picks one whose window reaches back to rows that have been summarized, and mostly begins within a cell.
func (d *Driver) historyQuery(rng *rand.Rand, l *lane) *history.Query {
	now := d.record.Now().Milli()
	q := &history.Query{Rule: model.Period, From: now - oneOf[int64](rng, 30_000, 50_000, 900_000), To: now + 1000}
	if l.Standard != nil {
		q.Rule = rng.IntN(len(l.Rules))
	}
	return q
}

func (d *Driver) readHistory(rng *rand.Rand, l *lane) {
	d.ask(d.queryNode(rng), l, d.historyQuery(rng, l), 4*time.Second)
}

// explain notes whether summaries would answer a query such as the other clients ask.
func (d *Driver) explain(rng *rand.Rand, l *lane) {
	q := d.historyQuery(rng, l)
	if l.hasDefinitions() && l.edition.Load() > 0 {
		q = everything()
		q.Measure = oneOf(rng, history.Derived, history.Weights)
	}
	op := history.Op{Kind: history.Explain, Dataset: l.index, Query: q}
	body := map[string]any{"sql": "EXPLAIN " + l.SQL(q)}
	l.unweigh(q, body)
	if d.isFromSummaries(rng, &op, l.token, body) {
		op.Message = history.FromSummaries
	}
	d.record.Add(&op)
}

func (d *Driver) isFromSummaries(rng *rand.Rand, op *history.Op, token string, body map[string]any) bool {
	var reply struct{ Rows json.RawMessage }
	d.call(op, request{node: d.queryNode(rng), method: "POST", path: "/v1/query", token: token, body: body, timeout: 4 * time.Second}, &reply)
	return op.OK() && strings.Contains(string(reply.Rows), "Summaries: used")
}

// CheckSummariesErased checks that a deleted value leaves the disks though summaries had it as a key, and that summaries
// come back without it. It needs --hurry.
func (d *Driver) CheckSummariesErased(search func(*regexp.Regexp) map[string]string) {
	rng, g := d.rand(7), d.newGuest()
	var p pass
	send := func(call string, body any) bool {
		var op history.Op
		g.call(&op, request{
			node: g.ingestNode(rng), method: "POST", path: "/v1/datasets/summed" + call, token: p.token, timeout: 4 * time.Second,
			header: map[string]string{"Content-Type": "application/x-ndjson"}, body: body,
		}, nil)
		return op.OK()
	}
	isSummarized := func() bool {
		time.Sleep(500 * time.Millisecond)
		return d.isFromSummaries(rng, new(history.Op), p.token, map[string]any{"sql": "EXPLAIN SELECT who, count(*) FROM summed GROUP BY 1"})
	}
	file := func() string { return search(mark)[strconv.Itoa(p.stay)] }
	ready := d.within(Timeout, func() (ok bool) {
		p, ok = g.arrive(rng)
		events := strings.Repeat(`{"who":"other"}`+"\n", 4000) + strings.Repeat(fmt.Sprintf(`{"who":"MarkOf%dStay"}`+"\n", p.stay), 3)
		return ok && send("/events", []byte(events))
	})
	// The condition has no mark, so whatever has one afterwards has it from the events.
	deletes := func() bool { return send("/deletes", map[string]string{"where": "who <> 'other'"}) }
	if !ready || !d.within(Timeout, isSummarized) || file() == "" || !d.within(Timeout, deletes) {
		d.record.Lapse(history.Valid, "events can't be summarized and deleted, so the erasure of summaries can't be checked")
		return
	}
	var left string
	if !d.within(Timeout, func() bool { time.Sleep(time.Second); left = file(); return left == "" }) {
		d.record.Lapse(history.Erased, "after %v: %s still has a deleted value that summaries had", Timeout, left)
	}
	if !d.within(Timeout, isSummarized) {
		d.record.Lapse(history.Recovers, "a dataset has no summaries %v after an erasure", Timeout)
	}
}
