package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A modelRow is one event. Deletes name its tag, or all of a range of times.
type modelRow struct {
	id, tag int
	time    logtypes.Time
	saved   logtypes.Position
}

// summaryWorld has workers that each see one snapshot and commit at any later time. It knows the rows behind every blob.
type summaryWorld struct {
	t        *testing.T
	rng      *rand.Rand
	id       DatasetID
	machine  *Machine
	now      logtypes.Time
	rows     map[BlobID][]modelRow
	lastRow  int
	inFlight []Record
	// adopted has the blobs that records have given to summaries. seen counts what the checks have met.
	adopted map[BlobID]bool
	seen    map[string]int
}

const modelCell = logtypes.Time(20 * time.Second)

func (w *summaryWorld) dataset() Dataset            { return w.machine.catalog.Dataset(w.id) }
func (w *summaryWorld) position() logtypes.Position { return w.machine.catalog.Position }

func (w *summaryWorld) append(r Record) Outcome {
	w.now = w.now.Add(time.Second)
	encoded, err := w.machine.Apply(w.position()+1, w.now, Encode(r))
	if err == nil {
		err = w.machine.CheckInvariants()
	}
	if err != nil {
		w.t.Fatalf("%T: %v", r, err)
	}
	verdict, _ := DecodeVerdict(encoded)
	adopt := func(b BlobID) { w.adopted[b] = w.adopted[b] || verdict.Outcome == Applied }
	switch r := r.(type) {
	case *SaveSummary:
		r.Summary.EachBlob(adopt)
	case *CorrectSummaries:
		for _, b := range r.Blobs() {
			adopt(b)
		}
	}
	w.check(r)
	return verdict.Outcome
}

func (w *summaryWorld) store(rows []modelRow) BlobID {
	n := len(w.rows) + 1
	blob := BlobID{Era: EraOf(w.now.Add(time.Hour)), Unique: [12]byte{byte(n), byte(n >> 8)}}
	w.rows[blob] = rows
	return blob
}

func (w *summaryWorld) upload(rows []modelRow) Upload {
	u := Upload{Blob: w.store(rows), Rows: uint32(len(rows)), MinTime: rows[0].time, MaxTime: rows[0].time, Level: 1}
	for _, r := range rows {
		u.MinTime, u.MaxTime = min(u.MinTime, r.time), max(u.MaxTime, r.time)
	}
	return u
}

func (r modelRow) matches(p Predicate) bool {
	return p.Where == strconv.Itoa(r.tag) || p.Covers.Has(r.time)
}

// visible returns a block's rows in a range of times that neither retention nor the deletes up to a position hide.
func (w *summaryWorld) visible(d *Dataset, b *Block, times Interval, through logtypes.Position) []modelRow {
	return slices.DeleteFunc(slices.Clone(w.rows[b.Blob]), func(r modelRow) bool {
		return !times.Has(r.time) || d.ExpiredIn(b) && r.time < d.Expiry.Before ||
			slices.ContainsFunc(d.DeletesFor(b), func(p Predicate) bool { return p.Position <= through && r.matches(p) })
	})
}

func (w *summaryWorld) listedRows(d *Dataset, s *Summary, through logtypes.Position) (rows []modelRow) {
	for _, id := range s.Blocks {
		rows = append(rows, w.visible(d, d.Block(id), s.Times, through)...)
	}
	return rows
}

func (w *summaryWorld) removedRows(removals []Removal) (rows []modelRow) {
	for _, r := range removals {
		rows = append(rows, w.rows[r.Blob]...)
	}
	return rows
}

func sortedIDs(rows []modelRow) (ids []int) {
	for _, r := range rows {
		ids = append(ids, r.id)
	}
	slices.Sort(ids)
	return ids
}

func (w *summaryWorld) check(after Record) {
	d, live := w.dataset(), map[BlobID]int{}
	for _, s := range d.Summaries {
		counted, removed := w.rows[s.Blob], w.removedRows(s.Removed)
		if got, want := sortedIDs(counted), sortedIDs(append(w.listedRows(&d, s, s.Through), removed...)); !slices.Equal(got, want) {
			w.t.Fatalf("after %T, a summary counts %v, but its blocks and removals have %v", after, got, want)
		}
		s.EachBlob(func(blob BlobID) {
			live[blob]++
			for _, r := range w.rows[blob] {
				if slices.ContainsFunc(d.Retired, func(p Retired) bool { return r.saved < p.Position && r.matches(p.Predicate) }) {
					w.t.Fatalf("after %T, a summary still has an erased row", after)
				}
			}
		})
		w.seen["removed rows"] += len(removed)
		w.seen["rows in a cell that retention cuts"] += len(counted) * int(min(max(d.Expiry.Before-s.Times.From, 0), 1))
		if _, ok := after.(*Compaction); ok && d.Block(s.Blocks[len(s.Blocks)-1]).Added == w.now {
			w.seen["relisted blocks"]++
		}
		if _, ok := after.(*Delete); ok && s.Through == w.position() && len(removed) > 0 {
			w.seen["corrections ahead"]++
		}
	}
	for _, g := range w.machine.catalog.Garbage {
		live[g.Blob]++
	}
	for blob, adopted := range w.adopted {
		if want := map[bool]int{true: 1}[adopted]; live[blob] != want {
			w.t.Fatalf("after %T, a blob is live or garbage %d times, want %d", after, live[blob], want)
		}
	}
}

func (w *summaryWorld) some(blocks []*Block, oneIn int) []*Block {
	return slices.DeleteFunc(slices.Clone(blocks), func(*Block) bool { return w.rng.IntN(oneIn) != 0 })
}

func (w *summaryWorld) ingest() Record {
	rows := make([]modelRow, 1+w.rng.IntN(6))
	from := w.now.Add(-time.Duration(w.rng.IntN(60)) * time.Second)
	for i := range rows {
		w.lastRow++
		rows[i] = modelRow{w.lastRow, w.rng.IntN(8), from - logtypes.Time(w.rng.Int64N(int64(modelCell))), w.position() + 1}
	}
	return &Data{Dataset: w.id, Batches: []Batch{{}}, Block: w.upload(rows), KeyWindow: window}
}

// compact erases or merges some blocks.
func (w *summaryWorld) compact(d *Dataset) Record {
	r, restamp := &Compaction{Dataset: w.id, Stamp: w.position()}, &Restamp{Dataset: w.id, Stamp: w.position()}
	var rows []modelRow
	inputs := w.some(d.Blocks, 1+w.rng.IntN(len(d.Blocks)+1))
	if len(d.Summaries) > 0 && w.rng.IntN(2) == 0 {
		s := d.Summaries[w.rng.IntN(len(d.Summaries))]
		inputs = slices.DeleteFunc(slices.Clone(d.Blocks), func(b *Block) bool { return !s.Lists(b.ID) && w.rng.IntN(len(d.Blocks)) > 0 })
	}
	for _, b := range inputs {
		visible := w.visible(d, b, Always, r.Stamp)
		r.Inputs, rows = append(r.Inputs, b.ID), append(rows, visible...)
		if len(visible) == int(b.Rows) {
			restamp.Blocks = append(restamp.Blocks, b.ID)
		}
	}
	if w.rng.IntN(3) == 0 {
		return restamp
	}
	for part := range slices.Chunk(rows, 1+w.rng.IntN(len(rows)+1)) {
		r.Outputs = append(r.Outputs, w.upload(part))
	}
	return r
}

// summarize makes a summary of some blocks, and at times of the rows of an earlier one.
func (w *summaryWorld) summarize(d *Dataset) Record {
	if len(d.SummarySets) == 0 {
		return &AddSummarySet{Dataset: w.id, Seen: w.position()}
	}
	from := (w.now/modelCell - logtypes.Time(w.rng.IntN(5))) * modelCell
	r := &SaveSummary{Dataset: w.id, Summary: Summary{Set: d.SummarySets[0].ID, Times: Interval{from, from + modelCell}, Position: w.position(), Through: w.position()}}
	s, source := &r.Summary, new(Summary)
	if len(d.Summaries) > 0 && w.rng.IntN(2) == 0 {
		source = d.Summaries[w.rng.IntN(len(d.Summaries))]
		s.Times, s.Position, s.Through, r.Replaces = source.Times, source.Position, source.Through, []BlobID{source.Blob}
		if removed := w.removedRows(source.Removed); len(removed) > 0 {
			s.Removed = []Removal{{Blob: w.store(removed), Rows: uint32(len(removed))}}
		}
	}
	counted := slices.Clone(w.rows[source.Blob])
	for _, b := range d.Blocks {
		switch {
		case source.Lists(b.ID):
			s.Blocks = append(s.Blocks, b.ID)
		case s.Times.Meets(&b.Upload) && w.rng.IntN(4) > 0:
			s.Blocks, counted = append(s.Blocks, b.ID), append(counted, w.visible(d, b, s.Times, s.Through)...)
		}
	}
	if len(s.Blocks) == 0 {
		return &Release{Grace: time.Hour}
	}
	s.Blob = w.store(counted)
	return r
}

func (w *summaryWorld) correct(d *Dataset) Record {
	r := &CorrectSummaries{Dataset: w.id, Through: w.position()}
	if d.Announcement != nil && w.rng.IntN(4) > 0 {
		r.Announced = d.Announcement.Position
	}
	for _, s := range d.Summaries {
		left := w.listedRows(d, s, w.position())
		if r.Announced != 0 {
			left = slices.DeleteFunc(left, func(row modelRow) bool { return row.matches(*d.Announcement) })
		}
		gone := slices.DeleteFunc(w.listedRows(d, s, s.Through), func(row modelRow) bool { return slices.Contains(left, row) })
		result := CorrectedSummary{Blob: s.Blob, From: s.Through}
		if len(gone) > 0 {
			result.Kept = uint8(w.rng.IntN(min(len(s.Removed)+1, MaxRemovals)))
			gone = append(gone, w.removedRows(s.Removed[result.Kept:])...)
			result.Removal = Removal{Blob: w.store(gone), Rows: uint32(len(gone))}
		}
		r.Summaries = append(r.Summaries, result)
	}
	return r
}

func (w *summaryWorld) delete(d *Dataset) Record {
	r := &Delete{Dataset: w.id, Where: strconv.Itoa(w.rng.IntN(12)), Key: KeyOf(fmt.Sprint(w.position())), KeyWindow: window, Meaning: Meaning{Dialect: 1}}
	switch choice := w.rng.IntN(6); {
	case choice == 0:
		from := w.now - logtypes.Time(w.rng.Int64N(int64(4*modelCell)))
		r.Where, r.Covers = "time", Interval{from, from + modelCell}
	case d.Announcement == nil && choice < 4:
		return &Announce{Dataset: w.id, Where: r.Where, Meaning: r.Meaning}
	case d.Announcement != nil && choice < 5:
		r.Where = d.Announcement.Where
	}
	return r
}

func (w *summaryWorld) step() {
	d := w.dataset()
	switch choice := w.rng.IntN(40); {
	case choice < 6 || len(d.Blocks) == 0:
		w.append(w.ingest())
	case choice < 9:
		w.append(w.delete(&d))
	case choice < 10:
		w.append(&Expire{Dataset: w.id})
	case choice < 14:
		w.inFlight = append(w.inFlight, w.compact(&d))
	case choice < 21:
		w.inFlight = append(w.inFlight, w.summarize(&d))
	case choice < 26:
		w.inFlight = append(w.inFlight, w.correct(&d))
	case len(w.inFlight) > 0:
		w.append(w.inFlight[w.rng.IntN(len(w.inFlight))]) // perhaps again
	}
	if n := len(w.inFlight); n > 0 && w.rng.IntN(2) == 0 {
		w.append(w.inFlight[n-1])
	}
	w.inFlight = w.inFlight[max(len(w.inFlight)-6, 0):]
}

// Summaries, corrections, merges, erasure, deletes and retention race. After every record,
// each summary counts just the rows that its blocks and removals have, and none that has been erased.
func TestSummariesStandForTheirRows(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(150) {
		w := &summaryWorld{
			t: t, rng: rand.New(rand.NewPCG(seed, 0)), id: DatasetID{Tenant: 1, Name: "d"}, machine: NewMachine(Layout{Shards: 1}, 0), now: start,
			rows: map[BlobID][]modelRow{}, adopted: map[BlobID]bool{}, seen: seen,
		}
		w.append(&Configure{Dataset: w.id, Settings: Settings{Version: 1, Requested: 1, Retention: time.Duration(seed%3) * time.Minute}, Width: 1})
		for range 200 {
			w.step()
		}
		snapshot, restored := w.machine.Snapshot(nil), NewMachine(Layout{Shards: 1}, 0)
		if err := restored.Restore(snapshot); err != nil || !bytes.Equal(restored.Snapshot(nil), snapshot) {
			t.Fatalf("seed %d: the state does not read back: %v", seed, err)
		}
		w.append(&Purge{Dataset: w.id})
	}
	for _, path := range []string{"removed rows", "rows in a cell that retention cuts", "relisted blocks", "corrections ahead"} {
		if seen[path] < 20 {
			t.Errorf("the checks met %s %d times", path, seen[path])
		}
	}
}
