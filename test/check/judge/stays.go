package judge

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// A stay is what was done in one life of a tenant, up to the request that is being judged.
type stay struct {
	writes  []*history.Op
	dropped *history.Op
}

// checkStays checks that a tenant has all of its own events until it is dropped,
// and never any of an earlier or later tenant of its name.
func (v *Verdict) checkStays() {
	stays := map[int]*stay{}
	for _, op := range v.ops {
		if op.Stay == nil {
			continue
		}
		// One client makes these calls one after another, so all earlier ones have returned.
		s := stays[op.Stay.Number]
		if s == nil {
			s = new(stay)
			stays[op.Stay.Number] = s
		}
		switch {
		case s.dropped == nil && op.Status == http.StatusUnauthorized:
			v.violate(history.Tokens, "a good token was refused", op)
		case s.dropped == nil && op.Status == http.StatusNotFound && op.Stay.Step != history.Read:
			v.violate(history.Durable, "what exists was not found", op)
		}
		switch op.Stay.Step {
		case history.Write:
			s.writes = append(s.writes, op)
		case history.Drop:
			s.dropped = op
		case history.Read:
			if op.OK() || op.Status == http.StatusNotFound {
				v.checkStayAnswer(s, op)
			}
		}
	}
}

func (v *Verdict) checkStayAnswer(s *stay, op *history.Op) {
	counts := map[int]int{}
	for _, row := range op.Stay.Rows {
		sent := func(w *history.Op) bool { return w.ID == row[1] && !w.Refused() }
		if row[0] != op.Stay.Number || !slices.ContainsFunc(s.writes, sent) {
			v.violate(history.Tenants, fmt.Sprintf("batch %d of stay %d was never saved for this tenant", row[1], row[0]), op)
		} else {
			counts[row[1]] = row[2]
			if row[2] != history.StayRows {
				v.violate(history.Whole, fmt.Sprintf("batch %d has %d events", row[1], row[2]), op)
			}
		}
	}
	for _, w := range s.writes {
		if w.OK() && counts[w.ID] == 0 && s.dropped == nil {
			v.violate(history.Durable, fmt.Sprintf("batch %d is lost", w.ID), op, w)
		}
	}
}
