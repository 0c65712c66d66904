package numeric

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

func mustParse(t testing.TB, text string) Decimal {
	t.Helper()
	d, ok := Parse(text)
	if !ok {
		t.Fatalf("%s is no number", text)
	}
	return d
}

// test/reference has many more, and asks PostgreSQL itself.
func TestResultsHavePostgreSQLsPlaces(t *testing.T) {
	always := func(f func(a, b Decimal) Decimal) func(a, b Decimal) (Decimal, bool) {
		return func(a, b Decimal) (Decimal, bool) { return f(a, b), true }
	}
	unary := func(f func(Decimal) (Decimal, bool)) func(a, b Decimal) (Decimal, bool) {
		return func(a, _ Decimal) (Decimal, bool) { return f(a) }
	}
	functions := map[string]func(a, b Decimal) (Decimal, bool){
		"+": always(Decimal.Add), "*": always(Decimal.Mul), "/": always(Decimal.Quo), "%": always(Decimal.Rem),
		"pow": Decimal.Pow, "log": Decimal.Log, "sqrt": unary(Decimal.Sqrt), "ln": unary(Decimal.Ln), "exp": unary(Decimal.Exp),
	}
	for call, want := range map[string]string{
		"+ 1.50 -1.5": "0.00", "* 1.50 15e-1": "2.250", "% -7.5 2": "-1.5", "/ 1 3": "0.33333333333333333333", "/ -5 3": "-1.6666666666666667",
		"/ 16000 12000": "1.33333333333333333333", "/ 1799020800000000515 1e9": "1799020800.00000052",
		"sqrt 2": "1.414213562373095", "ln 2": "0.6931471805599453", "exp 1": "2.7182818284590452", "log 8 2": "3.0000000000000000",
		"pow 2 0.5": "1.4142135623730950", "pow -2 3": "-8.0000000000000000",
		"sqrt -1": "", "ln 0": "", "log 2 1": "", "pow -2 0.5": "", "pow 0 -1": "", "exp 1e300": "", "pow 10 1e9": "",
	} {
		words := strings.Fields(call)
		got, ok := functions[words[0]](mustParse(t, words[1]), mustParse(t, words[len(words)-1]))
		if ok != (want != "") || ok && got.String() != want {
			t.Errorf("%s gives %s and %t, want %s", call, got, ok, want)
		}
	}
}

func TestWhatIsNoNumber(t *testing.T) {
	for _, text := range []string{"", ".", "-", "-+1", "1e", "e1", "1.2.3", "1x1", "NaN", "2e308", "1e-2001", "1e99999999999999999999", strings.Repeat("1", 1<<20)} {
		if _, ok := Parse(text); ok {
			t.Errorf("%.30q was read", text)
		}
	}
}

// anyDecimal crowds round the powers of two and of ten at which the arithmetic changes its ways.
func anyDecimal(r *rand.Rand) Decimal {
	n := new(big.Int).Lsh(big.NewInt(1), [...]uint{0, 10, 53, 63, 64, 96, 127, 128, 200}[r.IntN(9)])
	switch r.IntN(3) {
	case 0:
		n.Mul(n, big.NewInt(r.Int64())).Rsh(n, 63)
	case 1:
		n = shifted(big.NewInt(r.Int64N(100)), r.IntN(42))
	}
	n.Add(n, big.NewInt(r.Int64N(3)-1))
	return FromBig(n.Mul(n, big.NewInt(r.Int64N(2)*2-1)), r.IntN(2)*r.IntN(45))
}

func TestArithmeticAgreesWithFractions(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		a, b := anyDecimal(r), anyDecimal(r)
		x, y, places := a.Rat(), b.Rat(), r.IntN(45)
		check := func(what string, isRight bool) {
			if !isRight {
				t.Fatalf("%s is wrong for %s and %s, with %d places", what, a, b, places)
			}
		}
		is := func(got Decimal, want *big.Rat) bool {
			return got.Cmp(mustParse(t, want.FloatString(got.Scale()))) == 0
		}
		check("String", a.String() == x.FloatString(a.Scale()) && mustParse(t, a.String()).String() == a.String())
		check("Cmp", a.Cmp(b) == x.Cmp(y) && bytes.Compare(a.AppendSortKey(nil), b.AppendSortKey(nil)) == x.Cmp(y))
		check("Sub", is(a.Sub(b), new(big.Rat).Sub(x, y)))
		check("Mul", is(a.Mul(b), new(big.Rat).Mul(x, y)))
		check("Round", is(a.Round(places, Nearest), x) && a.Round(0, Down).Coefficient().Cmp(new(big.Int).Div(x.Num(), x.Denom())) == 0)
		fewest, _ := x.FloatPrec()
		check("Trim", a.Trim().String() == x.FloatString(fewest) && string(a.AppendTrimmed(nil)) == x.FloatString(fewest))
		nearest, _ := x.Float64()
		check("Float64", a.Float64() == nearest)
		n, isInt := a.Int64()
		check("Int64", isInt == (x.IsInt() && x.Num().IsInt64()) && (!isInt || n == x.Num().Int64()))
		check("Encode", Read(wire.NewReader(a.Encode(nil))).String() == a.String())
		if y.Sign() != 0 {
			quotient := new(big.Rat).Quo(x, y)
			check("Quo", is(a.Quo(b), quotient))
			quotient.SetInt(new(big.Int).Quo(quotient.Num(), quotient.Denom()))
			check("Rem", is(a.Rem(b), quotient.Sub(x, quotient.Mul(quotient, y))))
		}
	}
}

// BenchmarkSumOfQuotients divides and adds, with a divisor that leaves 128 bits enough and with one that needs math/big.
func BenchmarkSumOfQuotients(b *testing.B) {
	for _, divisor := range []string{"3.0", "3.00000000000000000000"} {
		b.Run(divisor, func(b *testing.B) {
			var sum Decimal
			by := mustParse(b, divisor)
			for n := int64(0); b.Loop(); n++ {
				sum = sum.Add(New(n*7919%1e6, 0).Quo(by))
			}
		})
	}
}
