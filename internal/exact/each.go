package exact

import "github.com/lanternwatch/shardlog/internal/base/wire"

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
