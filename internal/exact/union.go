package exact

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/grow"
)

// maxDense bounds how many keys a union counts in place.
const maxDense = 1 << 21

// extent is what a union must know of a pile before it starts.
type extent struct {
	lo, hi  int64
	entries int
	values  uint64
}

func (e *extent) span() uint64 { return uint64(e.hi - e.lo) }

func cover[K looseKey](e *extent, keys []K) {
	if len(keys) == 0 {
		return
	}
	lo, hi := keys[0], keys[0]
	rest := keys
	if narrow, is := any(keys).([]int32); is && hasVectors && len(keys) >= 4*vectorLanes {
		var least, greatest [vectorLanes]int32
		boundVectors(&narrow[0], len(keys)/vectorLanes, &least, &greatest)
		lo, hi, rest = K(slices.Min(least[:])), K(slices.Max(greatest[:])), keys[len(keys)/vectorLanes*vectorLanes:]
	}
	for _, k := range rest {
		lo, hi = min(lo, k), max(hi, k)
	}
	e.lo, e.hi = min(e.lo, int64(lo)), max(e.hi, int64(hi))
	e.entries, e.values = e.entries+len(keys), e.values+uint64(len(keys))
}

func (p *pile) extent(u *unpacked) extent {
	e := extent{lo: math.MaxInt64, hi: math.MinInt64}
	cover(&e, p.narrow)
	cover(&e, p.broad)
	for _, page := range p.pages {
		cover(&e, page)
	}
	for i := range p.runs {
		r := &p.runs[i]
		e.lo, e.hi = min(e.lo, r.at(u, r.from)), max(e.hi, r.at(u, r.to-1))
		e.entries, e.values = e.entries+r.keys(), e.values+r.to-r.from
	}
	return e
}

// denseKeys returns how many keys, from the lowest up, are worth counting in
// place. Keys crowd near the low end in most data, and then only a tail is sorted.
func (p *pile) denseKeys(e *extent, u *unpacked) int {
	var sample [32]uint64
	if e.entries < 8*len(sample) {
		return 0
	}
	parts, skipped := allCandidates([]*pile{p}), 0
	for i := range sample {
		at := i * int(e.values/uint64(len(sample)))
		for ; at-skipped >= parts[0].len() && len(parts) > 1; parts = parts[1:] {
			skipped += parts[0].len()
		}
		c := &parts[0]
		// Runs are sorted, so even steps might hit the same part of each.
		sample[i] = uint64(c.key(u, c.lo+(at-skipped+i*i*(c.len()/61))%c.len()) - e.lo)
	}
	slices.Sort(sample[:])
	most := min(4*uint64(e.entries), maxDense)
	if sample[len(sample)/2] >= most {
		return 0
	}
	crowd := min(sample[len(sample)*9/10], most)
	return int(min(max(crowd, uint64(e.entries)/2), most, e.span())) + 1
}

// union is scratch space for making one run of a pile. K holds any key's
// distance from the lowest, and any count.
type union[K sortKey] struct {
	dense, tail, tailCounts, spare, distances []K

	starts   [1 << maxRadixBits]uint32
	unpacked unpacked
	writer   runWriter
}

var (
	narrowUnions = sync.Pool{New: func() any { return new(union[uint32]) }}
	broadUnions  = sync.Pool{New: func() any { return new(union[uint64]) }}
)

// appendUnion encodes a pile, which must not be empty, as one run.
func appendUnion(dst []byte, p *pile) []byte {
	var u unpacked
	e := p.extent(&u)
	if e.span() <= math.MaxUint32 && e.values <= math.MaxUint32 {
		return appendUnionOf[uint32](&narrowUnions, dst, p, &e)
	}
	return appendUnionOf[uint64](&broadUnions, dst, p, &e)
}

func appendUnionOf[K sortKey](pool *sync.Pool, dst []byte, p *pile, e *extent) []byte {
	u := pool.Get().(*union[K])
	u.count(p, e)
	distances, counts := u.sorted(e.span())
	for i := 0; i < len(distances); i += frameKeys {
		addFrame(&u.writer, distances[i:min(i+frameKeys, len(distances))], counts[i:])
	}
	dst = u.writer.finish(dst, e.lo)
	const maxKept = 1 << 23
	if cap(u.dense)+cap(u.tail)+cap(u.tailCounts)+cap(u.spare)+cap(u.distances)+cap(u.writer.data) <= maxKept {
		pool.Put(u)
	}
	return dst
}

// count puts each key in dense or in tail. Only if there are runs has the tail counts.
func (u *union[K]) count(p *pile, e *extent) {
	dense := p.denseKeys(e, &u.unpacked)
	u.dense = resize(u.dense, dense+1)[:dense]
	clear(u.dense)
	u.tail, u.tailCounts = tally(u.dense, u.tail[:0], p.narrow, e.lo), u.tailCounts[:0]
	u.tail = tally(u.dense, u.tail, p.broad, e.lo)
	for _, page := range p.pages {
		u.tail = tally(u.dense, u.tail, page, e.lo)
	}
	for len(p.runs) > 0 && len(u.tailCounts) < len(u.tail) {
		u.tailCounts = append(u.tailCounts, 1)
	}
	for i := range p.runs {
		u.countRun(&p.runs[i], uint64(p.runs[i].base-e.lo))
	}
}

func resize[K sortKey](s []K, n int) []K { return grow.By(s[:0], n)[:n] }

// tally counts each key's distance from lo, or appends it to tail if it is too large for dense. That must have room
// for one count more, which the others go to, since a branch on where a key goes would often be guessed wrong.
//
//go:noinline
func tally[K sortKey, L looseKey](dense, tail []K, keys []L, lo int64) []K {
	n, limit := len(tail), uint64(len(dense))
	tail, dense = grow.By(tail, len(keys))[:n+len(keys)], dense[:limit+1]
	for _, k := range keys {
		d := uint64(int64(k) - lo)
		_, below := bits.Sub64(d, limit, 0)
		dense[limit+(d-limit)&-below]++
		tail[n] = K(d)
		n += int(below ^ 1)
	}
	return tail[:n]
}

func (u *union[K]) countRun(r *run, offset uint64) {
	dense := u.dense
	r.each(&u.unpacked, func(distances, counts []uint64) {
		i := 0
		for ; i < len(distances) && offset+distances[i] < uint64(len(dense)); i++ {
			dense[offset+distances[i]] += K(counts[i])
		}
		for ; i < len(distances); i++ {
			u.tail, u.tailCounts = append(u.tail, K(offset+distances[i])), append(u.tailCounts, K(counts[i]))
		}
	})
}

// sorted returns the distances that count found, each once and rising, and how often each occurs.
func (u *union[K]) sorted(span uint64) (distances, counts []K) {
	tail, tailCounts := u.tail, u.tailCounts
	u.spare = resize(u.spare, len(tail)+len(tailCounts))
	dense := len(u.dense)
	u.distances, u.dense = resize(u.distances, dense+len(tail)), grow.By(u.dense, len(tail))[:dense+len(tail)]
	distances, counts = u.distances, u.dense
	n := dropZeros(distances, counts[:dense])
	switch {
	case len(tailCounts) > 0:
		tail, tailCounts = sortCounted(&u.starts, tail, tailCounts, u.spare, span)
		n += addRepeats(distances[n:], counts[n:], tail, tailCounts)
	case len(tail) > 0:
		n += countRepeats(distances[n:], counts[n:], radixSort(&u.starts, tail, u.spare, span))
	}
	return distances[:n], counts[:n]
}

// dropZeros moves the other counts to the front, notes where each was, and returns how many there are.
//
//go:noinline
func dropZeros[K sortKey](places, counts []K) (n int) {
	places = places[:len(counts)]
	done := 0
	if narrow, is := any(counts).([]uint32); is && hasVectors && len(counts) >= vectorLanes {
		done = len(counts) / vectorLanes * vectorLanes
		n = dropZeroVectors(&any(places).([]uint32)[0], &narrow[0], done/vectorLanes)
	}
	for at, count := range counts[done:] {
		places[n], counts[n] = K(done+at), count
		n += int(min(count, 1))
	}
	return n
}

// countRepeats writes each of some sorted keys once, with how often it occurs, and returns how many that is.
//
//go:noinline
func countRepeats[K sortKey](distinct, counts, keys []K) int {
	n, previous, sum := 0, keys[0], K(0)
	counts = counts[:len(distinct)]
	for _, key := range keys {
		step := min(key-previous, 1)
		n, sum, previous = n+int(step), sum&(step-1)+1, key
		distinct[n], counts[n] = key, sum
	}
	return n + 1
}

// addRepeats is countRepeats for keys that each occur so many times.
//
//go:noinline
func addRepeats[K sortKey](distinct, counts, keys, times []K) int {
	n, previous, sum := 0, keys[0], K(0)
	counts, times = counts[:len(distinct)], times[:len(keys)]
	for i, key := range keys {
		step := min(key-previous, 1)
		n, sum, previous = n+int(step), sum&(step-1)+times[i], key
		distinct[n], counts[n] = key, sum
	}
	return n + 1
}
