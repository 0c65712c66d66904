package alert

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// SELECT * gives a column without a name if an event has such a field.
func TestALabelWithoutANameIsNotTakenForTheMark(t *testing.T) {
	columns := []Column{{Name: ""}, {Name: "host"}}
	var rows [][]value.Value
	for _, text := range []string{"", "x", "y"} {
		rows = append(rows, []value.Value{value.String(text), value.String("")})
	}
	before, err := new(schedule).alertsOf(columns, rows, 0, len(rows))
	if err != nil {
		t.Fatal(err)
	}
	fresh, again := slices.Clone(before), slices.Clone(before)
	markAmbiguous(fresh, nil, columns, nil)
	markAmbiguous(again, before, columns, nil) // as if they had begun before the upgrade
	for i, want := range before {
		if got := notify.PlainLabels(fresh[i].Labels); got != want.Labels {
			t.Errorf("clients see %s as %s", want.Labels, got)
		}
		if got := notify.PlainLabels(again[i].Labels); again[i].Labels != want.Labels || got != want.Labels {
			t.Errorf("%s became %s, which clients see as %s", want.Labels, again[i].Labels, got)
		}
	}
}
