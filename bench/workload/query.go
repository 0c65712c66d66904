package workload

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Query is an aggregation in a form that can be both written as SQL and evaluated.
// Its columns are the time bucket and By, where present, and then the aggregates.
type Query struct {
	Kind string // what it measures, such as "ratio"
	// Tenant, if set, is whose names the fields go by.
	Tenant *Tenant

	Window   time.Duration // if set, only events after now() - Window
	UpToNow  bool          // leaves out events after now()
	From, To int64         // if To is set, only events in [From, To), in Unix milliseconds
	Where    []Condition

	Bucket     time.Duration
	By         *Field
	Aggregates []Aggregate
	Top        int // if set, only this many rows, by the first aggregate; otherwise all, by their keys

	// These three vary a Top.
	Ascending bool
	Skip      int // rows left out before the first
	MinEvents int // groups with fewer events are left out
}

// A Condition compares a field with a value. Only numbers may use AtLeast.
type Condition struct {
	Field *Field
	Op    Op
	Value Code

	Values  []Code         `json:",omitempty"` // for In
	Text    string         `json:",omitempty"` // for Contains and ContainsFolded, in lower case
	Pattern *regexp.Regexp `json:",omitempty"` // for Matches

	// Before, if set, limits a delete to the events before that time, in Unix milliseconds.
	Before int64 `json:",omitempty"`
}

// An Op is a comparison, as SQL writes it.
type Op string

const (
	Equal          Op = "="
	AtLeast        Op = ">="
	In             Op = "IN"
	Contains       Op = "LIKE"
	ContainsFolded Op = "ILIKE"
	Matches        Op = "~"
)

// SQL writes the condition, for a tenant or nil.
func (c Condition) SQL(t *Tenant) string {
	text := t.column(c.Field) + " " + string(c.Op) + " "
	if c.Before != 0 {
		text = t.column(Time) + " < '" + time.UnixMilli(c.Before).UTC().Format(time.RFC3339Nano) + "' AND " + text
	}
	switch c.Op {
	case In:
		var literals []string
		for _, v := range c.Values {
			literals = append(literals, c.Field.literal(v))
		}
		return text + "(" + strings.Join(literals, ", ") + ")"
	case Contains, ContainsFolded:
		return text + "'%" + c.Text + "%'"
	case Matches:
		return text + "'" + c.Pattern.String() + "'"
	}
	return text + c.Field.literal(c.Value)
}

// UnmarshalJSON looks the field up by its name, since fields are compared by identity.
func (c *Condition) UnmarshalJSON(text []byte) error {
	var saved struct {
		Field  string
		Op     Op
		Value  Code
		Before int64
	}
	if err := json.Unmarshal(text, &saved); err != nil {
		return err
	}
	i := slices.IndexFunc(fields, func(f *Field) bool { return f.Name == saved.Field })
	if i < 0 {
		return fmt.Errorf("the workload has no field %q", saved.Field)
	}
	*c = Condition{Field: fields[i], Op: saved.Op, Value: saved.Value, Before: saved.Before}
	return nil
}

// A Func is an aggregate function.
type Func uint8

const (
	Count Func = iota
	Ratio      // the share of events that meet Filter
	Sum
	Avg
	Min
	Max
	Percentile
	Distinct
	Interpolated // percentile_cont
)

// An Aggregate is one computed column.
type Aggregate struct {
	Func   Func
	Field  *Field        // nil for Count and Ratio
	Filter Condition     // needed for Ratio; for the others, if set, the events that they take
	Recent time.Duration // if set, it takes only the events after now() - Recent
	Less   int           // for a Sum of integers: taken off each value, so that some are negative
	P      float64       // for Percentile and Interpolated
	Approx bool          // for Percentile and Distinct
}

func (a Aggregate) sql(t *Tenant) string {
	text := a.call(t)
	var filters []string
	if a.Filter.Field != nil {
		filters = append(filters, a.Filter.SQL(t))
	}
	if a.Recent > 0 {
		filters = append(filters, within(a.Recent))
	}
	if filters != nil {
		text += " FILTER (WHERE " + strings.Join(filters, " AND ") + ")"
	}
	if a.Func == Ratio {
		text += " / count(*)"
	}
	return text
}

func (a Aggregate) call(t *Tenant) string {
	switch {
	case a.Func == Count, a.Func == Ratio:
		return "count(*)"
	case a.Func == Sum && a.Less != 0:
		return fmt.Sprintf("sum(%s - %d)", t.column(a.Field), a.Less)
	case a.Func == Interpolated:
		return fmt.Sprintf("percentile_cont(%v) WITHIN GROUP (ORDER BY %s)", a.P, t.column(a.Field))
	case a.Func == Percentile && a.Approx:
		return fmt.Sprintf("approx_percentile(%s, %v)", t.column(a.Field), a.P)
	case a.Func == Percentile:
		return fmt.Sprintf("percentile_disc(%v) WITHIN GROUP (ORDER BY %s)", a.P, t.column(a.Field))
	case a.Func == Distinct && a.Approx:
		return "approx_count_distinct(" + t.column(a.Field) + ")"
	case a.Func == Distinct:
		return "count(DISTINCT " + t.column(a.Field) + ")"
	}
	return [...]string{Sum: "sum", Avg: "avg", Min: "min", Max: "max"}[a.Func] + "(" + t.column(a.Field) + ")"
}

// Approximate returns the query with estimates for its percentiles and distinct counts.
func (q Query) Approximate() Query {
	if f := q.Aggregates[0].Func; f != Percentile && f != Distinct {
		return q
	}
	q.Kind = "approx " + q.Kind
	q.Aggregates = slices.Clone(q.Aggregates)
	for i := range q.Aggregates {
		q.Aggregates[i].Approx = true
	}
	return q
}

// SQL writes the query. Its rows always have one possible order.
func (q *Query) SQL() string {
	var columns, keys []string
	if q.Bucket > 0 {
		columns = append(columns, "date_bin('"+interval(q.Bucket)+"', time, '1970-01-01') AS t")
	}
	if q.By != nil {
		columns = append(columns, q.Tenant.column(q.By))
	}
	for i := range columns {
		keys = append(keys, strconv.Itoa(i+1))
	}
	for i, a := range q.Aggregates {
		columns = append(columns, a.sql(q.Tenant)+" AS v"+strconv.Itoa(i))
	}
	text := "SELECT " + strings.Join(columns, ", ") + " FROM " + Dataset
	if where := q.conditions(); len(where) > 0 {
		text += " WHERE " + strings.Join(where, " AND ")
	}
	switch list := strings.Join(keys, ", "); {
	case q.Top > 0:
		text += " GROUP BY " + list + q.ranking(list)
	case len(keys) > 0:
		text += " GROUP BY " + list + " ORDER BY " + list
	}
	return text
}

func (q *Query) ranking(keys string) (text string) {
	if q.MinEvents > 0 {
		text = fmt.Sprint(" HAVING count(*) >= ", q.MinEvents)
	}
	text += " ORDER BY v0"
	if !q.Ascending {
		text += " DESC"
	}
	text += fmt.Sprintf(", %s LIMIT %d", keys, q.Top)
	if q.Skip > 0 {
		text += fmt.Sprint(" OFFSET ", q.Skip)
	}
	return text
}

func (q *Query) conditions() (where []string) {
	if q.Window > 0 {
		where = append(where, within(q.Window))
	}
	if q.UpToNow {
		where = append(where, "time <= now()")
	}
	if q.To != 0 {
		stamp := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }
		where = append(where, "time >= '"+stamp(q.From)+"'", "time < '"+stamp(q.To)+"'")
	}
	for _, c := range q.Where {
		where = append(where, c.SQL(q.Tenant))
	}
	return where
}

func within(d time.Duration) string { return "time > now() - interval '" + interval(d) + "'" }

func interval(d time.Duration) string {
	if d%time.Minute != 0 {
		return fmt.Sprintf("%d seconds", d/time.Second)
	}
	return fmt.Sprintf("%d minutes", d/time.Minute)
}
