package postgres

import (
	"fmt"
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
	wantCell(t, c.inText("SELECT min(time) - max(time) FROM requests"), pgtype.IntervalOID, "-00:05:49.876543")

	f.send(t, "flags", `{"time":1,"on":true}`)
	const flags = `SELECT array_agg("on" ORDER BY time) FROM flags`
	c.want("[true]", flags)
	f.send(t, "flags", `{"time":2,"on":"maybe"}`)
	c.want("0A000", flags)
	c.want("[true maybe]", flags)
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
