package query

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// savedHistory is one shard with five minutes of events from long ago, whose views have been saved.
type savedHistory struct {
	*stage
	shard   logtypes.Shard
	texts   []string
	answers []string
}

const historyStart, historyEnd = 3600 * second, 3900 * second

func newSavedHistory(t *testing.T, texts ...string) *savedHistory {
	h := &savedHistory{stage: newStage(t, 1), texts: texts}
	list := make([]event, 30_000)
	for i := range list {
		list[i] = event{historyStart + int64(i)*(historyEnd-historyStart)/int64(len(list)), h.rng.Int64N(200), h.rng.Int64N(1000)}
	}
	h.shard = h.send(list).shard
	_, err := h.compactInto(h.shard, 12)
	h.must(err)
	h.scanAll()
	h.awaitSlices()
	return h
}

// scanAll takes the right answers from plain scans.
func (h *savedHistory) scanAll() {
	h.answers = nil
	for _, text := range h.texts {
		a, err := h.try(Request{SQL: text, NoResultCache: true})
		h.must(err)
		h.answers = append(h.answers, fmt.Sprint(a.Rows))
	}
}

func (h *savedHistory) askAll() {
	h.Helper()
	h.clock.Add(second)
	for i, text := range h.texts {
		h.expect(text, h.answers[i])
	}
}

// awaitSlices repeats the queries until each one's result is in a slice of all of the history.
func (h *savedHistory) awaitSlices(except ...*shard.Slice) {
	h.Helper()
	history := shard.Interval{From: logtypes.Time(historyStart), To: logtypes.Time(historyEnd)}
	for {
		saved := h.count(tally.SliceSaved)
		all := h.snapshot(h.shard).Slices
		whole := slices.ContainsFunc(all, func(s *shard.Slice) bool {
			known := slices.ContainsFunc(except, func(old *shard.Slice) bool { return old.Blob == s.Blob })
			return !known && s.Times == history
		})
		results, inWhole := 0, 0
		for _, s := range all {
			results += len(s.Results)
			if s.Times == history {
				inWhole += len(s.Results)
			}
		}
		if whole && results == len(h.texts) && inWhole == results {
			return
		}
		h.eventually("another slice is saved", func() bool {
			h.askAll()
			return h.count(tally.SliceSaved) > saved || !slices.Equal(h.snapshot(h.shard).Slices, all)
		})
	}
}

// loseViews leaves the node as one that has taken over: it knows the queries, and holds nothing for them.
func (s *stage) loseViews() {
	s.nodes[0].views.DropAll()
	s.dropCaches()
}

func overAllHistory(texts []string) (all []string) {
	for _, text := range texts {
		all = append(all, fmt.Sprintf(text, "true"))
	}
	return all
}

// It runs alone. Beside the parallel tests, saving so many views can take half of the time allowed.
func TestViewsAreBuiltFromSlicesWithoutReadingABlock(t *testing.T) {
	h := newSavedHistory(t, overAllHistory(stageQueries)...)
	blocks := map[string]bool{}
	for _, b := range h.snapshot(h.shard).Blocks {
		blocks[b.Blob.Name(h.shard)] = true
	}
	h.loseViews()
	h.blobs.SetHook(func(_ context.Context, op blobtest.Op, name string) error {
		if op == blobtest.Get && blocks[name] {
			return blob.ErrNotFound
		}
		return nil
	})
	before := h.count(tally.SliceServed)
	h.askAll()
	if served := h.count(tally.SliceServed) - before; served < int64(len(h.texts)) {
		t.Errorf("%d of %d answers were counted as coming from slices", served, len(h.texts))
	}
}

func TestSlicesTakeInLateEventsAndDeletes(t *testing.T) {
	t.Parallel()
	h := newSavedHistory(t, overAllHistory(stageQueries[:2])...)
	late := h.send([]event{{historyStart + 7*second, 3, 500}, {historyEnd - 1, 4, 600}, {historyEnd, 3, 700}})
	_, err := h.deleteKey(3)
	h.must(err)
	h.send([]event{{historyStart + 8*second, 3, 800}}) // The delete does not hide this one.
	now := h.snapshot(late.shard)
	h.rewrite(late.shard, now.Position, &now.Dataset, func(b *shard.Block) bool { return b.Level == 0 })
	h.scanAll()
	h.loseViews()
	h.askAll()
	h.eventually("deleted rows are subtracted from a slice", func() bool { return h.count(tally.SliceRepaired) > 0 })
	h.askAll()
}

func TestSlicesAreSavedAgainSoonAfterManyDeletes(t *testing.T) {
	t.Parallel()
	h := newSavedHistory(t, overAllHistory(stageQueries[:3])...)
	for k := range int64(8) {
		_, err := h.deleteKey(k)
		h.must(err)
	}
	fourth := h.snapshot(h.shard).Deletes[3].Position
	h.scanAll()
	h.askAll() // From here on the clock stands still, so age alone would never have them saved.
	h.within(time.Minute, "no slice lacks over four deletes", func() bool {
		return !slices.ContainsFunc(h.snapshot(h.shard).Slices, func(s *shard.Slice) bool { return s.Position < fourth })
	})
	h.loseViews()
	h.askAll()
}

func TestASliceThatIsLostOrDamagedIsMadeAgain(t *testing.T) {
	for name, spoil := range map[string]func(data []byte) []byte{
		"lost":    func([]byte) []byte { return nil },
		"short":   func(data []byte) []byte { return data[:len(data)/2] },
		"damaged": func(data []byte) []byte { data[len(data)-20] ^= 1; return data },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newSavedHistory(t, overAllHistory(stageQueries[:1])...)
			spoiled := h.snapshot(h.shard).Slices
			name := spoiled[0].Blob.Name(h.shard)
			data, err := h.blobs.Get(h.Context(), name, 0, blob.ToEnd)
			h.must(errors.Join(err, h.blobs.Delete(h.Context(), []string{name})))
			if rest := spoil(data); rest != nil {
				h.must(h.blobs.Put(h.Context(), name, rest))
			}
			h.loseViews()
			h.askAll()
			h.awaitSlices(spoiled...)
			if h.count(tally.Failed)+h.count(tally.Reset) > 0 {
				t.Error("a view was dropped")
			}
		})
	}
}

// Once a delete has been erased, every blob that is not garbage must be without its values, and every slice must be named.
func TestErasureTakesSlicesWithTheirBlocks(t *testing.T) {
	t.Parallel()
	h := newSavedHistory(t, "SELECT 'user ' || k || '!', count(*) FROM d GROUP BY 1 ORDER BY 1 LIMIT 3")
	holdsValue := func(s *shard.Slice) bool {
		data, err := h.blobs.Get(h.Context(), s.Blob.Name(h.shard), 0, blob.ToEnd)
		h.must(err)
		return strings.Contains(string(data), "user 17!")
	}
	before := h.snapshot(h.shard).Slices
	if !slices.ContainsFunc(before, holdsValue) {
		t.Fatal("no slice shows the value, so its erasure can't be seen")
	}
	_, err := h.deleteKey(17)
	h.must(err)
	_, err = h.compactInto(h.shard, 12)
	h.must(err)
	h.scanAll()
	h.awaitSlices(before...)
	if slices.ContainsFunc(h.snapshot(h.shard).Slices, holdsValue) {
		t.Error("a slice still has the deleted value")
	}
	h.reader.Peek(h.shard, func(c *shard.Catalog) {
		if !slices.ContainsFunc(c.Garbage, func(g shard.Garbage) bool { return g.Blob == before[0].Blob }) {
			t.Error("the old slice is not garbage")
		}
	})
}

// SHARDLOG_VIEW_SEEDS runs more seeds.
func TestRestoredViewsGiveThePlainAnswerWhateverHappens(t *testing.T) {
	seeds, _ := strconv.Atoi(os.Getenv("SHARDLOG_VIEW_SEEDS"))
	for seed := range uint64(max(seeds, 2)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 100+seed)
			if seed%2 == 1 {
				_, err := dataset.New(s.writer).Configure(t.Context(), s.id, dataset.Change{Retention: new(200 * time.Second)})
				s.must(err)
			}
			askAll := func() {
				for i := range 4 * len(stageQueries) {
					s.ask(i)
				}
			}
			// Each round gives the node something to save, changes the dataset under the slices, and has the views built again.
			for round := 0; round < 5 || s.count(tally.SliceRepaired) == 0; round++ {
				if round == 100 {
					t.Fatal("no deleted row was ever subtracted from a slice")
				}
				saved := s.count(tally.SliceSaved)
				for polls := 0; s.count(tally.SliceSaved) == saved; polls++ {
					if polls == 100 {
						t.Fatal("nothing is saved")
					}
					s.addMoreHistory()
					askAll()
					time.Sleep(time.Duration(polls) * 50 * time.Millisecond)
				}
				for range 8 {
					s.change()
				}
				s.loseViews()
				askAll()
			}
			for _, e := range []tally.Event{tally.AuditMismatch, tally.Failed, tally.Reset, tally.OrderRefused} {
				if s.count(e) > 0 {
					t.Errorf("%d times %s", s.count(e), tally.Names[e])
				}
			}
			for e, name := range tally.Names {
				t.Log(name, s.count(tally.Event(e)))
			}
		})
	}
}

// addMoreHistory sends about twenty seconds of events, and compacts them.
func (s *stage) addMoreHistory() {
	for range 40 {
		s.arrive()
	}
	for p := range uint32(s.width) {
		in := s.layout.Partition(s.id, p)
		now := s.snapshot(in)
		s.rewrite(in, now.Position, &now.Dataset, func(b *shard.Block) bool { return b.Level == 0 })
	}
}
