package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// portals sends what pgx never does, but JDBC and node-postgres do.
func (f fixture) portals(t *testing.T) {
	wire := f.connect(t, "?client_min_messages=warning").PgConn().Frontend()
	exchange := func(want string, messages ...pgproto3.FrontendMessage) {
		t.Helper()
		for _, m := range append(messages, &pgproto3.Sync{}) {
			wire.Send(m)
		}
		var got []string
		for err := wire.Flush(); ; {
			var reply pgproto3.BackendMessage
			if err == nil {
				reply, err = wire.Receive()
			}
			switch m := reply.(type) {
			case nil:
				t.Fatal(err)
			case *pgproto3.ReadyForQuery:
				if text := strings.Join(got, " "); !strings.HasSuffix(text, want) {
					t.Errorf("got %.300s, want %s", text, want)
				}
				return
			case *pgproto3.DataRow:
				got = append(got, string(m.Values[0]))
			case *pgproto3.ErrorResponse:
				got = append(got, m.Code)
			default:
				got = append(got, strings.TrimPrefix(fmt.Sprintf("%T", m), "*pgproto3."))
			}
		}
	}
	bind := &pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{[]byte("200")}}
	exchange("ParseComplete BindComplete RowDescription 200 503 PortalSuspended 200 CommandComplete",
		&pgproto3.Parse{Name: "s", Query: "SELECT status FROM requests WHERE status >= $1 ORDER BY time"}, bind,
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{MaxRows: 2}, &pgproto3.Execute{MaxRows: 2})
	exchange("34000", &pgproto3.Execute{}, bind, &pgproto3.Execute{})
	exchange("08P01", &pgproto3.Bind{PreparedStatement: "s"})
	exchange("ParseComplete 22023", &pgproto3.Parse{Query: "SELECT $1::numeric"}, &pgproto3.Bind{Parameters: [][]byte{[]byte("NaN")}})
	exchange("22023", &pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{{1, 2, 3}}, ParameterFormatCodes: []int16{1}})
	exchange("08P01", &pgproto3.Bind{PreparedStatement: "s", Parameters: bind.Parameters, ResultFormatCodes: []int16{0, 0}}, &pgproto3.Execute{})
	exchange("NoData EmptyQueryResponse", &pgproto3.Parse{Query: "-- ping"}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{})

	var hoard []pgproto3.FrontendMessage
	for i := range 40 {
		hoard = append(hoard, &pgproto3.Parse{Name: fmt.Sprint(i, strings.Repeat("n", 1900<<10)), Query: "SELECT 1"})
	}
	exchange("ParseComplete 54000", hoard...)
	exchange("BindComplete CommandComplete ParseComplete", &pgproto3.Parse{Query: "DEALLOCATE ALL"}, &pgproto3.Bind{}, &pgproto3.Execute{}, hoard[39])
}
