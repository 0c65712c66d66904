package pgwire

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
)

// wide is a dataset of many fields, and of one event that has the same value in all.
type wide struct {
	empty
	value value.Value
}

const wideFields = 1000

func (w wide) Query(_ context.Context, _ query.Tenant, r query.Request) (*query.Answer, error) {
	answer := &query.Answer{Now: time.Unix(0, 0), Columns: slices.Repeat([]query.Column{{Name: strings.Repeat("f", 200), Type: "string"}}, wideFields)}
	if !strings.Contains(r.SQL, "LIMIT 0") {
		answer.Rows = [][]value.Value{slices.Repeat([]value.Value{w.value}, wideFields)}
	}
	return answer, nil
}

func (wide) Describe(context.Context, query.Tenant, string) (*query.Description, error) {
	return &query.Description{Fields: slices.Repeat([]query.Field{{Name: "f"}}, wideFields)}, nil
}

func wideServer(v value.Value) *Server {
	srv := newServer(nil)
	srv.cfg.Reads, srv.cfg.HeldBytes = wide{value: v}, 4<<20
	return srv
}

func TestWhatASessionHoldsIsCounted(t *testing.T) {
	for name, c := range map[string]struct {
		value  value.Value
		script string
	}{
		"a long row":          {value.String(strings.Repeat("x", 10_000)), "SELECT * FROM d"},
		"a long line of COPY": {value.Null, "COPY (SELECT * FROM d) TO STDOUT (NULL '" + strings.Repeat("x", 8000) + "')"},
		"cursors' columns":    {value.Null, numbered("DECLARE c%d CURSOR WITH HOLD FOR SELECT * FROM d LIMIT 0;", 100)},
	} {
		t.Run(name, func(t *testing.T) {
			_, connect := listen(t, wideServer(c.value))
			conn, err := connect("a", "disable")
			if err != nil {
				t.Fatal(err)
			}
			wantState(t, conn.Exec(t.Context(), c.script).Close(), limitExceeded)
		})
	}
}

func numbered(format string, n int) (text string) {
	for i := range n {
		text += fmt.Sprintf(format, i)
	}
	return text
}

func TestManyStarsAreNotDescribed(t *testing.T) {
	_, connect := listen(t, wideServer(value.Null))
	conn, err := connect("a", "disable")
	if err != nil {
		t.Fatal(err)
	}
	_, err = conn.Prepare(t.Context(), "", "SELECT *"+strings.Repeat(", *", 100)+" FROM d", nil)
	wantState(t, err, syntaxError)
}

func TestIdleSessionsKeepNoLongMessages(t *testing.T) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // for what is pooled
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	const sessions = 20
	_, connect := listen(t, newServer(nil))
	before := live()
	for range sessions {
		conn, err := connect("a", "disable")
		if err != nil {
			t.Fatal(err)
		}
		script := "SET a.b = 'c'; DECLARE c CURSOR WITH HOLD FOR SELECT 1; --" + strings.Repeat("x", 1_000_000)
		if err := conn.Exec(t.Context(), script).Close(); err != nil {
			t.Fatal(err)
		}
	}
	if held := live() - before; held > sessions<<20/2 {
		t.Errorf("%d idle sessions hold %d MiB", sessions, held>>20)
	}
}
