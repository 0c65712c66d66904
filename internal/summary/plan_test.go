package summary

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func tableOf(t *testing.T, s Spec, events engine.Block) engine.Encoded {
	p := engine.NewPartial(must(s.Plan(value.Minute)), nil)
	check(t, p.Scan(t.Context(), events, sql.AllTime))
	return must(p.Encode())
}

func mergedInto(s Spec, table engine.Encoded) (engine.Encoded, error) {
	p := engine.NewPartial(must(s.Plan(value.Minute)), nil)
	_ = p.MergeEncoded(table) // Encode returns the error again.
	return p.Encode()
}

func TestAMergeKeepsAllEventsOfATableWithOnlySome(t *testing.T) {
	events := randomBlock(rand.New(rand.NewPCG(1, 0)), 3000, 3)
	for i := range events.Header.NumColumns() {
		field := events.Header.Info(i).Name
		if field == sql.TimeField {
			continue
		}
		for _, key := range []engine.ClassKey{{Detail: engine.Presence}, {Detail: engine.Values}, {Detail: engine.Ranges, Cuts: []float64{5}}} {
			key.Field = field
			s := Spec{Keys: Keys{key}, Only: key.Field}
			table := tableOf(t, s, events)
			again, err := mergedInto(s, table)
			if err != nil || table.Tabulated() != nil && again.Tabulated().Events() != table.Tabulated().Events() {
				t.Errorf("%+v lost events: %v", key, err)
			}
		}
	}
}

// A view would keep what is left as if it were all.
func TestAMergeThatLosesEventsFails(t *testing.T) {
	status, user := engine.ClassKey{Field: "status", Detail: engine.Values}, engine.ClassKey{Field: "user_id", Detail: engine.Values}
	table := tableOf(t, Spec{Keys: Keys{status}}, randomBlock(rand.New(rand.NewPCG(1, 0)), 300, 0))
	if _, err := mergedInto(Spec{Keys: Keys{status, user}, Only: "user_id"}, table); err == nil {
		t.Error("classes without the field were dropped, and there was no error")
	}
}
