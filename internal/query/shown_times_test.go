package query

import (
	"fmt"
	"strings"
	"testing"
)

// PGR1, PGR2 and LST1. The events' times are 1 to 6 ns after the epoch, and their ids run against those.
func TestATimeHasOneValueOnThePostgresPort(t *testing.T) {
	c := newCluster(t, 1, 1)
	var events []fields
	for i := range int64(6) {
		events = append(events, fields{"id": 3 - i/2, "at": fmt.Sprintf("1970-01-01T00:00:00.00000000%dZ", i)})
	}
	c.sendEvents(events...)
	c.id.Name = "same"
	c.sendEvents(fields{"id": int64(1)}, fields{"id": int64(1)})

	short := strings.NewReplacer("$t", "'1970-01-01 00:00:00+00'::timestamptz", "$exact", "'1970-01-01 00:00:00.000000002+00'")
	for text, want := range map[string]string{
		"SELECT id FROM d ORDER BY time, id LIMIT 3":                                                      "[[1] [1] [2]]",
		"SELECT id FROM d ORDER BY time DESC, id DESC LIMIT 3":                                            "[[3] [3] [2]]",
		"SELECT id FROM d WHERE (time, id) > ($t, 1) ORDER BY time, id LIMIT 3":                           "[[2] [2] [3]]",
		"SELECT count(DISTINCT time), count(DISTINCT (time, id)) FROM d":                                  "[[1 3]]",
		"SELECT count(DISTINCT at::timestamptz) FROM d":                                                   "[[1]]",
		"SELECT count(*) FROM d GROUP BY time":                                                            "[[6]]",
		"SELECT count(*) FROM d GROUP BY time HAVING time = $t AND time::text <> ''":                      "[[6]]",
		"SELECT count(*) FROM (SELECT DISTINCT time FROM d) t":                                            "[[1]]",
		"SELECT max(time) = min(time), max(time) - $t = interval '0' FROM d":                              "[[true true]]",
		"SELECT (array_agg(id ORDER BY time, id))[1] FROM d":                                              "[[1]]",
		"SELECT max(r) FROM (SELECT rank() OVER (ORDER BY time) AS r FROM d) t":                           "[[1]]",
		"SELECT count(*) FROM d WHERE (time, id) IN (VALUES ($t, 1), ($t, 2))":                            "[[4]]",
		"SELECT count(*) FROM d WHERE (time, id) NOT IN (VALUES ($t, 1), ($t, 2))":                        "[[2]]",
		"SELECT count(*) FROM d JOIN (VALUES ($t, 1)) v(time, id) USING (time, id)":                       "[[2]]",
		"SELECT count(*) FROM d JOIN (VALUES ($t)) v(t) ON d.time BETWEEN v.t AND v.t":                    "[[6]]",
		"SELECT count(*) FROM d JOIN (VALUES ($t)) v(t) ON d.at::timestamptz = v.t":                       "[[6]]",
		"SELECT count(*) FROM d WHERE time > ALL (VALUES ($t))":                                           "[[0]]",
		"SELECT count(*) FROM d WHERE array_position(ARRAY[$t], time) = 1":                                "[[6]]",
		"SELECT count(*) FROM d WHERE time::time > '00:00'":                                               "[[0]]",
		"SELECT count(*) FROM (SELECT time FROM d INTERSECT SELECT $t) t":                                 "[[1]]",
		"SELECT count(*) FROM d a JOIN d b ON a.time = b.at":                                              "[[36]]",
		"SELECT count(*) FROM d a JOIN d b ON a.id = b.id AND a.time < b.at":                              "[[0]]",
		"SELECT count(*) FROM d a WHERE NOT EXISTS (SELECT FROM d b WHERE a.time = b.at AND b.id = 1)":    "[[0]]",
		"SELECT count(*) FROM d JOIN (VALUES ($exact::timestamptz)) v(t) ON d.time = v.t":                 "[[6]]",
		"SELECT count(*) FROM d JOIN unnest(ARRAY[$exact::timestamptz]) t ON d.time >= t":                 "[[6]]",
		"SELECT count(*) FROM (SELECT time, at FROM d LIMIT 9) t WHERE time = at":                         "[[6]]",
		"SELECT max(time) = max(at), min(time) >= max(at) FROM d":                                         "[[true true]]",
		"SELECT min(a.time - b.at) = interval '0' FROM d a, d b":                                          "[[true]]",
		"SELECT count(*) FROM d WHERE time = ANY(ARRAY(SELECT at FROM d WHERE id = 1))":                   "[[6]]",
		"SELECT count(*) FROM d WHERE time <> ALL(ARRAY(SELECT at FROM d WHERE id = 1))":                  "[[0]]",
		"SELECT count(*) FROM d WHERE time >= ALL(ARRAY(SELECT at FROM d))":                               "[[6]]",
		"SELECT count(*) FROM d WHERE at = ANY(ARRAY(SELECT time FROM d))":                                "[[6]]",
		"SELECT count(*) FROM d WHERE time = ANY(string_to_array(at, ','))":                               "[[6]]",
		"SELECT count(*) FROM d WHERE $t = ANY(string_to_array(at, ','))":                                 "[[6]]",
		"SELECT count(*) FROM d WHERE $exact::timestamptz = ANY(string_to_array(at, ','))":                "[[1]]",
		"SELECT count(*) FROM d WHERE time = ANY(ARRAY[$exact::timestamptz])":                             "[[1]]",
		"SELECT count(*) FROM d WHERE array_position(ARRAY(SELECT at FROM d WHERE id = 1), time) = 1":     "[[6]]",
		"SELECT count(*) FROM d WHERE array_position(ARRAY[at], time) = 1":                                "[[6]]",
		"SELECT count(*) FROM d WHERE array_position(ARRAY[at], $exact::timestamptz) = 1":                 "[[1]]",
		"SELECT count(*) FROM d WHERE string_to_array(at, ',')::timestamptz[] @> ARRAY[time]":             "[[6]]",
		"SELECT count(*) FROM d WHERE ARRAY(SELECT at FROM d WHERE id = 1)::timestamptz[] && ARRAY[time]": "[[6]]",
		"SELECT max(time)::text, max(time) = $exact, min(time) < $exact FROM d":                           "[[1970-01-01 00:00:00.000000006+00 false true]]",
		"SELECT count(*) FROM d WHERE time = $exact":                                                      "[[1]]",
		"SELECT count(*) FILTER (WHERE time <= $exact), count(DISTINCT time::text) FROM d":                "[[2 6]]",
		"SELECT count(DISTINCT d.time::text) FROM d JOIN (VALUES (1)) v(id) USING (id)":                   "[[2]]",
	} {
		a, err := c.try(Request{SQL: short.Replace(text), Session: utcSession{}})
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if got := fmt.Sprint(a.Rows); got != want {
			t.Errorf("%s gave %s, want %s", text, got, want)
		}
	}
	for rows, request := range map[int]Request{1: {Session: utcSession{}}, 2: {}} {
		request.SQL = "SELECT DISTINCT * FROM same"
		a, err := c.try(request)
		c.must(err)
		if len(a.Rows) != rows {
			t.Errorf("DISTINCT * gave %v, want %d rows", a.Rows, rows)
		}
	}
}
