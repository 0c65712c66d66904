package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/export"
)

const (
	tailRoute         = "POST /v1/datasets/{dataset}/tail"
	defaultTailEvents = 10_000
)

func isTail(r *http.Request) bool {
	rest, inDataset := strings.CutPrefix(r.URL.Path, "/v1/datasets/")
	_, call, _ := strings.Cut(rest, "/")
	return inDataset && call == "tail"
}

func (s *server) tail(r *http.Request, t control.Grant) (any, error) {
	var body struct {
		Cursor        string  `json:"cursor"`
		Where         string  `json:"where"`
		Limit         int     `json:"limit"`
		UnknownFields *string `json:"unknown_fields"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	if body.Limit < 0 || body.Limit > export.MaxTailEvents {
		return nil, apierr.New(apierr.BadRequest, "limit must be from 1 to %d", export.MaxTailEvents)
	}
	unknown, err := parseUnknownFields(body.UnknownFields)
	if err != nil {
		return nil, err
	}
	page, err := s.Exports.Tail(r.Context(), reader(t), export.TailRequest{
		Dataset: r.PathValue("dataset"), Cursor: body.Cursor, Where: body.Where, UnknownFields: unknown, Limit: cmp.Or(body.Limit, defaultTailEvents),
	})
	if err != nil {
		return nil, err
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		defer page.Close()
		warnings, _ := json.Marshal(orEmpty(page.Warnings)) // strings cannot fail
		labelJSON(w.Header())
		// A client that gets only a part calls again with its old cursor.
		fmt.Fprintf(w, `{"cursor":%q,"more":%t,"missed":%d,"warnings":%s,"events":[`, page.Cursor, page.More, page.Missed, warnings)
		_, _ = w.Write(page.Events)
		fmt.Fprintln(w, "]}")
	}), nil
}
