package main

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestTheCrossCheckTellsRightFromWrong(t *testing.T) {
	start := time.Unix(1_799_000_000, 0)
	data := newDataset(1, start, 20, 0)
	p := params{needle: data.events[7].trace, recent: start}
	for _, q := range queries {
		want := q.expect(data.events, p)
		answer := func(factor float64) (rows [][]string) {
			for key, numbers := range want {
				row := strings.Split(key, "\t")[:q.keys]
				for _, n := range numbers {
					row = append(row, fmt.Sprint(n.value*factor))
				}
				rows = append(rows, row)
			}
			return rows
		}
		if err := want.check(answer(1), q.keys, true); err != nil {
			t.Errorf("%s: %v", q.name, err)
		}
		if want.check(answer(1.0001), q.keys, false) == nil || want.check(answer(1)[1:], q.keys, false) == nil {
			t.Errorf("%s: a wrong answer passed", q.name)
		}
	}
}
