// Package otlp turns OpenTelemetry's logs and traces, over HTTP or gRPC, into
// batches of events. docs/otlp.md is its contract.
package otlp

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"runtime"
	"strconv"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

// Signal is a kind of telemetry.
type Signal struct {
	// Routes are patterns for an http.ServeMux.
	Routes       []string
	dataset      string
	rejectedName string
	// newRequest returns a message with the same encoding as the export request,
	// whose own package would link in all of gRPC.
	newRequest func() proto.Message
}

// Signals are those that Shardlog takes.
var Signals = []Signal{{
	Routes:  []string{"POST /v1/logs", "POST /opentelemetry.proto.collector.logs.v1.LogsService/Export"},
	dataset: "logs", rejectedName: "rejectedLogRecords", newRequest: func() proto.Message { return new(logs.LogsData) },
}, {
	Routes:  []string{"POST /v1/traces", "POST /opentelemetry.proto.collector.trace.v1.TraceService/Export"},
	dataset: "traces", rejectedName: "rejectedSpans", newRequest: func() proto.Message { return new(traces.TracesData) },
}}

// Ingester saves a batch.
type Ingester interface {
	Ingest(context.Context, ingest.Tenant, ingest.Request) (ingest.Receipt, error)
}

// Receiver is safe for concurrent use.
type Receiver struct {
	to     Ingester
	memory *memory
	turns  *turns
}

// NewReceiver returns a receiver whose requests share about memoryBytes while they are converted.
func NewReceiver(to Ingester, memoryBytes int64) *Receiver {
	return &Receiver{to, newMemory(int(memoryBytes)), newTurns(max(1, runtime.GOMAXPROCS(0)/2))}
}

// Outcome is what came of a request that did not fail. It is an http.Handler that says so.
type Outcome struct {
	signal   Signal
	receipt  ingest.Receipt
	rejected int
	reason   string
}

// Export saves one request as one batch. Answer an error with WriteError.
func (rc *Receiver) Export(signal Signal, r *http.Request, tenant ingest.Tenant) (*Outcome, error) {
	held := rc.memory.open(tenant.ID)
	defer held.shrinkTo(0)
	form := formOf(r)
	sent, encoding, err := receive(r, form, held)
	if err != nil {
		return nil, err
	}
	var key string
	events := newFlattener(held)
	err = rc.turns.run(r.Context(), tenant.ID, func() error {
		body, err := unpack(sent, encoding, held)
		if err != nil {
			return err
		}
		key = keyOf(signal, form, r.Header.Get("Idempotency-Key"), body)
		request := signal.newRequest()
		if err := decode(body, form, request, held); err != nil {
			return err
		}
		return events.addAll(request)
	})
	if err != nil {
		return nil, err
	}
	held.shrinkTo(cap(events.out))
	outcome := &Outcome{signal: signal, rejected: events.rejected, reason: events.firstReason}
	if len(events.out) == 0 {
		return outcome, nil
	}
	outcome.receipt, err = rc.to.Ingest(r.Context(), tenant, ingest.Request{
		Dataset: cmp.Or(r.Header.Get("Shardlog-Dataset"), signal.dataset), Key: key,
		Format: event.NDJSON, Body: bytes.NewReader(events.out), Length: int64(len(events.out)),
	})
	if fault.Is(err, fault.KeyReused) {
		// The same request was saved by a version that wrote its events differently.
		return outcome, nil
	}
	return outcome, err
}

// keyOf names a request by its bytes. Changing it makes resends across an upgrade count twice.
func keyOf(signal Signal, f form, salt string, body []byte) string {
	h := sha256.New()
	fmt.Fprintf(h, "%s %t %q ", signal.dataset, f == jsonForm, salt)
	h.Write(body)
	return fmt.Sprintf("otlp-%x", h.Sum(nil))
}

func (o *Outcome) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if h := w.Header(); o.receipt.Position != 0 {
		h.Set("Shardlog-Shard", strconv.Itoa(int(o.receipt.Shard)))
		h.Set("Shardlog-Position", strconv.FormatUint(uint64(o.receipt.Position), 10))
		h.Set("Shardlog-Duplicate", strconv.FormatBool(o.receipt.Duplicate))
	}
	f := formOf(r)
	writeReply(w, f, http.StatusOK, o.encode(f))
}
