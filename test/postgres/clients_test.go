package postgres

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func (f fixture) arrays(t *testing.T) {
	for _, options := range []string{"", "?default_query_exec_mode=exec", "?default_query_exec_mode=simple_protocol"} {
		c := f.connect(t, options)
		c.want("1", "SELECT count(*) FROM requests WHERE status = ANY($1)", []int{503, 404})
		c.want("2", "SELECT count(*) FROM requests WHERE service <> ALL($1)", []string{"200", `a "b", \c`})
		c.want("0", "SELECT count(*) FROM requests WHERE service = ANY($1)", []string{})
		c.want("1", "SELECT count(*) FROM requests WHERE code = ANY($1::text[])", []string{"200"})
		c.want(`a "b"|<nil>`, "SELECT * FROM unnest($1::text[])", []*string{new(`a "b"`), nil})
		c.want("200 1|cart 1", "WITH r AS (SELECT * FROM requests WHERE status = ANY($1)) SELECT service, count(*) FROM r GROUP BY 1 ORDER BY 1 LIMIT $2", []int{200}, 5)
		c.want("[cart cart 200] 2026-01-01T00:00:00Z map[a:1]", `SELECT array_agg(service ORDER BY time), min(time)::date, '{"a":1}'::jsonb FROM requests`)
	}
}

func (f fixture) cursors(t *testing.T) {
	c := f.connect(t, "?default_query_exec_mode=simple_protocol")
	c.want("", "BEGIN")
	c.want("", "DECLARE five SCROLL CURSOR FOR SELECT generate_series(1, 5)")
	c.want("", "DECLARE kept CURSOR WITH HOLD FOR SELECT status FROM requests ORDER BY time")
	for _, step := range [][2]string{
		{"2", "1|2"}, {"NEXT", "3"}, {"0", "3"}, {"PRIOR", "2"}, {"ALL", "3|4|5"}, {"NEXT", ""}, {"BACKWARD 2", "5|4"},
		{"FIRST", "1"}, {"BACKWARD ALL", ""}, {"RELATIVE 2", "2"}, {"LAST", "5"}, {"ABSOLUTE -2", "4"}, {"ABSOLUTE 9", ""}, {"BACKWARD ALL", "5|4|3|2|1"}, {"PRIOR", ""},
	} {
		c.want(step[1], "FETCH "+step[0]+" FROM five")
	}
	c.want("", "SAVEPOINT s")
	c.want("42P03", "DECLARE five CURSOR FOR SELECT 1")
	c.want("", "ROLLBACK TO s")
	c.want("", "MOVE kept")
	c.want("", "COMMIT")
	c.want("34000", "FETCH five")
	c.want("503|200", "FETCH ALL kept")
	c.want("", "CLOSE ALL")
	c.want("34000", "FETCH kept")
}

func expectOutput(t *testing.T, cmd *exec.Cmd, wants ...string) {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, want := range wants {
		if !strings.Contains(string(out), want) {
			t.Errorf("want %q in\n%s", want, out)
		}
	}
}

func (f fixture) psqlCommands(t *testing.T) {
	if _, err := exec.LookPath("psql"); err != nil {
		t.Skip("psql is not installed")
	}
	for command, want := range map[string]string{
		`\d`:                   "public|requests|table|acme\n",
		`\dt+ req*`:            "public|requests|table|acme|permanent|heap|",
		`\d requests`:          "time|timestamp with time zone||not null|\nbig|numeric|||\ncode|text|||\n",
		`\d+ public.requests`:  "userId|text||||extended|||\n",
		`\l`:                   "acme|acme|UTF8|",
		`\l+`:                  "pg_default",
		`\dn+`:                 "public|acme|",
		`\du`:                  "acme|",
		`\dp requests`:         "public|requests|table|",
		`\di \dv \ds \df \dx`:  "",
		`SELECT current_user;`: "acme\n",
		`EXPLAIN ANALYZE SELECT count(*) FROM requests;`:                                                            "Shards: 1",
		`\copy requests (status, ok) TO stdout`:                                                                     "200\t\\N\n",
		`\copy (SELECT "userId", 'a,"b"' AS q, ok FROM requests ORDER BY time) TO stdout WITH (FORMAT csv, HEADER)`: "userId,q,ok\n\"\",\"a,\"\"b\"\"\",t\n,\"a,\"\"b\"\"\",f\n",
		`\copy (SELECT E'a\tb\\', 1) TO stdout DELIMITER '|'`:                                                       "a\\tb\\\\|1\n",
		"\\set FETCH_COUNT 2\nSELECT status FROM requests ORDER BY time;":                                           "200\n503\n200\n",
	} {
		t.Run(command, func(t *testing.T) {
			cmd := exec.Command("psql", "-XAt", "-v", "ON_ERROR_STOP=1", f.url("acme", f.token))
			cmd.Stdin = strings.NewReader(command + "\n")
			expectOutput(t, cmd, want)
		})
	}
}

func (f fixture) python(t *testing.T) {
	const python = "/usr/bin/python3" // which has Debian's packages
	for _, client := range []string{"sqlalchemy", "psycopg2", "psycopg", "asyncpg"} {
		t.Run(client, func(t *testing.T) {
			if exec.Command(python, "-c", "import "+client).Run() != nil {
				t.Skipf("python3-%s is not installed", client)
			}
			expectOutput(t, exec.Command(python, "testdata/clients.py", client, f.url("acme", f.token)))
		})
	}
}

func (f fixture) jdbc(t *testing.T) {
	const driver = "/usr/share/java/postgresql.jar"
	if _, err := os.Stat(driver); err != nil {
		t.Skip("libpostgresql-jdbc-java is not installed")
	}
	if _, err := exec.LookPath("javac"); err != nil {
		t.Skip("default-jdk-headless is not installed")
	}
	url := "jdbc:postgresql://" + f.Role("query")[0].Postgres + "/shardlog"
	expectOutput(t, exec.Command("java", "-cp", driver, "testdata/Metadata.java", url, "acme", f.token),
		"schemas [information_schema, pg_catalog, public]", "tables [requests, TABLE]",
		"columns [ms, numeric, 4, service, text, 6, status, numeric, 7, userId, text, 8]", "timestamptz",
		"keys []", "references []", "indexes []", "functions []", "schema public", "run 6 [200, 1, 503, 2, 200, 3]", "result numeric int8")
}
