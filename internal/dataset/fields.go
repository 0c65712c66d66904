package dataset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// ErrUnknownField is wrapped by the bad_query fault for a name that no event has had.
var ErrUnknownField = errors.New("unknown field")

// maxListings bounds the shards that are asked for all of their fields at once.
const maxListings = 16

// Fields are a dataset's known fields, or some of them, with their known types.
type Fields map[string]shard.Types

// Has reports whether a field is known.
func (f Fields) Has(name string) bool {
	return name == sql.TimeField || f.listed(name) != 0
}

// listed returns the types that some shard lists for a field.
func (f Fields) listed(name string) shard.Types { return f[name] &^ (shard.Unlisted | shard.Miscased) }

// mayBeUnlisted reports whether a shard may have the field, with any type, and not list it.
func (f Fields) mayBeUnlisted(name string) bool {
	return name != sql.TimeField && f[name]&shard.Unlisted != 0
}

// soleType answers a question for which sql.AsksType holds.
func (f Fields) soleType(name string) string {
	types := f.listed(name)
	sole := map[shard.Types]string{shard.Number: "number", shard.Boolean: "boolean"}[types]
	if f.mayBeUnlisted(name) && (sole != "" || types == 0) {
		return parse.Undecided
	}
	return sole
}

// onlyObjects answers a sql.ObjectQuestion. An object is listed only by its members.
func (f Fields) onlyObjects(name string) string {
	if f.Has(name) || f.mayBeUnlisted(name) {
		return ""
	}
	return "object"
}

func (f Fields) add(fields []shard.Field) {
	for _, field := range fields {
		f[field.Name] |= field.Types
	}
}

func (f Fields) sortedNames() []string {
	names := append(slices.Collect(maps.Keys(f)), sql.TimeField)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !f.Has(name) })
}

// Miscased returns the first of the names that differs from a known field only in
// case, or "". The names must not be known themselves.
func (f Fields) Miscased(names []string) string {
	folded := f.byFoldedName()
	for _, name := range names {
		if known, ok := folded[foldCase(name)]; ok && known != name {
			return name
		}
	}
	return ""
}

func (f Fields) byFoldedName() map[string]string {
	folded := make(map[string]string, len(f))
	for _, name := range slices.Backward(f.sortedNames()) {
		folded[foldCase(name)] = name
	}
	return folded
}

func foldCase(name string) string { return strings.ToLower(strings.ToUpper(name)) }

// Resolve picks, from sql's QualifiedNames, those that stand for the shorter name.
// Its warnings are for the names that could stand for either of two known fields.
// What depends on fields that a shard has no room to list is resolved to parse.Undecided.
func (f Fields) Resolve(qualified map[string]string) (resolved map[string]string, warnings []string) {
	folded := f.byFoldedName()
	for _, whole := range slices.Sorted(maps.Keys(qualified)) {
		short := qualified[whole]
		if strings.HasPrefix(whole, sql.ObjectQuestion) {
			short = f.onlyObjects(short)
		} else if sql.AsksType(whole) {
			short = f.soleType(short)
		} else if !f.Has(whole) && f.mayBeUnlisted(whole) {
			short = parse.Undecided
		}
		switch {
		case short == "":
		case f.Has(whole) && (f.Has(short) || f.mayBeUnlisted(short)):
			warnings = append(warnings, fmt.Sprintf("%s is read as the field %q, and not as the field %q: to say which you mean, give the dataset an alias",
				whole, whole, short))
		case f.Has(whole):
		case short != parse.Undecided && !f.Has(short) && (folded[foldCase(whole)] != "" || f[whole]&shard.Miscased != 0):
			// The whole name was meant, in the wrong case. It is refused as such.
		case resolved == nil:
			resolved = map[string]string{whole: short}
		default:
			resolved[whole] = short
		}
	}
	return resolved, warnings
}

// Unknown returns the fault for an unknown field, which names the nearest known one
// and ends with the advice, if there is any.
func (f Fields) Unknown(name, advice string) error {
	hint := "the dataset has no fields yet but time"
	if known := f.byFoldedName()[foldCase(name)]; known != "" && known != name {
		hint = fmt.Sprintf(`did you mean "%s"? Names are folded to lower case unless they are in double quotes`, strings.ReplaceAll(known, `"`, `""`))
	} else if len(f) > 0 {
		hint = "the nearest is " + parse.QuoteName(f.nearest(name))
	}
	if advice != "" {
		hint += ". " + advice
	}
	return apierr.New(apierr.BadQuery, "%w %.300q: %s", ErrUnknownField, name, hint)
}

// Misspelt reports whether a name of four letters or more is one edit or swap from a known field.
func (f Fields) Misspelt(name string) bool {
	return utf8.RuneCountInString(name) >= 4 && f.oneSlipFrom(name) != ""
}

// oneSlipFrom returns the first known field that is one edit or swap from name, or "".
func (f Fields) oneSlipFrom(name string) (first string) {
	if isOneSlip(name, sql.TimeField) {
		first = sql.TimeField
	}
	for known := range f {
		if isOneSlip(name, known) && f.Has(known) && (first == "" || known < first) {
			first = known
		}
	}
	return first
}

// isOneSlip reports whether adding, dropping or changing one letter of a, or swapping two neighbours, gives b.
func isOneSlip(a, b string) bool {
	cut := func(s string) (letter, rest string) {
		_, size := utf8.DecodeRuneInString(s)
		return s[:size], s[size:]
	}
	for a != b {
		x, restOfA := cut(a)
		y, restOfB := cut(b)
		if x != y {
			afterSwap, swapped := strings.CutPrefix(restOfA, y)
			return restOfA == restOfB || restOfA == b || a == restOfB || swapped && restOfB == x+afterSwap
		}
		a, b = restOfA, restOfB
	}
	return false
}

// nearest returns the known field that the fewest edits turn name into.
func (f Fields) nearest(name string) (best string) {
	if known := f.oneSlipFrom(name); known != "" {
		return known
	}
	const longest = 64 // runes compared, which bounds the work for each field
	prefix := func(s string) []rune { return []rune(foldCase(s))[:min(utf8.RuneCountInString(s), longest)] }
	from, least := prefix(name), longest+1
	for _, known := range f.sortedNames() {
		to := prefix(known)
		if known == name || max(len(from)-len(to), len(to)-len(from)) >= least {
			continue
		}
		if d := editDistance(from, to); d < least {
			best, least = known, d
		}
	}
	return best
}

// editDistance is the Levenshtein distance.
func editDistance(a, b []rune) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range a {
		diagonal := row[0]
		row[0] = i + 1
		for j := range b {
			substitute := diagonal
			if a[i] != b[j] {
				substitute++
			}
			diagonal = row[j+1]
			row[j+1] = min(substitute, diagonal+1, row[j]+1)
		}
	}
	return row[len(b)]
}

// askFields puts one question to many shards, and joins their answers. It fails
// unless all of them answer, since any one may be the only one to know a field.
func (c *Client) askFields(ctx context.Context, shards []logtypes.Shard, question shard.AskFields, into Fields) error {
	type topic struct {
		all   bool
		names string
	}
	canvass := writer.Canvass[[]shard.Field]{
		Dataset: question.Dataset, Topic: topic{question.All, fmt.Sprintf("%q", question.Names)},
		Ask: func(ctx context.Context, at logtypes.Shard) ([]shard.Field, error) {
			q := question
			_, err := shard.Ask(ctx, c.Log, at, &q)
			return q.Fields, err
		},
	}
	atOnce := max(len(shards), 1)
	if question.All {
		atOnce = maxListings
	}
	for some := range slices.Chunk(shards, atOnce) {
		var failure error
		for _, found := range canvass.Run(ctx, c.Client, some) {
			into.add(found.Answer)
			failure = cmp.Or(failure, found.Err)
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}

// fieldsIn returns all that the shards know, sorted by name.
func (c *Client) fieldsIn(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard) (list []shard.Field, err error) {
	fields := Fields{}
	err = c.askFields(ctx, shards, shard.AskFields{Dataset: id, All: true}, fields)
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		list = append(list, shard.Field{Name: name, Types: fields[name]})
	}
	return list, err
}
