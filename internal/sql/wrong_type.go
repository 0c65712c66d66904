package sql

import (
	"slices"
	"strings"
)

// wrongType begins every warning about a value that an expression or an aggregate could not read.
// Warnings travel between nodes as sentences, so this is how RuleRefusal recognizes them.
const wrongType = "values of the wrong type"

// WrongTypeWarning is the warning for values that counted as NULL in an expression.
func WrongTypeWarning(where string) string {
	return wrongType + " or out of range counted as NULL in " + where
}

// ObjectWarning has a %s for the field whose objects counted as NULL.
const ObjectWarning = wrongType + " counted as NULL: the field %s is an object in some events. Name one of its members with a dot, or cast it to jsonb"

const ruleAdvice = "A rule does not decide on values that it could not read. To read them, quote the constant or cast the field, " +
	"as in success = 'false' or to_timestamp(created / 1000). To leave them out, put the expression in try(), " +
	"as in try(body->>'level') or sum(try(ms::numeric)), or select by type, as in WHERE typeof(ms) = 'number'. " +
	"If another term of WHERE rules those events out, write that term first"

// RuleRefusal returns an error if an answer with these warnings must not decide a rule, because it passed over
// values that it could not read. The error names the places, and says what to write instead.
func RuleRefusal(warnings []string) error {
	reasons := slices.DeleteFunc(slices.Clone(warnings), func(warning string) bool {
		return warning != numberAsTextWarning && !strings.HasPrefix(warning, wrongType)
	})
	if len(reasons) == 0 {
		return nil
	}
	return Errorf("%s. %s", strings.Join(reasons, "; "), ruleAdvice)
}
