// Package otlp turns OpenTelemetry's logs and traces, over HTTP or gRPC, into
// batches of events. docs/otlp.md is its contract.
package otlp

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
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

const signalAdvice = "send logs to /v1/logs and spans to /v1/traces; metrics are not taken"

// Outcome is what came of a request that did not fail. It is an http.Handler that says so.
type Outcome struct {
	signal   Signal
	receipt  ingest.Receipt
	rejected int
	// reason is a warning if none was rejected.
	reason string
}

// Export saves one request as one batch. Answer an error with WriteError.
func Export(in *intake.Intake, signal Signal, r *http.Request, tenant ingest.Tenant, limits quota.Limits) (*Outcome, error) {
	held := in.Reserve(tenant)
	defer held.Release()
	form := formOf(r)
	sent, encoding, err := receive(r, form, held)
	if err != nil {
		return nil, err
	}
	var key string
	events := newFlattener(held)
	err = in.Convert(r.Context(), tenant, func() error {
		body, err := held.Decompress(sent, encoding)
		if err != nil {
			return err
		}
		key = intake.Key(intake.OTLP, fmt.Sprintf("%s %t", signal.dataset, form == jsonForm), r, body)
		request := signal.newRequest()
		if err := decode(body, form, request, events); err != nil {
			return err
		}
		return events.addAll(request, form)
	})
	if err != nil {
		return nil, err
	}
	if events.ignored != nil && len(events.out) == 0 && events.rejected == 0 {
		return nil, apierr.New(apierr.BadRequest, "the request has no %s (%.200s): %s", signal.dataset, events.ignored.Error(), signalAdvice)
	}
	held.ShrinkTo(cap(events.out))
	var saved intake.Saved
	unconverted := events.rejected
	if len(events.out) > 0 {
		saved, err = in.SaveSifted(r.Context(), intake.Batch{
			Protocol: intake.OTLP, Tenant: tenant, Limits: limits, Dataset: cmp.Or(r.Header.Get("Shardlog-Dataset"), signal.dataset),
			Key: key, Lines: events.out, Memory: held, Identified: events.identified || intake.HasKey(r),
		}, func(_ []byte, fault *apierr.Error) []byte {
			events.noteRejected(1, fault.Message)
			return nil
		})
	}
	if saved.Ambiguous {
		events.rejected, events.firstReason = unconverted+bytes.Count(events.out, []byte("\n")), intake.ErrRepeat.Message
	}
	if events.ignored != nil && events.rejected == 0 {
		events.firstReason = fmt.Sprintf("a part of the request was ignored: %.200s", events.ignored.Error())
	}
	return &Outcome{signal: signal, receipt: saved.Receipt, rejected: events.rejected, reason: events.firstReason}, err
}

func (o *Outcome) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	intake.SetReceipt(w.Header(), o.receipt)
	f := formOf(r)
	writeReply(w, f, http.StatusOK, o.encode(f))
}
