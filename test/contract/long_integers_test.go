package contract

import (
	"strings"
	"testing"
)

func testLongIntegers(_ *testing.T, me caller) {
	// A float64 holds the third id exactly, and it is the nearest to the first two.
	me.send("d", `{"k": 1, "id": 12345678901234567890, "n": 9223372036854775807}
{"k": 2, "id": 12345678901234567891, "n": 9223372036854775806}
{"k": 3, "id": 12345678901234567168, "n": -9223372036854775808}
{"k": 4, "id": 7, "n": 7}`).ok()
	for where, want := range map[string]string{
		"id = 12345678901234567890": "[[1]]", "12345678901234567891 = id": "[[2]]", "id = '12345678901234567890'": "[[1]]", "id = 12345678901234567890.0": "[[1]]",
		"id IN (7, 12345678901234567891)": "[[2],[4]]", "id <> 12345678901234567890": "[[2],[3],[4]]", "id = 12345678901234567168": "[[3]]",
		"id = ANY (ARRAY[12345678901234567890])": "[[1]]", "id = 12345678901234567890::numeric": "[[1]]", "n = -9223372036854775809": "[]",
		"id::numeric > 12345678901234567890": "[[2]]", "id::numeric + 1 = 12345678901234567169": "[[3]]", "n * 4 = 36893488147419103228": "[[1]]",
	} {
		me.wantRows("SELECT k FROM d WHERE "+where+" ORDER BY k", want)
		me.wantRows("SELECT k FROM (SELECT * FROM d LIMIT 9) t WHERE "+where+" ORDER BY k", want)
	}
	me.wantRows("SELECT count(DISTINCT n * 4), max(n + n), sum(n * 4), max(abs(n)), max(-n) FROM d",
		"[[4,18446744073709551614,36893488147419103248,9223372036854775808,9223372036854775808]]")
	me.wantRows("SELECT n * 4 FROM d GROUP BY 1 ORDER BY 1", "[[-36893488147419103232],[28],[36893488147419103224],[36893488147419103228]]")
	me.wantRows("SELECT id + 1, id % 1000, div(id, 10) FROM d WHERE k = 3", "[[12345678901234567169,168,1234567890123456716]]")
	me.query("SELECT n"+strings.Repeat(" * n", 16)+" FROM d").refused(422, "numeric_overflow")
	me.query("SELECT k FROM d WHERE id > 12345678901234567890").refusedNaming("::numeric")

	me.post("/v1/datasets/d/deletes", object{"where": "id <= 12345678901234567890", "force": true}).refusedNaming("::numeric")
	me.remove("id = 12345678901234567890").ok()
	me.remove("n * 4 = 36893488147419103228").ok()
	me.wantRows("SELECT k FROM d ORDER BY k", "[[2],[3],[4]]")
	me.remove("n * 4 = 36893488147419103224").ok()
	me.wantRows("SELECT k FROM d ORDER BY k", "[[3],[4]]")
}
