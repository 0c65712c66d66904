package alert

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

// maxAnswerBytes bounds the labels and values of one answer. An evaluation's record
// holds at most those of two answers, and must fit in the log.
const maxAnswerBytes = 1536 << 10

// Column is a column of a rule's answer.
type Column struct {
	Name string
	// Key is set for a grouping key, which is a label whatever its type.
	Key bool
	// Interval is set for a column of intervals, which a client gets as strings.
	Interval bool
	// Percentile is set if any array in it is one of percentiles, which are values.
	Percentile bool
	// MayBeNumber is set if a NULL in it may stand for a value.
	MayBeNumber bool
}

// observe returns the alerts in a rule's answer, given those before it. An error means that the answer makes the rule unknown.
func (s *schedule) observe(answer *query.Answer, before []rules.Alert, maxAlerts int) ([]rules.Alert, error) {
	if err := cmp.Or(sql.RuleRefusal(answer.Warnings), expiryRefusal(answer.Warnings)); err != nil {
		return nil, err
	}
	if len(answer.Rows) == 0 {
		return nil, nil
	}
	if s.limit != 0 && len(answer.Rows) > s.limit {
		return nil, fmt.Errorf(`the answer has %d rows, and the rule's "limit" is %d`, len(answer.Rows), s.limit)
	}
	columns := s.columnsOf(answer)
	if !s.isPromQL() && s.keys.Err() != nil {
		return nil, s.keys.Err() // only an earlier build can have taken such a rule
	}
	alerts, err := s.alertsOf(columns, answer.Rows, logtypes.TimeOf(answer.Now), maxAlerts)
	markAmbiguous(alerts, before, columns, s.labels.fixed)
	return alerts, err
}

// labelsIn returns the plain labels of an answer's rows, also if the rule can't use that answer.
func (s *schedule) labelsIn(answer *query.Answer) map[string]bool {
	columns, labels := s.columnsOf(answer), map[string]bool{}
	for row := range slices.Chunk(answer.Rows, 1) {
		if alerts, err := s.alertsOf(columns, row, logtypes.TimeOf(answer.Now), 1); err == nil { // or else it is too large to have been an alert
			labels[alerts[0].Labels] = true
		}
	}
	return labels
}

func (s *schedule) columnsOf(answer *query.Answer) []Column {
	if s.isPromQL() {
		return seriesColumns(answer.Rows)
	}
	s.findKeys.Do(func() { s.keys = inspect.FindGroupingKeys(s.sql) })
	columns := make([]Column, len(answer.Columns))
	for i, c := range answer.Columns {
		isLabel := func(row []value.Value) bool { return !row[i].IsNull() && !row[i].IsNumber() }
		mayBeNumber := c.Type == value.TypeNumber.ColumnName() ||
			c.Type == value.TypeAny.ColumnName() && !slices.ContainsFunc(answer.Rows, isLabel)
		columns[i] = Column{c.Name, s.keys.Has(i, len(columns), c.Name), c.Interval, s.keys.IsPercentile(c.Name), mayBeNumber}
	}
	return columns
}

// alertsOf turns the rows of an answer into alerts, ordered by their labels. Only their
// Labels and Values are set. An error means that the answer makes the rule unknown.
func (s *schedule) alertsOf(columns []Column, rows [][]value.Value, now logtypes.Time, maxAlerts int) ([]rules.Alert, error) {
	if len(rows) > maxAlerts {
		return nil, fmt.Errorf("the answer has %d rows, and the tenant's limit alerts_per_rule is %d", len(rows), maxAlerts)
	}
	names := distinctNames(columns)
	alerts, rowWith, bytes := make([]rules.Alert, 0, len(rows)), make(map[string]int, len(rows)), 0
	for i, row := range rows {
		labels, values := s.split(columns, names, row)
		quoted := s.quotedAndOwn(labels)
		if err := s.labels.addTo(labels, values, now); err != nil {
			return nil, err
		}
		for _, label := range quoted {
			if labels[label.Name] != label.Text {
				values = notify.WithHidden(values, label.Name, label.Text)
			}
		}
		a := rules.Alert{Labels: encodeObject(labels), Values: values}
		bytes += len(a.Labels) + len(a.Values)
		if bytes > maxAnswerBytes {
			return nil, fmt.Errorf("the answer's labels and values take more than %d bytes", maxAnswerBytes)
		}
		if other, isRepeat := rowWith[a.Labels]; isRepeat {
			// The reason is recorded, and erasure does not reach it, so it names no value.
			return nil, fmt.Errorf("two rows of the answer have the same labels, %.200q: %s",
				slices.Sorted(maps.Keys(labels)), s.whyEqual(columns, names, rows[other], row))
		}
		alerts, rowWith[a.Labels] = append(alerts, a), i
	}
	slices.SortFunc(alerts, func(a, b rules.Alert) int { return cmp.Compare(a.Labels, b.Labels) })
	return alerts, nil
}

// split returns a row's labels, and its values as they are recorded. Those keep their order, for {{ $value }}.
func (s *schedule) split(columns []Column, names []string, row []value.Value) (labels map[string]string, valuesJSON string) {
	if s.isPromQL() {
		return splitSeries(row)
	}
	labels = map[string]string{}
	var values []string
	firstIsNull := false
	for i, v := range row {
		c := columns[i]
		var elements []json.RawMessage
		switch {
		case v.IsNull():
			firstIsNull = firstIsNull || len(values) == 0 && !c.Key && (c.MayBeNumber || c.Percentile)
		case c.Interval && !c.Key:
		case c.Percentile && !c.Key && json.Unmarshal([]byte(v.String()), &elements) == nil &&
			elements != nil && !slices.ContainsFunc(elements, isLabel):
			firstIsNull = firstIsNull || len(values) == 0 && len(elements) > 0 && string(elements[0]) == "null"
			values = appendElements(values, names[i], elements, names)
		case c.Key || v.Type() == value.TypeString || v.Type() == value.TypeBool:
			labels[names[i]] = v.String()
		case v.IsNumber():
			values = append(values, string(encode(names[i]))+":"+string(encode(v)))
		}
	}
	valuesJSON = "{" + strings.Join(values, ",") + "}"
	if firstIsNull {
		valuesJSON = notify.MarkNullFirst(valuesJSON)
	}
	return labels, valuesJSON
}

// whyEqual says why two rows give alerts with the same labels, and what to do.
func (s *schedule) whyEqual(columns []Column, names []string, a, b []value.Value) string {
	if s.isPromQL() {
		return "they differ only in the metric's name, or in a label that the rule's own label of that name replaces"
	}
	ofA, _ := s.split(columns, names, a)
	ofB, _ := s.split(columns, names, b)
	for i, name := range names {
		textA, hasA := ofA[name]
		textB, hasB := ofB[name]
		switch {
		case textA != textB || hasA != hasB:
			return fmt.Sprintf("they differ in the column %.100q, which the rule's own label of that name replaces: rename one of them", name)
		case hasA && a[i].Type() != b[i].Type():
			types := []string{a[i].Type().String(), b[i].Type().String()}
			slices.Sort(types)
			return fmt.Sprintf("the column %.100q is a %s in one and a %s in the other, and a label is text: "+
				"cast it to text where it is selected and grouped",
				name, types[0], types[1])
		}
	}
	return "select every grouping key"
}

// isLabel reports whether an array's element is anything but a number, a time, an interval or NULL.
func isLabel(element json.RawMessage) bool {
	var number *float64
	if json.Unmarshal(element, &number) == nil {
		return false
	}
	var text string
	if json.Unmarshal(element, &text) != nil {
		return true
	}
	_, isTime := sql.ParseTime(text)
	return !isTime && sql.ParseInterval(text).IsNull()
}

// appendElements adds an array's numbers as the values NAME_1, NAME_2 and so on, but under no column's name.
func appendElements(values []string, name string, elements []json.RawMessage, columns []string) []string {
	for i, element := range elements {
		own := name + "_" + strconv.Itoa(i+1)
		for slices.Contains(columns, own) {
			own += "_"
		}
		if _, err := strconv.ParseFloat(string(element), 64); err == nil {
			values = append(values, string(encode(own))+":"+string(element))
		}
	}
	return values
}

// markAmbiguous applies notify.MarkAmbiguous to the observed alerts that an Alertmanager could take for
// others, and keeps them in order. One that was there before keeps the labels that were recorded, with the
// mark or without, or it would seem to resolve and fire again.
func markAmbiguous(observed, before []rules.Alert, columns []Column, ruleLabels map[string]string) {
	recorded := make(map[string]string, len(before))
	for _, a := range before {
		recorded[notify.PlainLabels(a.Labels)] = a.Labels
	}
	families := map[string]int{} // how many columns each has
	for _, name := range distinctNames(columns) {
		if _, isFixed := ruleLabels[name]; !isFixed {
			families[notify.NameFamily(name)]++
		}
	}
	for i, a := range observed {
		if text, known := recorded[a.Labels]; known {
			observed[i].Labels = text
			continue
		}
		labels, present, ambiguous := decodeLabels(a.Labels), map[string]int{}, false
		for name, text := range labels {
			if _, isFixed := ruleLabels[name]; !isFixed {
				present[notify.NameFamily(name)]++
				ambiguous = ambiguous || text == ""
			}
		}
		for family, n := range present {
			ambiguous = ambiguous || n < families[family]
		}
		if ambiguous {
			observed[i].Labels = notify.MarkAmbiguous(a.Labels)
		}
	}
	slices.SortFunc(observed, func(a, b rules.Alert) int { return cmp.Compare(a.Labels, b.Labels) })
}

// distinctNames numbers the columns that repeat a name: count, count_2.
func distinctNames(columns []Column) []string {
	names, taken := make([]string, len(columns)), map[string]bool{}
	for i, c := range columns {
		names[i] = c.Name
		for n := 2; taken[names[i]]; n++ {
			names[i] = c.Name + "_" + strconv.Itoa(n)
		}
		taken[names[i]] = true
	}
	return names
}

// Transition compares an answer with the alerts before it. It returns the alerts that
// are new or have changed state, and the labels of those that have gone.
//
// With restart, the time that pending alerts have waited does not count, because the
// rule was not watched throughout.
func Transition(before, observed []rules.Alert, now logtypes.Time, hold time.Duration, restart bool) (set []rules.Alert, gone []string) {
	for _, a := range before {
		if _, present := rules.FindAlert(observed, a.Labels); !present {
			gone = append(gone, a.Labels)
		}
	}
	for _, a := range observed {
		i, known := rules.FindAlert(before, a.Labels)
		a.Since = now
		switch {
		case known && before[i].Firing:
		case !known || restart || before[i].Since > now: // a clock that was ahead has been set right
			a.Firing = hold == 0
			set = append(set, a)
		case hold == 0 || now >= before[i].Since.Add(hold):
			a.Firing = true
			set = append(set, a)
		}
	}
	return set, gone
}

func sortedPositions(positions map[logtypes.Shard]logtypes.Position) []rules.ShardPosition {
	sorted := make([]rules.ShardPosition, 0, len(positions))
	for s, p := range positions {
		sorted = append(sorted, rules.ShardPosition{Shard: s, Position: p})
	}
	slices.SortFunc(sorted, func(a, b rules.ShardPosition) int { return cmp.Compare(a.Shard, b.Shard) })
	return sorted
}
