package elastic

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// forgetfulIndex has lost the keys that the index e had before it.
type forgetfulIndex struct{ *ledger }

func (forgetfulIndex) keyIn(dataset, key string) string {
	if dataset == "e" {
		return key + "-later"
	}
	return key
}

func (n forgetfulIndex) Ingest(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
	r.Key = n.keyIn(r.Dataset, r.Key)
	return n.ledger.Ingest(ctx, t, r)
}

func (n forgetfulIndex) Recall(ctx context.Context, t ingest.Tenant, dataset, key string) (ingest.Recalled, error) {
	return n.ledger.Recall(ctx, t, dataset, n.keyIn(dataset, key))
}

func (n forgetfulIndex) ReserveKey(ctx context.Context, t ingest.Tenant, dataset, key string, selection uint64) error {
	return n.ledger.ReserveKey(ctx, t, dataset, n.keyIn(dataset, key), selection)
}

func (n forgetfulIndex) ReserveForSlices(ctx context.Context, t ingest.Tenant, dataset, key string, way writer.Way) error {
	return n.ledger.ReserveForSlices(ctx, t, dataset, n.keyIn(dataset, key), way)
}

// THR3 and THR5.
func TestANewRequestIsRefusedWholeThoughAnIndexHasForgottenItsEqual(t *testing.T) {
	long := `{"a":"` + strings.Repeat("x", 200<<10) + `"}`
	for name, c := range map[string]struct {
		body   string
		memory int64
	}{
		"two indexes": {plainItems("d", `{"a":1}`, 1) + plainItems("e", `{"a":1}`, 1), ampleNodeBytes},
		"a stand-in":  {plainItems("D", `{"a":1}`, 1) + plainItems("e", `{"a":1}`, 1), ampleNodeBytes},
		"slices":      {plainItems("e", long, 1) + plainItems("d", long, 99), smallNodeBytes},
	} {
		for sender, header := range map[string]http.Header{"syslog-ng": syslogNGs, "another shipper": {}} {
			keep := sender != "syslog-ng"
			for _, limit := range []quota.Limit{quota.EventsPerSecond, quota.StoredBytes} {
				if keep && (name == "a stand-in" || limit == quota.StoredBytes) {
					continue // Only a daemon's lines leave stand-ins, and only its request fails whole at a quota.
				}
				check := func(t *testing.T) {
					f, tenant, lines := newFleet(t), ingest.Tenant{ID: 1}, strings.Count(c.body, "\n")/2
					var limits quota.Limits
					limits[limit] = 1
					ample, tight := f.add(quota.Limits{}), f.add(limits)
					send := func(to intake.Ingester) error {
						return f.sendAs(header, intake.New(to, c.memory/2, memory.NewCeiling(c.memory), nil), c.body)
					}
					for _, name := range []string{"d", "e"} {
						orPanic(ample.Configure(f.arrive(), tenant, name, dataset.Change{KeepsEqual: &keep}))
					}
					orPanic(0, send(ample))
					orPanic(0, tight.Prepay(tenant, 1, 1000))
					if err := send(forgetfulIndex{tight}); err == nil || len(f.rows()) != lines {
						t.Errorf("past the limit, %d lines became %d: %v", lines, len(f.rows()), err)
					}
					if err := send(forgetfulIndex{ample}); err != nil || len(f.rows()) != 2*lines {
						t.Errorf("within it, twice %d lines count %d: %v", lines, len(f.rows()), err)
					}
				}
				t.Run(fmt.Sprintf("%s, %s, %s", name, sender, limit), func(t *testing.T) { simtime.Test(t, check) })
			}
		}
	}
}

// THR3. The request for one index has its waiver from its first batch, and the key is forgotten before its second.
func TestAWaivedRequestThatHasSavedALineIsFinished(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		node := f.add(quota.Limits{quota.EventsPerSecond: 1})
		body := plainItems("d", `{"a":1}`, 50) + plainItems("d", `{"time":"never"}`, 1)
		orPanic(0, f.sendAs(keyedSyslogNGs, intake.New(node, 64<<20, nil, nil), body))
		forgetful := ingestFunc{node, func(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
			if r.Prepaid {
				r.Key += "-later"
			}
			return node.Ingest(ctx, t, r)
		}}
		if err := f.sendAs(keyedSyslogNGs, intake.New(forgetful, 64<<20, nil, nil), body); err != nil || len(f.rows()) != 102 {
			t.Errorf("twice 51 lines count %d: %v", len(f.rows()), err)
		}
	})
}

// THR2.
func TestAnEqualBulkThatIsKeptIsChargedOnce(t *testing.T) {
	wide := `{"a":1`
	for n := range 60 {
		wide += fmt.Sprintf(`,"f%d":1`, n)
	}
	for _, last := range []string{wide + "}", `{"time":"never"}`, `{"a":"` + strings.Repeat("x", 200) + `"}`} {
		simtime.Test(t, func(t *testing.T) {
			f, tenant := newFleet(t), ingest.Tenant{ID: 1}
			node := f.add(quota.Limits{quota.EventsPerSecond: 1, quota.FieldNames: 30, quota.ValueBytes: 100})
			orPanic(node.Configure(f.arrive(), tenant, "d", dataset.Change{KeepsEqual: new(true)}))
			for try := 1; try <= 3; try++ {
				began := time.Now()
				_, err := f.try(node, node, plainItems("d", `{"id":1}`, 99)+plainItems("d", last, 1))
				if err != nil || len(f.rows()) != 99*try {
					t.Fatalf("%.20s, try %d: %d events are saved: %v", last, try, len(f.rows()), err)
				}
				debt := node.Prepay(tenant, 0, 0)
				if debt == nil || (apierr.From(debt).RetryAfter+time.Since(began)).Round(time.Second) != 100*time.Second {
					t.Fatalf("%.20s, try %d: 100 items leave the debt %#v", last, try, debt)
				}
				time.Sleep(2 * time.Minute)
			}
		})
	}
}
