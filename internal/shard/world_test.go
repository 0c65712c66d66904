package shard

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

const (
	start  = logtypes.Time(1_800_000_000 * time.Second)
	window = time.Hour
)

// row is an event. A delete's Where is the tag that it matches.
type row struct {
	time logtypes.Time
	tag  string
}

// world is a dataset on a few shards, each with a log replica and a reader. It
// also keeps the truth: which rows the public contract says are visible.
type world struct {
	layout  Layout
	id      DatasetID
	home    logtypes.Shard
	now     logtypes.Time
	last    logtypes.Position
	logs    []*Machine
	readers []*Catalog
	blobs   map[BlobID][]row
	named   uint32
	truth   [][]row
	failure error
}

func newWorld(shards uint32) *world {
	w := &world{layout: Layout{shards}, id: DatasetID{1, "d"}, now: start, blobs: map[BlobID][]row{}, truth: make([][]row, shards)}
	w.home = w.layout.Home(w.id)
	for s := range logtypes.Shard(shards) {
		w.logs, w.readers = append(w.logs, NewMachine(w.layout, s)), append(w.readers, NewCatalog(w.layout, s))
	}
	return w
}

func (w *world) failf(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf(format, args...)
	}
}

func (w *world) at(partition uint32) logtypes.Shard { return w.layout.Partition(w.id, partition) }
func (w *world) dataset(s logtypes.Shard) Dataset   { return w.readers[s].Dataset(w.id) }

func (w *world) append(s logtypes.Shard, r Record) Verdict {
	w.last++
	entry := logtypes.Entry{Position: w.last, Time: w.now, Record: Encode(r)}
	var err error
	entry.Verdict, err = w.logs[s].Apply(w.last, w.now, entry.Record)
	if err == nil {
		err = replayChecked(w.readers[s], w.id, entry)
	}
	if err != nil {
		w.failf("%T: %v", r, err)
	}
	if err := w.logs[s].CheckInvariants(); err != nil {
		w.failf("after %T: %v", r, err)
	}
	v, _ := DecodeVerdict(entry.Verdict)
	if v.changedState() {
		w.tell(s, r)
	}
	return v
}

func (w *world) tell(s logtypes.Shard, record Record) {
	switch r := record.(type) {
	case *Data:
		w.truth[s] = append(w.truth[s], w.blobs[r.Block.Blob]...)
	case *Delete:
		w.truth[s] = slices.DeleteFunc(w.truth[s], func(e row) bool { return matches(r.Where, r.Covers, e) })
	case *Expire, *Reexpire:
		w.truth[s] = slices.DeleteFunc(w.truth[s], func(e row) bool { return e.time < w.dataset(s).Expiry.Before })
	}
}

func matches(where string, covers Interval, e row) bool {
	return e.tag == where || covers.From <= e.time && e.time < covers.To
}

func (w *world) upload(rows ...row) Upload {
	w.named++
	u := Upload{Blob: BlobID{Era: EraOf(w.now)}, Rows: uint32(len(rows)), MinTime: rows[0].time, MaxTime: rows[0].time}
	binary.BigEndian.PutUint32(u.Blob.Unique[:], w.named)
	for _, e := range rows {
		u.MinTime, u.MaxTime = min(u.MinTime, e.time), max(u.MaxTime, e.time)
	}
	w.blobs[u.Blob] = rows
	return u
}

// keyIn returns a key of the partition, at any width above it.
func keyIn(partition byte) Key { return Key{0: partition, 15: 1} }

func (w *world) data(batch Batch, rows ...row) *Data {
	return &Data{Dataset: w.id, Batches: []Batch{batch}, Block: w.upload(rows...), KeyWindow: window}
}

func (w *world) ingest(rows ...row) Verdict { return w.append(w.home, w.data(Batch{}, rows...)) }

func (w *world) delete(where string, covers Interval) Verdict {
	return w.append(w.home, &Delete{Dataset: w.id, Where: where, Covers: covers, Key: KeyOf(fmt.Sprint(w.last)), KeyWindow: window})
}

func (w *world) configure(width Width, retention time.Duration) Verdict {
	s := w.dataset(w.home).Settings
	s.Version, s.Retention = s.Version+1, retention
	return w.append(w.home, &Configure{Dataset: w.id, Settings: s, Width: width})
}

func (w *world) adopt() Adopt {
	d := w.dataset(w.home)
	return Adopt{w.id, d.Settings, d.Route}
}

func (w *world) handover(a Adopt, giver logtypes.Shard) *Open {
	q := AskHandover{Dataset: w.id, Change: a.Route.Change}
	q.answer(w.logs[giver])
	return &Open{Adopt: a, Giver: giver, Receipts: q.Receipts, Horizon: q.Horizon, Last: true}
}

// resize goes between one partition and two.
func (w *world) resize(width Width) {
	giver, taker := w.at(0), w.at(1)
	if width == 1 {
		giver, taker = taker, giver
	}
	w.configure(width, 0)
	a := w.adopt()
	w.append(giver, &a)
	w.append(taker, w.handover(a, giver))
	w.append(w.home, &Converge{w.id, a.Settings.Version})
}

// visible is what a query would find in a block.
func (w *world) visible(d *Dataset, b *Block) []row {
	rows, stored := w.blobs[b.Blob]
	if !stored {
		w.failf("live block %d has been collected", b.ID)
	}
	return slices.DeleteFunc(slices.Clone(rows), func(e row) bool {
		return d.ExpiredIn(b) && e.time < d.Expiry.Before ||
			slices.ContainsFunc(d.DeletesFor(b), func(p Predicate) bool { return matches(p.Where, p.Covers, e) })
	})
}

// compaction reads the live blocks that pick chooses, as a compactor would.
func (w *world) compaction(pick func(BlockID) bool) *Compaction {
	d := w.dataset(w.home)
	r := &Compaction{Dataset: w.id, Stamp: w.last}
	var rows []row
	for _, b := range d.Blocks {
		if pick(b.ID) {
			r.Inputs, rows = append(r.Inputs, b.ID), append(rows, w.visible(&d, b)...)
		}
	}
	if len(rows) > 0 {
		r.Outputs = []Upload{w.upload(rows...)}
	}
	return r
}

func all(BlockID) bool { return true }

func (w *world) restamp() *Restamp {
	d := w.dataset(w.home)
	r := &Restamp{Dataset: w.id, Stamp: w.last}
	for _, b := range d.Blocks {
		if len(w.visible(&d, b)) == int(b.Rows) {
			r.Blocks = append(r.Blocks, b.ID)
		}
	}
	return r
}

func (w *world) checkpoint() Verdict {
	digest := w.append(w.home, &Mark{}).Digest
	return w.append(w.home, &Checkpoint{At: w.last, Blob: w.upload(row{}).Blob, Digest: digest})
}

// collect is the most that a collector could do, an instant after each upload.
func (w *world) collect() {
	w.now = w.now.Add(time.Second)
	w.checkpoint()
	w.checkpoint()
	w.append(w.home, &Release{})
	c := w.readers[w.home]
	for _, g := range c.Garbage {
		if g.Removed <= c.Floor {
			delete(w.blobs, g.Blob)
		}
	}
	w.append(w.home, &Collected{Through: c.Floor})
	for b := range w.blobs {
		if len(c.Orphans([]BlobID{b})) > 0 {
			delete(w.blobs, b)
		}
	}
}

// check compares a query over the read set with the truth in every shard.
func (w *world) check() {
	readSet := w.layout.ReadSet(w.id, w.dataset(w.home).Span)
	for s, want := range w.truth {
		var got []row
		if d := w.dataset(logtypes.Shard(s)); slices.Contains(readSet, logtypes.Shard(s)) {
			for _, b := range d.Blocks {
				got = append(got, w.visible(&d, b)...)
			}
		}
		byTime := func(a, b row) int { return int(a.time - b.time) }
		slices.SortFunc(got, byTime)
		slices.SortFunc(want, byTime)
		if !slices.Equal(got, want) {
			w.failf("shard %d shows %v, want %v", s, got, want)
		}
	}
}
