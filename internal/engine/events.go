package engine

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// timeOrder says whether time is the first thing that events are sorted by.
type timeOrder uint8

const (
	notByTime timeOrder = iota
	newestFirst
	oldestFirst
)

// event is a row of a plan that is not grouped. Events sort by order, then
// newest first, then by data, so which of them a LIMIT keeps is always the same.
type event struct {
	order []value.Value // for ORDER BY
	time  int64
	// data is the values of the plan's keys and then, for *, a name and a value
	// for each field, by name. Until it is filled in, row says where to look.
	data   []byte
	row    int
	filled bool
}

func (e *event) size() int {
	n := int(unsafe.Sizeof(*e)) + cap(e.data)
	for _, v := range e.order {
		n += v.Size()
	}
	return n
}

// events is the state of a plan that is not grouped: the first events in its
// order, as many as OFFSET and LIMIT need. A scan reads only the columns that
// it sorts by until it knows which of a block's rows it will keep.
type events struct {
	partial *Partial
	plan    *sql.Plan
	needed  int
	byTime  timeOrder
	// grain is how finely the plan tells events' times apart.
	grain sql.Grid
	// orderKeys is the plan's keys that ORDER BY reads.
	orderKeys []int

	kept  []event
	bytes int
	// threshold is the last of needed events, once there have been that many.
	threshold    event
	hasThreshold bool
	// tidy is how many were kept when they were last trimmed.
	tidy int
	// unfilled is, during a scan, where the events that lack their data may start.
	unfilled int

	keys, order []value.Value // scratch
}

func newEvents(p *Partial) *events {
	plan := p.plan
	e := &events{partial: p, plan: plan, needed: topk.RowsNeeded(plan), byTime: newestFirst,
		keys: make([]value.Value, len(plan.Keys)), order: make([]value.Value, len(plan.OrderBy))}
	for _, key := range plan.OrderBy {
		e.orderKeys = append(e.orderKeys, key.Expr.Slots...)
	}
	e.grain.Width = 1
	if slices.ContainsFunc(plan.Keys, (*sql.Expr).IsShownTime) {
		e.grain.Width = sql.Microsecond
	}
	slices.Sort(e.orderKeys)
	e.orderKeys = slices.Compact(e.orderKeys)
	if len(plan.OrderBy) > 0 {
		switch first := plan.OrderBy[0]; {
		case first.Expr.Op != sql.OpSlot || !plan.Keys[first.Expr.Slot].IsTime() && !plan.Keys[first.Expr.Slot].IsShownTime() || plan.Ordering.SeesAll:
			e.byTime = notByTime
		case !first.Desc:
			e.byTime = oldestFirst
		}
	}
	e.reset()
	return e
}

func (e *events) Size() int { return e.bytes }

func (e *events) empty() bool { return len(e.kept) == 0 }

func (e *events) reset() {
	clear(e.kept)
	e.kept, e.bytes, e.threshold, e.hasThreshold, e.tidy = e.kept[:0], 0, event{}, false, 0
	if last := e.partial.shared.found.last; last != nil {
		e.threshold, e.hasThreshold = *last, true
	}
}

func (e *events) wanted() sql.Range {
	r, tied := sql.AllTime, e.grain.Floor(e.threshold.time)
	switch {
	case e.needed == 0:
		return sql.NoTime
	case e.hasThreshold && e.byTime == newestFirst:
		r.Min = tied
	case e.hasThreshold && e.byTime == oldestFirst:
		r.Max = tied + e.grain.Width - 1
	}
	return r
}

// compareHeads compares all but the events' data.
func (e *events) compareHeads(a, b event) int {
	return cmp.Or(compareRows(e.plan.OrderBy, a.order, b.order), cmp.Compare(b.time, a.time))
}

// offer keeps an event, whose order is to be worked out from e.keys, unless
// enough better ones are known.
func (e *events) offer(next event, w *sql.Warnings) {
	built := 0
	for i, key := range e.plan.OrderBy {
		e.order[i] = e.partial.eval(key.Expr, e.keys, w)
		if bytes := len(e.order[i].Str()); bytes > vector.ShortStringBytes {
			built += bytes
			_ = e.partial.env.NoteBuilt(bytes, built) // The environment keeps the error.
		}
	}
	next.order = e.order
	if e.partial.env.Err != nil || e.needed == 0 || e.hasThreshold && e.compareHeads(next, e.threshold) > 0 {
		return
	}
	next.order, next.data = slices.Clone(next.order), bytes.Clone(next.data)
	for i, v := range next.order {
		next.order[i] = agg.Detach(v)
	}
	e.kept = append(e.kept, next)
	e.bytes += next.size()
	if next.size() > vector.ShortStringBytes {
		_ = e.partial.env.NoteBuilt(next.size(), 0) // The environment keeps the error.
	}
}

// crowded reports whether enough events have come since the last trim to pay for another.
func (e *events) crowded() bool {
	return len(e.kept) >= 2*max(e.needed, e.tidy)+16 || !e.hasThreshold && e.tidy < e.needed && len(e.kept) >= e.needed
}

// trim drops events that cannot be among the needed. Where their data must
// decide, it can do so only if all are filled, and otherwise keeps them.
func (e *events) trim(filled bool) {
	slices.SortFunc(e.kept, func(a, b event) int {
		if c := e.compareHeads(a, b); c != 0 || !filled {
			return c
		}
		return bytes.Compare(a.data, b.data)
	})
	if e.plan.Distinct && filled {
		e.kept = slices.CompactFunc(e.kept, func(a, b event) bool { return a.time == b.time && bytes.Equal(a.data, b.data) })
	}
	if len(e.kept) >= e.needed && e.needed > 0 && (filled || !e.plan.Distinct) {
		e.threshold, e.hasThreshold = e.kept[e.needed-1], true
		end := e.needed
		for !filled && end < len(e.kept) && e.compareHeads(e.kept[end], e.threshold) == 0 {
			end++
		}
		e.kept = slices.Delete(e.kept, end, len(e.kept))
	}
	e.tidy, e.unfilled, e.bytes = len(e.kept), len(e.kept)*vector.OneIf(filled), 0
	for i := range e.kept {
		e.bytes += e.kept[i].size()
	}
}

func (e *events) scan(s *vector.Scanner, filter vector.Predicate) {
	s.Span = s.Span.Intersect(e.wanted())
	if s.Span.Empty() {
		return
	}
	e.unfilled = len(e.kept)
	s.EachChunk(filter, e.byTime != oldestFirst, func(rows vector.Selection) bool {
		more := e.offerRows(s, rows)
		// Too many ties, or repeats, that only their data can sort out.
		if e.tidy > e.needed+vector.ChunkRows && e.fill(s) {
			e.trim(true)
		}
		return e.partial.env.Charge(0) && more
	})
	// Sorting is not worth it for a few more events than a large LIMIT needs.
	spare := e.needed / 8
	if len(e.kept) > max(e.needed+spare, e.unfilled) {
		e.trim(false)
	}
	sorted := e.unfilled == 0
	if e.fill(s) && sorted && len(e.kept) >= e.needed {
		e.trim(true)
	}
}

// offerRows reports whether any later chunk could have an event to keep.
func (e *events) offerRows(s *vector.Scanner, rows vector.Selection) bool {
	time := s.Column(vector.TimeColumn)
	for _, key := range e.orderKeys {
		s.Load(e.plan.Keys[key].Slots)
	}
	if s.Err != nil {
		return false
	}
	rows = e.dropHopeless(s, rows)
	wanted := e.wanted()
	for i := range rows {
		r := rows[i]
		if e.byTime != oldestFirst {
			r = rows[len(rows)-1-i]
		}
		row := s.Base + int(r)
		t := time.Int(row)
		if !wanted.Contains(t) {
			if s.Header.Sorted {
				return false
			}
			continue
		}
		if e.partial.shared.found.rulesOut(t) {
			continue
		}
		for _, key := range e.orderKeys {
			e.keys[key] = s.Eval(e.plan.Keys[key], r)
		}
		if e.plan.Distinct {
			t = e.grain.Floor(t)
		}
		e.offer(event{time: t, row: row}, &s.Warnings)
		if s.Err != nil || e.partial.env.Err != nil {
			return false
		}
		if e.crowded() {
			e.trim(false)
			wanted = e.wanted()
		}
	}
	return true
}

// dropHopeless is a shortcut for the slowest requests and the like: when events
// sort first by a field, it drops the rows whose number is worse than the threshold's.
func (e *events) dropHopeless(s *vector.Scanner, rows vector.Selection) vector.Selection {
	if !e.hasThreshold || e.byTime != notByTime || len(e.orderKeys) != 1 || len(e.plan.OrderBy) != 1 {
		return rows
	}
	first, key := e.plan.OrderBy[0], e.plan.Keys[e.orderKeys[0]]
	if first.Expr.Op != sql.OpSlot || key.Op != sql.OpSlot || !e.threshold.order[0].IsNumber() {
		return rows
	}
	lower, upper := vector.Bound{Value: e.threshold.order[0]}, vector.Bound{}
	if first.Desc {
		lower, upper = upper, lower
	}
	for _, c := range s.Fields[key.Slot].Parts() {
		switch {
		case vector.TypeOfColumn[c.Kind] != value.TypeNumber:
		case c.Floats != nil:
			rows = s.Without(rows, s.KeepFloats(s.Locate(c, rows), lower.Float(1), upper.Float(-1), false))
		default:
			rows = s.Without(rows, s.KeepCodes(s.Locate(c, rows), vector.CodesBetween(c, lower, upper)))
		}
	}
	return rows
}

// fill reads the data of the events that lack it, a column at a
// time, and reports whether it could.
func (e *events) fill(s *vector.Scanner) bool {
	var empty []*event
	for i := e.unfilled; i < len(e.kept); i++ {
		if !e.kept[i].filled {
			empty = append(empty, &e.kept[i])
		}
	}
	e.unfilled = len(e.kept)
	if len(empty) == 0 || e.partial.env.Err != nil {
		return e.partial.env.Err == nil
	}
	// each appends to every event's data, keeping within the budget.
	each := func(appendTo func(data []byte, row int) []byte) {
		for i, ev := range empty {
			before := cap(ev.data)
			if ev.data == nil {
				ev.data = make([]byte, 0, 16*len(e.keys)+256*vector.OneIf(e.plan.Star))
			}
			ev.data = appendTo(ev.data, ev.row)
			e.bytes += cap(ev.data) - before
			if i%64 == 0 || cap(ev.data)-before > agg.ChargeUnit {
				e.partial.env.Fail(s.Ctx.Err())
				if !e.partial.env.Charge(0) {
					s.Err = e.partial.env.Err
					return
				}
			}
		}
	}
	base := s.Base
	for _, key := range e.plan.Keys {
		if s.Load(key.Slots) {
			each(func(data []byte, row int) []byte {
				s.Base = row
				return s.AppendValue(data, key, 0)
			})
		}
	}
	s.Base = base
	if e.plan.Star && s.Err == nil {
		header, columns := starOf(s, empty)
		for i := vector.TimeColumn + 1; s.Err == nil && i < header.NumColumns(); i++ {
			var c *block.Column
			c, s.Err = columns.Column(i)
			if s.Err != nil {
				break
			}
			name := header.Info(i).Name
			each(func(data []byte, row int) []byte {
				if at, ok := c.Index(row); ok {
					return s.AppendValueAt(value.AppendBinary(data, value.String(name)), c, at)
				}
				return data
			})
		}
	}
	for _, ev := range empty {
		ev.filled = true
	}
	return s.Err == nil
}

func (e *events) append(dst []byte, _ agg.Encoding) []byte {
	if len(e.kept) > e.needed {
		e.trim(true)
	}
	dst = wire.AppendUvarint(dst, len(e.kept))
	for i := range e.kept {
		dst = wire.AppendBytes(wire.AppendUint64(dst, uint64(e.kept[i].time)), e.kept[i].data)
	}
	return dst
}

// decode sets e.keys from an event's data, and calls field for each field of *.
func (e *events) decode(data []byte, field func(name string, v value.Value)) (ok bool) {
	for i := range e.keys {
		e.keys[i], data, ok = dict.ReadValue(data)
		if !ok {
			return false
		}
	}
	for len(data) > 0 && field != nil {
		var name, v value.Value
		name, data, ok = dict.ReadValue(data)
		if !ok || name.Kind() != value.KindString {
			return false
		}
		v, data, ok = dict.ReadValue(data)
		if !ok {
			return false
		}
		field(name.Str(), v)
	}
	return true
}

func (e *events) merge(in *agg.Input) {
	var check func(string, value.Value)
	if !in.Trusted {
		check = func(string, value.Value) {}
	}
	for i := range in.Count(9) {
		next := event{time: int64(in.Uint64()), data: in.Bytes(), filled: true}
		if !e.wanted().Contains(next.time) {
			continue
		}
		if !e.decode(next.data, check) || i%64 == 63 && !e.partial.env.Charge(0) {
			in.Fail()
			return
		}
		e.offer(next, &e.partial.warnings)
		if e.crowded() {
			e.trim(true)
		}
	}
}

func (e *events) finish(ctx context.Context, out *output) error {
	e.trim(true)
	// Trimming has dropped the repeats, so the offset can be taken at once.
	kept := e.kept[min(out.offset, int64(len(e.kept))):]
	out.offset = 0
	places, err := e.layOut(kept, out)
	if err != nil {
		return err
	}
	star := make([]value.Value, 1+len(places))
	for i := range kept {
		if err := out.check(ctx, uint32(i), 0); err != nil {
			return err
		}
		clear(star)
		star[0] = value.Time(kept[i].time)
		e.decode(kept[i].data, func(name string, v value.Value) { star[places[name]] = v })
		row := make([]value.Value, 0, len(out.Columns))
		for _, c := range e.plan.Columns {
			if c.Expr == nil {
				row = append(row, star...)
			} else {
				row = append(row, e.partial.evalOutput(c.Expr, e.keys, &out.warnings))
			}
		}
		if sorted := e.plan.CutKey; sorted != nil {
			out.chosen.Add(e.keys[sorted.Slot])
		}
		out.add(row)
	}
	return nil
}

// layOut sets the columns of a plan with *, and returns each field's place
// among those that * stands for.
func (e *events) layOut(kept []event, out *output) (map[string]int, error) {
	if !e.plan.Star {
		return nil, nil
	}
	places := map[string]int{}
	for _, name := range out.shape.Fields {
		places[name] = 0
	}
	for i := range kept {
		e.decode(kept[i].data, func(name string, _ value.Value) { places[name] = 0 })
	}
	delete(places, sql.TimeField)
	if err := e.plan.CheckStars(1 + len(places)); err != nil {
		return nil, apierr.New(apierr.QueryTooLarge, "%v", err)
	}
	star := []ResultColumn{{sql.TimeField, value.TypeTime}}
	for _, name := range slices.Sorted(maps.Keys(places)) {
		places[name], star = len(star), append(star, ResultColumn{Name: name})
	}
	for _, c := range e.plan.Columns {
		if c.Expr == nil {
			for _, field := range star {
				out.addColumn(field.Name, field.Type, field.Name)
			}
		} else {
			out.addColumn(c.Name, c.Expr.Type, c.Expr.Field())
		}
	}
	return places, nil
}
