package postgres

import (
	"strings"
	"testing"
)

// formats wants the same values in binary, which is pgx's default, as in text.
func (f fixture) formats(t *testing.T) {
	binary, text := f.connect(t, ""), f.connect(t, "?default_query_exec_mode=simple_protocol")
	binary.want("1.5 -0.00025", "SELECT 1.5, -0.00025")
	binary.want("37.63", "SELECT round(avg(status) / 8, 2) FROM requests")
	for _, e := range []string{
		"avg(status) / 9", "avg(ms)", "sum(ms)::numeric", "sum(big)", "avg(big)", "1e30::numeric", "-sum(status) * 1e20 + 0.5", "2.50", "0.0",
		"1e-30::numeric", "count(*)", "min(time)", "min(time)::date", "bool_and(ok)", "max(service)",
	} {
		query := "SELECT " + e + ", count(*) FROM requests"
		want := text.ask(query)
		if strings.Contains(want, "SQLSTATE") {
			t.Errorf("%s was not answered: %s", query, want)
		}
		binary.want(want, query)
	}
	var array []float64
	err := binary.QueryRow(t.Context(), "SELECT ARRAY[1.5, -0.25]").Scan(&array)
	if err != nil || len(array) != 2 || array[0] != 1.5 || array[1] != -0.25 {
		t.Errorf("got the array %v: %v", array, err)
	}
}
