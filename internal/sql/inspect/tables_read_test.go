package inspect

import (
	"strings"
	"testing"
)

func TestTablesRead(t *testing.T) {
	long := strings.Repeat("n", 63)
	for text, want := range map[string]string{
		"SELECT extract(hour FROM now()), regexp_replace('a', 'b', 'c'), 1::int": "",
		"EXPLAIN SELECT 1 FROM A JOIN \"b.c\" ON true WHERE x IN (TABLE d)":      "a,b.c,d",
		"WITH a AS (SELECT 1 FROM d), b AS (TABLE a) SELECT 1 FROM a, b":         "d",
		"WITH a AS (SELECT 1 FROM a) SELECT 1 FROM a":                            "a",
		"WITH a AS (SELECT 1) SELECT 1 FROM public.a":                            "a",
		"(WITH a AS (SELECT 1) TABLE a) UNION TABLE a":                           "a",
		"SELECT 1 FROM d ORDER BY (SELECT 1 FROM e) LIMIT (SELECT 1 FROM f)":     "d,e,f",
		"SELECT 1 FROM " + long:                                                  long,
		"SELECT 1 FROM information_schema.tables":                                "the system catalog",
		"SELECT 'd'::regclass":                                                   "the system catalog",
		"SELECT pg_catalog.pg_relation_size('d')":                                "the system catalog",
	} {
		if got, err := TablesRead(text); err != nil || got == nil || strings.Join(got, ",") != want {
			t.Errorf("%s reads %q (%v), want %s", text, got, err, want)
		}
	}
}
