package oracle

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
)

// ErrUndecided means that a write of unknown outcome may be in the answer.
// Sending it again under its key until it is acknowledged avoids this.
var ErrUndecided = errors.New("a write whose outcome is unknown may be in the answer")

// CheckRows computes a read's answer at the positions that it reports, and compares.
// Any error other than ErrUndecided and ctx's means that the answer is wrong.
func (l *Ledger) CheckRows(ctx context.Context, r *Read) error {
	want, err := l.expect(ctx, r)
	if err != nil {
		return err
	}
	if err := compare(want, r.Answer.Rows); err != nil {
		return l.describe(r, err)
	}
	return nil
}

func (l *Ledger) expect(ctx context.Context, r *Read) ([]row, error) {
	for _, d := range l.deletes {
		if d.Outcome == Unknown && !d.Sent.After(r.Returned) {
			return nil, ErrUndecided
		}
	}
	s := newScan(&r.Query, r.Answer.Now)
	deleted := map[Shard]*matcher{}
	for i := range l.writes {
		w := l.write(i)
		if w.Outcome == Unknown && !w.Sent.After(r.Returned) {
			return nil, ErrUndecided
		}
		shard, pos := w.Receipt.Shard, w.Receipt.Position
		reported, read := r.Answer.Positions[shard]
		if w.Outcome != Saved || !read || pos > reported {
			continue
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		from := s.from
		if e, ok := r.Answer.Expired[shard]; ok && pos < e.Position {
			from = max(from, ceilMilli(e.Before))
		}
		if from > w.Batch.End && (w.Batch.Latest() < from || l.latestOf(i) < from) {
			continue
		}
		if deleted[shard] == nil {
			deleted[shard] = l.deletesThrough(shard, reported)
		}
		s.add(&w, from, deleted[shard])
	}
	return s.rows(), nil
}

func (l *Ledger) deletesThrough(shard Shard, through Position) *matcher {
	m := newMatcher()
	for _, d := range l.deletes {
		if at, ok := d.Positions[shard]; ok && at <= through {
			m.add(d.Where, at)
		}
	}
	return m
}

func latestEvent(b workload.Batch) int64 {
	var e workload.Event
	latest := int64(math.MinInt64)
	for row := range b.Rows {
		b.Event(row, &e)
		latest = max(latest, int64(e.Get(workload.Time)))
	}
	return latest
}

// survives reports whether a batch has an event that no delete matches and retention must keep until then.
func (l *Ledger) survives(w *Write, then time.Time) bool {
	from := int64(math.MinInt64)
	if l.Retention > 0 {
		from = then.Add(clockSlack - l.Retention).UnixMilli()
	}
	deleted := newMatcher()
	for _, d := range l.deletes {
		deleted.add(d.Where, math.MaxUint64)
	}
	total := workload.Total()
	s := newScan(&total, then)
	s.add(w, from, deleted)
	return s.groups[groupKey{}].rows > 0
}

// ceilMilli returns the first whole millisecond that is not before t. Events have whole milliseconds.
func ceilMilli(t time.Time) int64 { return t.Add(time.Millisecond - 1).UnixMilli() }

type groupKey struct{ bucket, by workload.Code }

// A scan evaluates a query one event at a time.
type scan struct {
	query    *workload.Query
	now      time.Time
	from, to int64 // the events wanted are in [from, to)
	groups   map[groupKey]*group
}

func newScan(q *workload.Query, now time.Time) *scan {
	s := &scan{query: q, now: now, from: math.MinInt64, to: math.MaxInt64, groups: map[groupKey]*group{}}
	if q.To != 0 {
		s.from, s.to = q.From, q.To
	}
	if q.Window > 0 {
		s.from = max(s.from, now.Add(-q.Window).UnixMilli()+1)
	}
	if q.UpToNow {
		s.to = min(s.to, now.UnixMilli()+1)
	}
	if q.Bucket == 0 && q.By == nil {
		s.groups[groupKey{}] = newGroup(q) // has a row even with no events
	}
	return s
}

func (s *scan) add(w *Write, from int64, deleted *matcher) {
	b, q, width := &w.Batch, s.query, workload.Code(s.query.Bucket.Milliseconds())
	var e workload.Event
	var last *group
	var lastKey groupKey
events:
	for row := range b.Rows {
		b.Event(row, &e)
		for _, c := range q.Where {
			if !holds(c, e.Get(c.Field)) {
				continue events
			}
		}
		at := e.Get(workload.Time)
		if int64(at) < from || int64(at) >= s.to || deleted.matches(&e, w.Receipt.Position) {
			continue
		}
		var key groupKey
		if width > 0 {
			key.bucket = at - at%width
		}
		if q.By != nil {
			key.by = e.Get(q.By)
		}
		if last == nil || key != lastKey {
			last, lastKey = s.groups[key], key
			if last == nil {
				last = newGroup(q)
				s.groups[key] = last
			}
		}
		last.add(q, &e, s.now)
	}
}

func holds(c workload.Condition, value workload.Code) bool {
	switch {
	case value == workload.Absent:
		return false
	case c.Op == workload.Equal:
		return value == c.Value
	case c.Op == workload.AtLeast:
		return value >= c.Value
	case c.Op == workload.In:
		return slices.Contains(c.Values, value)
	}
	text := bytes.Trim(c.Field.AppendJSON(make([]byte, 0, 256), value), `"`)
	switch c.Op {
	case workload.Matches:
		return c.Pattern.Match(text)
	case workload.ContainsFolded:
		text = bytes.ToLower(text)
	}
	return bytes.Contains(text, []byte(c.Text))
}

// A matcher tests an event against many deletes of one shard. Nearly all deletes name one
// user, and hundreds may be pending, so those are kept by user.
type matcher struct {
	users    map[workload.Code]Position // of the last delete of each
	lastUser Position                   // the highest of those
	others   []placedCondition
}

type placedCondition struct {
	workload.Condition
	at Position
}

func newMatcher() *matcher { return &matcher{users: map[workload.Code]Position{}} }

func (m *matcher) add(c workload.Condition, at Position) {
	if c.Field == workload.User && c.Op == workload.Equal && c.Before == 0 {
		m.users[c.Value], m.lastUser = max(m.users[c.Value], at), max(m.lastUser, at)
	} else {
		m.others = append(m.others, placedCondition{c, at})
	}
}

// matches reports whether an event that was saved at a position is taken by a later delete.
func (m *matcher) matches(e *workload.Event, saved Position) bool {
	if saved < m.lastUser && saved < m.users[e.Get(workload.User)] {
		return true
	}
	for i := range m.others {
		c := &m.others[i]
		if saved < c.at && (c.Before == 0 || int64(e.Get(workload.Time)) < c.Before) && holds(c.Condition, e.Get(c.Field)) {
			return true
		}
	}
	return false
}
