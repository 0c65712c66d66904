package value

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
)

func TestNumbersOfEveryFormHaveOneOrderAndOneKey(t *testing.T) {
	var numbers []Value
	for text := range strings.FieldsSeq(`0 0.00 5 5.0 -5.00 0.1 0.10 0.1000000000000000055511151231257827 0.3333333333333333 0.33333333333333333333
		0.33333333333333333334 5.00000000000000000001 9007199254740993 9007199254740992.5 -9223372036854775808.0 -9223372036854775809 18446744073709551616
		18446744073709551616.0 18446744073709551617 1e23 99999999999999991611392 1e300 1e-400 -0.1234567890123456789012345678901234567890123`) {
		d, _ := numeric.Parse(text)
		numbers = append(numbers, Numeric(d), Float(d.Float64()), Double(d.Float64()), Big(d.Round(0, numeric.Down).Coefficient()))
	}
	for _, a := range numbers {
		if back, rest, err := Decode(AppendBinary(nil, a)); back != a || len(rest) > 0 || err != nil {
			t.Errorf("%#v came back as %#v: %v", a, back, err)
		}
		for _, b := range numbers {
			order := Order(a, b)
			if order != a.Rank().Cmp(b.Rank()) || (order == 0) != (a.Canonical() == b.Canonical()) || (OrderForms(a, b) == 0) != (a == b) {
				t.Errorf("%#v and %#v have the order %d", a, b, order)
			}
		}
	}
}
