package contract

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// shipTimed sends the documents from one number up to another, with ids and times, and wants each to succeed.
func (c caller) shipTimed(from, to int) {
	var body []byte
	for n := from; n < to; n++ {
		body = fmt.Appendf(body, `{"create": {"_id": "%d"}}`+"\n"+`{"time": %d, "n": %[1]d}`+"\n", n, 1_600_000_000+n)
	}
	harness.Eventually(c.t, "the documents are taken", func() error {
		reply := c.call("POST", "/events/_bulk", string(body), "Content-Type", "application/json")
		if reply.status != 200 || bytes.Contains(reply.body, []byte(`"errors":true`)) {
			return fmt.Errorf("%d %.300s", reply.status, reply.body)
		}
		return nil
	})
}

func TestMarksAreHiddenAndOutlastCompactionAndARestore(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--query", "1", "--shards", "4", "--no-restart", "--hurry")
	me := newTenant(t, c, "acme")
	me.as(c.AdminToken).call("PUT", "/v1/tenants/acme", `{"field_names": 1}`).ok()
	api := c.Client(me.token)
	me.shipTimed(0, 1)
	began := time.Now()
	start, err := api.Tail(t.Context(), "events", client.Tail{})
	if err != nil {
		t.Fatal(err)
	}
	for from := 1; from < 101; from += 5 {
		me.shipTimed(from, from+5)
	}
	harness.Eventually(t, "blocks are merged", func() error {
		if c.Metric("shardlog_compactions_total", `outcome="committed"`) == 0 {
			return errors.New("not yet")
		}
		return nil
	})

	me.wantRows("SELECT * FROM events WHERE n = 0", `[["2020-09-13T12:26:40Z",0]]`)
	for _, digit := range "0123456789abcdef" { // Each mark is stored as a string that begins with one of these.
		me.wantRows(fmt.Sprintf("SELECT count(*) FROM events WHERE search('%c*')", digit), "[[0]]")
	}
	if d, err := api.Describe(t.Context(), "events"); err != nil || len(d.Fields) > 2 {
		t.Errorf("the fields are %v: %v", d.Fields, err)
	}
	var tailed map[string]any
	page, err := api.Tail(t.Context(), "events", client.Tail{Cursor: start.Cursor})
	// With --hurry a tail's events are kept for 12 s. A later one is told what it has missed, and begins again.
	if err == nil && len(page.Events) == 0 && page.Missed == 100 && time.Since(began) > 12*time.Second {
		me.shipTimed(101, 102)
		page, err = api.Tail(t.Context(), "events", client.Tail{Cursor: page.Cursor})
	}
	if err != nil || len(page.Events) == 0 || json.Unmarshal(page.Events[0], &tailed) != nil || len(tailed) != 2 {
		t.Errorf("the tail begins with %v, and missed %d: %v", tailed, page.Missed, err)
	}
	var file bytes.Buffer
	_, err = api.Export(t.Context(), "events", "", func() (io.Writer, error) { file.Reset(); return &file, nil })
	if err != nil {
		t.Fatal(err)
	}
	exported, err := parquet.OpenFile(bytes.NewReader(file.Bytes()), int64(file.Len()))
	if err != nil || len(exported.Schema().Columns()) != 2 {
		t.Errorf("the export has other columns than time and n: %v", err)
	}

	// After a restore, each event that meets the survivors' times is looked for by its mark.
	backup, restored := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	for _, args := range [][]string{{"backup", "--cluster", c.Dir, "--to", backup}, {"restore", "--from", backup, "--dir", restored}} {
		if out, err := exec.Command(harness.Binary(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	c.Stop()
	c = harness.StartIn(t, restored)
	me.url = c.URL
	me.shipTimed(0, 110)
	me.wantRows("SELECT count(*), sum(n) FROM events", totals(110))
	if c.Metric("shardlog_ingest_lookups_total") == 0 {
		t.Error("no writer looked in the blocks")
	}
}
