package sql

import (
	"math"
	"math/big"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// TextOf writes a value of no declared type as PostgreSQL's cast to text does.
func TextOf(v value.Value) string {
	switch {
	case v.Kind() == value.KindTime:
		return GoTime(v).Format(TimestampLayout + "-07")
	case v.IsDouble():
		return FloatText(v.Float(), 64)
	case v.IsNumeric():
		return v.Decimal().String()
	}
	return v.String()
}

const TimestampLayout = "2006-01-02 15:04:05.999999999"

// FloatText writes a double precision (64 bits) or a real (32).
func FloatText(f float64, bits int) string {
	format, large := byte('f'), 1e15
	if math.Abs(f) > math.MaxFloat32 {
		bits = 64 // A sum of reals can be.
	}
	if bits == 32 {
		large = 1e6
	}
	if f != 0 && (math.Abs(f) < 1e-4 || math.Abs(f) >= large) {
		format = 'e'
	}
	text := strconv.FormatFloat(f, format, -1, bits)
	for places := 0; math.Abs(f) >= large && !isNearest(f, text, bits); places++ {
		text = strconv.FormatFloat(f, 'e', places, bits)
	}
	return text
}

// isNearest reports whether a decimal is nearer to f than to any other float. Go's
// shortest decimal for a large float may lie exactly between two, and PostgreSQL's never does.
func isNearest(f float64, decimal string, bits int) bool {
	written, _ := new(big.Rat).SetString(decimal)
	exact := new(big.Rat).SetFloat64(f)
	toward := math.Inf(written.Cmp(exact))
	neighbour := math.Nextafter(f, toward)
	if bits == 32 {
		neighbour = float64(math.Nextafter32(float32(f), float32(toward)))
	}
	miss := written.Sub(written, exact)
	twiceMiss, _ := miss.Add(miss, miss).Float64()
	return math.Abs(twiceMiss) < math.Abs(neighbour-f)
}
