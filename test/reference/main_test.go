package reference

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// TestAgainstPostgreSQL shares one cluster and one server among all comparisons.
func TestAgainstPostgreSQL(t *testing.T) {
	pair := Start(t, "--hurry")
	t.Run("every verdict can be reached", func(t *testing.T) { testVerdicts(t, pair) })

	r := random{rand.New(rand.NewPCG(*seed, 0))}
	pair.Load(t, "e", columns, r.events())
	t.Run("known cases", func(t *testing.T) { testCases(t, pair) })
	t.Run("numerics", func(t *testing.T) { testNumerics(t, pair, random{rand.New(rand.NewPCG(*seed, 11))}) })
	t.Run("numerics through views", func(t *testing.T) { testNumericsThroughViews(t, pair, random{rand.New(rand.NewPCG(*seed, 12))}) })
	t.Run("conditions", func(t *testing.T) { testConditions(t, pair) })
	t.Run("uuids and times in strings", func(t *testing.T) { testTypedStrings(t, pair) })
	t.Run("times in set operations", func(t *testing.T) { testTimesInSetOperations(t, pair) })
	t.Run("quoted arrays", func(t *testing.T) { testQuotedArrays(t, pair) })
	t.Run("sorted by content", func(t *testing.T) { testSortedByContent(t, pair) })
	t.Run("orders agree", func(t *testing.T) { testOrdersAgree(t, pair) })
	t.Run("deletes in doubt", func(t *testing.T) { testDeletesInDoubt(t, pair) })
	t.Run("nested objects", func(t *testing.T) { testNestedObjects(t, pair) })
	t.Run("objects among text", func(t *testing.T) { testObjectsAmongText(t, pair) })
	t.Run("long totals", func(t *testing.T) { testLongTotals(t, pair) })
	t.Run("long integers", func(t *testing.T) { testLongIntegers(t, pair) })
	t.Run("roll-ups by subqueries", func(t *testing.T) { testRollUpsBySubqueries(t, pair) })
	pair.Load(t, "longs", longColumns, longEvents)
	t.Run("deletes of late events", func(t *testing.T) { testDeletesOfLateEvents(t, pair) })
	t.Run("deletes that cancel", func(t *testing.T) { testDeletesThatCancel(t, pair) })
	t.Run("integers beside floats", func(t *testing.T) { testIntegersBesideFloats(t, pair) })
	t.Run("rounding errors", func(t *testing.T) { testRoundingErrors(t, pair, random{rand.New(rand.NewPCG(*seed, 4))}) })
	t.Run("dashboards", func(t *testing.T) { testDashboards(t, pair, random{rand.New(rand.NewPCG(*seed, 6))}) })
	t.Run("compositions", func(t *testing.T) { testCompositions(t, pair) })
	t.Run("ties of floats and of integers", func(t *testing.T) { testTiesOfFloatsAndOfIntegers(t, pair) })
	t.Run("totals that cancel and keys that tie", func(t *testing.T) { testTies(t, pair) })
	t.Run("heartbeats", func(t *testing.T) { testHeartbeats(t, pair) })
	t.Run("last digits", func(t *testing.T) { testLastDigits(t, pair) })
	t.Run("generated deletes", func(t *testing.T) { testGeneratedDeletes(t, pair, random{rand.New(rand.NewPCG(*seed, 2))}) })
	t.Run("session zones", func(t *testing.T) { testSessionZones(t, pair, random{rand.New(rand.NewPCG(*seed, 3))}) })
	t.Run("repeated", func(t *testing.T) { testRepeated(t, pair, random{rand.New(rand.NewPCG(*seed, 1))}) })
	t.Run("generated", func(t *testing.T) { testGenerated(t, pair, r) })
}

func testVerdicts(t *testing.T, pair *Pair) {
	pair.Load(t, "two", "time timestamptz, n bigint, s text, tags text[]", []Event{
		{"time": "2027-01-04T09:00:00.25Z", "n": 1, "s": "a", "tags": []string{"x", "y z"}},
		{"time": "2027-01-04T09:00:01Z", "n": 9007199254740993},
	})
	for q, want := range map[Query]Verdict{
		{SQL: "SELECT time, time::date, n, s, tags, n > 1 FROM two"}:                                    Agrees,
		{SQL: "SELECT n FROM two ORDER BY n", Postgres: "SELECT n FROM two ORDER BY n DESC"}:            Agrees,
		{SQL: "SELECT n FROM two ORDER BY n", Postgres: "SELECT n FROM two ORDER BY -n", Ordered: true}: Differs,
		{SQL: "SELECT max(n) FROM two", Postgres: "SELECT max(n) - 1 FROM two"}:                         Differs,
		{SQL: "SELECT 0.5", Postgres: "SELECT 0.5000001"}:                                               Differs,
		{SQL: "SELECT '1'", Postgres: "SELECT 1"}:                                                       Differs,
		{SQL: "SELECT s FROM two", Postgres: "SELECT coalesce(s, '') FROM two"}:                         Differs,
		{SQL: "SELECT s FROM two", Postgres: "SELECT s FROM two LIMIT 1"}:                               Differs,
		{SQL: "SELECT abs(s) FROM two", Postgres: "SELECT s FROM two"}:                                  Warned,
		{SQL: "SELECT random()"}:           Refused,
		{SQL: "SELECT median(n) FROM two"}: NoReference,
	} {
		got := pair.Compare(t, q)
		if got.Verdict != want {
			t.Errorf("%+v: %s, want %s", q, got, want)
		}
	}
}
