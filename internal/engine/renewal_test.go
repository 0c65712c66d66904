package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"weak"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// fieldDictionaries is a dataset's, as a node keeps them.
type fieldDictionaries struct {
	mu    sync.Mutex
	limit int64
	all   map[string]*Dictionary
}

func (ds *fieldDictionaries) of(field string) *Dictionary {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if ds.all[field] == nil {
		ds.all[field] = NewDictionary(ds.limit)
	}
	return ds.all[field]
}

func (ds *fieldDictionaries) renew(t *testing.T, field string, pause func()) {
	old := ds.of(field)
	ds.mu.Lock()
	next := old.Renew()
	ds.all[field] = next
	ds.mu.Unlock()
	if next.Carry(t.Context(), ds.of, pause) != nil {
		ds.mu.Lock()
		delete(ds.all, field)
		ds.mu.Unlock()
	}
}

func visits(rng *rand.Rand, n int) []block.Row {
	rows := make([]block.Row, n)
	for i := range rows {
		rows[i] = block.Row{Time: epoch + int64(i), Fields: map[string]any{
			"who": fmt.Sprint("u", rng.IntN(1+rng.IntN(900))), "host": fmt.Sprint("h", rng.IntN(20)), "n": rng.IntN(100),
		}}
	}
	return rows
}

var numberedQueries = []string{
	"SELECT who, sum(n) s FROM e GROUP BY 1 ORDER BY s DESC LIMIT 7",
	"SELECT who, sum(n) s FROM e GROUP BY 1 ORDER BY s LIMIT 7",
	"SELECT host, count(DISTINCT who), percentile_disc(0.5) WITHIN GROUP (ORDER BY n) FROM e GROUP BY 1",
	"SELECT count(DISTINCT who), count(DISTINCT host) FROM e",
}

// Queries of every age keep, merge and bundle results while both dictionaries are renewed.
func TestResultsOutliveRenewals(t *testing.T) {
	for _, limit := range []int64{1 << 30, 12_000} {
		rng := rand.New(rand.NewPCG(uint64(limit), 14))
		events, ds := visits(rng, 2400), &fieldDictionaries{limit: limit, all: map[string]*Dictionary{}}
		var kept sync.Map
		var reused, stop atomic.Int64
		var queries, renewer sync.WaitGroup
		renewer.Go(func() {
			for i := 0; stop.Load() == 0; i++ {
				ds.renew(t, []string{"who", "host"}[i%2], runtime.Gosched)
			}
		})
		for worker := range uint64(3) {
			var blocks []Block
			for rows := range slices.Chunk(events, 400) {
				blocks = append(blocks, blockOf(t, rows...))
			}
			queries.Go(func() {
				rng := rand.New(rand.NewPCG(worker, 15))
				var shares []*Shared
				for range 150 {
					shares = append(shares, Share(planOf(t, pick(rng, numberedQueries...)), ds.of).Hurried())
					s := shares[len(shares)-1-rng.IntN(min(len(shares), 5))]
					total := s.NewPartial(nil)
					for i, b := range blocks {
						key := fmt.Sprint(s.Fingerprint(), i)
						f, ok := kept.Load(key)
						if reused.Add(int64(oneIf(ok))); !ok || rng.IntN(10) == 0 {
							f, _ = scanAll(t, s, []Block{b}).Freeze()
							kept.Store(key, f)
						}
						_ = total.MergeFrozen(f.(Frozen))
					}
					f, _ := total.Freeze()
					plain := Share(s.plan, func(string) *Dictionary { return nil })
					wanted, _ := scanAll(t, plain, blocks).Freeze()
					got, err := answerOf(t, s, f, rng.IntN(2) == 0)
					if want, _ := answerOf(t, plain, wanted, false); got != want || err != nil {
						t.Errorf("got %.300s, %v\nwant %.300s", got, err, want)
						return
					}
				}
			})
		}
		queries.Wait()
		stop.Store(1)
		if renewer.Wait(); limit == 1<<30 && reused.Load() < 2500 {
			t.Errorf("results were found only %d times", reused.Load())
		}
	}
}

func TestRenewalErasesWhatNoResultHas(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 16))
	events := visits(rng, 3000)
	events[7].Fields["who"] = "forgotten"
	blocks := []Block{blockOf(t, events...)}
	d := deleteFrom(t, rng, blocks, [][]block.Row{events}, "who = 'forgotten'")
	for _, text := range numberedQueries[:3] {
		ds := &fieldDictionaries{limit: 1 << 30, all: map[string]*Dictionary{}}
		share := func() *Shared { return Share(planOf(t, text), ds.of).Hurried() }
		has := func() bool { return bytes.Contains(ds.of("who").keys().data, []byte("forgotten")) }
		f, _ := scanAll(t, share(), blocks).Freeze()
		before, old := share().Fingerprint(), weak.Make(ds.of("who"))
		if ds.renew(t, "who", func() {}); !has() {
			t.Fatal("a value that is in use was lost")
		}
		f, ok := share().Without(f, scanAll(t, share(), d.taken), []*sql.Condition{d.by}, sql.AllTime)
		runtime.GC()
		if ds.renew(t, "who", func() {}); !ok || has() || old.Value() != nil || share().Fingerprint() != before {
			t.Fatalf("%s: ok is %v, the value is kept: %v, so is the old dictionary: %v", text, ok, has(), old.Value() != nil)
		}
		rescanned, _ := scanAll(t, share(), d.after).Freeze()
		got, err := answerOf(t, share(), f, false)
		if want, _ := answerOf(t, share(), rescanned, false); got != want || err != nil {
			t.Errorf("%s: got %.300s, %v, want %.300s", text, got, err, want)
		}
	}
}
