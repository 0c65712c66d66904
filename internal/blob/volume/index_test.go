package volume

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob/placement"
)

func TestTreeAgainstMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 0))
	var x tree
	model := map[string]location{}
	for step := range 60_000 {
		n := rng.IntN(3000)
		name := fmt.Sprint(n) + strings.Repeat("x", n%250)
		want, wantHad := model[name]
		var old location
		var had bool
		if growing := step/10_000%2 == 0; (rng.IntN(10) > 0) == growing {
			model[name] = location{file: fileID(rng.Uint64()), offset: rng.Uint32(), size: 5, sum: 6, group: 7, large: n%2 == 0, damaged: n%3 == 0, doubtful: n%5 == 0}
			old, had = x.set(name, model[name])
		} else {
			delete(model, name)
			old, had = x.remove(name)
		}
		if old != want || had != wantHad {
			t.Fatalf("step %d: %v %v, want %v %v", step, old, had, want, wantHad)
		}
		if step%1000 == 0 {
			var got []string
			for c, ok := x.seek(name); ok; ok = c.advance() {
				got = append(got, string(c.name()))
			}
			if want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(s string) bool { return s < name }); !slices.Equal(got, want) {
				t.Fatalf("step %d: %d names from %s, want %d", step, len(got), name, len(want))
			}
		}
	}
	if len(x.branches) < 2 {
		t.Errorf("only %d branches were tried", len(x.branches))
	}
	for name := range model {
		if _, had := x.remove(name); !had {
			t.Fatal("lost ", name)
		}
	}
	if _, found := x.get("0"); found || len(x.branches) > 0 {
		t.Errorf("%d branches are left", len(x.branches))
	}
}

func TestIndexMemoryAndLongWalk(t *testing.T) {
	const count = 50_000
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	f := open(t, newDisk(1))
	before := heap()
	for i := range count {
		f.bind(fmt.Sprintf("s/%05x/%08x/%024x", i%64, i/1000, rand.Uint64()), location{})
	}
	if each := (heap() - before) / count; each > 100 {
		t.Errorf("%d bytes of heap per copy", each)
	}
	if got := len(f.List("s/", "", 2*count)); got != count {
		t.Errorf("listed %d", got)
	}
}

func fill(f *Volume, count int) (names []string) {
	for range count {
		name := fmt.Sprintf("s/%05x/%08x/%024x", rand.IntN(16384), rand.Uint32(), rand.Uint64())
		f.bind(name, location{group: placement.GroupOf(name)})
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

func TestSelectPagesThroughSomeGroupsInOrder(t *testing.T) {
	f := open(t, newDisk(1))
	var groups placement.Set
	for g := placement.Group(0); g < placement.Groups; g += 7 {
		groups.Add(g)
	}
	want := slices.DeleteFunc(fill(f.Volume, 20_000), func(name string) bool { return !groups.Has(placement.GroupOf(name)) })
	want = want[:len(want)-10]
	var got []string
	for after, more := "", true; more; {
		page := f.Select(&groups, after, want[len(want)-1], 100)
		for _, e := range page {
			got, after = append(got, e.Name), e.Name
		}
		more = len(page) > 0
	}
	if !slices.Equal(got, want) {
		t.Errorf("selected %d names, want %d", len(got), len(want))
	}
}

func TestAShardsListingFollowsItsCopies(t *testing.T) {
	rng, f, model := rand.New(rand.NewPCG(5, 0)), open(t, newDisk(1)), map[string]bool{}
	for step := range 5000 {
		prefix := fmt.Sprintf("s/%05x/", rng.IntN(4))
		name := fmt.Sprintf("%s%08x/%021x%03x", prefix, rng.IntN(2), 0, rng.IntN(6))
		if rng.IntN(2) == 0 {
			model[name] = true
			f.index.set(name, location{})
		} else {
			delete(model, name)
			f.index.remove(name)
		}
		var got, want []string
		var groups placement.Set
		for _, e := range f.List(prefix, "", 100) {
			got = append(got, e.Name)
		}
		for name := range model {
			if strings.HasPrefix(name, prefix) {
				want = append(want, name)
				groups.Add(placement.GroupOf(name))
			}
		}
		slices.Sort(want)
		if !slices.Equal(got, want) || f.index.groupsWith(prefix) != groups {
			t.Fatalf("step %d: listed %v, want %v, or looked in other groups", step, got, want)
		}
	}
}

// BenchmarkLargeIndex asks four million copies for what repair and a search for orphans do.
func BenchmarkLargeIndex(b *testing.B) {
	v, err := Open(Config{Dir: newDisk(1)}, slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	fill(v, 4_000_000)
	var groups placement.Set
	groups.Add(7)
	b.Run("one-group", func(b *testing.B) {
		for b.Loop() {
			v.Select(&groups, "", "", 1000)
		}
	})
	b.Run("one-shard", func(b *testing.B) {
		for b.Loop() {
			v.List("s/01000/", "", 1000)
		}
	})
}
