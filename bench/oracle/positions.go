package oracle

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

const clockSlack = time.Minute

// A moment is something that a client learned or asked, in the order of real time.
type moment struct {
	at     time.Time
	ledger *Ledger
	asked  *Read // a query was sent
	heard  *Read // its answer returned
	shard  Shard // otherwise a write was acknowledged here
	pos    Position
}

// CheckPositions checks every read in the ledgers, which must be of one cluster:
// it covers all that was acknowledged before it was sent, no position or expiry in it
// is below one returned earlier, and retention took nothing early.
func CheckPositions(ledgers ...*Ledger) (violations []error) {
	acked := map[*Ledger]map[Shard]Position{}
	expired := map[*Ledger]map[Shard]Expiry{}
	reported := map[Shard]Position{}
	var moments []moment
	for _, l := range ledgers {
		acked[l], expired[l] = map[Shard]Position{}, map[Shard]Expiry{}
		moments = l.appendMoments(moments)
	}
	slices.SortStableFunc(moments, func(a, b moment) int { return a.at.Compare(b.at) })
	for _, m := range moments {
		switch {
		case m.asked != nil:
			if err := m.ledger.checkRead(m.asked, acked[m.ledger], reported, expired[m.ledger]); err != nil {
				violations = append(violations, m.ledger.describe(m.asked, err))
			}
		case m.heard != nil:
			for shard, pos := range m.heard.Answer.Positions {
				reported[shard] = max(reported[shard], pos)
			}
			for shard, e := range m.heard.Answer.Expired {
				if e.Before.After(expired[m.ledger][shard].Before) {
					expired[m.ledger][shard] = e
				}
			}
		default:
			acked[m.ledger][m.shard] = max(acked[m.ledger][m.shard], m.pos)
		}
	}
	return violations
}

// appendMoments puts questions first, so that in a tie nothing counts as known before them.
func (l *Ledger) appendMoments(moments []moment) []moment {
	for _, r := range l.reads {
		moments = append(moments, moment{at: r.Sent, ledger: l, asked: r})
	}
	for _, r := range l.reads {
		moments = append(moments, moment{at: r.Returned, ledger: l, heard: r})
	}
	moments = append(moments, l.acknowledgements()...)
	for _, d := range l.deletes {
		for shard, pos := range d.Positions {
			moments = append(moments, moment{at: d.Acked, ledger: l, shard: shard, pos: pos})
		}
	}
	return moments
}

// acknowledgements returns only those that matter: the highest of each shard between two queries.
func (l *Ledger) acknowledgements() []moment {
	type stretch struct {
		nextQuery int
		shard     Shard
	}
	var asked []time.Time
	for _, r := range l.reads {
		asked = append(asked, r.Sent)
	}
	slices.SortFunc(asked, time.Time.Compare)
	highest := map[stretch]moment{}
	for i := range l.writes {
		w := l.write(i)
		in := stretch{sort.Search(len(asked), func(n int) bool { return asked[n].After(w.Acked) }), w.Receipt.Shard}
		if known, ok := highest[in]; w.Outcome == Saved && (!ok || w.Receipt.Position > known.pos) {
			highest[in] = moment{at: w.Acked, ledger: l, shard: in.shard, pos: w.Receipt.Position}
		}
	}
	return slices.Collect(maps.Values(highest))
}

func (l *Ledger) checkRead(r *Read, acked, reported map[Shard]Position, expired map[Shard]Expiry) error {
	a := &r.Answer
	if a.Partial != (len(a.Missing) > 0) {
		return fmt.Errorf("partial is %v, but the missing shards are %v", a.Partial, a.Missing)
	}
	for shard, pos := range a.Positions {
		switch before := a.Expired[shard].Before; {
		case slices.Contains(a.Missing, shard):
			return fmt.Errorf("shard %d is both read and missing", shard)
		case pos < acked[shard]:
			return fmt.Errorf("stale: shard %d is at %d, but %d was acknowledged before", shard, pos, acked[shard])
		case pos < reported[shard]:
			return fmt.Errorf("shard %d went back from %d to %d", shard, reported[shard], pos)
		case a.Expired[shard].Position > pos:
			return fmt.Errorf("shard %d is at %d, below its expiry at %d", shard, pos, a.Expired[shard].Position)
		case before.Before(expired[shard].Before):
			return fmt.Errorf("shard %d's expiry fell from %v to %v", shard, expired[shard].Before, before)
		case l.Retention > 0 && before.After(r.Returned.Add(clockSlack-l.Retention)):
			return fmt.Errorf("shard %d expired events before %v, which retention %v keeps", shard, before, l.Retention)
		}
	}
	for shard, pos := range acked {
		if _, read := a.Positions[shard]; !read && !slices.Contains(a.Missing, shard) && l.mustList(shard, r) {
			return fmt.Errorf("shard %d is left out, but %d was acknowledged there before", shard, pos)
		}
	}
	return nil
}

// mustList reports whether a shard had events that nothing could have removed. A
// dataset that shrinks may stop listing a shard once it is empty.
func (l *Ledger) mustList(shard Shard, r *Read) bool {
	for i := range l.writes {
		w := l.write(i)
		if w.Outcome == Saved && w.Receipt.Shard == shard && w.Acked.Before(r.Sent) && l.survives(&w, r.Returned) {
			return true
		}
	}
	return false
}

func (l *Ledger) describe(r *Read, err error) error {
	return fmt.Errorf("%s: %w; query %q sent at %s, now() %s, positions %v, expired %v", l.Name, err,
		r.Query.SQL(), r.Sent.UTC().Format(time.RFC3339Nano), r.Answer.Now.Format(time.RFC3339Nano), r.Answer.Positions, r.Answer.Expired)
}
