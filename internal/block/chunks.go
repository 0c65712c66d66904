package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

// One series' times, and its values, are each a chunk that can be decoded alone. Both are integers that
// mostly change by about as much from one to the next, so they share the coding of their differences.

const (
	// frameSteps differences share a width. An outlier, such as a counter's reset, widens only those.
	frameSteps = 32
	// evenSteps takes the place of the shift if all the differences are the same.
	evenSteps = 0x80
	// sparseFrame is set beside the width if a bitmap says which differences are not the usual one.
	sparseFrame = 0x80

	// A chunk of values begins with its scale, or rawChunk, and perhaps hasSpecials.
	rawChunk    = 0x1f
	hasSpecials = 0x80
)

// appendSteps writes the differences between some integers, which wrap.
func appendSteps(dst []byte, vals []int64) []byte {
	if len(vals) < 2 {
		return dst
	}
	usual := usualStep(vals)
	var all int64
	for i, v := range vals[1:] {
		all |= v - vals[i] - usual
	}
	if all == 0 {
		return binary.AppendVarint(append(dst, evenSteps), usual)
	}
	shift := uint(bits.TrailingZeros64(uint64(all)))
	dst = binary.AppendVarint(append(dst, byte(shift)), usual)
	for before := int64(0); len(vals) > 1; {
		n := min(len(vals)-1, frameSteps)
		dst, before = appendFrame(dst, vals[:n+1], usual, shift, before)
		vals = vals[n:]
	}
	return dst
}

// usualStep returns the difference that most are, if there is one, as a scrape's interval is. It goes by Boyer and Moore's vote.
func usualStep(vals []int64) (usual int64) {
	const voters = 64
	lead := 0
	for i, v := range vals[1:min(len(vals), voters)] {
		if lead == 0 {
			usual = v - vals[i]
		}
		if v-vals[i] == usual {
			lead += 2
		}
		lead--
	}
	if lead <= 1 && len(vals) > 2 {
		return 0
	}
	return usual
}

// appendFrame takes the least difference of the frame before, and returns that of this one.
func appendFrame(dst []byte, vals []int64, usual int64, shift uint, before int64) (_ []byte, least int64) {
	var all, others [frameSteps]int64
	var changed uint32
	steps, count := all[:len(vals)-1], 0
	for i := range steps {
		step := (vals[i+1] - vals[i] - usual) >> shift
		steps[i], others[count%frameSteps] = step, step
		if step != 0 {
			changed, count = changed|1<<i, count+1
		}
	}
	widthOf := func(lo, hi int64) int { return packedWidth(bits.Len64(uint64(hi - lo))) }
	var greatest int64
	if count > 0 {
		least, greatest = slices.Min(others[:count]), slices.Max(others[:count])
	}
	width := widthOf(least, greatest)
	if count == len(steps) {
		dst = append(dst, byte(width))
	} else if dense := widthOf(min(least, 0), max(greatest, 0)); len(steps)*dense <= len(steps)+count*width {
		least, width = min(least, 0), dense
		dst = append(dst, byte(width))
	} else {
		end := len(dst) + 1 + (len(steps)+7)/8
		dst, steps = binary.LittleEndian.AppendUint32(append(dst, byte(width)|sparseFrame), changed)[:end], others[:count]
	}
	dst = binary.AppendVarint(dst, least-before)
	start, size := len(dst), (len(steps)*width+7)/8
	if width > 0 {
		dst = slices.Grow(dst, size+8)
		pack(dst[start:start+size+8], steps, least, uint(width))
	}
	return dst[:start+size], least
}

// readSteps fills vals, whose first is given.
func (c *cursor) readSteps(vals []int64) {
	if len(vals) < 2 {
		return
	}
	head, usual, sum, rest := c.byte(), c.varint(), vals[0], vals[1:]
	shift := uint(head & 63)
	if head == evenSteps {
		for i := range rest {
			sum += usual
			rest[i] = sum
		}
		return
	}
	for least := int64(0); len(rest) > 0; {
		frame := rest[:min(len(rest), frameSteps)]
		rest = rest[len(frame):]
		mark, changed, count := c.byte(), uint32(0), len(frame)
		if mark&sparseFrame != 0 {
			for i, b := range c.take((len(frame) + 7) / 8) {
				changed |= uint32(b) << (8 * i)
			}
			count = bits.OnesCount32(changed)
		}
		least += c.varint()
		var packed [frameSteps]uint64
		width, in := uint(mark&^sparseFrame), c.data[c.at:]
		if width > maxPackedWidth && width != 64 {
			c.fail("bad width")
		}
		c.take((count*int(width) + 7) / 8)
		if c.failed() {
			return
		}
		if width > 0 {
			unpack(packed[:count], in, width)
		}
		if mark&sparseFrame == 0 {
			for i := range frame {
				sum += usual + (int64(packed[i%frameSteps])+least)<<shift
				frame[i] = sum
			}
			continue
		}
		for i, next := 0, uint32(0); i < len(frame); i++ {
			bit := changed >> (i % frameSteps) & 1
			sum += usual + (int64(packed[next%frameSteps])+least)<<shift&-int64(bit)
			frame[i], next = sum, next+bit
		}
	}
}

func appendTimes(dst []byte, times []int64, base int64) []byte {
	return appendSteps(binary.AppendUvarint(dst, uint64(times[0]-base)), times)
}

func (c *cursor) readTimes(times []int64, base int64) {
	times[0] = base + int64(c.uvarint())
	c.readSteps(times)
	if times[0] < base || times[len(times)-1] > MaxMillis || !rises(times) {
		c.fail("impossible times")
	}
}

// chunkWriter is scratch space for writing chunks of values.
type chunkWriter struct {
	filled []float64
	digits []int64
}

func (w *chunkWriter) appendValues(dst []byte, values []float64) []byte {
	head := len(dst)
	dst = append(dst, 0)
	if slices.ContainsFunc(values, isSpecial) {
		dst[head] = hasSpecials
		dst, values = w.appendSpecials(dst, values), w.filled
	}
	w.digits = resize(w.digits, len(values))
	scale := toDecimals(w.digits, values)
	dst[head] |= scale
	if scale != rawChunk {
		return appendSteps(binary.AppendVarint(dst, w.digits[0]), w.digits)
	}
	for i, v := range values {
		w.digits[i] = floatKey(v)
	}
	return appendSteps(binary.LittleEndian.AppendUint64(dst, uint64(w.digits[0])), w.digits)
}

// appendSpecials lists the special values. It sets filled to the values with a neighbour in the place of each,
// so that the end of a series does not spoil the coding of all of it.
func (w *chunkWriter) appendSpecials(dst []byte, values []float64) []byte {
	w.filled = append(w.filled[:0], values...)
	var neighbour float64
	if i := slices.IndexFunc(values, func(v float64) bool { return !isSpecial(v) }); i >= 0 {
		neighbour = values[i]
	}
	before := -1
	for i, v := range values {
		if kind := specialOf(v); kind == ordinary {
			neighbour = v
		} else {
			dst, before = append(binary.AppendUvarint(dst, uint64(i-before)), byte(kind)), i
			w.filled[i] = neighbour
		}
	}
	return append(dst, 0)
}

// toDecimals returns the least scale at which all of some finite values are decimals, or rawChunk.
func toDecimals(digits []int64, values []float64) (scale uint8) {
	for i := 0; i < len(values); {
		power := float64(intPowers[scale])
		switch n := math.RoundToEven(values[i] * power); {
		case math.Abs(n) > maxExact:
			return rawChunk
		case n/power == values[i]:
			digits[i] = int64(n)
			i++
		case scale == MaxScale:
			return rawChunk
		default:
			scale, i = scale+1, 0
		}
	}
	return scale
}

func (c *cursor) readValues(values []float64) {
	head := c.byte()
	specials := *c
	for head&hasSpecials != 0 && c.uvarint() != 0 {
		c.byte()
	}
	digits := unsafe.Slice((*int64)(unsafe.Pointer(&values[0])), len(values))
	switch scale := head &^ hasSpecials; {
	case scale == rawChunk:
		digits[0] = int64(c.uint32()) | int64(c.uint32())<<32
		c.readSteps(digits)
		for i, key := range digits {
			values[i] = toFloat(key, rawScale)
		}
	case scale <= MaxScale:
		digits[0] = c.varint()
		c.readSteps(digits)
		power := float64(intPowers[scale])
		for i, n := range digits {
			values[i] = float64(n) / power
		}
	default:
		c.fail("bad scale")
	}
	for at := -1; head&hasSpecials != 0 && !c.failed(); {
		gap := specials.count(len(values) - 1 - at)
		if gap == 0 {
			break
		}
		at += gap
		values[at] = specialValues[specials.count(int(ordinary)-1)]
	}
	if specials.failed() {
		c.fail(specials.failure)
	}
}

// A Chunk is some samples of one series, still encoded. Their times rise.
type Chunk struct {
	Count int
	// Base is no later than the first time.
	Base          int64
	Times, Values []byte
}

// NewChunk encodes at least one sample.
func NewChunk(s Samples) Chunk {
	return Chunk{s.Len(), s.Times[0], appendTimes(nil, s.Times, s.Times[0]), new(chunkWriter).appendValues(nil, s.Values)}
}

// FirstTime is the time of the first sample.
func (k *Chunk) FirstTime() int64 { return k.Base + int64((&cursor{data: k.Times}).uvarint()) }

// AppendTimes decodes the times alone.
func (k *Chunk) AppendTimes(dst []int64) ([]int64, error) {
	c, n := cursor{data: k.Times}, len(dst)
	dst = slices.Grow(dst, k.Count)[:n+k.Count]
	c.readTimes(dst[n:], k.Base)
	if c.failed() {
		return nil, damaged("a series' times: %s", c.failure)
	}
	return dst, nil
}

// AppendTo decodes the samples.
func (k *Chunk) AppendTo(s *Samples) error {
	times, err := k.AppendTimes(s.Times)
	if err != nil {
		return err
	}
	c, n := cursor{data: k.Values}, len(s.Values)
	values := slices.Grow(s.Values, k.Count)[:n+k.Count]
	c.readValues(values[n:])
	if c.failed() {
		return damaged("a series' values: %s", c.failure)
	}
	s.Times, s.Values = times, values
	return nil
}

// CountBetween counts the samples with times from least to greatest, which is at most MaxMillis. It may use scratch.
func (k *Chunk) CountBetween(least, greatest int64, scratch *[]int64) (int, error) {
	c := cursor{data: k.Times}
	first := k.Base + int64(c.uvarint())
	step := int64(1)
	if k.Count > 1 {
		step = 0
		if c.byte() == evenSteps {
			step = c.varint()
		}
	}
	if step > 0 && step <= MaxMillis && !c.failed() { // as most scrapes are
		upTo := func(time int64) int64 { return min(max(time-first+step, 0)/step, int64(k.Count)) }
		return int(max(upTo(greatest)-upTo(least-1), 0)), nil
	}
	times, err := k.AppendTimes((*scratch)[:0])
	from, _ := slices.BinarySearch(times, least)
	to, _ := slices.BinarySearch(times, greatest+1)
	*scratch = times[:0]
	return max(to-from, 0), err
}
