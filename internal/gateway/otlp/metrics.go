package otlp

import (
	"net/http"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/otel"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

// exportMetrics saves a request's data points as samples. Those need no key, since a series has one sample for each millisecond.
func exportMetrics(
	in *intake.Intake, signal Signal, r *http.Request, tenant ingest.Tenant, held *intake.Reservation, sent []byte, encoding string,
) (*Outcome, error) {
	var written samples.Writer
	var notes event.Notes
	translation := &otel.Translation{Add: written.Add, Reset: written.Reset, AsVersion4: in.ClusterVersion() < version.V5}
	err := in.Convert(r.Context(), tenant, func() error {
		body, err := held.Decompress(sent, encoding)
		if err != nil || len(body.Text) == 0 {
			return err
		}
		decode := translation.FromProtobuf
		if formOf(r) == jsonForm {
			decode = translation.FromJSON
			body.RepairJSON()
		}
		notes, err = event.Lines(event.Body{Decoder: decode, Data: body.Text, Reserve: held.Grow}, func([]byte) error { return nil })
		return err
	})
	if err != nil {
		return nil, err
	}
	if written.Len() == 0 && notes.Rejected == 0 && notes.Ignored != "" {
		return nil, apierr.New(apierr.BadRequest, "the request has no metrics (%.200s): %s", notes.Ignored, otel.SignalAdvice)
	}
	saved, err := in.SaveSamples(r.Context(), intake.Samples{
		Tenant: tenant, Dataset: r.Header.Get("Shardlog-Dataset"), Memory: held, Format: event.RemoteWrite1, Text: written.Bytes(),
	})
	if err != nil {
		return nil, err
	}
	reasons := translation.Refusals
	if notes.Reason != "" {
		reasons = append(reasons, "a data point was rejected because "+notes.Reason)
	}
	if saved.Tally.Rejected > 0 {
		reasons = append(reasons, "a sample was rejected because "+saved.Tally.Reason)
	}
	if notes.Ignored != "" {
		reasons = append(reasons, ignoredPart(notes))
	}
	return &Outcome{signal: signal, receipt: saved.Receipt, rejected: notes.Rejected + saved.Tally.Rejected, reason: strings.Join(reasons, "; ")}, nil
}
