package shard

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// storedHistory applies records to real machines, and writes down what a log would store.
type storedHistory struct {
	t        *testing.T
	layout   Layout
	machines map[logtypes.Shard]*Machine
	now      logtypes.Time
	last     logtypes.Position
	lines    []string
}

func newStoredHistory(t *testing.T) *storedHistory {
	return &storedHistory{t: t, layout: Layout{Shards: 4}, machines: map[logtypes.Shard]*Machine{}, now: start}
}

// add appends a record, which must have the given outcome.
func (h *storedHistory) add(s logtypes.Shard, want Outcome, r Record) Verdict {
	h.t.Helper()
	if h.machines[s] == nil {
		h.machines[s] = NewMachine(h.layout, s)
	}
	h.last++
	h.now = h.now.Add(time.Second)
	encoded := Encode(r)
	decoded, err := Decode(encoded)
	if err != nil || !reflect.DeepEqual(decoded, r) {
		h.t.Fatalf("%+v reads back as %+v, %v", r, decoded, err)
	}
	stored, err := h.machines[s].Apply(h.last, h.now, encoded)
	if err != nil {
		h.t.Fatal(err)
	}
	if err := h.machines[s].CheckInvariants(); err != nil {
		h.t.Fatalf("after %T at %d: %v", r, h.last, err)
	}
	verdict, err := DecodeVerdict(stored)
	if err != nil || verdict.Outcome != want {
		h.t.Fatalf("%T at %d is %v, want %v (%v)", r, h.last, verdict.Outcome, want, err)
	}
	h.lines = append(h.lines, fmt.Sprintf("%s shard=%d position=%d record=%x verdict=%x", kindName(r), s, h.last, encoded, stored))
	return verdict
}

// kindName is as the fixtures have it.
func kindName(r any) string {
	return strings.NewReplacer("AbortKey", "Forgo", "Converge", "Settle").Replace(reflect.TypeOf(unwrapped(r)).Elem().Name())
}

func (h *storedHistory) upload(n byte, from, to time.Duration) Upload {
	return Upload{
		Blob: BlobID{Era: EraOf(h.now), Unique: [12]byte{0: n, 11: 0xab}},
		Rows: 100 + uint32(n), Bytes: 5000, HeaderBytes: 300, MinTime: start.Add(from), MaxTime: start.Add(to), Level: 1,
	}
}

// pinState compares a shard's snapshot and checkpoint with the stored ones, and loads those.
func (h *storedHistory) pinState(name string, s logtypes.Shard) {
	h.t.Helper()
	machine := h.machines[s]
	snapshot := fixture.File(h.t, name+".snapshot", func() []byte { return machine.Snapshot(nil) })
	restored := NewMachine(h.layout, s)
	err := restored.Restore(snapshot)
	if err != nil || !bytes.Equal(restored.Snapshot(nil), machine.Snapshot(nil)) {
		h.t.Fatalf("the stored snapshot is not the state that its history builds: %v", err)
	}
	image, digest := machine.catalog.Encode()
	stored := fixture.File(h.t, name+".checkpoint", func() []byte { return image })
	_, err = LoadCatalog(h.layout, s, stored, digest)
	if err != nil {
		h.t.Fatalf("the stored checkpoint does not load under the digest of its history: %v", err)
	}
}

// A log's replicas and readers must reach the same verdicts and digests whichever
// build they run. Never edit this history: a new record or field gets a new one.
func TestStoredHistoryOfVersion1(t *testing.T) {
	h := newStoredHistory(t)
	id, other := DatasetID{Tenant: 7, Name: "requests"}, DatasetID{Tenant: 7, Name: "gone"}
	home, second := h.layout.Home(id), h.layout.Partition(id, 1)
	fields := []Field{{Name: "status", Types: 2}, {Name: "user", Types: 6}}
	data := func(key Key, content uint64, block Upload) *Data {
		return &Data{Dataset: id, Batches: []Batch{{Key: key, Keyed: true, KeyTime: start, Content: content}}, Block: block, KeyWindow: window, Fields: fields}
	}

	h.add(h.layout.Directory(7), Applied, &Enlist{Dataset: id})
	settings := Settings{Version: 1, Retention: time.Hour, Autoscale: true, Requested: 1}
	h.add(home, Applied, &Configure{Dataset: id, Settings: settings, Width: 1})
	first := data(keyIn(0), 11, h.upload(1, -90*time.Minute, -time.Minute))
	h.add(home, Applied, first)
	h.add(home, Applied, first)
	h.add(home, KeyConflict, data(keyIn(0), 11, h.upload(2, -time.Minute, 0)))
	h.add(home, KeyConflict, data(keyIn(0), 12, h.upload(3, -time.Minute, 0)))
	h.add(home, Applied, data(keyIn(1), 13, h.upload(4, -time.Minute, 0)))
	h.add(home, Applied, data(keyIn(2), 14, h.upload(5, -3*time.Hour, -2*time.Hour)))
	h.add(home, Applied, data(keyIn(4), 15, h.upload(6, -time.Minute, 0)))
	readAt := h.last
	erase := &Delete{Dataset: id, Where: "user = '7'", Covers: Interval{From: 5, To: 9}, Key: KeyOf("delete"), KeyTime: start, KeyWindow: window}
	h.add(home, Applied, erase)
	h.add(home, Applied, erase)
	h.add(home, Applied, &Restamp{Dataset: id, Stamp: h.last, Blocks: []BlockID{4}})
	h.add(home, Applied, &Expire{Dataset: id})
	h.add(home, Applied, &Compaction{Dataset: id, Stamp: readAt, Inputs: []BlockID{1, 2}, Outputs: []Upload{h.upload(7, -90*time.Minute, 0)}})
	h.add(home, InputGone, &Compaction{Dataset: id, Stamp: readAt, Inputs: []BlockID{2}, Outputs: []Upload{h.upload(8, -time.Minute, 0)}})
	h.add(home, Stale, &Reexpire{Dataset: id, Kept: Interval{From: 1, To: 2}, Clear: []BlockID{4, 5}})

	settings.Version, settings.Requested = 2, 2
	h.add(home, Applied, &Configure{Dataset: id, Settings: settings, Width: 2})
	adopt := Adopt{Dataset: id, Settings: settings, Route: h.machines[home].catalog.Dataset(id).Route}
	h.add(second, Applied, &adopt)
	h.add(home, WrongShard, data(keyIn(3), 16, h.upload(9, -time.Minute, 0)))
	handover := AskHandover{Dataset: id, Change: adopt.Route.Change}
	handover.answer(h.machines[home])
	h.add(second, Applied, &Open{Adopt: adopt, Giver: home, Receipts: handover.Receipts, Horizon: handover.Horizon, Last: true})
	h.add(second, KeyConflict, data(keyIn(1), 13, h.upload(10, -time.Minute, 0)))
	h.add(home, Applied, &Converge{Dataset: id, Version: 2})
	wide := Delete{Dataset: id, Where: "status >= 500", Key: KeyOf("wide"), KeyWindow: window}
	h.add(home, Applied, &wide)
	wide.Origin = h.last
	h.add(second, Applied, &wide)
	h.add(home, Stale, &Narrow{Dataset: id, Change: adopt.Route.Change, Span: 1})

	h.add(h.layout.Home(other), Applied, &Configure{Dataset: other, Settings: Settings{Version: 1, Requested: 1}, Width: 1})
	h.add(h.layout.Home(other), Applied, &Converge{Dataset: other, Version: 1})
	h.add(h.layout.Home(other), Applied, &Drop{Dataset: other, Version: 1})
	h.add(h.layout.Home(other), Applied, &Purge{Dataset: other})

	h.add(home, Applied, &Pin{Reader: "query-1", Position: h.last})
	h.add(home, Applied, &Pin{Reader: "query-2", Position: 3})
	h.add(home, Applied, &Evict{Reader: "query-2", Renewed: h.last})
	for n := range byte(2) {
		digest := h.add(home, Applied, &Mark{}).Digest
		h.add(home, Applied, &Checkpoint{At: h.last, Blob: h.upload(20+n, 0, 0).Blob, Digest: digest, Records: 30})
	}
	h.add(home, Applied, &Release{Grace: 10 * time.Second})
	h.add(home, Applied, &Collected{Through: 13})
	h.add(home, EraClosed, first)
	h.add(home, Applied, &Mark{})
	h.add(second, Applied, &Mark{})

	fixture.Lines(t, "v1.history", h.lines)
	h.pinState("v1", home)
}

func TestEveryKindOfRecordIsInAStoredHistory(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(fixture.Folder, "*.history"))
	stored := map[string]bool{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			words := strings.Fields(line)
			encoded, _ := hex.DecodeString(strings.TrimPrefix(words[3], "record="))
			record, err := Decode(encoded)
			if err != nil || kindName(record) != words[0] {
				t.Fatalf("%s: a stored %s reads as %T, %v", path, words[0], record, err)
			}
			stored[words[0]] = true
		}
	}
	for _, info := range kinds {
		blank := info.blank
		if blank == nil {
			continue
		}
		record, isRecord := wrapped(blank()).(Record)
		if isRecord && !stored[kindName(record)] {
			t.Errorf("no stored history has a %s record: add one, as in TestStoredHistoryOfVersion1", kindName(record))
		}
	}
}

// This history has the sections for a delete's meaning, known fields and erase_within.
func TestStoredHistoryOfCheckedDeletes(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	fields := []Field{{Name: "status", Types: Number}}
	data := func(n byte, age time.Duration) *Data {
		return &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(n, -age, -age), KeyWindow: window, Fields: fields}
	}
	settings := Settings{Version: 1, Retention: time.Hour, Requested: 2, EraseWithin: time.Hour}
	h.add(home, Applied, &Configure{Dataset: id, Settings: settings, Width: 2})
	adopt := Adopt{Dataset: id, Settings: settings, Route: Route{Change: 1, From: 1, To: 2}}
	h.add(h.layout.Partition(id, 1), Applied, &adopt)
	h.add(h.layout.Partition(id, 1), Applied, &Open{Adopt: adopt, Giver: home, Last: true})
	h.add(home, Applied, &Converge{Dataset: id, Version: 1})
	h.add(home, Applied, data(1, 2*time.Hour))
	h.add(home, Applied, &Expire{Dataset: id, KeepFields: true})
	h.add(home, Stale, &Reexpire{Dataset: id, Kept: Interval{From: 1, To: 2}, KeepFields: true})
	settings.Version, settings.Requested = 2, 1
	h.add(home, Applied, &Configure{Dataset: id, Settings: settings, Width: 1})
	h.add(home, Applied, &Converge{Dataset: id, Version: 2})
	h.add(home, Applied, &Narrow{Dataset: id, Change: 2, Span: 1, Fields: []Field{{Name: "user", Types: String}}})
	if d := h.machines[home].catalog.Dataset(id); len(d.Blocks) != 0 || len(d.Fields) != 2 {
		t.Errorf("%d blocks and the fields %v are left", len(d.Blocks), d.Fields)
	}

	meaning := Meaning{Dialect: 1, Resolved: map[string]string{"requests.status": "status"}}
	h.add(home, Applied, &Delete{Dataset: id, Where: "user = '7'", Key: KeyOf("retired"), KeyWindow: window, Meaning: Meaning{Dialect: 1}})
	h.add(home, Applied, data(2, 0))
	erase := Delete{Dataset: id, Where: "requests.status = 404", Key: KeyOf("pending"), KeyWindow: window, Meaning: meaning}
	h.add(home, Applied, &erase)
	erase.Meaning = Meaning{Dialect: 1}
	if v := h.add(home, Applied, &erase); !reflect.DeepEqual(v.Meaning, meaning) {
		t.Errorf("a repeat is told the meaning %v", v.Meaning)
	}
	h.add(home, Applied, &Mark{})
	h.pinState("deletes", home)

	h.add(home, Applied, &Delete{Dataset: id, Where: "true", Covers: Always, Key: KeyOf("drop"), KeyWindow: window, ForgetFields: true})
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "deletes.history", h.lines)
}

// This history hastens a delete's erasure, and follows it until its text is gone.
func TestStoredHistoryOfErasure(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(1, 0, 0), KeyWindow: window})
	h.add(home, Stale, &Hasten{Dataset: id})
	h.add(home, Applied, &Delete{Dataset: id, Where: "user = 'secret'", Key: KeyOf("k"), KeyWindow: window, Meaning: Meaning{Dialect: 1}})
	h.add(home, Stale, &Hasten{Dataset: DatasetID{Tenant: 8}, WholeTenant: true})
	h.add(home, Applied, &Hasten{Dataset: DatasetID{Tenant: 7}, WholeTenant: true})
	h.add(home, Stale, &Hasten{Dataset: id})
	h.add(home, Applied, &Restamp{Dataset: id, Stamp: h.last, Blocks: []BlockID{1}})
	for n := range byte(2) {
		digest := h.add(home, Applied, &Mark{}).Digest
		h.add(home, Applied, &Checkpoint{At: h.last, Blob: h.upload(20+n, 0, 0).Blob, Digest: digest})
	}
	h.add(home, Applied, &Release{})
	machine := h.machines[home]
	h.add(home, Applied, &Collected{Through: machine.catalog.Floor})
	if through, _ := machine.Obsolete(); through != h.last || bytes.Contains(machine.Snapshot(nil), []byte("secret")) {
		t.Errorf("the log is obsolete through %d of %d, with the state %q", through, h.last, machine.Snapshot(nil))
	}
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "erasure.history", h.lines)
	h.pinState("erasure", home)
}

// This history announces deletes, and gives blocks deletion vectors.
func TestStoredHistoryOfVectors(t *testing.T) {
	h := newStoredHistory(t)
	id, meaning := DatasetID{Tenant: 7, Name: "requests"}, Meaning{Dialect: 1}
	home := h.layout.Home(id)
	h.add(home, Stale, &Announce{Dataset: id, Where: "n = 1", Meaning: meaning})
	for n := range byte(3) {
		h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(n, 0, 0), KeyWindow: window})
	}
	h.add(home, Applied, &Announce{Dataset: id, Where: "n = 1", Meaning: meaning})
	ticket := h.last
	h.add(home, Busy, &Announce{Dataset: id, Where: "n = 2", Meaning: meaning})
	h.add(home, Applied, &Searched{Dataset: id, Through: h.last, Blob: h.upload(10, 0, 0).Blob, Blocks: []SearchedBlock{
		{ID: 1, Changed: true, Rows: 3, Offset: 5, Length: 9, Latest: ticket}, {ID: 2},
	}})
	h.add(home, Stale, &Searched{Dataset: id, Through: h.last, Blocks: []SearchedBlock{{ID: 1}}})
	h.add(home, Applied, &Delete{Dataset: id, Where: "n = 1", Key: KeyOf("k"), KeyWindow: window, Meaning: meaning})
	h.add(home, Applied, &Announce{Dataset: id, Where: "n = 2", Meaning: meaning})
	h.add(home, Applied, &Mark{})
	h.pinState("vectors", home)

	h.now = h.now.Add(AnnouncementLasts)
	h.add(home, Applied, &Release{Grace: time.Hour})
	h.add(home, Applied, &Compaction{Dataset: id, Stamp: h.last, Inputs: []BlockID{1}, Outputs: []Upload{h.upload(11, 0, 0)}})
	if c := h.machines[home].catalog; len(c.Garbage) != 2 || c.Dataset(id).Announcement != nil {
		t.Errorf("the garbage is %v, and the announcement %v", c.Garbage, c.Dataset(id).Announcement)
	}
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "vectors.history", h.lines)
}

// This history loses a widening in the home shard, and is reconciled.
func TestStoredHistoryOfAReconciliation(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	data := func(n byte) *Data {
		return &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0), Keyed: true}}, Block: h.upload(n, 0, 0), KeyWindow: window}
	}
	h.add(home, Applied, data(1))
	loss := Loss{Shard: home, Kept: h.last, Resumed: logtypes.StartOfHistory(1)}
	h.machines[home].NoteLoss(loss.Kept, loss.Resumed)
	h.last = loss.Resumed

	h.add(home, Suspended, data(2))
	h.add(home, Stale, &Resume{})
	h.add(home, Applied, &Suspend{Round: 2})
	h.add(home, Stale, &Suspend{Round: 2})
	settings := Settings{Version: 1025, Requested: 2, EraseWithin: time.Hour}
	mend := Reconcile{
		Round: 1, Dataset: id, Metadata: Metadata{Settings: settings, Route: Route{Change: 1025, From: 2, To: 2}, Exists: true, Span: 2, Converged: 1025},
		Forget: []Loss{loss}, Receipts: []Receipt{{Key: keyIn(2), Content: 5, Shard: h.layout.Partition(id, 1), Position: 9, Kept: h.now}}, Horizon: 1,
	}
	h.add(home, Stale, &mend)
	mend.Round = 2
	h.add(home, Applied, &mend)
	h.pinState("reconciliation", home)
	h.add(home, Applied, &Resume{Round: 2})
	h.add(home, KeyConflict, data(3))
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "reconciliation.history", h.lines)
}

// This history takes a dataset from a lost checkpoint, in two parts that are each ordered twice.
func TestStoredHistoryOfASalvage(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	first := h.upload(1, 0, 0)
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: first, KeyWindow: window})
	loss := Loss{Shard: home, Kept: h.last, Resumed: logtypes.StartOfHistory(1)}

	survivor, lost := h.machines[home], NewMachine(h.layout, home)
	if err := lost.Restore(survivor.Snapshot(nil)); err != nil {
		t.Fatal(err)
	}
	for i, r := range []Record{
		&Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(2, 0, 0), KeyWindow: window},
		&Compaction{Dataset: id, Stamp: 2, Inputs: []BlockID{1, 2}, Outputs: []Upload{h.upload(3, 0, 0)}},
	} {
		if _, err := lost.Apply(logtypes.Position(2+i), h.now, Encode(r)); err != nil {
			t.Fatal(err)
		}
	}
	encoded, digest := lost.catalog.Salvage(survivor.catalog.Datasets())
	survivor.NoteLoss(loss.Kept, loss.Resumed)
	h.last = loss.Resumed

	parts := []*Salvage{{Round: 1, Part: encoded[:10]}, {Round: 1, Offset: 10, Part: encoded[10:], Digest: digest}}
	h.add(home, Stale, parts[0])
	h.add(home, Applied, &Suspend{Round: 1})
	h.add(home, Stale, parts[1])
	for _, i := range []int{0, 0, 1, 1, 0} {
		h.add(home, Applied, parts[i])
	}
	metadata := survivor.catalog.Dataset(id).Metadata
	h.add(home, Applied, &Reconcile{Round: 1, Dataset: id, Metadata: metadata, HomeLosses: []Loss{loss}})
	h.pinState("salvage", home)
	h.add(home, Applied, &Resume{Round: 1})
	h.add(home, KeyConflict, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0), Keyed: true, KeyTime: start}}, Block: h.upload(4, 0, 0), KeyWindow: window})
	if blocks := survivor.LiveBlocks(); len(blocks) != 1 || blocks[0].Blob.Unique[0] != 3 {
		t.Errorf("the live blocks are %v", blocks)
	}
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "salvage.history", h.lines)
}

// This history postpones the collection of a block that has a deleted row.
func TestStoredHistoryOfPostponing(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	needed := h.upload(1, 0, 0)
	for _, block := range []Upload{needed, h.upload(2, 0, 0)} {
		h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: block, KeyWindow: window})
	}
	postpone := &Postpone{Dataset: id, FirstDelete: h.last + 1, Blobs: []BlobID{needed.Blob}}
	h.add(home, Stale, postpone)
	h.add(home, Applied, &Delete{Dataset: id, Where: "n = 1", Key: KeyOf("k"), KeyWindow: window, Meaning: Meaning{Dialect: 1}})
	h.add(home, Applied, &Compaction{Dataset: id, Stamp: h.last, Inputs: []BlockID{1, 2}, Outputs: []Upload{h.upload(3, 0, 0)}})
	collect := func(from byte) {
		for n := range byte(2) {
			digest := h.add(home, Applied, &Mark{}).Digest
			h.add(home, Applied, &Checkpoint{At: h.last, Blob: h.upload(from+n, 0, 0).Blob, Digest: digest})
		}
	}
	release := func() (c *Catalog, retired int) {
		h.add(home, Applied, &Release{Grace: time.Hour})
		c = h.machines[home].catalog
		h.add(home, Applied, &Collected{Through: c.Floor})
		return c, len(c.Dataset(id).Retired)
	}
	collect(10)
	h.add(home, Applied, postpone)
	if c, retired := release(); len(c.Garbage) != 1 || c.Garbage[0].Blob != needed.Blob || retired != 1 {
		t.Errorf("the garbage is %v, and %d deletes await its collection", c.Garbage, retired)
	}
	h.pinState("postponing", home)
	collect(20)
	if c, retired := release(); len(c.Garbage) != 0 || retired != 0 {
		t.Errorf("afterwards the garbage is %v, and %d deletes await its collection", c.Garbage, retired)
	}
	fixture.Lines(t, "postponing.history", h.lines)
}

// This history saves slices, and loses them in each way that there is.
func TestStoredHistoryOfSlices(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, named := h.layout.Home(id), byte(10)
	save := func(want Outcome, blocks []BlockID, change func(*SaveSlice)) BlobID {
		t.Helper()
		named++
		r := &SaveSlice{Dataset: id, Slice: Slice{
			Blob: h.upload(named, 0, 0).Blob, Position: h.last, Times: Interval{start, start.Add(time.Hour)}, Blocks: blocks,
			Width: logtypes.Time(time.Minute), Results: []SavedResult{{Key: 1 << 60, Length: 100}, {Key: 5, Length: 20}},
		}}
		if change != nil {
			change(r)
		}
		h.add(home, want, r)
		return r.Slice.Blob
	}
	expect := func(live, garbage []BlobID) {
		t.Helper()
		c := h.machines[home].catalog
		var have []BlobID
		for _, s := range c.Dataset(id).Slices {
			have = append(have, s.Blob)
		}
		isGarbage := func(b BlobID) bool {
			return slices.ContainsFunc(c.Garbage, func(g Garbage) bool { return g.Blob == b })
		}
		if !slices.Equal(have, live) || slices.ContainsFunc(live, isGarbage) || len(c.Orphans(slices.Concat(live, garbage))) > 0 ||
			slices.ContainsFunc(garbage, func(b BlobID) bool { return !isGarbage(b) }) {
			t.Errorf("the slices are %v and the garbage %v, want %v and %v", have, c.Garbage, live, garbage)
		}
	}
	for n := range byte(4) {
		h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(n, 0, time.Duration(n)*time.Minute), KeyWindow: window})
	}
	save(InputGone, []BlockID{1, 5}, nil)
	save(Stale, []BlockID{1}, func(r *SaveSlice) { r.Slice.Position++ })
	save(OverQuota, []BlockID{1}, func(r *SaveSlice) { r.Slice.Results[0].Length = 2 << 20 })
	replaced := save(Applied, []BlockID{2}, nil)
	compacted := save(Applied, []BlockID{2, 4}, func(r *SaveSlice) { r.Replaces = []BlobID{replaced} })
	brief := save(Applied, []BlockID{3}, func(r *SaveSlice) { r.Slice.Until = h.now.Add(time.Minute) })
	deleted, lasting := save(Applied, []BlockID{1, 3}, nil), save(Applied, []BlockID{3}, nil)
	h.add(home, Applied, &Release{})
	expect([]BlobID{compacted, brief, deleted, lasting}, []BlobID{replaced})
	h.add(home, Applied, &Mark{})
	h.pinState("slices", home)

	h.now = h.now.Add(time.Minute)
	h.add(home, Applied, &Compaction{Dataset: id, Stamp: h.last, Inputs: []BlockID{4}, Outputs: []Upload{h.upload(5, 0, time.Hour)}})
	h.add(home, Applied, &Delete{
		Dataset: id, Where: "time < 1", Covers: Interval{start, start.Add(time.Second)}, Key: KeyOf("k"), KeyWindow: window, Meaning: Meaning{Dialect: 1},
	})
	h.add(home, Applied, &Release{Grace: time.Hour})
	expect([]BlobID{lasting}, []BlobID{replaced, compacted, deleted, brief})
	h.add(home, Applied, &Purge{Dataset: id})
	expect(nil, []BlobID{lasting})
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "slices.history", h.lines)
}

func TestASliceFromPositionsThatWereGivenUpIsVoid(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(0, 0, 0), KeyWindow: window})
	h.machines[home].NoteLoss(1, 10)
	h.last = 10
	for position, want := range map[logtypes.Position]Outcome{1: Applied, 2: Stale, 9: Stale} {
		h.add(home, want, &SaveSlice{Dataset: id, Slice: Slice{
			Blob: h.upload(byte(position), 0, 0).Blob, Position: position, Times: Interval{0, 1}, Blocks: []BlockID{1}, Width: 1,
		}})
	}
}

// This history has receipts by SHA-256, a page of a handover that says which keys are missing, and a checkpoint's trailer.
func TestStoredHistoryOfReceipts(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, second := h.layout.Home(id), h.layout.Partition(id, 1)
	content := idempotency.ContentOf([]byte(`{"n":1}`))
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0), Keyed: true, Content: content.Hash}}, Block: h.upload(1, 0, 0), KeyWindow: window})
	h.add(home, Applied, &Delete{Dataset: id, Where: "n = 1", Key: KeyOf("k"), KeyWindow: window, Meaning: Meaning{Dialect: 2}})
	h.add(home, Applied, &Mark{})
	h.pinState("receipts", home)

	q := AskRecentKeys{Through: h.last}
	q.answer(h.machines[home])
	image, _ := h.machines[home].catalog.Encode()
	stored := fixture.File(t, "receipts.checkpoint-with-keys", func() []byte { return slices.Concat(image, q.Trailer) })
	catalog, _ := SplitCheckpoint(stored)
	if keys := keysIn(stored)[id].receipts; !bytes.Equal(catalog, image) || !slices.Equal(keys, slices.Collect(h.machines[home].memories[id].batches.All())) {
		t.Errorf("the stored checkpoint has a catalog of %d bytes, and the keys %+v", len(catalog), keys)
	}

	adopt := Adopt{Dataset: id, Settings: Settings{Version: 1, Requested: 2}, Route: Route{Change: 1, From: 1, To: 2}}
	h.add(second, Applied, &Open{Adopt: adopt, Giver: home, Cursor: 9, Keyless: h.now, Last: true})
	h.add(second, Applied, &Mark{})
	h.pinState("keyless", second)
	h.add(home, Applied, &Suspend{Round: 1})
	h.add(home, Applied, &Reconcile{Round: 1, Dataset: id, Metadata: h.machines[home].catalog.Dataset(id).Metadata, Keyless: h.now})
	fixture.Lines(t, "receipts.history", h.lines)
}

// SG1.
func TestStoredHistoryOfANarrowWithAVersion(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	configure := func(s Settings, w Width) {
		h.add(home, Applied, &Configure{Dataset: id, Settings: s, Width: w})
		h.add(home, Applied, &Converge{Dataset: id, Version: s.Version})
	}
	configure(Settings{Version: 1, Requested: 4}, 4)
	configure(Settings{Version: 2, Requested: 1}, 1)
	h.add(home, Stale, &Narrow{Dataset: id, Change: 2, Span: 3, Version: 1})
	h.add(home, Applied, &Narrow{Dataset: id, Change: 2, Span: 3, Version: 2})
	configure(Settings{Version: 3, Requested: 1, LastDrop: 3, Dropping: true}, 1)
	h.add(home, Stale, &Narrow{Dataset: id, Change: 2, Span: 2, Version: 3})
	h.add(home, Applied, &Narrow{Dataset: id, Change: 2, Span: 2}) // as in earlier builds
	fixture.Lines(t, "narrow-version.history", h.lines)
}
