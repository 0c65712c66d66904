package block

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

const (
	// MaxScale is the most decimal places that AddDecimal takes.
	MaxScale = 18
	// maxExact is the end of the integers that float64 holds without gaps.
	maxExact = 1 << 53
	// rawScale marks a value that is a floatKey and not a decimal.
	rawScale     = 0xff
	maxTimeScale = 9
	// maxCopiedValues is the longest column of which the encoder makes a working copy.
	// Only a huge batch of tiny events has a longer one.
	maxCopiedValues = 1 << 22
)

var intPowers = [MaxScale + 1]int64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18,
}

// floatKey maps floats to integers in the same order, with both zeros at zero.
func floatKey(f float64) int64 {
	b := int64(math.Float64bits(f))
	if b < 0 {
		return math.MinInt64 - b
	}
	return b
}

// toFloat is exact for a decimal within maxExact: both operands are exact, and
// division rounds correctly.
func toFloat(v int64, scale uint8) float64 {
	if scale != rawScale {
		return float64(v) / float64(intPowers[scale])
	}
	if v < 0 {
		v = math.MinInt64 - v
	}
	return math.Float64frombits(uint64(v))
}

// numbers is the numbers, or the booleans, of a field before they are encoded.
// Value i is vals[i] / 10^scales[i]. At scale 0 it may be any int64; at another
// it is within maxExact, or at rawScale a floatKey.
type numbers struct {
	rows   []uint32
	vals   []int64
	scales []uint8
}

func (n *numbers) add(row uint32, v int64, scale uint8) {
	n.rows = append(n.rows, row)
	n.vals = append(n.vals, v)
	n.scales = append(n.scales, scale)
}

func (n *numbers) reset() { n.rows, n.vals, n.scales = n.rows[:0], n.vals[:0], n.scales[:0] }

func (n *numbers) size() int { return 4*cap(n.rows) + 8*cap(n.vals) + cap(n.scales) }

func (e *encoder) putTimes(times []int64) {
	e.sorted = e.stripes == nil && ascends(times)
	scale := timeScale(times)
	if e.sorted && times[0] == times[len(times)-1] {
		// Events that give no time share one, and millions of them fit in a body.
		var one [1]int64
		divide(one[:], times[:1], scale)
		e.samples = make([]byte, (len(times)-1)>>sampleShift)
		e.endColumn(len(e.body), &entry{name: []byte(TimeField), kind: Time, count: len(times), scale: scale, base: one[0]})
		return
	}
	if len(times) > maxCopiedValues {
		divide(times, times, scale)
		e.putScaledTimes(times, scale)
		for i := range times {
			times[i] *= intPowers[scale]
		}
		return
	}
	e.vals = resize(e.vals, len(times))
	divide(e.vals, times, scale)
	e.putScaledTimes(e.vals, scale)
}

// putScaledTimes writes the column, and the samples that a sorted or clustered block's header must have.
func (e *encoder) putScaledTimes(times []int64, scale uint8) {
	e.inRuns = true
	e.putInts([]byte(TimeField), Time, nil, times, scale)
	e.inRuns = false
	if e.stripes != nil {
		e.samples = appendStripes(e.samples, e.stripes, times)
	}
	for step := 1 << sampleShift; e.sorted && step < len(times); step += 1 << sampleShift {
		e.samples = binary.AppendUvarint(e.samples, uint64(times[step]-times[step-1<<sampleShift]))
	}
}

// timeScale finds the coarsest of s, ms, µs and ns that loses nothing. Constant
// divisors here and in divide spare a hardware division for each row.
func timeScale(times []int64) uint8 {
	i := 0
	for i < len(times) && times[i]%1e9 == 0 {
		i++
	}
	if i == len(times) {
		return 9
	}
	for i < len(times) && times[i]%1e6 == 0 {
		i++
	}
	if i == len(times) {
		return 6
	}
	for i < len(times) && times[i]%1e3 == 0 {
		i++
	}
	if i == len(times) {
		return 3
	}
	return 0
}

func divide(dst, times []int64, scale uint8) {
	for i, t := range times {
		switch scale {
		case 9:
			t /= 1e9
		case 6:
			t /= 1e6
		case 3:
			t /= 1e3
		}
		dst[i] = t
	}
}

// putNumbers writes one column if it can: integers, else decimals at a common
// scale. Otherwise it writes raw floats, and apart from them the integers that
// a float would round.
func (e *encoder) putNumbers(name []byte, n *numbers) {
	if len(n.vals) == 0 {
		return
	}
	if scale := n.scales[0]; bytes.Count(n.scales, n.scales[:1]) == len(n.scales) {
		kind := Float
		if scale == 0 {
			kind = Int
		}
		e.putInts(name, kind, n.rows, n.vals, scale)
		return
	}
	e.vals = resize(e.vals, len(n.vals))
	if scale := slices.Max(n.scales); scale != rawScale && rescale(e.vals, n, scale) {
		e.putInts(name, Float, n.rows, e.vals, scale)
		return
	}
	var large numbers
	e.vals, e.codes = e.vals[:0], e.codes[:0]
	for i, v := range n.vals {
		scale := n.scales[i]
		if scale == 0 && (v < -maxExact || v > maxExact) {
			large.add(n.rows[i], v, 0)
			continue
		}
		e.codes = append(e.codes, n.rows[i])
		e.vals = append(e.vals, floatKey(toFloat(v, scale)))
	}
	e.rowsID = 0 // each of the two has only some of the rows
	e.putInts(name, Int, large.rows, large.vals, 0)
	e.putInts(name, Float, e.codes, e.vals, rawScale)
}

// rescale brings every value to scale, unless one would pass maxExact.
func rescale(dst []int64, n *numbers, scale uint8) bool {
	var limits [MaxScale + 1]int64
	for s := range scale + 1 {
		limits[s] = maxExact / intPowers[scale-s]
	}
	for i, v := range n.vals {
		s := n.scales[i]
		if v > limits[s] || v < -limits[s] {
			return false
		}
		dst[i] = v * intPowers[scale-s]
	}
	return true
}

// putInts writes a column of any kind but String.
func (e *encoder) putInts(name []byte, kind Kind, rows []uint32, vals []int64, scale uint8) {
	if len(vals) > 0 {
		putNumeric(e, name, kind, rows, vals, 0, scale)
	}
}

// putNumeric is putInts for at least one value, each of which stands for offset more.
func putNumeric[T integer](e *encoder, name []byte, kind Kind, rows []uint32, vals []T, offset int64, scale uint8) {
	lo, hi := boundsOf(vals)
	start, span := len(e.body), uint64(hi-lo)
	column := entry{name: name, kind: kind, count: len(vals), scale: scale, base: offset + int64(lo), span: span}
	column.shift = e.rowShift(len(vals), codeBytes(len(vals), span), 0, pageBytes)
	e.putRows(&column, rows, nil, func(from, to int) { putUints(e, vals[from:to], lo, span) })
	e.endColumn(start, &column)
}

// newNumbers makes room for c's values.
func (d *decoder) newNumbers(c *Column, e *entry) {
	if e.scale == rawScale {
		c.Floats = allocate[float64](d.arena, c.Count)
		return
	}
	c.Codes, c.MaxCode, c.Base = newUints(d.arena, c.Count, e.span), e.span, e.base
	switch e.kind {
	case Time:
		c.Step = intPowers[e.scale]
		c.Base *= c.Step
	case Float:
		c.Divisor = float64(intPowers[e.scale])
	case Bool:
		c.Base, c.MaxCode = 0, uint64(e.top())
	}
}

// numbers reads values [from, to), of which there are some.
func (d *decoder) numbers(c *Column, e *entry, from, to int, sorted bool) {
	switch {
	case e.scale == rawScale:
		d.wide = resize(d.wide, to-from)
		fillWords(d, d.wide, &d.wideHighs, e.span)
		for i, code := range d.wide {
			c.Floats[from+i] = toFloat(e.base+int64(code), rawScale)
		}
	case e.kind == Bool && e.base == 1:
		all := c.Codes.slice(from, to)
		fill(all.U8, 1)
		fill(all.U32, 1)
	default:
		// Differences ascend by nature, which leaves only the seam with the page before.
		if ascending := d.codes(&c.Codes, from, to, e.span); ascending {
			to = from + 1
		}
		if !sorted {
			return
		}
		if seam := c.Codes.slice(max(from-1, 0), to); !seam.ascend() {
			d.fail("not sorted")
		}
	}
}
