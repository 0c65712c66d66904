package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// summaryHistory has one dataset with a set, and four blocks, each of one minute from start on.
type summaryHistory struct {
	*storedHistory
	id    DatasetID
	home  logtypes.Shard
	set   logtypes.Position
	named byte
}

func newSummaryHistory(t *testing.T) *summaryHistory {
	h := &summaryHistory{storedHistory: newStoredHistory(t), id: DatasetID{Tenant: 7, Name: "requests"}, named: 100}
	h.home = h.layout.Home(h.id)
	for n := range byte(4) {
		from := time.Duration(n) * time.Minute
		h.add(h.home, Applied, &Data{
			Dataset: h.id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(n, from, from+time.Minute-1), KeyWindow: window,
			Fields: []Field{{"host", String}, {"seen.ada", Number}},
		})
	}
	h.add(h.home, Applied, &AddSummarySet{Dataset: h.id, Seen: h.last, Set: SummarySet{Spec: "by host", Fields: []string{"host"}, Learned: true}})
	h.set = h.last
	return h
}

func (h *summaryHistory) state() *Dataset { return h.machines[h.home].catalog.lookup(h.id) }

func (h *summaryHistory) blob() BlobID {
	h.named++
	return h.upload(h.named, 0, 0).Blob
}

// summary is of the minutes from one to another, as the dataset is now.
func (h *summaryHistory) summary(from, to time.Duration, blocks ...BlockID) *SaveSummary {
	return &SaveSummary{Dataset: h.id, Summary: Summary{
		Set: h.set, Times: Interval{start.Add(from * time.Minute), start.Add(to * time.Minute)},
		Blob: h.blob(), Bytes: 900, HeaderBytes: 40, Rows: 100, Blocks: blocks, Position: h.last, Through: h.last,
	}}
}

func (h *summaryHistory) save(want Outcome, r *SaveSummary) BlobID {
	h.t.Helper()
	h.add(h.home, want, r)
	return r.Summary.Blob
}

func (h *summaryHistory) delete(where string) {
	h.t.Helper()
	h.add(h.home, Applied, &Delete{Dataset: h.id, Where: where, Key: KeyOf(where), KeyWindow: window, Meaning: Meaning{Dialect: 1}})
}

func (h *summaryHistory) find(blob BlobID) *Summary {
	for _, s := range h.state().Summaries {
		if s.Blob == blob {
			return s
		}
	}
	return nil
}

func (h *summaryHistory) expectGarbage(blobs ...BlobID) {
	h.t.Helper()
	for _, blob := range blobs {
		if !slices.ContainsFunc(h.machines[h.home].catalog.Garbage, func(g Garbage) bool { return g.Blob == blob }) {
			h.t.Fatalf("after the record at %d, blob %d is not garbage", h.last, blob.Unique[0])
		}
	}
}

// This history saves summaries, carries them through a compaction and deletes, and loses them in several ways.
func TestStoredHistoryOfSummaries(t *testing.T) {
	h := newSummaryHistory(t)
	h.add(h.home, Stale, &AddSummarySet{Dataset: h.id, Seen: h.set - 1, Set: SummarySet{Spec: "a rival's"}})
	h.add(h.home, Applied, &WishTable{Dataset: h.id, Wish: Wish{Spec: "by ada", Fields: []string{"seen.ada"}}})
	h.add(h.home, Applied, &WishTable{Dataset: h.id, Wish: Wish{Spec: "by host", Fields: []string{"host"}}})
	h.add(h.home, Applied, &AddSummarySet{Dataset: h.id, Seen: h.last, Set: SummarySet{Spec: "by ada", Fields: []string{"seen.ada"}}})

	h.save(InputGone, h.summary(0, 4, 1, 9))
	h.save(InputGone, h.summary(0, 1, 1, 2))
	first, second := h.save(Applied, h.summary(0, 4, 1)), h.save(Applied, h.summary(0, 4, 2))
	h.save(Stale, h.summary(0, 4, 2, 3))
	merged := h.summary(0, 4, 1, 2, 3)
	merged.Replaces = []BlobID{first, second}
	wide, last := h.save(Applied, merged), h.save(Applied, h.summary(3, 4, 4))
	h.expectGarbage(first, second)

	h.add(h.home, Applied, &Compaction{Dataset: h.id, Stamp: h.last, Inputs: []BlockID{1, 2}, Outputs: []Upload{h.upload(5, 0, 2*time.Minute-1)}})
	if got := h.find(wide).Blocks; !slices.Equal(got, []BlockID{3, 5}) {
		t.Fatalf("after a compaction it lists %v", got)
	}

	h.delete("host = 'a'")
	removal := Removal{Blob: h.blob(), Bytes: 300, Rows: 2}
	h.add(h.home, Applied, &CorrectSummaries{Dataset: h.id, Through: h.last, Summaries: []CorrectedSummary{
		{Blob: wide, From: h.find(wide).Through, Correction: Correction{Removal: removal}}, {Blob: last, From: h.find(last).Through},
	}})
	h.add(h.home, Applied, &Announce{Dataset: h.id, Where: "host = 'b'", Meaning: Meaning{Dialect: 1}})
	both := Removal{Blob: h.blob(), Bytes: 400, Rows: 5}
	h.add(h.home, Applied, &CorrectSummaries{Dataset: h.id, Through: h.last, Announced: h.last, Summaries: []CorrectedSummary{
		{Blob: wide, From: h.find(wide).Through, Correction: Correction{Removal: both}}, {Blob: last, From: h.find(last).Through},
	}})
	h.add(h.home, Applied, &Mark{})
	h.pinState("summaries", h.home)
	h.delete("host = 'b'")
	if s := h.find(wide); !slices.Equal(s.Removed, []Removal{both}) || len(h.state().DeletesAfter(s)) > 0 {
		t.Fatalf("the announced delete left %+v", s)
	}
	h.expectGarbage(removal.Blob)

	h.add(h.home, Applied, &Restamp{Dataset: h.id, Stamp: h.last, Blocks: []BlockID{3, 4, 5}})
	h.expectGarbage(wide, both.Blob)
	h.add(h.home, Applied, &DropSummaries{Dataset: h.id, Blobs: []BlobID{last}})
	h.add(h.home, Stale, &DropSummaries{Dataset: h.id, Blobs: []BlobID{last}})
	h.expectGarbage(last)

	h.add(h.home, Applied, &ForgetFields{Dataset: h.id, Names: []string{"seen.ada"}})
	h.add(h.home, Applied, &ForgetFields{Dataset: h.id, Names: []string{"seen.ada"}, Doubted: h.last})
	if d := h.state(); len(d.SummarySets) != 1 || len(d.Wishes()) != 1 {
		t.Fatalf("a forgotten name is among %v and %v", d.SummarySets, d.Wishes())
	}
	ofSet := h.save(Applied, h.summary(3, 4, 4))
	h.add(h.home, Applied, &DropSummaries{Dataset: h.id, Sets: []logtypes.Position{h.set}})
	h.expectGarbage(ofSet)
	h.add(h.home, Applied, &Mark{})
	fixture.Lines(t, "summaries.history", h.lines)
}

// The output has the hidden block's rows. The summary never counted them, and its correction would subtract them.
func TestASummaryListsNoOutputWithAHiddenInputsRows(t *testing.T) {
	h := newSummaryHistory(t)
	summary, readAt := h.save(Applied, h.summary(0, 4, 1)), h.last
	second := Interval{start.Add(time.Minute), start.Add(2 * time.Minute)}
	h.add(h.home, Applied, &Delete{Dataset: h.id, Where: "time", Covers: second, KeyWindow: window, Meaning: Meaning{Dialect: 1}})
	output := h.upload(5, 0, 2*time.Minute-1)
	output.Rows = h.state().Block(1).Rows // so that only the hidden input tells
	h.add(h.home, Applied, &Compaction{Dataset: h.id, Stamp: readAt, Inputs: []BlockID{1, 2}, Outputs: []Upload{output}})
	h.expectGarbage(summary)
}

// The slower job's rows include the first delete's, which would then be subtracted twice.
func TestACorrectionCountsOnlyFromWhereItBegan(t *testing.T) {
	h := newSummaryHistory(t)
	from := h.last
	summary := h.save(Applied, h.summary(0, 4, 1))
	correction := func(kept uint8) *CorrectSummaries {
		removal := Correction{Removal: Removal{Blob: h.blob(), Rows: 1}, Kept: kept}
		return &CorrectSummaries{Dataset: h.id, Through: h.last, Summaries: []CorrectedSummary{{Blob: summary, From: from, Correction: removal}}}
	}
	h.delete("host = 'a'")
	h.add(h.home, Applied, correction(0))
	h.delete("host = 'b'")
	h.add(h.home, Stale, correction(1))
}
