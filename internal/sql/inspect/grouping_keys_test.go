package inspect

import (
	"strings"
	"testing"
)

func TestGroupingKeys(t *testing.T) {
	checkGroupingKeys(t, map[string]string{
		"SELECT status, count(*) AS n, 5 AS limit_ FROM d GROUP BY status":                           "+status n limit_",
		"SELECT count(*), status / 100 AS class FROM d GROUP BY 2":                                   "count +class",
		"SELECT div(status, 100), max(status) FROM d GROUP BY div(status,100)":                       "+div max",
		"SELECT status + 1 AS s, status * 2 AS twice FROM d GROUP BY s, status":                      "+s twice",
		"SELECT d.status, http.code, sum(x) FROM d GROUP BY status, \"http.code\"":                   "+status +http.code sum",
		"SELECT a, b, count(*) FROM d GROUP BY ROLLUP (a, b)":                                        "+a +b count",
		"SELECT DISTINCT status::int AS status, d.ms / 100 AS bucket, 5 AS bound FROM d":             "+status +bucket bound",
		"SELECT DISTINCT k, rank() OVER (ORDER BY k) AS n FROM d":                                    "+k n",
		"SELECT DISTINCT max(ms) + 1 AS n FROM d":                                                    "n",
		"SELECT DISTINCT k + 1 AS k, n * 2 AS n FROM (SELECT k, count(*) n FROM d GROUP BY 1) x":     "+k n",
		"SELECT DISTINCT status FROM d":                                                              "+status",
		"SELECT DISTINCT ON (host) host, load FROM d ORDER BY host, time DESC":                       "+host load",
		"SELECT status, ms FROM d":                                                                   "status ms",
		"SELECT 1 AS one, *, 2 AS two FROM (SELECT status, count(*) n FROM d GROUP BY 1) x":          "one +status n two",
		"WITH t (s, c) AS (SELECT status, count(*) FROM d GROUP BY 1) SELECT c, s AS code FROM t":    "c +code",
		"WITH t AS (SELECT s, sum(x) n FROM d GROUP BY s) SELECT a.s, b.n FROM t a JOIN t b ON true": "+s n",
		"SELECT s, count(*) FROM d GROUP BY s UNION ALL SELECT s, count(*) FROM e GROUP BY s":        "+s count",
		"SELECT max(s) FROM (SELECT s FROM d GROUP BY s) x":                                          "max",
		"not SQL": "x",
	})
}

// RK1. A key that is taken for a value makes one alert of several, and a value that is taken for a key a new alert at each change.
func TestGroupingKeysArePassedOnWhateverTheirNames(t *testing.T) {
	checkGroupingKeys(t, map[string]string{
		"SELECT * FROM (SELECT status::int, count(*) n FROM d GROUP BY 1) x WHERE n > 5":                            "+status n",
		"WITH t AS (SELECT d.status::int, count(*) n FROM d GROUP BY 1) SELECT status, n FROM t":                    "+status n",
		"SELECT coalesce, n FROM (SELECT coalesce(status, 0), count(*) n FROM d GROUP BY 1) x":                      "+coalesce n",
		"SELECT * FROM (SELECT status % 100, count(*) * 2 FROM d GROUP BY 1) x":                                     "+?column? ?column?",
		"SELECT * FROM (SELECT round(status), round(avg(ms)) FROM d GROUP BY 1) x":                                  "+round round",
		"WITH t AS (SELECT status, count(*) n FROM d GROUP BY 1) SELECT s, c FROM t x (s, c)":                       "+s c",
		"WITH t AS (SELECT status, count(*) n FROM d GROUP BY 1), u (s, c) AS (SELECT * FROM t) SELECT c, s FROM u": "c +s",
		"SELECT * FROM (SELECT status::int, count(*) n FROM d GROUP BY 1) x JOIN (SELECT 1 n, 2 m) y USING (n)":     "n +status m",
		"SELECT DISTINCT ON (status) * FROM d ORDER BY status, time DESC":                                           "time ms +status",
		"SELECT *, count(*) FROM (SELECT status, ms FROM d) x GROUP BY status, 2":                                   "+status +ms count",
		"SELECT * FROM (SELECT (a + 1)::int, (sum(b) + 1)::int FROM d GROUP BY 1) x, e":                             "+int4 int4 time",
		"SELECT DISTINCT * FROM (SELECT status FROM d) x":                                                           "+status",
		"SELECT * FROM (SELECT 1 a, 2 b) x UNION ALL SELECT status, count(*) FROM d GROUP BY 1":                     "+a b",
	})
}

// checkGroupingKeys takes statements' columns by name, with the keys marked.
func checkGroupingKeys(t *testing.T, cases map[string]string) {
	for text, columns := range cases {
		keys, names := FindGroupingKeys(text), strings.Fields(columns)
		if err := keys.Err(); err != nil {
			t.Errorf("%s: %v", text, err)
		}
		for i, marked := range names {
			name, want := strings.CutPrefix(marked, "+")
			if keys.Has(i, len(names), name) != want {
				t.Errorf("%s: %s is a key: got %v", text, name, !want)
			}
		}
	}
}

func TestUntilNow(t *testing.T) {
	long := strings.Repeat("Long", 20)
	for text, want := range map[string]string{
		"SELECT count(*) FROM d":                       `SELECT count(*) FROM d WHERE "time" <= now()`,
		`SELECT 1 FROM d WHERE a OR "` + long + `"`:    `SELECT 1 FROM d WHERE (a OR "` + long + `") AND "time" <= now()`,
		"WITH t AS (SELECT a FROM d) SELECT a FROM t":  `WITH t AS (SELECT a FROM d WHERE "time" <= now()) SELECT a FROM t`,
		"SELECT 1 FROM d LEFT JOIN e x ON d.id = x.id": `SELECT 1 FROM (SELECT * FROM d WHERE "time" <= now()) d LEFT JOIN (SELECT * FROM e WHERE "time" <= now()) x ON d.id = x.id`,
		"WITH d AS (SELECT a FROM d) SELECT a FROM d":  "",
	} {
		if got, err := UntilNow(text); got != want {
			t.Errorf("%s\n got %s, %v\nwant %s", text, got, err, want)
		}
	}
}

// RP2. The columns of a dataset or a function are not known, but those on either side of them are.
func TestGroupingKeysKeepTheirPlacesBesideUnknownColumns(t *testing.T) {
	const x = "(SELECT k, round(status), round(avg(ms)) FROM d GROUP BY 1, 2) x"
	checkGroupingKeys(t, map[string]string{
		"SELECT * FROM " + x + ", generate_series(1, 1) g":                            "+k +round round g",
		"SELECT * FROM e JOIN " + x + " ON true":                                      "time n +k +round round",
		"SELECT * FROM (SELECT * FROM e, " + x + ") y":                                "time n +k +round round",
		"SELECT * FROM e JOIN " + x + " USING (k)":                                    "+k time n +round round",
		"SELECT * FROM " + x + " JOIN e USING (k) JOIN f USING (k)":                   "+k +round round time time",
		"SELECT x.* FROM e JOIN " + x + " USING (k)":                                  "+k +round round",
		"SELECT * FROM (SELECT 1 n, 2 k) y NATURAL JOIN " + x:                         "+k n +round round",
		"SELECT c, b FROM (SELECT * FROM " + x + ", e) y (a, b, c)":                   "c +b",
		"SELECT DISTINCT * FROM (SELECT round(a), round(avg(b)) FROM d GROUP BY 1) x": "+round round",
		"WITH d AS (SELECT a, count(*) FROM e GROUP BY 1) SELECT * FROM public.d":     "time n",
	})
}

// RP2.
func TestGroupingKeysAmongUnknownColumns(t *testing.T) {
	const x = "(SELECT k, count(*) n FROM d GROUP BY 1) x"
	checkGroupingKeys(t, map[string]string{
		"SELECT * FROM e, " + x:                                                                   "time k +k n",
		"SELECT DISTINCT * FROM d":                                                                "+time +status",
		"SELECT DISTINCT * FROM d, e":                                                             "+time +status +time",
		"SELECT status FROM (SELECT DISTINCT * FROM d) y":                                         "+status",
		"SELECT DISTINCT status, n FROM d JOIN " + x + " USING (k)":                               "+status n",
		"SELECT DISTINCT ON (1) n + 1 AS ms, * FROM d":                                            "+ms time ms",
		"SELECT DISTINCT ON (e.n) * FROM e, " + x:                                                 "time +n +k n",
		"SELECT DISTINCT ON (k) * FROM d JOIN e USING (k)":                                        "+k time time",
		"SELECT * FROM (SELECT DISTINCT ON (k) * FROM d) y JOIN e USING (k)":                      "+k time time",
		"SELECT DISTINCT ON (public.d.status) public.d.* FROM d":                                  "time +status",
		"SELECT k, n, ms FROM e NATURAL JOIN " + x:                                                "+k n ms",
		"SELECT k, sum(n) FROM (SELECT * FROM e UNION ALL SELECT DISTINCT * FROM d) y GROUP BY 1": "+k sum",
		"SELECT * FROM d UNION ALL SELECT * FROM e":                                               "time n",
		"SELECT x.*, d.ms FROM d, e, " + x:                                                        "+k n ms",
	})
}

// RP2. Which column is the key depends on how many fields a dataset has.
func TestGroupingKeysInDoubtAreRefused(t *testing.T) {
	const x = "(SELECT k, round(status), round(avg(ms)) FROM d GROUP BY 1, 2) x"
	for _, text := range []string{
		"SELECT * FROM e, " + x + ", f",
		"SELECT DISTINCT ON (2) * FROM d",
		"SELECT DISTINCT ON (2) *, n + 1 FROM d",
		"SELECT DISTINCT ON (d.n) * FROM d, e",
		"SELECT * FROM e NATURAL JOIN " + x + ", (SELECT 1 k) y",
		"SELECT b FROM (SELECT * FROM e, " + x + ") y (a, b)",
		"SELECT b FROM (SELECT DISTINCT ON (n) * FROM d) y (a, b)",
		"SELECT n FROM (SELECT DISTINCT * FROM d) y, e",
		"SELECT * FROM e UNION ALL SELECT * FROM " + x,
		"SELECT now(), 1 UNION ALL SELECT DISTINCT ON (n) * FROM d",
	} {
		if FindGroupingKeys(text).Err() == nil {
			t.Errorf("%s is taken", text)
		}
	}
}

// RR1.
func TestGroupingKeysFollowTheScopeOfNames(t *testing.T) {
	const x = "(SELECT k, count(*) n FROM d GROUP BY 1)"
	checkGroupingKeys(t, map[string]string{
		"SELECT d.status % 100, count(*) FROM d GROUP BY status % 100":                                     "+?column? count",
		"SELECT status % 100, count(*) FROM d GROUP BY d.status % 100":                                     "+?column? count",
		"SELECT DISTINCT ON (d.n + 1) d.n + 1, e.n + 1 FROM d, e":                                          "+?column? ?column?",
		"SELECT n AS size, sum(n) AS n FROM d GROUP BY n":                                                  "+size n",
		"SELECT DISTINCT ON (d.x'') * FROM d":                                                              "time +",
		"SELECT l.* FROM " + x + " a, LATERAL (SELECT k AS p, n AS q) l":                                   "+p q",
		"SELECT l.* FROM " + x + " a JOIN LATERAL (SELECT a.k, a.n, ms FROM e) l ON true":                  "+k n ms",
		"SELECT 5 AS c, status::int, count(*) FROM d GROUP BY c, status":                                   "+c +status count",
		"SELECT DISTINCT ON (ms) round(ms) AS ms, ms AS exact FROM d":                                      "+ms exact",
		"SELECT DISTINCT ON (a.n) * FROM " + x + " a, " + x + " b":                                         "+k +n +k n",
		"SELECT j.k, j.n FROM (" + x + " a JOIN e ON true) j":                                              "+k n",
		"SELECT j.* FROM (" + x + " a JOIN e USING (k)) j (p, q)":                                          "+p q time",
		"SELECT j.k, n FROM " + x + " a JOIN e USING (k) AS j":                                             "+k n",
		"SELECT status::int AS status, count(*) FROM (SELECT status FROM d) x GROUP BY status":             "+status count",
		"SELECT DISTINCT ON (http.status) * FROM http":                                                     "time +http.status",
		"SELECT http.status, n FROM (SELECT http.status, count(*) n FROM http GROUP BY \"http.status\") x": "+http.status n",
		"VALUES (1, 2) UNION ALL " + x:                                                                     "+column1 column2",
	})
}

// RV1. The keys of DISTINCT ON (id) * make no values of the dataset's other fields.
func TestGroupingKeysOfDistinctOverADatasetsFields(t *testing.T) {
	const latest = "(SELECT DISTINCT ON (id) * FROM d ORDER BY id, time DESC)"
	checkGroupingKeys(t, map[string]string{
		"SELECT DISTINCT status FROM " + latest + " x":               "+status",
		"WITH x AS " + latest + " SELECT DISTINCT id, status FROM x": "+id +status",
		"SELECT id, status FROM " + latest + " x":                    "+id status",
	})
}

// RV2. An output was read again each time that its name was repeated.
func TestGroupingKeysReadAnOutputOnce(t *testing.T) {
	output := "coalesce(" + strings.Repeat("n, ", 200) + "n) AS x"
	for _, form := range []string{"SELECT DISTINCT ON (KEYS) " + output + " FROM d", "SELECT " + output + " FROM d GROUP BY KEYS"} {
		allocations := func(repeats int) float64 {
			text := strings.Replace(form, "KEYS", strings.Repeat("x, ", repeats)+"x", 1)
			return testing.AllocsPerRun(1, func() {
				if !FindGroupingKeys(text).Has(0, 1, "x") {
					t.Error("x is not a key")
				}
			})
		}
		if once, often := allocations(0), allocations(200); often > 10*once {
			t.Errorf("%.20s takes %v allocations with one key, and %v if it is repeated", form, once, often)
		}
	}
}

// SG2. A dataset's fields are keys under SELECT DISTINCT, whether a subquery names them or has a *.
func TestGroupingKeysOfDistinctOverNamedFields(t *testing.T) {
	const latest, counts = "(SELECT DISTINCT ON (id) id, status FROM d ORDER BY id, time DESC)", "(SELECT k, count(*) n FROM d GROUP BY 1)"
	checkGroupingKeys(t, map[string]string{
		"SELECT DISTINCT status FROM " + latest + " x":                                                 "+status",
		"WITH x (a, b) AS " + latest + " SELECT DISTINCT * FROM (SELECT b FROM x) y, " + counts + " c": "+b +k n",
		"SELECT DISTINCT status, n FROM (SELECT k, status FROM d) y JOIN " + counts + " c USING (k)":   "+status n",
		"SELECT DISTINCT status, n FROM d JOIN e USING (status) JOIN " + counts + " c USING (k)":       "+status n",
		"SELECT DISTINCT status FROM (" + latest + " UNION ALL " + latest + ") x":                      "+status",
		"SELECT DISTINCT http.status FROM (SELECT DISTINCT ON (id) id, http.status FROM http) x":       "+http.status",
		"SELECT id, status FROM " + latest + " x":                                                      "+id status",
		"SELECT DISTINCT k, n FROM (SELECT k, n FROM e JOIN " + counts + " c USING (k)) x":             "+k n",
		"SELECT DISTINCT k, n FROM (SELECT k, n FROM e UNION ALL " + counts + ") x":                    "+k n",
		"SELECT DISTINCT k, n FROM " + counts + " c JOIN e USING (k, n)":                               "+k n",
	})
}

// NM5. These keys were missed for as long as they were looked for with a scope of their own.
func TestGroupingKeysGoByTheNamesThatTheAnswerDoes(t *testing.T) {
	const x = "(SELECT k, count(*) n FROM d GROUP BY 1)"
	checkGroupingKeys(t, map[string]string{
		"SELECT unnest.unnest, count(*) n FROM d, unnest(codes) GROUP BY unnest":          "+unnest n",
		"SELECT DISTINCT unnest.* FROM d, unnest(codes)":                                  "+unnest",
		"SELECT l.k, l.n FROM " + x + " a, LATERAL (SELECT a.k, a.n) l":                   "+k n",
		"SELECT pg_catalog.pg_class.relnatts, count(*) n FROM pg_class GROUP BY relnatts": "+relnatts n",
		`SELECT "*", count(*) n FROM d GROUP BY 1`:                                        "+* n",
	})
}
