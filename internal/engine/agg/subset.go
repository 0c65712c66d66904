package agg

import "github.com/lanternwatch/shardlog/internal/base/wire"

// AppendGroups encodes some of an aggregator's groups for a trusted reader with the same dictionaries. There must be some.
func AppendGroups(dst []byte, a Aggregator, groups []uint32, counted bool) []byte {
	d, isDistinct := a.(*distinct)
	if !isDistinct {
		return a.Append(dst, Encoding{Shared: true, Counted: counted, Only: groups})
	}
	dst = d.values.Append(dst, Encoding{Shared: true})
	start := len(dst)
	for _, g := range groups {
		dst = d.own.Append(dst, g)
		if d.values.Dictionary != nil {
			dst = d.shared.Append(dst, g)
		}
	}
	if !counted {
		return dst
	}
	var counts []byte
	if d.counts.whole {
		for i, ref := range (encodedSets{*wire.NewReader(dst[start:]), len(groups), d.values.Dictionary != nil}).all(&d.ids) {
			counts = wire.AppendUvarint(counts, d.counts.of(groups[i], ref))
		}
	}
	return wire.AppendBytes(dst, counts)
}

// OwnValues counts those that AppendGroups writes out whichever groups it is given.
func OwnValues(a Aggregator) int {
	if d, isDistinct := a.(*distinct); isDistinct {
		return d.values.Own.Len()
	}
	return 0
}
