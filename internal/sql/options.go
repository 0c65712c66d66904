package sql

import (
	"maps"
	"strconv"
	"strings"
)

// Options change how a statement is planned, for reasons that are not in its text. They travel among its
// resolved names, so that every node plans alike, and a delete's record keeps them. A set of them is immutable.
type Options map[string]string

// optionMark begins the name of every option. No name in SQL can hold a NUL.
const optionMark = "\x00option "

// The options that apply to a whole statement.
const (
	// MicrosecondTimes has times compared, sorted and grouped by their microseconds.
	// It is set on the PostgreSQL port, which shows no finer digits.
	MicrosecondTimes = optionMark + "microseconds"
	// AnyObjects has IS NULL, count and typeof look for an object in every field.
	AnyObjects = optionMark + "any objects"
	// NoObjects has a delete's condition take it for granted that no field is an object. It is never stored.
	NoObjects = optionMark + "no objects"
	// BeyondDoubt has a delete take only the events that PostgreSQL would take too. A delete that is not forced has it,
	// unless no event could leave its condition in doubt.
	BeyondDoubt = optionMark + "beyond doubt"
	// checkedDialect is set for a query that checks a delete. See Checking.
	checkedDialect = optionMark + "delete"
)

// ObjectOption says that a field is an object in some events. The plan is right without it only where that is not so.
func ObjectOption(field string) string { return optionMark + "object " + field }

// StringOption says that a field is a string in some events, so that a plan which orders it must look for lookalikes.
func StringOption(field string) string { return optionMark + "string " + field }

// TieOption says that a field breaks ties under a LIMIT, and has text that begins as a time or an array does.
// The plan then looks for lookalikes in every selected event, so it can't stop at the first that it needs.
func TieOption(field string) string { return optionMark + "ties " + field }

// BytesOption has a field's strings ordered by their bytes, because it has a lookalike. See IsLookalike.
func BytesOption(field string) string { return optionMark + "bytes " + field }

// OptionsIn returns the options among a statement's resolved names.
func OptionsIn(resolved map[string]string) (options Options) {
	for name, v := range resolved {
		if strings.HasPrefix(name, optionMark) {
			if options == nil {
				options = Options{}
			}
			options[name] = v
		}
	}
	return options
}

// Has reports whether an option is set.
func (o Options) Has(name string) bool { return o[name] != "" }

// With returns the options, and any resolved names among them, with some more set.
func (o Options) With(names ...string) Options {
	more := Options{}
	for _, name := range names {
		more[name] = "true"
	}
	return more.Over(o)
}

// Over returns the options together with a statement's resolved names.
func (o Options) Over(resolved map[string]string) map[string]string {
	if len(o) == 0 {
		return resolved
	}
	all := make(map[string]string, len(o)+len(resolved))
	maps.Copy(all, resolved)
	maps.Copy(all, o)
	return all
}

// Checking returns the options of a query that checks a delete of dialect d. Its WHERE then means what
// the delete's would, over values of any length, but still warns and is refused as a query is.
func Checking(d Dialect) Options { return Options{checkedDialect: strconv.Itoa(int(d))} }

// CheckedDialect returns the dialect that was given to Checking, if any was.
func (o Options) CheckedDialect() (d Dialect, isCheck bool) {
	if !o.Has(checkedDialect) {
		return CurrentDialect, false
	}
	n, _ := strconv.Atoi(o[checkedDialect])
	return Dialect(n), true
}
