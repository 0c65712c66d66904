// Package otlp turns OpenTelemetry's logs, traces and metrics, over HTTP or gRPC, into
// batches of events. docs/reference/otlp.md is its contract.
package otlp

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/otel"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// Signal is a kind of telemetry.
type Signal struct {
	// Routes are patterns for an http.ServeMux.
	Routes             []string
	dataset            string
	rejectedName       string
	inProtobuf, inJSON event.Format
	// idField names one record. A log record's span id does not.
	idField   string
	isMetrics bool
}

// Signals are those that Shardlog takes.
var Signals = []Signal{{
	Routes:  []string{"POST /v1/logs", "POST /opentelemetry.proto.collector.logs.v1.LogsService/Export"},
	dataset: "logs", rejectedName: "rejectedLogRecords", inProtobuf: event.OTLPLogs, inJSON: event.OTLPLogsJSON,
}, {
	Routes:  []string{"POST /v1/traces", "POST /opentelemetry.proto.collector.trace.v1.TraceService/Export"},
	dataset: "traces", rejectedName: "rejectedSpans", inProtobuf: event.OTLPSpans, inJSON: event.OTLPSpansJSON, idField: "span_id",
}, {
	Routes:       []string{"POST /v1/metrics", "POST /opentelemetry.proto.collector.metrics.v1.MetricsService/Export"},
	rejectedName: "rejectedDataPoints", isMetrics: true,
}}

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
	if signal.isMetrics {
		return exportMetrics(in, signal, r, tenant, held, sent, encoding)
	}
	var body intake.Body
	batch := intake.Batch{
		Protocol: intake.OTLP, Tenant: tenant, Limits: limits, Dataset: cmp.Or(r.Header.Get("Shardlog-Dataset"), signal.dataset),
		Whole: &body, Memory: held, Identified: intake.HasKey(r),
		Identity: ingest.EventIdentity{Field: signal.idField, Scope: intake.ScopeOf(r)},
	}
	needsEarlier := len(sent) > 0 && in.NeedsEarlierKeys(r.Context(), batch)
	err = in.Convert(r.Context(), tenant, func() (err error) {
		body, err = held.Decompress(sent, encoding)
		if err != nil {
			return err
		}
		meaning := fmt.Sprintf("%s %t", signal.dataset, form == jsonForm)
		batch.Key = intake.QuickKey(intake.OTLP, meaning, r, body.Text)
		if needsEarlier {
			batch.EarlierKeys = []string{intake.Key(intake.OTLP, meaning, r, body.Text)}
		}
		body.Format = signal.inProtobuf
		if form == jsonForm {
			body.Format = signal.inJSON
			body.RepairJSON()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var saved intake.Saved
	var sifted event.Notes
	if len(body.Text) > 0 {
		saved, err = in.SaveSifted(r.Context(), batch, func(refused intake.Refused) []byte {
			sifted.Add(event.Notes{Rejected: 1, Reason: refused.Fault.Message})
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	saved.Notes.Add(sifted)
	return signal.outcome(saved)
}

func (s Signal) outcome(saved intake.Saved) (*Outcome, error) {
	notes := saved.Notes
	o := &Outcome{signal: s, receipt: saved.Receipt, rejected: notes.Rejected}
	switch {
	case saved.Ambiguous:
		o.rejected, o.reason = notes.Rejected+saved.Events, intake.ErrRepeat.Message
	case saved.Doubt != nil:
		o.rejected, o.reason = notes.Rejected+saved.Doubted, saved.Doubt.Message
	case notes.Rejected > 0:
		o.reason = "a record was rejected because " + notes.Reason
	case notes.Ignored != "" && saved.Receipt.Position == 0:
		return nil, apierr.New(apierr.BadRequest, "the request has no %s (%.200s): %s", s.dataset, notes.Ignored, otel.SignalAdvice)
	case notes.Ignored != "":
		o.reason = ignoredPart(notes)
	}
	return o, nil
}

func ignoredPart(notes event.Notes) string {
	return fmt.Sprintf("a part of the request was ignored: %.200s", notes.Ignored)
}

func (o *Outcome) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	intake.SetReceipt(w.Header(), o.receipt)
	f := formOf(r)
	writeReply(w, f, http.StatusOK, o.encode(f))
}
