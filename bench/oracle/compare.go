package oracle

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
)

// A cell is an expected value: JSON text if it has any, else a number give or take slack.
type cell struct {
	text          string
	number, slack float64
}

type row []cell

func (c cell) String() string {
	if c.text != "" {
		return c.text
	}
	return strconv.FormatFloat(c.number, 'f', -1, 64)
}

func (c cell) matches(got json.RawMessage) bool {
	if c.text != "" {
		// An encoder may escape characters that need no escaping.
		var text string
		return c.text == string(got) || got[0] == '"' && json.Unmarshal(got, &text) == nil && c.text == `"`+text+`"`
	}
	v, err := strconv.ParseFloat(string(got), 64)
	return err == nil && math.Abs(v-c.number) <= c.slack
}

// rows returns the expected answer in its order.
func (s *scan) rows() []row {
	q := s.query
	keys := slices.Collect(maps.Keys(s.groups))
	if q.Top > 0 {
		keys = s.leaders(keys)
	} else {
		slices.SortFunc(keys, s.compareKeys)
	}
	rows := make([]row, len(keys))
	for i, key := range keys {
		if q.Bucket > 0 {
			rows[i] = append(rows[i], cell{text: time.UnixMilli(int64(key.bucket)).UTC().Format(`"` + time.RFC3339 + `"`)})
		}
		switch {
		case q.By == nil:
		case key.by != workload.Absent && isNumber(q.By):
			rows[i] = append(rows[i], cell{number: number(q.By, key.by)})
		default:
			rows[i] = append(rows[i], cell{text: q.By.JSON(key.by)})
		}
		g := s.groups[key]
		for j, a := range q.Aggregates {
			rows[i] = append(rows[i], g.result(a, &g.states[j]))
		}
	}
	return rows
}

func (s *scan) leaders(keys []groupKey) []groupKey {
	type entry struct {
		key   groupKey
		score float64
	}
	var top []entry
	q := s.query
	for _, key := range keys {
		g := s.groups[key]
		if g.rows < int64(q.MinEvents) {
			continue
		}
		first := g.result(q.Aggregates[0], &g.states[0])
		e := entry{key, first.number}
		if first.text != "" {
			e.score = math.Inf(1) // NULL sorts above every number
		}
		if q.Ascending {
			e.score = -e.score
		}
		place, _ := slices.BinarySearchFunc(top, e, func(a, b entry) int {
			if a.score != b.score {
				return cmp.Compare(b.score, a.score)
			}
			return s.compareKeys(a.key, b.key)
		})
		top = slices.Insert(top, place, e)
		top = top[:min(len(top), q.Skip+q.Top)]
	}
	top = top[min(len(top), q.Skip):]
	for i, e := range top {
		keys[i] = e.key
	}
	return keys[:len(top)]
}

func isNumber(f *workload.Field) bool {
	return f.Kind == workload.KindInteger || f.Kind == workload.KindDecimal
}

// compareKeys orders as SQL does: strings by their bytes, and NULL last.
func (s *scan) compareKeys(a, b groupKey) int {
	switch by := s.query.By; {
	case a.bucket != b.bucket || a.by == b.by:
		return cmp.Compare(a.bucket, b.bucket)
	case a.by == workload.Absent:
		return 1
	case b.by == workload.Absent:
		return -1
	case isNumber(by):
		return cmp.Compare(a.by, b.by)
	default:
		return strings.Compare(strings.Trim(by.JSON(a.by), `"`), strings.Trim(by.JSON(b.by), `"`))
	}
}

func compare(want []row, text json.RawMessage) error {
	var got [][]json.RawMessage
	if err := json.Unmarshal(text, &got); err != nil {
		return fmt.Errorf("unreadable rows: %w", err)
	}
	for i := range min(len(got), len(want)) {
		if !slices.EqualFunc(want[i], got[i], cell.matches) {
			return fmt.Errorf("row %d is %s, want %v", i+1, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("got %d rows, want %d", len(got), len(want))
	}
	return nil
}
