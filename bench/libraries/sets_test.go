package libraries

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/exact"
)

// pane is the rows of one span of time: each has a group, and a user's id.
type pane struct{ groups, ids []uint32 }

// newPanes draws users by Zipf 1.05 from a million, and numbers them as they first appear.
func newPanes(count, rows, groups int) []pane {
	r := rand.New(rand.NewPCG(1, 2))
	users, numbers := rand.NewZipf(r, 1.05, 1, 999_999), map[uint64]uint32{}
	panes := make([]pane, count)
	for i := range panes {
		for range rows {
			user := users.Uint64()
			if _, known := numbers[user]; !known {
				numbers[user] = uint32(len(numbers))
			}
			panes[i].groups = append(panes[i].groups, uint32(r.IntN(groups)))
			panes[i].ids = append(panes[i].ids, numbers[user])
		}
	}
	return panes
}

func encodeOwn(sets *exact.Sets, p pane, groups int) (encoded [][]byte) {
	sets.Reset()
	sets.Grow(groups)
	sets.AddAll(p.groups, p.ids)
	for g := range uint32(groups) {
		encoded = append(encoded, sets.Append(nil, g))
	}
	return encoded
}

func encodeRoaring(p pane, groups int) (encoded [][]byte) {
	sets := make([]roaring.Bitmap, groups)
	for i, id := range p.ids {
		sets[p.groups[i]].Add(id)
	}
	for g := range sets {
		encoded = append(encoded, must(sets[g].ToBytes()))
	}
	return encoded
}

func countOwn(sets *exact.Sets, panes [][][]byte) (total int) {
	sets.Reset()
	sets.Grow(len(panes[0]))
	for g := range uint32(len(panes[0])) {
		for _, p := range panes {
			sets.Merge(g, wire.NewReader(p[g]))
		}
		total += sets.Count(g)
	}
	return total
}

func countRoaring(panes [][][]byte) (total int) {
	for g := range panes[0] {
		sets := make([]*roaring.Bitmap, len(panes))
		for i, p := range panes {
			sets[i] = roaring.New()
			must(sets[i].FromBuffer(p[g]))
		}
		total += int(roaring.FastOr(sets...).GetCardinality())
	}
	return total
}

// BenchmarkDistinct is count(DISTINCT user_id) by group: building one pane's sets, and uniting sixty panes'.
func BenchmarkDistinct(b *testing.B) {
	const count, rows = 60, 100_000
	for _, groups := range []int{8, 1000} {
		panes := newPanes(count, rows, groups)
		var sets exact.Sets
		var own, library [][][]byte
		for _, p := range panes {
			own = append(own, encodeOwn(&sets, p, groups))
			library = append(library, encodeRoaring(p, groups))
		}
		if countOwn(&sets, own) != countRoaring(library) {
			b.Fatal("the counts differ")
		}
		run := func(name string, rows int, last [][]byte, work func()) {
			b.Run(fmt.Sprintf("%d/%s", groups, name), func(b *testing.B) {
				for b.Loop() {
					work()
				}
				size := 0
				for _, set := range last {
					size += len(set)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
				b.ReportMetric(float64(size), "bytes/pane")
			})
		}
		run("build/own", rows, own[count-1], func() { encodeOwn(&sets, panes[count-1], groups) })
		run("build/roaring", rows, library[count-1], func() { encodeRoaring(panes[count-1], groups) })
		run("unite/own", count*rows, own[count-1], func() { countOwn(&sets, own) })
		run("unite/roaring", count*rows, library[count-1], func() { countRoaring(library) })
	}
}
