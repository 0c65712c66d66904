package value

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"math/big"
	"testing"
)

func shifted(n, by int64) Value { return Big(new(big.Int).Lsh(big.NewInt(n), uint(by))) }

// ascending is in the order of ORDER BY.
var ascending = []Value{
	Bool(false), Bool(true),
	Float(-math.MaxFloat64), shifted(-3, 63), Int(math.MinInt64), Float(-1.5), Int(-1), Int(0), Float(5e-324), Int(1 << 53), Int(1<<53 + 1),
	Int(math.MaxInt64), Float(0x1p63), shifted(math.MaxInt64, 1), Float(0x1p64),
	String(""), String("B"), String("a\"\\\n\x01"), String("é"),
	Time(0), Time(1), Interval(0, -1), Interval(0, 30*Day), Interval(1, 0), Interval(0, 31*Day),
	Null,
}

func TestOrder(t *testing.T) {
	for i, a := range ascending {
		for j, b := range ascending {
			if got := Order(a, b); got != cmp.Compare(i, j) {
				t.Errorf("Order(%s, %s) = %d", a, b, got)
			}
			if _, ok := Compare(a, b); ok != (a.Type() == b.Type() && !a.IsNull()) {
				t.Errorf("Compare(%s, %s): ok is %t", a, b, ok)
			}
		}
	}
}

func TestNumbersAreCanonical(t *testing.T) {
	for _, pair := range [][2]Value{
		{Float(1), Int(1)}, {Float(math.Copysign(0, -1)), Int(0)}, {Float(-0x1p63), Int(math.MinInt64)},
		{Big(big.NewInt(7)), Int(7)}, {Float(math.NaN()), Null}, {Float(math.Inf(-1)), Null},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%#v is not %#v", pair[0], pair[1])
		}
	}
	if !bytes.Equal(AppendKey(nil, shifted(1, 64)), AppendKey(nil, Float(0x1p64))) {
		t.Error("2^64 has two keys")
	}
}

func TestJSON(t *testing.T) {
	got, err := json.Marshal([]Value{Null, Bool(true), Float(0.1), Float(1e18), Float(1e19), shifted(1, 64), String("é\"\\\n\x01"),
		Time(1799053241_250_000_000), Interval(14, -Day-90*Second)})
	want := `[null,true,0.1,1000000000000000000,1e+19,18446744073709551616,"é\"\\\n\u0001","2027-01-04T09:00:41.25Z","1 year 2 mons -1 days -00:01:30"]`
	if err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestEncodingRoundTrips(t *testing.T) {
	for _, v := range ascending {
		encoded := AppendBinary(nil, v)
		if got, rest, err := Decode(append(encoded, 9)); got != v || len(rest) != 1 || err != nil {
			t.Errorf("%s came back as %s, %v, %v", v, got, rest, err)
		}
		if _, _, err := Decode(encoded[:len(encoded)-1]); err == nil {
			t.Errorf("%s decodes when cut short", v)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, v := range ascending {
		f.Add(AppendBinary(nil, v))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		v, _, err := Decode(data)
		if err != nil {
			return
		}
		if again, _, _ := Decode(AppendBinary(nil, v)); again != v || !json.Valid(AppendJSON(nil, v)) {
			t.Errorf("%#v", v)
		}
	})
}
