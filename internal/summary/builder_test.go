package summary

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/engine"
)

func TestTheLargestTableGivesWayToTheMemoryBound(t *testing.T) {
	by := func(field string) Spec { return Spec{Keys: Keys{{Field: field, Detail: engine.Values}}} }
	events := randomBlock(rand.New(rand.NewPCG(1, 0)), 3000, 0)
	for memory, kept := range map[int]bool{0: true, 128 << 10: false} {
		b := NewBuilder(Set{by("user_id"), by("status")}, testHour, 3000, true)
		b.MostMemory = memory
		check(t, b.AddBlock(t.Context(), events, testHour))
		data, _, err := b.Finish()
		check(t, err)
		if tables := must(ReadDirectory(data)).Tables; tables[0].Classes > 0 != kept || tables[1].Classes == 0 {
			t.Errorf("within %d bytes, the tables have %d and %d classes", memory, tables[0].Classes, tables[1].Classes)
		}
	}
}
