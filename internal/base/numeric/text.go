package numeric

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// Parse reads a number such as -1.50 or 15e-1. It fails unless that is InRange.
func Parse(text string) (d Decimal, ok bool) {
	const mostDigits = MaxScale + MaxWholeDigits
	exponent := 0
	if i := strings.IndexAny(text, "eE"); i >= 0 {
		n, err := strconv.Atoi(text[i+1:])
		if err != nil || n > mostDigits || n < -mostDigits {
			return Decimal{}, false
		}
		text, exponent = text[:i], n
	}
	text, negative := strings.CutPrefix(text, "-")
	if !negative {
		text = strings.TrimPrefix(text, "+")
	}
	whole, fraction, _ := strings.Cut(text, ".")
	digits := whole + fraction
	if digits == "" || len(digits) > mostDigits || strings.Trim(digits, "0123456789") != "" {
		return Decimal{}, false
	}
	if len(digits) <= wordDigits {
		d.small.lo, _ = strconv.ParseUint(digits, 10, 64)
	} else {
		n, _ := new(big.Int).SetString(digits, 10)
		d = FromBig(n, 0)
	}
	if negative {
		d = d.Neg()
	}
	scale := len(fraction) - exponent
	d = d.timesPower(max(-scale, 0), max(scale, 0))
	return d, d.InRange()
}

// FromFloat returns the finite f rounded to so many digits, or with 0 to the fewest that read back the same.
func FromFloat(f float64, digits int) Decimal {
	var scratch [32]byte
	d, _ := Parse(string(strconv.AppendFloat(scratch[:0], f, 'e', digits-1, 64)))
	return d.Trim()
}

// Float64 returns the nearest float64.
func (d Decimal) Float64() (f float64) {
	const exactPowers = 22
	if d.small.hi != 0 || d.small.lo > 1<<53 {
		d = d.Trim() // Most quotients end in zeros.
	}
	if d.large == nil && d.small.hi == 0 && d.small.lo <= 1<<53 && d.scale <= exactPowers {
		f = float64(d.small.lo) / math.Pow10(d.Scale())
	} else {
		var scratch [48]byte
		d := d
		d.negative = false
		f, _ = strconv.ParseFloat(string(d.Append(scratch[:0])), 64) // Out of range, it is infinite.
	}
	if d.negative {
		return -f
	}
	return f
}

// String returns what Append appends.
func (d Decimal) String() string { return string(d.Append(nil)) }

// Append writes d as PostgreSQL does, with all of its places and no exponent.
func (d Decimal) Append(dst []byte) []byte {
	if d.negative {
		dst = append(dst, '-')
	}
	dst = d.appendDigits(appendZeros(dst, d.Scale()+1-max(d.digits(), 1)))
	if d.scale == 0 {
		return dst
	}
	return slices.Insert(dst, len(dst)-d.Scale(), '.')
}

// AppendTrimmed is Append for d.Trim.
func (d Decimal) AppendTrimmed(dst []byte) []byte {
	dst = d.Append(dst)
	if d.scale == 0 {
		return dst
	}
	return bytes.TrimRight(bytes.TrimRight(dst, "0"), ".")
}

func (d Decimal) appendDigits(dst []byte) []byte {
	switch {
	case d.large != nil:
		return d.large.Append(dst, 10)
	case d.small.hi == 0:
		return strconv.AppendUint(dst, d.small.lo, 10)
	}
	first, last := d.small.quoRem(powers[wordDigits].lo)
	dst = Decimal{small: first}.appendDigits(dst)
	return strconv.AppendUint(appendZeros(dst, wordDigits-max(uint128{lo: last}.digits(), 1)), last, 10)
}

func appendZeros(dst []byte, n int) []byte {
	for range n {
		dst = append(dst, '0')
	}
	return dst
}

// AppendSortKey appends bytes that sort as Cmp does. No key begins another. d must be InRange.
func (d Decimal) AppendSortKey(dst []byte) []byte {
	dst = append(dst, byte(1+d.Sign()))
	if d.Sign() == 0 {
		return dst
	}
	start := len(dst)
	dst = binary.BigEndian.AppendUint16(dst, uint16(d.exponent()+MaxScale))
	dst = append(bytes.TrimRight(d.appendDigits(dst), "0"), 0)
	for i := start; i < len(dst) && d.negative; i++ {
		dst[i] ^= 0xff
	}
	return dst
}
