package compactor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/block"
)

func TestTablesAreLearnedAgainOnlyOnceTheEventsHaveChanged(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newSummarized(t, 1)
		defer func() { s.stop() }()
		// sendLater returns the fields of the dataset's one set, once it has had events with a field after a long pause. The largest block is the sample.
		sendLater := func(field string, events int) (fields []string, id uint64) {
			s.stop()
			time.Sleep(declinedFor)
			rows := make([]block.Row, events)
			for i := range rows {
				rows[i] = block.Row{Time: time.Now().UnixNano() - int64(i), Fields: map[string]any{field: fmt.Sprint(i % 7)}}
			}
			s.save(rows)
			s.restart(time.Hour)
			time.Sleep(time.Minute)
			sets := s.dataset().SummarySets
			if len(sets) != 1 {
				t.Fatalf("there are %d sets", len(sets))
			}
			return sets[0].Fields, uint64(sets[0].ID)
		}
		_, first := sendLater("zone", 1000)
		if _, id := sendLater("zone", 2000); id != first {
			t.Error("the tables were learned again from like events")
		}
		if fields, _ := sendLater("region", 4000); !slices.Equal(fields, []string{"region"}) {
			t.Errorf("after a field was renamed, the tables have %q", fields)
		}
	})
}
