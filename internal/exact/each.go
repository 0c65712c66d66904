package exact

import (
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// Each visits the numbers of group g, with how often it has them. One may come more than once.
func (b *Bags) Each(g uint32, visit func(n Number, times uint64)) {
	for _, r := range readBag(wire.NewReader(b.Append(nil, g))) {
		r.each(b.unpacked(), func(distances, counts []uint64) {
			for i, times := range counts {
				visit(r.scale.number(r.base+int64(distances[i])), times)
			}
		})
	}
}

// EachClass visits the numbers of group g by class: one of them, and how many it stands for. A class may come more than once.
// classOf must give one class only to numbers that have no other between them, and is then called for few of them.
func (b *Bags) EachClass(g uint32, classOf func(Number) int64, visit func(n Number, times uint64)) {
	for _, r := range readBag(wire.NewReader(b.Append(nil, g))) {
		r.each(b.unpacked(), func(distances, counts []uint64) {
			at := func(i int) Number { return r.scale.number(r.base + int64(distances[i])) }
			for from := 0; from < len(counts); {
				first, to := at(from), len(counts)
				switch class := classOf(first); {
				case classOf(at(to-1)) == class:
				case classOf(at(from+1)) != class:
					to = from + 1
				default:
					to = from + 1 + sort.Search(to-from-2, func(i int) bool { return classOf(at(from+1+i)) != class })
				}
				var times uint64
				for _, n := range counts[from:to] {
					times += n
				}
				visit(first, times)
				from = to
			}
		})
	}
}
