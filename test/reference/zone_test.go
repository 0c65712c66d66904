package reference

import (
	"reflect"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// testSessionZones checks that PostgreSQL gives the rows of UTC for each statement that a session in another zone may run.
func testSessionZones(t *testing.T, pair *Pair, r random) {
	defer pair.Exec(t, "SET TIME ZONE 'UTC'")
	answerIn := func(zone, statement string) ([][][]byte, error) {
		pair.Exec(t, "SET TIME ZONE '"+zone+"'")
		// In binary, a timestamptz is written alike in every zone.
		result := pair.postgres.ExecParams(t.Context(), statement, nil, nil, nil, []int16{1}).Read()
		return result.Rows, result.Err
	}
	allowed, differing := 0, 0
	for range *queries {
		statement := "SELECT " + r.expand(pick(r, "<bool>", "<instant>", "<timestamp>", "<date>", "<interval>", "<text>", "<int>", "<numeric>", "<json>"), 2+r.IntN(2)) + " FROM e ORDER BY id"
		zone := pick(r, "America/St_Johns", "Europe/Oslo", "Pacific/Auckland")
		parsed, err := parse.Query(statement)
		if err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
		plan, err := planner.Plan(parsed, nil, time.Now().UnixNano())
		if err != nil {
			continue
		}
		inUTC, err := answerIn("UTC", statement)
		if err != nil {
			continue
		}
		inZone, _ := answerIn(zone, statement)
		differs := !reflect.DeepEqual(inUTC, inZone)
		switch refusal := plan.ZoneRefusal(zone); {
		case refusal == nil && differs:
			t.Errorf("%s is allowed in %s, where PostgreSQL gives other rows", statement, zone)
		case refusal == nil:
			allowed++
		case differs:
			differing++
		}
	}
	if allowed < *queries/4 || differing == 0 {
		t.Errorf("only %d statements were allowed, and %d rightly refused", allowed, differing)
	}
}
