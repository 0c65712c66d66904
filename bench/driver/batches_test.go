package driver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

func TestABatchWithNoRoomToRetryIsAMissAndIsSettledIfItMayBeSaved(t *testing.T) {
	for status, want := range map[int]oracle.Outcome{http.StatusTooManyRequests: oracle.Refused, http.StatusInternalServerError: oracle.Saved} {
		var seen sync.Map
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, again := seen.LoadOrStore(r.Header.Get("Idempotency-Key"), true); again {
				fmt.Fprint(w, `{"events": 4, "shard": 3, "position": 9, "duplicate": true}`)
			} else {
				w.WriteHeader(status)
			}
		}))
		defer server.Close()
		plan := report.Plan{Duration: 3600, EventScale: 1}
		d := &driver{
			Config: Config{Plan: plan, Logf: t.Logf}, result: report.NewResult(plan), start: time.Now(), encoders: make(chan *encoder, 1),
			client: cluster.NewClient(&cluster.Cluster{Nodes: []cluster.Node{{Role: "ingest", HTTP: server.URL}}}),
		}
		defer d.client.Close()
		d.encoders <- new(encoder)
		tenant := d.addTenant(workload.Tenants(1, 1000)[0], 0)
		d.boundBatches()
		d.open.retrying = nil

		if err := d.sendLive(t.Context(), tenant, tenant.batch(0, 4, d.start, d.start), d.start); err == nil {
			t.Errorf("a %d was no miss", status)
		}
		d.settle(t.Context())
		writes, _ := tenant.ledger.Sent()
		if len(writes) != 1 || writes[0].Outcome != want || want == oracle.Saved && writes[0].Receipt.Position != 9 || len(d.open.first) != 0 {
			t.Errorf("after a %d: %+v", status, writes)
		}
	}
}
