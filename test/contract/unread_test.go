package contract

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/lanternwatch/shardlog/test/harness"
)

// Otherwise a tenant could fill a node with answers, by asking and not reading.
func TestUnreadAnswersHoldUpOnlyTheirTenantsLargeOnes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--query", "1", "--memory", "512MiB")
	node := c.Role("query")[0]
	me, other := newTenant(t, c, "me"), newTenant(t, c, "other")
	me.send("d", numbered(0, 2000)).ok()
	other.send("d", numbered(0, 2000)).ok()
	me, other = me.at(node), other.at(node)
	large := fmt.Sprintf("SELECT n, '%s' FROM d", strings.Repeat("x", 12_000)) // more than sockets hold

	wantHeldUp := func() {
		t.Helper()
		if r := me.call("POST", "/v1/query", fmt.Sprintf(`{"sql": %q, "timeout": "2s"}`, large)); r.status != 504 {
			t.Fatalf("a second large answer got %d while the first was unread", r.status)
		}
		me.wantRows(totalsSQL, totals(2000))
		other.query(large).ok()
	}

	req, _ := http.NewRequest("POST", node.HTTP+"/v1/query", strings.NewReader(fmt.Sprintf(`{"sql": %q}`, large)))
	req.Header.Set("Authorization", "Bearer "+me.token)
	unread, err := http.DefaultClient.Do(req)
	if err != nil || unread.StatusCode != 200 {
		t.Fatal(unread, err)
	}
	wantHeldUp()
	unread.Body.Close()

	db, err := pgx.Connect(t.Context(), "postgres://me:"+me.token+"@"+node.Postgres+"?sslmode=disable")
	if err != nil {
		t.Fatal(err)
	}
	// Left alone, the kernel grows this buffer as answers are read, until a whole one fits unread.
	if err := db.PgConn().Conn().(*net.TCPConn).SetReadBuffer(256 << 10); err != nil {
		t.Fatal(err)
	}
	if _, err := db.Exec(t.Context(), large+";"+large, pgx.QueryExecModeSimpleProtocol); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if _, err := db.Exec(t.Context(), large+" WHERE n >= $1", 0); err != nil {
			t.Fatal(err)
		}
	}
	if rows, err := db.Query(t.Context(), large); err != nil || !rows.Next() {
		t.Fatal(err, rows.Err())
	}
	wantHeldUp()
	db.PgConn().Conn().Close()
	me.query(large).ok()
}
