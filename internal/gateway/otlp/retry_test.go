package otlp

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// ledger is an ingest node that counts the events that it saves, and the batches that it finds bad.
type ledger struct {
	*ingest.Node
	limits     quota.Limits
	saved, bad int
	// asLines makes it save a request as builds up to ab18a17 did: as lines of JSON, with their hash, under earlierKey.
	asLines, hasEarlier bool
	earlierKey          string
}

func newLedger() *ledger {
	l := new(ledger)
	machine := func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 1}, s) }
	cfg := ingest.Config{Log: logtest.New(machine), Blobs: blobtest.NewStore(), Shards: 1, Limits: func(shard.TenantID) quota.Limits { return l.limits }}
	l.Node = ingest.New(cfg, slog.New(slog.DiscardHandler), nil)
	return l
}

func (l *ledger) Ingest(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
	if l.asLines && r.Format != event.NDJSON {
		lines, err := asIngestWould(ingest.BodyOf(r.Format, r.Text))
		if err != nil {
			return ingest.Receipt{}, err
		}
		r = ingest.Request{Dataset: r.Dataset, Key: r.Key, Body: bytes.NewReader(lines)}
	}
	if l.asLines {
		r.Key, l.hasEarlier = l.earlierKey, true
	}
	receipt, err := l.Node.Ingest(ctx, t, r)
	if !receipt.Duplicate {
		l.saved += receipt.Events
	}
	if apierr.Is(err, apierr.BadEvent) {
		l.bad++
	}
	return receipt, err
}

func (l *ledger) HasEarlierReceipts(context.Context, ingest.Tenant, string) (bool, error) {
	return l.hasEarlier, nil
}

func (l *ledger) export(t *testing.T, in *intake.Intake, records ...string) *Outcome {
	t.Helper()
	body := `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + strings.Join(records, ",") + `]}]}]}`
	r := httptest.NewRequest("POST", "/", bytes.NewReader(gzipped([]byte(body))))
	r.Header = http.Header{"Content-Type": {asJSON}, "Content-Encoding": {"gzip"}}
	l.earlierKey = intake.Key(intake.OTLP, "logs true", r, []byte(body))
	outcome, err := Export(in, Signals[0], r, ingest.Tenant{ID: 1}, l.limits)
	if err != nil || in.Reserved() != 0 {
		t.Fatalf("%d bytes are still held: %v", in.Reserved(), err)
	}
	return outcome
}

const fineRecord, lateRecord = `{"timeUnixNano":"1772359200000000001"}`, `{"timeUnixNano":"18446744073709551615"}`

func TestEveryTryIsToldWhatTheFirstSaved(t *testing.T) {
	long := `{"body":{"stringValue":"` + strings.Repeat("x", 200) + `"}}`
	for _, records := range [][]string{{fineRecord}, {fineRecord, long}, {fineRecord, lateRecord}, {long, lateRecord, `{"spanId":7}`, fineRecord}} {
		for variant := range 4 {
			simtime.Test(t, func(t *testing.T) {
				l := newLedger()
				l.asLines, l.limits[quota.ValueBytes] = variant&1 == 0, int64(variant/2*100)
				in := intake.New(l, 64<<20, nil, nil)
				first := l.export(t, in, records...)
				l.asLines = false
				for _, l.limits[quota.ValueBytes] = range []int64{0, 100} {
					for _, in := range []*intake.Intake{in, intake.New(l, 64<<20, nil, nil)} {
						again := l.export(t, in, records...)
						if l.saved != len(records)-first.rejected || again.rejected != first.rejected || again.receipt.Position != first.receipt.Position || !again.receipt.Duplicate {
							t.Errorf("variant %d of %d records: %d are saved. The first try got %+v, and another %+v", variant, len(records), l.saved, first, again)
						}
					}
				}
			})
		}
	}
}

func TestOnlyTheFirstOfManyOddRequestsFailsInIngest(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLedger()
		in := intake.New(l, 64<<20, nil, nil)
		for _, odd := range []string{lateRecord, `{"spanId":7}`, `{"unknown":1}`, fineRecord} {
			l.export(t, in, fineRecord, odd)
		}
		if l.saved != 6 || l.bad != 1 {
			t.Errorf("%d events are saved, and %d batches failed", l.saved, l.bad)
		}
	})
}

// What is repaired is the text that the keys are made of, so both must be made first.
func TestAMendedRequestKeepsItsEarlierKey(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLedger()
		in, record := intake.New(l, 64<<20, nil, nil), `{"timeUnixNano":"1772359200000000001","body":{"stringValue":"\ud83d"}}`
		for _, l.asLines = range []bool{true, false} {
			l.export(t, in, record)
		}
		if l.saved != 1 {
			t.Errorf("%d events are saved", l.saved)
		}
	})
}
