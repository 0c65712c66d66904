package sql

import (
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/numeric"
)

// Warnings is the set of places in a plan where a value was of the wrong type,
// or out of range, and counted as NULL. Sets are merged with |. A set raised by
// the scan part means the same to every plan with the same Fingerprint.
type Warnings uint64

// TooLarge is raised when a function would have built a string past its limit,
// or matched patterns for too long. The NULL that it gave instead is not an
// answer: fail the query as too large.
const TooLarge Warnings = 1 << 63

// TimesAsStrings is raised when two strings were compared as strings, and
// the times that they hold may have given the opposite result.
const TimesAsStrings Warnings = 1 << 62

// overflow is raised when an integer or a numeric has grown out of range. It refuses the answer.
const overflow Warnings = 1 << 61

// RoundedDecimal is raised only within a stored delete, when a float64 has lost digits of a numeric.
const RoundedDecimal Warnings = 1 << 60

// ArrayAsString is raised when an event's array was written out as a string.
const ArrayAsString Warnings = 1 << 59

// numberAsText is raised when a string that holds a number was skipped for its type, or compared as text.
const numberAsText Warnings = 1 << 58

// misordered is raised when two fields, which nobody cast to text, hold times or arrays that compare otherwise as text. It refuses the answer.
const misordered Warnings = 1 << 57

// MaxSites is the number of bits left for places. Any further places share the last.
const MaxSites = 57

// generalWarnings are those that belong to no place.
var generalWarnings = []struct {
	bit      Warnings
	sentence string
}{
	{numberAsText, numberAsTextWarning},
	{TimesAsStrings, "strings that hold times were compared as strings, which put some in another order: cast one side with ::timestamptz"},
	{ArrayAsString, "in a conversion to text, " + ArrayAsStringAdvice},
}

var errOverflow = apierr.New(apierr.NumericOverflow, "a number is past 1.8e308, or has more than %d digits after its point", numeric.MaxScale)

// When returns w if the condition holds, and otherwise no warnings.
func (w Warnings) When(condition bool) Warnings {
	if condition {
		return w
	}
	return 0
}

// WarningSite is an expression or an aggregate that can raise a warning.
type WarningSite interface{ String() string }

// Explain returns a sentence for each warning in w, after those about how the
// statement is written.
func (p *Plan) Explain(w Warnings) []string {
	sentences := slices.Clone(p.TextWarnings)
	for _, general := range generalWarnings {
		if w&general.bit != 0 && !slices.Contains(sentences, general.sentence) {
			sentences = append(sentences, general.sentence)
		}
	}
	for i, s := range p.Sites {
		if w&(1<<i) == 0 {
			continue
		}
		sentence := caveatAt(s)
		if sentence != "" && i < MaxSites-1 {
			sentences = append(sentences, sentence)
			continue
		}
		where := Abbreviate(s.String())
		if i == MaxSites-1 {
			where = "this query"
		}
		if agg, ok := s.(*Agg); ok && (agg.Func == AggMin || agg.Func == AggMax) {
			sentences = append(sentences, fmt.Sprintf(wrongType+" may decide %s, where every string ranks above every number: cast the field", where))
			continue
		}
		sentences = append(sentences, WrongTypeWarning(where))
	}
	return sentences
}

// Refusal returns an error if w says that the rows may not be PostgreSQL's. They must then not be
// returned: nobody reads an alert's warnings, and Grafana shows none.
func (p *Plan) Refusal(w Warnings) error {
	if w&overflow != 0 {
		return errOverflow
	}
	if w&misordered != 0 {
		return Errorf("two fields hold times or arrays that compare otherwise as text: cast one side to timestamptz, to an array such as bigint[], or to text")
	}
	for i, s := range p.Sites {
		if w&(1<<i) != 0 && Refuses(s) {
			return Errorf("%s", caveatAt(s))
		}
	}
	return nil
}
