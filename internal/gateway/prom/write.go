package prom

import (
	"cmp"
	"fmt"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

// WritePath takes remote write, by POST.
const WritePath = PathPrefix + "write"

// formats are named by the parameter proto of the Content-Type.
var formats = map[string]event.Format{
	"": event.RemoteWrite1, "prometheus.WriteRequest": event.RemoteWrite1, "io.prometheus.write.v2.Request": event.RemoteWrite2,
}

// Write saves one request's samples as one batch, and returns what sends the reply. Answer an error with WriteError.
func Write(in *intake.Intake, r *http.Request, tenant ingest.Tenant) (http.Handler, error) {
	const protobuf = "application/x-protobuf"
	kind, parameters, err := mime.ParseMediaType(cmp.Or(r.Header.Get("Content-Type"), protobuf))
	format, known := formats[parameters["proto"]]
	if err != nil || kind != protobuf || !known {
		return nil, apierr.New(apierr.UnsupportedMediaType, "the Content-Type must be %s, with proto=prometheus.WriteRequest or proto=io.prometheus.write.v2.Request", protobuf)
	}
	held := in.Reserve(tenant)
	defer held.Release()
	sent, err := held.Read(r)
	if err != nil {
		return nil, err
	}
	var body intake.Body
	err = in.Convert(r.Context(), tenant, func() (err error) {
		body, err = held.Decompress(sent, cmp.Or(r.Header.Get("Content-Encoding"), "snappy"))
		return err
	})
	if err != nil {
		return nil, err
	}
	saved, err := in.SaveSamples(r.Context(), intake.Samples{Tenant: tenant, Dataset: r.Header.Get(DatasetHeader), Memory: held, Format: format, Text: body.Text})
	return written(saved), err
}

type written intake.SavedSamples

// ServeHTTP gives 400 if a sample was left out, as the protocol asks. A sender logs that, and does not send the request again.
// It would then count all of the request as lost. So exemplars, which Prometheus itself drops by default, draw only a warning.
func (s written) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	h, tally := w.Header(), s.Tally
	intake.SetReceipt(h, s.Receipt)
	h.Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(tally.Saved))
	h.Set("X-Prometheus-Remote-Write-Histograms-Written", "0")
	h.Set("X-Prometheus-Remote-Write-Exemplars-Written", "0")
	var leftOut []string
	if tally.Histograms > 0 {
		leftOut = append(leftOut, fmt.Sprintf("%d native histograms, which are not supported: send classic ones", tally.Histograms))
	}
	if tally.Exemplars > 0 {
		h.Set("Shardlog-Warning", fmt.Sprintf("%d exemplars were not saved, since they are not supported", tally.Exemplars))
	}
	if tally.StartTimes > 0 {
		h.Add("Shardlog-Warning", fmt.Sprintf("%d start timestamps were not saved, since they are not supported", tally.StartTimes))
	}
	if tally.Undated > 0 {
		h.Add("Shardlog-Warning", fmt.Sprintf("%d samples have no time, or the time 0, and are dated 1 January 1970", tally.Undated))
	}
	if tally.Rejected > 0 {
		leftOut = append(leftOut, fmt.Sprintf("%d bad samples: %s", tally.Rejected, tally.Reason))
	}
	if leftOut == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	http.Error(w, fmt.Sprintf("%d samples were saved, but not %s", tally.Saved, strings.Join(leftOut, "; nor ")), http.StatusBadRequest)
}

// WriteError answers a write that has failed. All that may pass is 503, since Prometheus drops a request on 429 unless it is told otherwise.
func WriteError(w http.ResponseWriter, _ *http.Request, err error) {
	f := apierr.From(err)
	status := intake.PrepareFailure(w.Header(), f)
	if status == http.StatusTooManyRequests {
		status = http.StatusServiceUnavailable
	}
	http.Error(w, f.Error(), status)
}
