package value

import (
	"math"
	"strconv"
)

// IsLongInteger reports whether v is a float64 that stands for an integer past int64, which an event keeps
// so if that is exact. One that 15 digits round to, but do not equal, was written as a float: 1e30 is such.
func (v Value) IsLongInteger() bool {
	if v.Kind() != KindFloat {
		return false
	}
	x := v.Float()
	if size := math.Abs(x); size < 0x1p63 || size >= 0x1p128 {
		return false
	}
	if x > 0 && x <= 0x1p64 {
		return true
	}
	short, _ := strconv.ParseFloat(strconv.FormatFloat(x, 'g', 15, 64), 64)
	return short != x || v.Decimal().Rat().Cmp(v.Rat()) == 0
}
