package ahead

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// A standby is told of a query again after retellAfter, well before it would give up.
	retellAfter = patience / 4
	// Standing by doubles a query's cost, so only one over standbyRows is kept up.
	standbyRows = 3 << 20
	// A standby has taken a shard over once it has served so many queries for so
	// long, and heard of none elsewhere. Races against a slow node come in bunches.
	takeoverQueries = 3
	takeoverTime    = time.Second
)

// Notice tells a standby of a query that another node has served.
type Notice struct {
	Dataset shard.DatasetID
	Plan    *sql.Plan
	Shards  []order.Shard
	// Large asks for the query's results to be kept up. Any other query is only
	// remembered, and worked out if the standby takes over.
	Large bool
}

// WantsStandby reports whether to tell another node of a query that was just scanned here.
func (r *Runner) WantsStandby(id shard.DatasetID, plan *sql.Plan) (tell, large bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.datasets[id]
	if d == nil {
		return false, false
	}
	h := d.habits[keyOf(plan)]
	if h == nil || h.period == 0 || time.Since(h.told) < retellAfter {
		return false, false
	}
	h.told = time.Now()
	return true, h.rows >= standbyRows
}

// Expect takes in a notice.
func (r *Runner) Expect(n Notice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d, h := r.habit(n.Dataset, n.Plan)
	if h == nil {
		return
	}
	now := time.Now()
	if h.observe(n.Plan, now); !h.serves(now) {
		h.failed = false
	}
	for _, s := range n.Shards {
		w, is := d.watch(s, now), duty{expected: now, large: n.Large}
		if r.cfg.Owns(s) {
			is.served = h.duties[s].served
			d.inherit(w)
		} else {
			w.succession = succession{}
		}
		h.duties[s] = is
	}
}

// succession tells from the traffic alone that a shard's queries now come to this
// node. A standby need not know why, nor have noticed the other node fail.
type succession struct {
	// queries counts those served here since the last notice, and first is when that began.
	queries   int
	first     time.Time
	inherited bool
}

// served takes in a query, and reports whether the shard has been taken over.
func (s *succession) served(now time.Time) bool {
	if s.queries++; s.queries == 1 {
		s.first = now
	}
	return s.queries >= takeoverQueries && now.Sub(s.first) >= takeoverTime
}

// inherit has all of the queries that are expected of a shard rehearsed together,
// at once. Otherwise each would find this node cold in its turn, for a whole minute.
func (d *dataset) inherit(w *watched) {
	if !w.inherited {
		d.changes++
		w.inherited, w.changed = true, d.changes
	}
}
