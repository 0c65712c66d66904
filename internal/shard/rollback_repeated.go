package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
)

// After a rollback, a sender may be told that an event is saved because a row of an earlier history has its mark. A
// delete that is repeated by its positions must spare that row, as it would a new one. So the writer first notes the mark
// here, and a shard voids the repeat until those rows have been moved to a block of the history in which they were noted.
//
// This needs cluster version 5. journal/bugs/res2-a-repeat-took-resent-documents.md has the alternatives.

// MaxRepeatedMarks bounds those that a shard lists for a dataset and a history.
const MaxRepeatedMarks = 8192

// Repeated is the events of earlier histories that senders have repeated in one history.
type Repeated struct {
	History uint64
	// Marks are sorted. They were last added to at Noted, and their rows have some of Times.
	Marks []block.Mark
	Noted logtypes.Position
	Times TimeRanges
	// Unlisted has the times of those for whose marks there was no room.
	Unlisted TimeRanges
}

// CompareMarks is the order of Repeated.Marks.
func CompareMarks(a, b block.Mark) int { return bytes.Compare(a[:], b[:]) }

// NoteRepeated must precede the word to a sender that rows of an earlier history are its events.
//
// Outcomes: Applied, Stale.
type NoteRepeated struct {
	Dataset DatasetID
	// Seen is the position at which the rows were visible.
	Seen  logtypes.Position
	Marks []block.Mark
	Times TimeRange
}

func (r *NoteRepeated) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if d.fieldsSince > r.Seen || d.protection != nil && d.protection.lastRepeat > r.Seen {
		return void(Stale)
	}
	if len(d.Blocks) == 0 { // An ordinary delete has taken them.
		return Verdict{}
	}
	d.changeProtection(func(p *protection) {
		p.repeated = slices.Clone(p.repeated)
		if len(p.repeated) == 0 || p.repeated[len(p.repeated)-1].History != c.history {
			p.repeated = append(p.repeated, Repeated{History: c.history})
		}
		now := &p.repeated[len(p.repeated)-1]
		marks, times := slices.Concat(now.Marks, r.Marks), &now.Unlisted
		slices.SortFunc(marks, CompareMarks)
		marks = slices.Compact(marks)
		if len(marks) <= MaxRepeatedMarks {
			now.Marks, now.Noted, times = marks, c.Position, &now.Times
		}
		*times = slices.Clone(*times)
		times.Add(r.Times, MaxTimeRanges)
	})
	return c.commit(r.Dataset, d)
}

// ForgetRepeated says that no block of an earlier history has a visible row with a mark that was noted up to a position.
//
// Outcomes: Applied, Stale.
type ForgetRepeated struct {
	Dataset DatasetID
	Through logtypes.Position
}

func (r *ForgetRepeated) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if len(d.repeated()) == 0 || slices.ContainsFunc(d.repeated(), func(e Repeated) bool { return e.Noted > r.Through }) {
		return void(Stale)
	}
	var left []Repeated
	for _, e := range d.repeated() {
		if len(e.Unlisted) > 0 {
			left = append(left, Repeated{History: e.History, Unlisted: e.Unlisted})
		}
	}
	d.changeProtection(func(p *protection) { p.repeated = left })
	return c.commit(r.Dataset, d)
}

func (d *Dataset) repeated() []Repeated { return cmp.Or(d.protection, &protection{}).repeated }

// mayTakeRepeated reports whether a delete could hide a row that a sender has repeated since the rollback which undid it.
func (d *Dataset) mayTakeRepeated(r *Delete) bool {
	mayMatch := func(times TimeRange) bool {
		i := r.Unmatched.reaching(times.First)
		return i == len(r.Unmatched) || r.Unmatched[i].First > times.First || r.Unmatched[i].Last < times.Last
	}
	return r.BeforeHistory != 0 && slices.ContainsFunc(d.repeated(), func(e Repeated) bool {
		return e.History >= r.BeforeHistory && (len(e.Marks) > 0 || slices.ContainsFunc(e.Unlisted, mayMatch))
	})
}

// AskRepeated asks what a shard has noted of a dataset.
type AskRepeated struct {
	Dataset DatasetID

	// Repeated is by History.
	Repeated []Repeated
}

func (q *AskRepeated) answer(m *Machine)    { q.Repeated = m.catalog.lookup(q.Dataset).repeated() }
func (q *AskRepeated) ask(c *codec.Codec)   { q.Dataset.code(c) }
func (q *AskRepeated) reply(c *codec.Codec) { codec.List(c, &q.Repeated, codeRepeated) }

func codeMarks(c *codec.Codec, marks *[]block.Mark) {
	codec.List(c, marks, func(c *codec.Codec, m *block.Mark) { c.Raw(m[:]) })
}

func codeRepeated(c *codec.Codec, r *Repeated) {
	codec.Number(c, &r.History)
	codeMarks(c, &r.Marks)
	codec.Number(c, &r.Noted)
	r.Times.code(c)
	r.Unlisted.code(c)
}

func (r *NoteRepeated) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Seen)
	codeMarks(c, &r.Marks)
	codec.Signed(c, &r.Times.First)
	codec.Signed(c, &r.Times.Last)
	c.Require(r.Times.First <= r.Times.Last)
}

func (r *ForgetRepeated) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Through)
}

func (d *Dataset) repeatedSection() codec.Section {
	p := d.protection
	return codec.Optional(tagRepeated, p != nil && (p.lastRepeat != 0 || len(p.repeated) > 0), func(c *codec.Codec) {
		if d.protection == nil { // The section before this has the rest of it.
			c.Require(false)
			return
		}
		p := d.protection
		codec.Number(c, &p.lastRepeat)
		codec.List(c, &p.repeated, codeRepeated)
	})
}
