package postgres

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// U2.
func (f fixture) timesReadBack(t *testing.T) {
	f.send(t, "polled", `{"time": "2027-01-05T20:00:00.123456789Z", "n": 1}`+"\n"+`{"time": "2027-01-05T20:00:00.123455Z", "n": 0}`)
	c := f.connect(t, "")
	var last time.Time
	if err := c.QueryRow(t.Context(), "SELECT max(time) FROM polled").Scan(&last); err != nil {
		t.Fatal(err)
	}
	for condition, want := range map[string]string{
		"time = $1": "1", "time > $1": "0", "$1 < time": "0", "time >= $1": "1", "time <= $1": "2", "time < $1": "1", "time <> $1": "1",
		"time BETWEEN $1 AND $1": "1", "time IN ($1, '2000-01-01')": "1", "time IS DISTINCT FROM $1": "1", "(time, n) > ($1, 1)": "0",
		"time + interval '1 hour' = $1::timestamptz + interval '1 hour'": "1",
	} {
		c.want(want, "SELECT count(*) FROM polled WHERE "+condition, last)
		c.want(want, "SELECT count(*) FROM (SELECT * FROM polled LIMIT 9) t WHERE "+condition, last)
	}
	c.want("1", "SELECT count(*) FROM polled WHERE time = ANY($1)", []time.Time{last})
	c.want("1", "SELECT count(*) FROM polled JOIN unnest($1::timestamptz[]) seen ON time = seen", []time.Time{last})
	c.want("1", "SELECT count(*) FROM polled JOIN (VALUES ($1::timestamptz)) v (seen) ON time = seen", last)
	for range 4 { // The later runs use a kept plan.
		c.want("0", "SELECT count(*) FROM polled WHERE time > '2027-01-05T20:00:00.123456Z'")
		c.want("1", "SELECT count(*) FROM polled WHERE time > '2027-01-05T20:00:00.123456001Z'")
	}
	c.want("1", "SELECT count(*) FROM polled WHERE time = (SELECT max(time) FROM polled)")
}

func (f fixture) parameterTypes(t *testing.T) {
	f.send(t, "typed", `{"time": "2027-01-05T20:00:00Z", "n": 480, "a": [1, 2], "id": "`+lowerUUID+`"}`)
	c := f.connect(t, "")
	for selected, want := range map[string]uint32{
		"$1::time": pgtype.TimeOID, "time::time > $1": pgtype.TimeOID, "time::time = ANY($1)": pgtype.TimeArrayOID, "time::time + $1": pgtype.IntervalOID,
		"$1 - time": pgtype.TimestamptzOID, "(time, time) OVERLAPS ($1, time)": pgtype.TimestamptzOID, "id::uuid = $1": pgtype.UUIDOID,
		"$1::uuid[]": pgtype.UUIDArrayOID, "a[$1]": pgtype.NumericOID, "'{}'::jsonb - $1": pgtype.TextOID, "jsonb_set('{}', $1, '1')": pgtype.TextArrayOID,
	} {
		described, err := c.PgConn().Prepare(t.Context(), "", "SELECT "+selected+" FROM typed", nil)
		if err != nil || described.ParamOIDs[0] != want {
			t.Errorf("%s is described as %+v (%v), want the type %d", selected, described, err, want)
		}
	}
	c.want("2027-01-05T15:00:00Z", "SELECT time_bucket('1 day', time, $1) FROM typed", "Asia/Tokyo")
	// U4.
	for _, selected := range []string{"array_append(ARRAY[n], '7')", "'{7}' || ARRAY[n]", "array_append(a, '7')", "array_replace(a, 1, '7')"} {
		described, err := c.PgConn().Prepare(t.Context(), "", "SELECT "+selected+" FROM typed", nil)
		if err != nil || described.Fields[0].DataTypeOID != pgtype.NumericArrayOID {
			t.Errorf("%s is described as %+v (%v)", selected, described, err)
		}
	}
}

// These are what Postgrex, Npgsql and JDBC read before their first query.
func (f fixture) driversCatalog(t *testing.T) {
	c := f.connect(t, "")
	c.want("numeric_send numeric_recv numeric_out numeric_in 0 0 []", `SELECT t.typsend, t.typreceive, t.typoutput, t.typinput, coalesce(d.typelem, t.typelem),
		coalesce(r.rngsubtype, 0), ARRAY(SELECT a.atttypid FROM pg_attribute a WHERE a.attrelid = t.typrelid AND a.attnum > 0 ORDER BY a.attnum)
		FROM pg_type t LEFT JOIN pg_type d ON t.typbasetype = d.oid LEFT JOIN pg_range r ON r.rngtypid = t.oid OR r.rngmultitypid = t.oid
		WHERE t.typname = 'numeric'`)
	c.want("0", "SELECT count(*) FROM pg_type t LEFT JOIN pg_proc p ON p.oid = t.typsend WHERE proname IS DISTINCT FROM t.typsend")
	c.want("2460 true", "SELECT typreceive::oid, typsend <> 0 FROM pg_type WHERE oid = 1700")
	c.want("_int8", "SELECT typname FROM pg_type WHERE typinput = 'pg_catalog.array_in'::regproc AND typelem = 20")
	c.want("UTF8", "SELECT character_set_name FROM information_schema.character_sets")
	c.want("SELECT", "SELECT privilege_type FROM information_schema.column_privileges WHERE table_name = 'requests' AND column_name = 'time'")
	c.want("0", "SELECT count(*) FROM information_schema.domains")
}
