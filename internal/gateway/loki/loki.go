// Package loki takes events from shippers that speak Loki's push API. docs/reference/shippers.md is its contract.
package loki

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// PushPath is where shippers POST.
const PushPath = "/loki/api/v1/push"

// Push saves a request as one batch, and returns the reply. Answer an error with WriteError.
func Push(in *intake.Intake, r *http.Request, tenant ingest.Tenant, limits quota.Limits) (http.Handler, error) {
	memory := in.Reserve(tenant)
	defer memory.Release()
	sent, err := memory.Read(r)
	if err != nil {
		return nil, err
	}
	batch := intake.Batch{
		Protocol: intake.Loki, Tenant: tenant, Limits: limits, Dataset: cmp.Or(r.Header.Get("Shardlog-Dataset"), "logs"), Memory: memory, Identified: intake.HasKey(r),
	}
	needsEarlier := in.NeedsEarlierKeys(r.Context(), batch)
	if err := in.Convert(r.Context(), tenant, func() error { return unpack(r, sent, &batch, needsEarlier) }); err != nil {
		return nil, err
	}
	saved, err := in.SaveSifted(r.Context(), batch, func(refused intake.Refused) []byte { return salvage(refused, limits) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		intake.SetReceipt(w.Header(), saved.Receipt)
		if saved.Ambiguous {
			WriteError(w, r, intake.ErrRepeat)
			return
		}
		if saved.Doubt != nil {
			WriteError(w, r, saved.Doubt)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}), err
}

// unpack gives a batch its body and its keys.
func unpack(r *http.Request, sent []byte, b *intake.Batch, needsEarlier bool) error {
	// As in Loki, whatever is not JSON is protobuf in snappy, whether or not a header says so.
	isJSON := strings.Contains(strings.ToLower(r.Header.Get("Content-Type")), "json")
	encoding := r.Header.Get("Content-Encoding")
	body, err := b.Memory.Decompress(sent, encoding)
	if err == nil && !isJSON && !strings.EqualFold(encoding, "snappy") {
		body, err = b.Memory.Decompress(body.Text, "snappy")
	}
	if err != nil {
		return err
	}
	b.Whole = &body
	if isJSON {
		b.Key, body.Format = intake.QuickKey(intake.Loki, "", r, body.Text), event.LokiJSON
		if needsEarlier {
			b.EarlierKeys = []string{intake.Key(intake.Loki, "", r, body.Text)}
		}
		body.RepairJSON()
		return nil
	}
	streams, err := sortStreams(body.Text, b.Memory)
	b.Key, body.Format = intake.QuickKey(intake.Loki, "sorted streams", r, streams...), event.Loki
	if needsEarlier {
		b.EarlierKeys = []string{intake.Key(intake.Loki, "sorted streams", r, digestStreams(streams)), intake.Key(intake.Loki, "streams", r, sumStreams(streams))}
	}
	return err
}

// WriteError answers with err as plain text, as Loki does.
func WriteError(w http.ResponseWriter, _ *http.Request, err error) {
	f := apierr.From(err)
	status := intake.PrepareFailure(w.Header(), f)
	if status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Basic realm="shardlog"`)
	}
	http.Error(w, string(f.Code)+": "+f.Message, status)
}
