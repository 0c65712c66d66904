package differential

import (
	"fmt"
	"strings"
	"time"
)

// text is the same SQL in both dialects.
type text struct{ ours, duck string }

// forms are the expressions of each type, named by a capital letter. In a form,
// {N} stands for any expression of type N, and what follows => is DuckDB's
// spelling where it needs another to mean the same.
//
// H (huge integers) and C (floats of any size) stay out of arithmetic, where
// DuckDB would overflow or round. The mixed field is used as one type at a time.
var forms = map[byte]struct{ leaves, branches []string }{
	'N': {
		[]string{"small", "small", `http.status => "http.status"`, "bytes", "ms", "ms", "ratio", "(mixed + 0) => mixed_number", "(nosuch + 0) => NULL::DOUBLE"},
		[]string{"({N} + {N})", "({N} - {f})", "({N} * {f})", "(({N})::float8 / {N}) => ({N} / nullif({N}, 0))", "({N} % 7)", "(- {N})", "abs({N})",
			"floor({N})", "ceil({N})", "round(({N})::float8) => round_even(({N})::double, 0)", "length({S})", "strpos({S}, {s})", "coalesce({N}, {f})", "nullif({N}, {n})", "greatest({N}, {N})",
			"CASE WHEN {B} THEN {N} ELSE {f} END", "CASE WHEN {B} THEN {N} WHEN {B} THEN {N} END", "CASE small WHEN 1 THEN {N} WHEN 2 THEN {f} END",
			"({B})::int::bigint", "ms::bigint", "sqrt(abs({N})::float8)", "extract(minute FROM {T})", "extract(dow FROM {T})", "(floor(extract(epoch FROM {T}) / 300) % 50)"},
	},
	'n': {leaves: []string{"0", "1", "2", "5", "(-1)", "200", "404", "500", "50000", "0.5 => 0.5::DOUBLE", "100.125 => 100.125::DOUBLE", "0.1 => 0.1::DOUBLE", "2.0 => 2::DOUBLE"}},
	// What meets a field with fractions is a float on both sides.
	'f': {leaves: []string{"0", "1", "2", "5", "(-1)", "200", "404", "500", "50000", "0.5::float8", "100.125::float8", "0.1::float8", "2.0::float8"}},
	// D is a numeric, and d a literal one. DuckDB's DECIMAL adds, multiplies and rounds as exactly, but divides as floats.
	// It drops places from a type that grows past 38 digits, so products are cast to one that holds them.
	'D': {
		[]string{"(small * {d}) => (small * {d})" + narrow, "(bytes * {d}) => (bytes * {d})" + narrow, `(http.status - {d}) => ("http.status" - {d})` + narrow, "ms::numeric => ms::DECIMAL(9, 3)",
			"(bytes / 8.0) => (bytes * 0.125)" + narrow, "(small / 5.0) => (small * 0.2)" + narrow, "round(bytes / 7, 2) => ((200 * bytes + 7) // 14 * 0.01)" + narrow},
		[]string{"({D} + {D})", "({D} - {d})", "({D} * {d}) => ({D} * {d})" + narrow, "({D} * small) => ({D} * small)" + narrow, "({D} % 0.7)", "(- {D})", "abs({D})",
			"floor({D})", "ceil({D})", "round({D})", "round({D}, 1)", "coalesce({D}, {d})", "nullif({D}, {d})", "greatest({D}, {D})", "CASE WHEN {B} THEN {D} ELSE {d} END"},
	},
	'd': {leaves: []string{"0.1", "0.2", "0.3", "0.5", "(-0.05)", "2.0", "100.125", "1.001"}},
	'E': {leaves: []string{"({D} {o} {d})", "({D} {o} {D})", "({D} {o} small)", "({D} IN ({d}, {d}, {d}))", "(small * 0.1 + 0.2 {o} {d})", "(ratio * {d} {o} {d})"}},
	'H': {leaves: []string{"huge"}},
	'h': {leaves: []string{"9223372036854775807", "9223372036854775806", "(-9223372036854775808)", "9007199254740992", "9007199254740993", "0"}},
	'C': {leaves: []string{"cancels"}},
	'c': {leaves: []string{"1e300", "1e16", "(-1e100)", "1e-300", "0", "1", "9223372036854775808e0"}},
	'S': {
		[]string{"word", "word", "id", "lower(mixed) => lower(mixed_string)"},
		[]string{"lower({S})", "upper({S})", "trim({S})", "({S} || {S})", "({S} || {s})", "substr({S}, 2, 3)", "left({S}, 6)", "right({S}, 1)", "replace({S}, 'a', 'bb')",
			"split_part({S}, '/', 3) => string_split({S} || '//', '/')[3]", // DuckDB 2.0.0 fails to bind some uses of its own
			"coalesce({S}, {s})", "concat({S}, small)", "CASE WHEN {B} THEN {S} ELSE {s} END", "small::text", "regexp_replace({S}, '[0-9]+', 'N', 'g')"},
	},
	's': {leaves: []string{"''", "'a'", "'ab'", "'get'", "'200'", "'école'", "'user-8'", "'x''y'", "'日本語'", "'zzz'"}},
	'p': {leaves: []string{"'a%'", "'%b'", "'%'", "'_'", "'a_b'", `'a\_b'`, `'%\%%'`, "'/api/%/users%'", "'%COLE'", "'_cole'", "'user-1%'", "'get'"}},
	'T': {
		[]string{`time => "time"`},
		[]string{"date_trunc('minute', {T})", "date_trunc('hour', {T})", "date_trunc('week', {T})::timestamp", "date_trunc('month', {T})::timestamp",
			"date_bin('7 minutes', {T}, '1970-01-01') => time_bucket(interval '7 minutes', {T}, timestamp '1970-01-01')",
			"date_bin('1 minute', {T}, '2001-01-01 00:00:30') => time_bucket(interval '1 minute', {T}, timestamp '2001-01-01 00:00:30')",
			"({T} + interval '90 seconds')", "({T} - interval '1 month')"},
	},
	't': {leaves: []string{"'2027-01-04T08:30:00Z' => timestamp '2027-01-04 08:30:00'", "'2027-01-04T09:45:00+01:00' => timestamp '2027-01-04 08:45:00'",
		"timestamp '2026-12-01'", "(now() - interval '5 minutes')", "(now() - interval '50 minutes')", "(now() - interval '10 days')", "now()"}},
	'o': {leaves: []string{"=", "<>", "<", "<=", ">", ">="}},
	'B': {
		[]string{"flag", "({N} {o} {n})", "({N} {o} {n})", "({n} {o} {N})", "({S} {o} {s})", "({T} {o} {t})", "({H} {o} {h})", "({C} {o} {c})",
			"(mixed {o} {n}) => (mixed_number {o} {n})", "(mixed {o} {s}::text) => (mixed_string {o} {s})", "(mixed = true) => mixed_bool",
			"(mixed = '200') => coalesce(mixed_string = '200', mixed_number = 200)", "(mixed < '200') => coalesce(mixed_string < '200', mixed_number < 200)",
			"(mixed NOT IN ('200', '3')) => coalesce(mixed_string NOT IN ('200', '3'), mixed_number NOT IN (200, 3))",
			"(mixed IS NULL) => (mixed_bool IS NULL AND mixed_number IS NULL AND mixed_string IS NULL)",
			"(mixed NOT IN (200, 3)) => (mixed_number NOT IN (200, 3))", "({N} IS NULL)", "({S} IS NOT NULL)",
			"({N} IN ({n}, {n}, {n}))", "({N} NOT IN ({n}, {n}))", "({N} NOT IN ({n}, NULL))", "({S} IN ({s}, {s}))", "({H} IN ({h}, {h}))",
			"({N} BETWEEN {n} AND {n})", "({T} BETWEEN {t} AND {t})", "({T} NOT BETWEEN {t} AND {t})",
			`({S} LIKE {p}) => ({S} LIKE {p} ESCAPE '\')`, `({S} NOT ILIKE {p}) => (lower({S}) NOT LIKE lower({p}) ESCAPE '\')`,
			"({S} ~ '^[a-g]+$|[0-9]{2}') => regexp_matches({S}, '^[a-g]+$|[0-9]{2}')"},
		[]string{"({B} AND {B})", "({B} OR {B})", "({B} OR {B})", "(NOT {B})", "({B} IS NOT TRUE)", "({N} {o} {N})", "({S} {o} {S})", "({N} IS DISTINCT FROM {N})"},
	},
	// V is a value of any one type, and X a number of any size.
	'V': {leaves: []string{"{N}", "{N}", "{S}", "{S}", "{B}", "{T}", "{H}", "{C}"}},
	'X': {leaves: []string{"{N}", "{N}", "{H}", "{C}"}},
}

// expand fills in a form. The nth {N} is the same expression in both dialects.
func (r random) expand(form string, depth int) text {
	ours, duck, differs := strings.Cut(form, " => ")
	if !differs {
		duck = ours
	}
	for kind := range []byte(kinds) {
		for hole := "{" + kinds[kind:kind+1] + "}"; strings.Contains(ours, hole); {
			options, below := forms[kinds[kind]].leaves, depth
			if branches := forms[kinds[kind]].branches; branches != nil && depth > 0 && r.IntN(2) == 0 {
				options, below = branches, depth-1
			}
			filled := r.expand(pick(r, options...), below)
			ours, duck = strings.Replace(ours, hole, filled.ours, 1), strings.Replace(duck, hole, filled.duck, 1)
		}
	}
	return text{ours, withoutNow(duck)}
}

const narrow = "::DECIMAL(24, 9)"

const kinds = "NnfDdEHhCcSspTtoBVX"

// aggregate is an aggregate's form, and how to check it. Where DuckDB would
// round on the way or estimate, it only collects the values.
type aggregate struct {
	form  string
	check checker
}

var aggregates = []aggregate{
	{"count(*)", same}, {"count({V})", same}, {"count(DISTINCT {V})", same}, {"min({V})", same}, {"max({V})", same},
	{"count(mixed) => count(coalesce(mixed_bool::text, mixed_number::text, mixed_string))", same},
	{"count(DISTINCT mixed) => count(DISTINCT coalesce('b' || mixed_bool, 'n' || mixed_number, 's' || mixed_string))", same},
	{"sum(huge)", same}, {"sum(small)", same},
	{"sum({X}) => list({X})", exactSum}, {"sum({X}) => list({X})", exactSum}, {"sum(mixed) => list(mixed_number)", exactSum},
	{"avg({X}) => list({X})", exactMean},
	{"percentile_disc(0.5) WITHIN GROUP (ORDER BY {X})", same},
	{"percentile_disc(0.99) WITHIN GROUP (ORDER BY {X}) => list({X})", discrete(0.99, 0)},
	{"percentile_cont(0.75) WITHIN GROUP (ORDER BY {X}) => list({X})", continuous(0.75)},
	{"approx_percentile({X}, 0.9) => list({X})", discrete(0.9, 0.01)},
	{"approx_count_distinct({V}) => count(DISTINCT {V})", roughCount},
	{"bool_or({B})", same},
}

// query is a query with one right answer, and a checker for each of its columns.
type query struct {
	text
	checks []checker
}

func (q *query) add(t text)    { q.ours += t.ours; q.duck += t.duck }
func (q *query) both(s string) { q.add(text{s, s}) }

func (q *query) column(t text, check checker) {
	if len(q.checks) > 0 {
		q.both(", ")
	}
	q.add(t)
	q.checks = append(q.checks, check)
	q.both(fmt.Sprint(" AS c", len(q.checks)))
}

func (r random) query() query {
	var q query
	grouped, keys := r.IntN(4) > 0, r.IntN(3)
	q.both("SELECT ")
	if !grouped {
		q.both(pick(r, "", "DISTINCT "))
		keys++
	}
	var ordinals, order []string
	for i := range keys {
		q.column(r.expand("{V}", 2), same)
		ordinals = append(ordinals, fmt.Sprint(i+1))
		order = append(order, pick(r, "", "c")+ordinals[i]+pick(r, " NULLS LAST", " NULLS FIRST", " DESC NULLS FIRST", " DESC NULLS LAST"))
	}
	for n := 1 + r.IntN(4); grouped && n > 0; n-- {
		agg := pick(r, aggregates...)
		t := r.expand(agg.form, 2)
		if r.IntN(3) == 0 {
			filter := r.expand(" FILTER (WHERE {B})", 1)
			t = text{t.ours + filter.ours, t.duck + filter.duck}
		}
		q.column(t, agg.check)
	}
	q.both(" FROM d")
	q.add(r.expand(pick(r, "", " WHERE {B}", " WHERE {B}", ` WHERE time > {t} AND {B} => `+` WHERE "time" > {t} AND {B}`), 2))
	if grouped && keys > 0 {
		q.both(" GROUP BY " + strings.Join(ordinals, ", "))
		q.add(r.expand(pick(r, "", "", "", " HAVING count(*) > 1", " HAVING max({N}) {o} {n} OR sum(huge) > 9223372036854775807"), 1))
		if r.IntN(3) == 0 {
			order = append([]string{pick(r, "count(*) DESC", "sum(huge) NULLS LAST", "max(ms) DESC NULLS LAST")}, order...)
		}
	}
	if keys > 0 {
		q.both(" ORDER BY " + strings.Join(order, ", ") + pick(r, "", "", " LIMIT 1", " LIMIT 10", " LIMIT 25 OFFSET 3"))
	}
	// Leave out what is the default in our dialect.
	q.ours = strings.NewReplacer("DESC NULLS FIRST", "DESC", "DESC NULLS LAST", "DESC NULLS LAST", " NULLS LAST", "").Replace(q.ours)
	return q
}

// numericQuery filters by numerics, and lists them or groups by one.
func (r random) numericQuery() query {
	var q query
	q.both("SELECT ")
	q.column(r.expand("{D}", 2), sameDecimal)
	groupBy := ""
	if r.IntN(3) > 0 {
		groupBy = " GROUP BY 1"
		for range 1 + r.IntN(3) {
			q.column(r.expand(pick(r, "sum({D})", "sum({D})", "min({D})", "max({D})", "count(DISTINCT {D})", "count(*) FILTER (WHERE {E})"), 2), sameDecimal)
		}
	}
	q.add(r.expand(" FROM d"+pick(r, "", " WHERE {E}", " WHERE {E} OR {B}")+groupBy+" ORDER BY 1 NULLS LAST"+pick(r, "", " LIMIT 10"), 1))
	return q
}

// withoutNow writes the time out, as a delete must.
func withoutNow(s string) string {
	return strings.ReplaceAll(s, "now()", "timestamp '"+now.Format(time.DateTime)+"'")
}
