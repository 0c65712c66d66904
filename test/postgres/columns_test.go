package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// wantCell checks the type and the text of a result's first value.
func wantCell(t *testing.T, r *pgconn.Result, oid uint32, text string) {
	t.Helper()
	if r.Err != nil || r.FieldDescriptions[0].DataTypeOID != oid || string(r.Rows[0][0]) != text {
		t.Errorf("got %s as %v (%v), want %s as %d", r.Rows, r.FieldDescriptions, r.Err, text, oid)
	}
}

func (c *conn) inText(sql string) *pgconn.Result {
	return c.PgConn().ExecParams(c.t.Context(), sql, nil, nil, nil, nil).Read()
}

func (f fixture) typedArraysAndIntervals(t *testing.T) {
	c := f.connect(t, "")
	for _, from := range []string{"requests", "(SELECT * FROM requests LIMIT 9) r"} {
		list := func(field string) *pgconn.Result {
			return c.inText(fmt.Sprintf("SELECT array_agg(%s ORDER BY time) FROM %s WHERE service = 'cart'", field, from))
		}
		wantCell(t, list("time"), pgtype.TimestamptzArrayOID, `{"2026-01-01 00:00:10.123456+00","2026-01-01 00:04:00+00"}`)
		wantCell(t, list("status"), pgtype.NumericArrayOID, "{200,503}")
		wantCell(t, list("ms::numeric(10,2)"), pgtype.NumericArrayOID, "{0.10,0.00}")
		wantCell(t, list("ok"), pgtype.BoolArrayOID, "{t,f}")
		wantCell(t, list("code"), pgtype.TextArrayOID, "{200,200}")
	}
	wantCell(t, c.inText("SELECT age(timestamptz '2027-02-03Z', timestamptz '2025-01-01Z')"), pgtype.IntervalOID, "2 years 1 mon 2 days")
	wantCell(t, c.inText("SELECT min(time) - max(time) FROM requests"), pgtype.IntervalOID, "-00:05:49.876544") // between the times as shown
	wantCell(t, c.inText("SELECT timestamptz '2026-01-01 00:00:10.123456789Z' - timestamptz '2026-01-01 00:06:00Z'"), pgtype.IntervalOID, "-00:05:49.876543")

	f.send(t, "flags", `{"time":1,"on":true}`)
	const flags = `SELECT array_agg("on" ORDER BY time) FROM flags`
	c.want("[true]", flags)
	f.send(t, "flags", `{"time":2,"on":"maybe"}`)
	c.want("0A000", flags)
	c.want("[true maybe]", flags)
}

// pgx and asyncpg ask for a statement's columns before they run it.
func (f fixture) arraysToldAhead(t *testing.T) {
	f.send(t, "parts", `{"k":"a","n":1,"m":2.5,"ok":true,"sizes":[1,2.5,3],"flags":[true],"tags":["7"]}`)
	c := f.connect(t, "")
	wantType := func(t *testing.T, query string, oid uint32) {
		t.Helper()
		if d, err := c.PgConn().Prepare(t.Context(), "", query, nil); err != nil || d.Fields[0].DataTypeOID != oid {
			t.Errorf("%s: got %v (%v), want the type %d", query, d, err, oid)
		}
	}
	check := func(query string, oid uint32, want string) {
		t.Helper()
		wantType(t, query, oid)
		c.want(want, query)
	}
	numbers := func(query, want string) {
		t.Helper()
		wantType(t, query, pgtype.NumericArrayOID)
		var got []float64
		err := c.QueryRow(t.Context(), query).Scan(&got)
		if err != nil || fmt.Sprint(got) != want {
			t.Errorf("%s: got %v (%v), want %s", query, got, err, want)
		}
	}
	for _, from := range []string{" FROM parts", " FROM (SELECT * FROM parts LIMIT 9) p", " FROM parts JOIN (SELECT k FROM parts) o USING (k)"} {
		for array, want := range map[string]string{
			"array_agg(n)": "[1]", "array_agg(DISTINCT m)": "[2.5]", "ARRAY[n, m]": "[1 2.5]", "ARRAY[n, 7, m::float8, m::numeric]": "[1 7 2.5 2.5]",
			"ARRAY[min(n), max(m)]": "[1 2.5]", "(array_agg(n ORDER BY time))[1:3]": "[1]", "array_remove(array_agg(n), NULL)": "[1]",
			"coalesce(array_agg(n), '{}')": "[1]", "array_agg(n) || array_agg(m)": "[1 2.5]", "array_append(array_agg(n), 4)": "[1 4]",
			"array_replace(ARRAY[n], 1, 3)": "[3]", "CASE WHEN ok THEN ARRAY[n] END": "[1]", "array_agg(n) OVER ()": "[1]",
			"percentile_disc(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY m)": "[2.5 2.5]", "max_by(ARRAY[n], time)": "[1]", "max(ARRAY[n])": "[1]",
			"nullif(ARRAY[n], ARRAY[m])": "[1]", "first_value(ARRAY[n]) OVER ()": "[1]",
		} {
			numbers("SELECT "+array+from, want)
		}
		numbers("SELECT ARRAY[n]"+from+" GROUP BY 1", "[1]")
		numbers("SELECT ARRAY(SELECT n"+from+")", "[1]")
		numbers("SELECT (SELECT array_agg(n)"+from+")", "[1]")
		numbers("WITH w AS (SELECT array_agg(n) a"+from+") SELECT a FROM w UNION SELECT a FROM w", "[1]")
		check("SELECT ARRAY[ok]"+from, pgtype.BoolArrayOID, "[true]")
		check("SELECT ARRAY[n, k]"+from, pgtype.TextArrayOID, "[1 a]")
		check("SELECT ARRAY[n, m::text]"+from, pgtype.TextArrayOID, "[1 2.5]")

		numbers("SELECT sizes[1:2]"+from, "[1 2.5]")
		check("SELECT flags[1:2]"+from, pgtype.BoolArrayOID, "[true]")
		check("SELECT tags[1:2]"+from, pgtype.TextArrayOID, "[7]")
		for array, refused := range map[string]bool{"sizes[1:2]": true, "sizes[1:2]::numeric[]": false, "sizes[1:2]::text[]": false, "tags[1:2]": false} {
			err := c.QueryRow(t.Context(), "SELECT "+array+from+" WHERE k = $1", "a").Scan(new(any))
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), "cast it") {
				t.Errorf("%s%s with a parameter: %v", array, from, err)
			}
		}
	}
}

// SHP9.
func (f fixture) typesToldAhead(t *testing.T) {
	f.send(t, "calls_told", `{"n":200,"ok":false,"code":"200","tags":["a","b"],"sizes":[1,2],"doc":{"k":1}}`)
	c := f.connect(t, "")
	for query, oid := range map[string]uint32{
		"SELECT ok FROM calls_told UNION ALL SELECT NULL":                                               pgtype.BoolOID,
		"SELECT NULL UNION ALL SELECT NULL UNION ALL SELECT n FROM calls_told":                          pgtype.NumericOID,
		"SELECT n, count(*) FROM calls_told GROUP BY 1 UNION ALL SELECT NULL, count(*) FROM calls_told": pgtype.NumericOID,
		"SELECT n FROM calls_told UNION ALL SELECT NULL UNION ALL SELECT code FROM calls_told":          pgtype.TextOID,
		"SELECT unnest(a) FROM (SELECT array_agg(n) AS a FROM calls_told) x":                            pgtype.NumericOID,
		"SELECT a[1] FROM (SELECT array_agg(ok) AS a FROM calls_told) x":                                pgtype.BoolOID,
		"SELECT max(u) FROM calls_told, unnest(ARRAY[n, 7]) u":                                          pgtype.NumericOID,
		"SELECT unnest(sizes) FROM calls_told":                                                          pgtype.NumericOID,
		"SELECT max(sizes[1]) FROM calls_told":                                                          pgtype.NumericOID,
		"SELECT unnest(tags) FROM calls_told":                                                           pgtype.TextOID,
		"SELECT (ARRAY[n, 7])[1] FROM calls_told":                                                       pgtype.NumericOID,
	} {
		if d, err := c.PgConn().Prepare(t.Context(), "", query, nil); err != nil || d.Fields[0].DataTypeOID != oid {
			t.Errorf("%s: got %v (%v), want the type %d", query, d, err, oid)
		} else if err := c.QueryRow(t.Context(), query).Scan(make([]any, len(d.Fields))...); err != nil {
			t.Errorf("%s: %v", query, err)
		}
	}
	for element, refused := range map[string]bool{"sizes[1]": true, "unnest(sizes)": true, "sizes[9]": false, "unnest(sizes)::int": false, "unnest(tags)": false} {
		err := c.QueryRow(t.Context(), "SELECT "+element+" FROM calls_told WHERE n = $1", 200).Scan(new(any))
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "cast it") {
			t.Errorf("%s with a parameter: %v", element, err)
		}
	}
	for _, p := range []struct {
		where     string
		oid       uint32
		hit, miss any
	}{
		{"tags && $1", pgtype.TextArrayOID, []string{"a", `"z`}, []string{}},
		{"tags @> $1", pgtype.TextArrayOID, []string{"a"}, []string{"a", "z"}},
		{"tags @> $1", pgtype.TextArrayOID, `["a"]`, `{"a":1}`},
		{"$1 <@ sizes", pgtype.TextArrayOID, []string{"2"}, []string{"3"}},
		{"sizes::int[] @> $1", pgtype.NumericArrayOID, []int{2}, []int{3}},
		{"ARRAY[n] && $1", pgtype.NumericArrayOID, []int{200}, []int{3}},
		{"doc ?| $1", pgtype.TextArrayOID, []string{"k"}, []string{"z"}},
		{"doc #>> $1 = '1'", pgtype.TextArrayOID, []string{"k"}, []string{"z"}},
		{"doc @> $1", 2275, `{"k":1}`, `{"k":2}`}, // cstring
		{"doc::jsonb @> $1", pgtype.JSONBOID, map[string]int{"k": 1}, map[string]int{"k": 2}},
		{"to_jsonb(code) = $1::jsonb", pgtype.JSONBOID, `"200"`, `200`},
		{"to_jsonb(code) = $1", pgtype.JSONBOID, `"200"`, `200`},
	} {
		for _, query := range []string{"SELECT count(*) FROM calls_told WHERE " + p.where, "SELECT (SELECT count(*) FROM calls_told WHERE " + p.where + ")"} {
			if d, err := c.PgConn().Prepare(t.Context(), "", query, nil); err != nil || d.ParamOIDs[0] != p.oid {
				t.Errorf("%s: got %v (%v), want the type %d", query, d, err, p.oid)
			}
			for want, param := range []any{p.miss, p.hit} {
				var got int
				if err := c.QueryRow(t.Context(), query, param).Scan(&got); err != nil || got != want {
					t.Errorf("%s with %v: got %d (%v), want %d", query, param, got, err, want)
				}
			}
		}
	}
}

// ARR1.
func (f fixture) elementsPassedOn(t *testing.T) {
	f.send(t, "passed_on", `{"n":1,"a":[1]}`)
	c := f.connect(t, "")
	for item, oid := range map[string]uint32{
		"coalesce(a[3], a[1])": pgtype.NumericOID, "coalesce(a[3], 0)": pgtype.NumericOID, "nullif(a[1], 5)": pgtype.NumericOID,
		"greatest(a[1], a[2])": pgtype.NumericOID, "CASE WHEN a[1] > 0 THEN a[1] END": pgtype.NumericOID, "max_by(a[1], a[1])": pgtype.NumericOID,
		"(ARRAY[a[1]])[1]": pgtype.NumericOID, "(array_agg(a[1]))[1]": pgtype.NumericOID, "coalesce(a[3], 'x')": pgtype.TextOID,
		"array_agg(a[1])": pgtype.NumericArrayOID, "ARRAY[coalesce(a[3], a[1])]": pgtype.NumericArrayOID, "ARRAY(SELECT unnest(a))": pgtype.NumericArrayOID,
	} {
		for _, from := range []string{"passed_on", "(SELECT a FROM passed_on LIMIT 9) x", "(SELECT array_agg(n) a FROM passed_on WHERE n = $1) x"} {
			query := "SELECT " + item + " FROM " + from
			if strings.Contains(from, "array_agg") { // A quoted literal takes the type of a field.
				query = strings.Replace(query, ", 0)", ", '0')", 1)
			}
			if d, err := c.PgConn().Prepare(t.Context(), "", query, nil); err != nil || d.Fields[0].DataTypeOID != oid {
				t.Errorf("%s: got %v (%v), want the type %d", query, d, err, oid)
			} else if err := c.QueryRow(t.Context(), query, []any{1}[:len(d.ParamOIDs)]...).Scan(new(any)); err != nil {
				t.Errorf("%s: %v", query, err)
			}
		}
	}
}

// libpq asks for the columns of each run of a statement, and never for the statement's.
func (f fixture) portalsOwnColumns(t *testing.T) {
	f.send(t, "statuses", `{"service":"cart","status":200}`+"\n"+`{"service":"mail","status":"sent"}`)
	c := f.connect(t, "").PgConn()
	first := c.ExecParams(t.Context(), "SELECT status FROM statuses WHERE service = $1", [][]byte{[]byte("cart")}, nil, nil, nil)
	wantCell(t, first.Read(), pgtype.NumericOID, "200")
	wantCell(t, c.ExecPrepared(t.Context(), "", [][]byte{[]byte("mail")}, nil, nil).Read(), pgtype.TextOID, "sent")
}

func (f fixture) largeFloats(t *testing.T) {
	f.send(t, "masses", `{"x":4.065e25}`)
	c := f.connect(t, "")
	c.want("1", "SELECT count(*) FROM masses WHERE x = "+c.ask("SELECT max(x) FROM masses"))
}
