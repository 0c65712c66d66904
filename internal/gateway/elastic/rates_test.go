package elastic

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func post(in *intake.Intake, body string) error {
	outcome, err := Bulk(in, httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)), ingest.Tenant{ID: 1}, quota.Limits{})
	if err == nil {
		outcome.release()
	}
	return err
}

func TestARequestForManyIndexesPassesTheRatesAsAWhole(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		limits := func(shard.TenantID) quota.Limits { return quota.Limits{quota.EventsPerSecond: 100} }
		machine := func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) }
		node := ingest.New(ingest.Config{Log: logtest.New(machine), Blobs: blobtest.NewStore(), Shards: 4, Limits: limits}, slog.New(slog.DiscardHandler), nil)
		in, body := intake.New(node, 64<<20, nil, nil), ""
		for index := range 8 {
			body += strings.Repeat(fmt.Sprintf(`{"index":{"_index":"d%d"}}`+"\n{}\n", index), 30)
		}
		if err := post(in, body); err != nil {
			t.Errorf("240 events at 100 a second: %v", err)
		}
		body += documents(0)
		if err := post(in, body); !apierr.Is(err, apierr.OverLimit) {
			t.Errorf("another at once: %v", err)
		}
		time.Sleep(2 * time.Second)
		if err := post(in, body); err != nil {
			t.Errorf("once they are repaid: %v", err)
		}
	})
}

// AUD2.
func TestARepeatedRequestIsNotHeldOffByItsOwnDebt(t *testing.T) {
	for name, c := range map[string]struct {
		body   string
		memory int64
	}{
		"two indexes": {wideItems("d", 0, 50) + wideItems("e", 50, 100), ampleNodeBytes},
		"a bad item":  {wideItems("d", 0, 100) + document("bad", `{"time":"never"}`), ampleNodeBytes},
		"slices":      {manyItems(100, 200<<10), smallNodeBytes},
	} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := ingest.New(ingest.Config{Log: f.logs, Blobs: f.blobs, Shards: 4,
				Limits: func(shard.TenantID) quota.Limits { return quota.Limits{quota.EventsPerSecond: 1} }}, slog.New(slog.DiscardHandler), nil)
			in := intake.New(node, c.memory/2, memory.NewCeiling(c.memory), nil)
			for try := range 2 {
				if err := post(in, c.body); err != nil || f.stored()[0] != 1 {
					t.Errorf("%s, try %d: a document counts %d times: %v", name, try, f.stored()[0], err)
				}
			}
			if err := post(in, c.body+documents(200)); !apierr.Is(err, apierr.OverLimit) {
				t.Errorf("%s: a new request got %v", name, err)
			}
		})
	}
}

// plainItems are for one index, and have no ids.
func plainItems(index, document string, count int) string {
	return strings.Repeat(`{"index":{"_index":"`+index+`"}}`+"\n"+document+"\n", count)
}

// SND1. Another sender has just taken the refill.
func TestARepeatedRequestIsNotStarvedByOtherSenders(t *testing.T) {
	for name, body := range map[string]string{
		"one index":      documents(0),
		"two indexes":    documents(0) + plainItems("e", `{"id":1}`, 1),
		"a bad item":     documents(0) + plainItems("d", `{"time":"never"}`, 1),
		"only stand-ins": strings.ReplaceAll(documents(0, 1), `"d"`, `"CRON"`),
	} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := f.add(quota.Limits{quota.EventsPerSecond: 100})
			first := f.syslog(node, body)
			saved := len(f.rows())
			if err := cmp.Or(first, node.Prepay(ingest.Tenant{ID: 1}, 1, 250), f.syslog(node, body)); err != nil || len(f.rows()) != saved {
				t.Errorf("%s: %d rows became %d: %v", name, saved, len(f.rows()), err)
			}
			if err := f.syslog(node, body+body); !apierr.Is(err, apierr.OverLimit) || apierr.From(err).RetryAfter > ingest.LongDebt {
				t.Errorf("%s: a new request got %v", name, err)
			}
		})
	}
}

// SND4.
func TestStandInsAreChargedBeforeAnythingIsSaved(t *testing.T) {
	for name, c := range map[string]struct {
		body   string
		memory int64
	}{
		"no allowed name": {plainItems("CRON", `{"a":1}`, 100), ampleNodeBytes},
		"no object":       {plainItems("d", `text`, 100), ampleNodeBytes},
		"a good line":     {plainItems("d", `{"a":1}`, 1) + plainItems("CRON", `{"a":1}`, 99), ampleNodeBytes},
		"two indexes":     {plainItems("d", `{"a":1}`, 1) + plainItems("e", `{"a":1}`, 1) + plainItems("CRON", `{"a":1}`, 98), ampleNodeBytes},
		"slices":          {plainItems("d", `{"a":"`+strings.Repeat("x", 200<<10)+`"}`, 90) + plainItems("CRON", `{"a":1}`, 10), smallNodeBytes},
	} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := f.add(quota.Limits{quota.EventsPerSecond: 1})
			in, began := intake.New(node, c.memory/2, memory.NewCeiling(c.memory), nil), time.Now()
			for try := range 2 {
				if err := f.sendAs(keyedSyslogNGs, in, c.body); err != nil || len(f.rows()) != 100 {
					t.Errorf("%s, try %d: %d lines are saved: %v", name, try, len(f.rows()), err)
				}
			}
			err := f.sendAs(keyedSyslogNGs, in, c.body+"\n")
			if !apierr.Is(err, apierr.OverLimit) || len(f.rows()) != 100 {
				t.Fatalf("%s: a new request leaves %d lines: %v", name, len(f.rows()), err)
			}
			if charged := (apierr.From(err).RetryAfter + time.Since(began)).Round(time.Second); charged != 100*time.Second {
				t.Errorf("%s: 100 lines took %v of the rate", name, charged)
			}
		})
	}
}

// SND5.
func TestAnEqualSiftedRequestThatIsKeptIsChargedOnce(t *testing.T) {
	for _, last := range []string{`{"id":2}`, `{"time":"never"}`, `{"text":"` + strings.Repeat("x", 200) + `"}`} {
		simtime.Test(t, func(t *testing.T) {
			f, tenant := newFleet(t), ingest.Tenant{ID: 1}
			node := f.add(quota.Limits{quota.EventsPerSecond: 1, quota.ValueBytes: 100})
			orPanic(node.Configure(f.arrive(), tenant, "d", dataset.Change{KeepsEqual: new(true)}))
			in := intake.New(node, 64<<20, nil, nil)
			for try := 1; try <= 3; try++ {
				batch := intake.Batch{Protocol: intake.Loki, Tenant: tenant, Limits: node.limits, Dataset: "d", Key: "k", Memory: in.Reserve(tenant),
					Lines: []byte(strings.Repeat(`{"id":1}`+"\n", 99) + last + "\n")}
				began := time.Now()
				_, err := in.SaveSifted(f.arrive(), batch, func(intake.Refused) []byte { return []byte(`{"id":2}` + "\n") })
				if err != nil || len(f.rows()) != 100*try {
					t.Fatalf("%.20s, try %d: %d events are saved: %v", last, try, len(f.rows()), err)
				}
				debt := node.Prepay(tenant, 0, 0)
				if debt == nil || (apierr.From(debt).RetryAfter+time.Since(began)).Round(time.Second) != 100*time.Second {
					t.Fatalf("%.20s, try %d: 100 events leave the debt %#v", last, try, debt)
				}
				time.Sleep(2 * time.Minute)
			}
		})
	}
}

func TestALongActionIsNotDecoded(t *testing.T) {
	err := post(intake.New(nil, 64<<20, nil, nil), `{"delete":{"_id":"`+strings.Repeat("<", 1<<20)+`"}}`)
	if !apierr.Is(err, apierr.BadRequest) {
		t.Errorf("got %v", err)
	}
}
