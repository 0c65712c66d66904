package event

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/block"
)

func isDigit(c byte) bool { return c-'0' < 10 }

// digitRun adds the digits from i on to n, wrapping if there are too many.
func digitRun(data []byte, i int, n int64) (int64, int) {
	for ; i < len(data) && isDigit(data[i]); i++ {
		n = n*10 + int64(data[i]-'0')
	}
	return n, i
}

// number takes short integers and decimals without any floating point.
func (p *parser) number(start int, f *block.Field) int {
	const intDigits, floatDigits = 18, 15
	first, sign := start, int64(1)
	if p.at(first) == '-' {
		first, sign = first+1, -1
	}
	n, i := digitRun(p.data, first, 0)
	if whole := i - first; whole == 1 || whole > 1 && p.data[first] != '0' {
		if c := p.at(i); c == '.' {
			n, end := digitRun(p.data, i+1, n)
			if places := end - i - 1; places > 0 && whole+places <= floatDigits && p.at(end)|0x20 != 'e' {
				f.AddDecimal(p.row, sign*n, uint8(places))
				return end
			}
		} else if whole <= intDigits && c|0x20 != 'e' {
			f.AddInt(p.row, sign*n)
			return i
		}
	}
	end := p.skipNumber(start)
	if end < 0 || !p.addLiteral(f, p.data[start:end]) {
		return -1
	}
	return end
}

func (p *parser) skipNumber(start int) int {
	i := start
	if p.at(i) == '-' {
		i++
	}
	switch c := p.at(i); {
	case c == '0':
		i++
	case isDigit(c):
		_, i = digitRun(p.data, i, 0)
	case c == 'N' || c == 'I':
		return p.notFinite()
	default:
		return p.expected("a value", i)
	}
	if p.at(i) == '.' {
		i++
		if !isDigit(p.at(i)) {
			return p.expected("a digit", i)
		}
		_, i = digitRun(p.data, i, 0)
	}
	if p.at(i)|0x20 == 'e' {
		i++
		if p.at(i) == '+' || p.at(i) == '-' {
			i++
		}
		if !isDigit(p.at(i)) {
			return p.expected("a digit", i)
		}
		_, i = digitRun(p.data, i, 0)
	}
	return i
}

func (p *parser) notFinite() int { return p.fail("NaN and infinities are not allowed") }

// addLiteral adds any valid JSON number. An integer is never rounded: one that neither
// an int64 nor a float64 can hold is kept as the string of its digits.
func (p *parser) addLiteral(f *block.Field, literal []byte) bool {
	if isInteger(literal) {
		p.addInteger(f, literal)
		return true
	}
	if len(literal) > maxDigits {
		literal = p.split(literal).append(nil)
	}
	v, err := strconv.ParseFloat(unsafe.String(&literal[0], len(literal)), 64)
	if err != nil {
		p.fail("a number is too large for float64, and infinities are not allowed")
		return false
	}
	f.AddFloat(p.row, v)
	return true
}

func (p *parser) addInteger(f *block.Field, digits []byte) {
	const intChars = 20
	text := unsafe.String(&digits[0], len(digits))
	if len(text) <= intChars {
		if n, err := strconv.ParseInt(text, 10, 64); err == nil {
			f.AddInt(p.row, n)
			return
		}
	}
	if v, ok := ExactFloat(text); ok {
		f.AddFloat(p.row, v)
	} else {
		f.AddText(p.row, digits)
	}
}

// PlainInteger reads a JSON number that is just digits, and within int64.
func PlainInteger(literal []byte) (n int64, ok bool) {
	const mostDigits = 19 // which can wrap only to a negative number
	end := 0
	for ; end+8 <= len(literal); end += 8 {
		eight, count := leadingDigits(binary.LittleEndian.Uint64(literal[end:]))
		if count < 8 {
			return 0, false
		}
		n = n*1e8 + eight
	}
	n, end = digitRun(literal, end, n)
	return n, end == len(literal) && end > 0 && end <= mostDigits && n >= 0 && (literal[0] != '0' || end == 1)
}

// ExactFloat returns the float64 that an integer is, if there is one.
func ExactFloat(digits string) (float64, bool) {
	var exact [310]byte // for the largest, with its sign
	if len(digits) > len(exact) {
		return 0, false
	}
	v, err := strconv.ParseFloat(digits, 64)
	return v, err == nil && string(strconv.AppendFloat(exact[:0], v, 'f', 0, 64)) == digits
}

func isInteger(literal []byte) bool {
	_, end := digitRun(literal, 1, 0)
	return end == len(literal)
}

// maxDigits is more than can affect the rounding of a float64, and less than
// the 800 past which strconv misplaces the point.
const maxDigits = 780

// decimal is 0.digits times 10^point. It has no leading zero, so zero has no digits.
type decimal struct {
	negative bool
	digits   []byte
	point    int
}

// split takes a valid JSON number apart. Digits past maxDigits become a single
// 1 if any is not zero. The digits are valid until p.scratch is next used.
func (p *parser) split(literal []byte) decimal {
	var d decimal
	literal, d.negative = bytes.CutPrefix(literal, []byte("-"))
	digits, inFraction, i := p.scratch[:0], false, 0
	for ; i < len(literal) && literal[i]|0x20 != 'e'; i++ {
		c := literal[i]
		if c == '.' {
			inFraction = true
			continue
		}
		if !inFraction {
			d.point++
		}
		switch {
		case c == '0' && len(digits) == 0:
			d.point--
		case len(digits) < maxDigits:
			digits = append(digits, c)
		case c != '0' && len(digits) == maxDigits:
			digits = append(digits, '1')
		}
	}
	if i < len(literal) {
		// Out of range gives the nearest int32, which is as good as the truth.
		exponent, _ := strconv.ParseInt(string(literal[i+1:]), 10, 32)
		d.point += int(exponent)
	}
	d.digits, p.scratch = digits, digits
	return d
}

func (d decimal) append(dst []byte) []byte {
	if d.negative {
		dst = append(dst, '-')
	}
	dst = append(append(dst, "0."...), d.digits...)
	return strconv.AppendInt(append(dst, "0e"...), int64(d.point), 10)
}
