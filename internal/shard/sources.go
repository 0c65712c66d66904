package shard

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A source is a numbered stream, such as a Kafka partition. The record that adds a batch's events also
// moves its source's next offset, so no state has the one without the other. For the same reason sources are
// in the catalog, beside the blocks: a checkpoint has both.
//
// A source has a Key, which picks its shard as a batch's does. When the key moves, the source is copied to
// the taker. The giver keeps its copy, which is what a recovery falls back on if the taker loses its own.
// Only the copy in the shard that accepts the key counts.

const (
	// MaxSourceMetadata bounds the bytes that a sender keeps with an offset.
	MaxSourceMetadata = 256
	// SourceIdleLimit is how long a source that expires must have had no batch before it may be forgotten.
	SourceIdleLimit = 30 * 24 * time.Hour
	// OutlineIdleLimit is that for one whose metadata begins with OutlinePrefix. It only describes a file, which is known without it.
	OutlineIdleLimit, OutlinePrefix = 7 * 24 * time.Hour, "sample2:"
	// maxSegments is above the number of shards that one key can lie on, which is one for each width.
	// A source that notes what it drops keeps maxNotedSegments.
	maxSegments, maxNotedSegments = 16, 32
	// sourceBytes is about what a source takes in memory, and more than it takes in a snapshot.
	sourceBytes = 384
)

// SourceKey returns the key of the source of that name. No idempotency key has it, since no header can hold a zero byte.
func SourceKey(name string) Key { return KeyOf("\x00source " + name) }

// Source is one shard's copy of a source. It never changes: a batch replaces it.
type Source struct {
	Key Key
	// First is the lowest offset that is known to be saved. All from there up to Next are.
	First uint64
	// Below is nil unless a loss has left a gap.
	Below *Patchwork
	// Segments has the latest last, and is never empty.
	Segments []Segment
	// Sharp, unless it is zero, is one more than what blurred returns. Cluster version 2 leaves it zero.
	Sharp uint64
	// Started is when its first batch arrived, and Active the stamp of its last.
	Started, Active logtypes.Time
	// After is when the last source of its name ended, or zero: see incarnation.go.
	After logtypes.Time
	// Expires lets ExpireSources take it.
	Expires bool
}

// A Segment is the batches of a source that one shard saved under one route. It describes the last of them.
type Segment struct {
	Change   uint64 // as in Route
	Shard    logtypes.Shard
	Position logtypes.Position
	Next     uint64
	// Metadata is kept only in the last two segments.
	Metadata string
}

// Last returns the segment with the source's next offset and its metadata.
func (s *Source) Last() Segment { return s.Segments[len(s.Segments)-1] }

// Offsets is a batch's place in its source. Its Batch.Key is the source's, and is not remembered as a batch's.
type Offsets struct {
	From, To uint64
	Metadata string
	// Continues keeps the batch from starting its source. Follows, unless it is
	// zero, also asks that the source's metadata has that MetadataHash.
	Continues bool
	Follows   uint64
	// Expires is for a source that the batch starts.
	Expires bool

	// Starts lets the batch start its source, unless the dataset has had a drop since LastDrop.
	// The writer sets them, once it has found that the batch arrived after that drop.
	Starts   bool
	LastDrop uint64

	// Opened is Date.Earliest, less the time that the batch's body took to come. After is for a batch that Starts: the
	// source's last end, as far as the writer has found. Cluster version 2 has neither, and Append leaves them out.
	Opened, After logtypes.Time
}

// try returns the date of a source's batch, from when its sender chose the offsets.
func (b *Batch) try() idempotency.Date {
	try := b.Date
	try.Earliest = cmp.Or(b.Source.Opened, try.Earliest)
	return try
}

// MetadataHash is never zero. It is stored, so it must not change.
func MetadataHash(metadata string) uint64 { return max(xxh3.HashString(metadata), 1) }

// Extend reports whether the offsets are the next ones of a source that exists, or of its gap.
func (o *Offsets) Extend(s *Source) bool {
	last := s.Last()
	return (o.From == last.Next || o.fills(s)) && (o.Follows == 0 || o.Follows == MetadataHash(last.Metadata))
}

// sourceTable is a dataset's sources in one shard. Unlike the rest of a Dataset it changes in place, so snapshots leave it out.
type sourceTable struct {
	byKey []*Source
	// dropped is when a drop last took sources. It means something only in the home shard, which has them all by then.
	dropped logtypes.Time
	ends    SourceEnds
}

// sourceTable returns the dataset's, or an empty one that is not kept. To add to it, use ownSources.
func (d *Dataset) sourceTable() *sourceTable {
	if d.sources == nil {
		return new(sourceTable)
	}
	return d.sources
}

// ownSources gives the dataset a table if it has none. Few have, and a shard keeps each dataset for ever.
func (d *Dataset) ownSources() *sourceTable {
	d.sources = d.sourceTable()
	return d.sources
}

func (t *sourceTable) search(key Key) (int, bool) {
	return slices.BinarySearchFunc(t.byKey, key, func(s *Source, key Key) int { return bytes.Compare(s.Key[:], key[:]) })
}

func (t *sourceTable) find(key Key) *Source {
	if i, ok := t.search(key); ok {
		return t.byKey[i]
	}
	return nil
}

func (t *sourceTable) put(s *Source) {
	if i, ok := t.search(s.Key); ok {
		t.byKey[i] = s
	} else {
		t.byKey = slices.Insert(t.byKey, i, s)
	}
}

func (t *sourceTable) remove(key Key) {
	if i, ok := t.search(key); ok {
		t.byKey = slices.Delete(t.byKey, i, i+1)
	}
}

// drop leaves an empty table as it is, so that the records of earlier builds replay as they did.
func (t *sourceTable) drop(now logtypes.Time) {
	if len(t.byKey) > 0 {
		*t = sourceTable{dropped: now}
	}
}

// sourceConflicts returns the batches that are not their sources' next.
func (m *Machine) sourceConflicts(id DatasetID, batches []Batch) (out []Conflict) {
	var ahead sourceTable // what the record's earlier batches would leave
	for i := range batches {
		b := &batches[i]
		if b.Source == nil {
			continue
		}
		d := m.catalog.lookup(id)
		s := ahead.find(b.Key)
		if s == nil {
			s = d.sourceTable().find(b.Key)
		}
		isNext := s != nil && b.Source.Extend(s) || s == nil && m.mayStart(id, d, b)
		if isNext && !d.sourceTable().predatesSource(b.try(), b.Key, s) {
			ahead.put(m.catalog.extended(d, s, b))
		} else {
			out = append(out, Conflict{Batch: uint32(i), Clash: Misplaced})
		}
	}
	return out
}

func (m *Machine) mayStart(id DatasetID, d *Dataset, b *Batch) bool {
	return b.Source.Starts && b.Source.LastDrop == d.Settings.LastDrop && !d.Settings.Dropping &&
		!MayPredate(b.Date, m.sourceForgotten(id, b.Key))
}

// advanceSources follows the verdict, so it checks nothing.
func (c *Catalog) advanceSources(d *Dataset, batches []Batch) {
	for i := range batches {
		if b := &batches[i]; b.Source != nil {
			d.ownSources().put(c.extended(d, d.sourceTable().find(b.Key), b))
		}
	}
}

// extended returns what a batch makes of a source, which is nil if it is new.
func (c *Catalog) extended(d *Dataset, old *Source, b *Batch) *Source {
	if old != nil && b.Source.fills(old) {
		return c.filled(old, b.Source)
	}
	s := Source{Key: b.Key, First: b.Source.From, Started: b.Date.Latest, Expires: b.Source.Expires}
	if old != nil {
		s = *old
	} else {
		s.After = max(b.Source.After, d.sourceTable().ends.of(b.Key))
	}
	if b.Date.EndsBefore(s.After) {
		s.After = 0 // wrong clocks dated it, and it would keep batches out when that time came
	}
	last, kept := Segment{d.Route.Change, c.shard, c.Position, b.Source.To, b.Source.Metadata}, s.Segments
	if old != nil && old.Last().Shard == c.shard {
		kept = kept[:len(kept)-1]
	}
	s.Active, s.Segments = c.Time, append(slices.Clip(kept), last)
	if n := len(s.Segments); n > 2 {
		s.Segments[n-3].Metadata = ""
	}
	if b.Source.Opened != 0 && len(s.Segments) > maxSegments/2 {
		s.Sharp = old.blurred() + 1
	}
	s.dropSegments()
	return &s
}

// Advance is a source's batch that has no events. Like any batch, it creates its dataset.
//
// Outcomes: Applied, WrongShard, KeyConflict.
type Advance struct {
	Dataset DatasetID
	// Batch has only a Key, a Date and a Source.
	Batch Batch
}

func (m *Machine) advance(r *Advance) Verdict {
	c := m.catalog
	if !c.accepts(r.Dataset, c.lookup(r.Dataset), r.Batch.Key) {
		return void(WrongShard)
	}
	conflicts := m.sourceConflicts(r.Dataset, []Batch{r.Batch})
	if r.Batch.Date.IsLate(c.Time) {
		conflicts = []Conflict{{Clash: Outlived}}
	}
	if conflicts != nil {
		return clash(conflicts...)
	}
	return r.apply(c)
}

func (r *Advance) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	d.Exists = c.isHome(r.Dataset)
	c.advanceSources(d, []Batch{r.Batch})
	return c.commit(r.Dataset, d)
}

// TakeSources hands some of a fenced giver's sources to the shard that takes their
// keys. All must be applied before that giver's last Open is sent.
//
// Outcomes: Applied, Stale.
type TakeSources struct {
	Adopt
	Giver   logtypes.Shard
	Sources []*Source
	Ends    SourceEnds
}

func (r *TakeSources) apply(c *Catalog) Verdict {
	awaited := (&Open{Adopt: r.Adopt, Giver: r.Giver}).awaited(c.lookup(r.Dataset))
	v := r.Adopt.apply(c)
	if awaited {
		for _, s := range r.Sources {
			c.datasets[r.Dataset].ownSources().put(s)
		}
		c.datasets[r.Dataset].ownSources().ends.merge(r.Ends)
	}
	c.reportDependencies(r.Dataset, Dependencies{Needs: r.lastBatches()})
	return v
}

// ForgetSource removes one shard's copy of a source. It goes last to the shard that accepts the key, and only
// there has a Call. So once that has applied it, no copy is left that a recovery or a change of width could bring back.
//
// Outcomes: Applied, Stale, NoDataset (if there is no copy), Late, KeyConflict.
type ForgetSource struct {
	Dataset DatasetID
	Key     Key
	// Change is that of the dataset's route, which must have been converged. A later one may have made new copies.
	Change uint64
	Call   Call
	// Ends has the shard note the source's end. Only cluster version 2 leaves it out of the record with the Call.
	Ends bool
}

// ForgetSourceCall returns the Call of a ForgetSource. idempotencyKey may be empty.
func ForgetSourceCall(date idempotency.Date, id DatasetID, key Key, idempotencyKey string) Call {
	return NewCall(date, id.Tenant, "source", string(key[:])+id.Name, idempotencyKey, "")
}

// sourceForgotten returns when the call that last forgot a source here arrived, or zero once all earlier tries are late.
func (m *Machine) sourceForgotten(id DatasetID, key Key) logtypes.Time {
	return m.calls.LastArrival(&Call{}, ForgetSourceCall(idempotency.Date{Earliest: 1}, id, key, "").Target)
}

// RefusedForgetTarget is where a refused ForgetSource is noted. On its own target, it would count as the source's end.
func RefusedForgetTarget(id DatasetID, key Key) Key {
	return NewCall(idempotency.Date{Earliest: 1}, id.Tenant, "kept source", string(key[:])+id.Name, "", "").Target
}

func (m *Machine) forgetSource(r *ForgetSource) Verdict {
	return m.judgeCall(&r.Call, func() Verdict {
		if r.Ends && r.Call.IsOvertaken(m.calls.LastArrival(&r.Call, RefusedForgetTarget(r.Dataset, r.Key))) {
			return void(Late)
		}
		return r.apply(m.catalog)
	})
}

func (r *ForgetSource) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	switch s := d.sourceTable().find(r.Key); {
	case d.Route.Change > r.Change:
		return void(Stale)
	case s == nil:
		return void(NoDataset)
	case r.Call.IsOvertaken(s.Started) && !r.Call.EndsBefore(s.Started), d.sourceTable().predatesSource(r.Call.Date, r.Key, s):
		return void(Late) // it was meant for an earlier source of that name
	}
	d.sourceTable().remove(r.Key)
	if r.Ends {
		d.ownSources().ends.merge(SourceEnds{Recent: []SourceEnd{{r.Key, max(c.Time, r.Call.Latest)}}})
	}
	return c.commit(r.Dataset, d)
}

// ExpireSources forgets the sources of a dataset that expire, and have been idle for SourceIdleLimit.
//
// Outcomes: Applied, Stale.
type ExpireSources struct {
	Dataset DatasetID
	// Witnessed is as in Data.
	Witnessed logtypes.Time
	// OnlyOutlines spares all but outlines, and goes by their limit. Only earlier releases' records lack it.
	OnlyOutlines bool
}

func (s *Source) isIdleAt(now logtypes.Time, onlyOutlines bool) bool {
	if onlyOutlines {
		return s.Expires && s.Active < now.Add(-OutlineIdleLimit) && strings.HasPrefix(s.Last().Metadata, OutlinePrefix)
	}
	return s.Expires && s.Active < now.Add(-SourceIdleLimit)
}

func (r *ExpireSources) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	isIdle := func(s *Source) bool { return s.isIdleAt(c.expiryTime(r.Witnessed), r.OnlyOutlines) }
	if !slices.ContainsFunc(d.sourceTable().byKey, isIdle) {
		return void(Stale)
	}
	d.ownSources().byKey = slices.DeleteFunc(d.sourceTable().byKey, isIdle)
	return c.commit(r.Dataset, d)
}

// countSources returns how many of a dataset's sources belong to this shard, and whether any copy here is
// idle. The asker gives a recent time, since a quiet shard's own stands still.
func (c *Catalog) countSources(id DatasetID, d *Dataset, lately logtypes.Time) (owned int64, anyIdle bool) {
	for _, s := range d.sourceTable().byKey {
		if c.layout.Owner(id, s.Key, d.Route.To) == c.shard {
			owned++
		}
		anyIdle = anyIdle || s.isIdleAt(max(c.Time, lately), true)
	}
	return owned, anyIdle
}

// AskSource asks a shard for one source.
type AskSource struct {
	Dataset DatasetID
	Key     Key

	// Accepts is as in AskMetadata. Without it, Source may be out of date or missing.
	Accepts bool
	// Source is nil if the shard has none of that key.
	Source *Source
	// Ended is the last time at which the shard knows the source to have been forgotten or dropped, or zero.
	Ended    logtypes.Time
	Metadata Metadata
	// Origin is that of the replacement in force. Only the home gives it, for the zero Key.
	Origin string
}

func (q *AskSource) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	// A round of reconciliation sets the route first, and moves the sources afterwards.
	q.Accepts = m.catalog.accepts(q.Dataset, d, q.Key) && !m.AwaitsReconciliation()
	q.Source, q.Metadata = d.sourceTable().find(q.Key), d.Metadata
	q.Ended = max(m.sourceForgotten(q.Dataset, q.Key), d.sourceTable().lastEnd(q.Key, q.Source))
	if m.catalog.isHome(q.Dataset) {
		q.Ended = max(q.Ended, d.sourceTable().dropped)
	}
	if q.Key == (Key{}) {
		q.Origin = m.originOf(d)
	}
}

// SourcesPerPage keeps an answer, and a record with as many sources, well below the log's limit.
const SourcesPerPage = 2048

// AskSources asks for a page of all the copies that a shard has of a dataset's sources. An unreconciled shard answers it.
type AskSources struct {
	Dataset DatasetID
	Cursor  Key

	Route   Route
	Sources []*Source // by key
	// Next is the Cursor of the following page, or zero after the last.
	Next Key
	// Ends comes with the last page.
	Ends SourceEnds
}

func (q *AskSources) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	from, _ := d.sourceTable().search(q.Cursor)
	rest := d.sourceTable().byKey[from:]
	if len(rest) > SourcesPerPage {
		q.Next, rest = rest[SourcesPerPage].Key, rest[:SourcesPerPage]
	} else {
		q.Ends = d.sourceTable().ends
	}
	q.Route, q.Sources = d.Route, slices.Clone(rest)
}
