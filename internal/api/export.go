package api

import (
	"bufio"
	"net/http"
	"net/url"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/httpserver"
)

const exportPath = "/v1/export"

// maxWarningHeaders keeps an export's header small.
const maxWarningHeaders = 16

func (s *server) export(r *http.Request, t control.Grant) (any, error) {
	var body struct {
		Dataset string `json:"dataset"`
		Where   string `json:"where"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	export, err := s.Exports.Start(r.Context(), reader(t), body.Dataset, body.Where)
	if err != nil {
		return nil, err
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer export.Close()
		w.Header().Set("Content-Type", "application/vnd.apache.parquet")
		w.Header().Set("Shardlog-Rows", strconv.FormatInt(export.Rows, 10))
		for _, warning := range export.Warnings[:min(len(export.Warnings), maxWarningHeaders)] {
			w.Header().Add("Shardlog-Warning", url.PathEscape(warning))
		}
		out := bufio.NewWriterSize(w, httpserver.WriteChunkBytes)
		err := export.Write(r.Context(), out)
		if err == nil {
			err = out.Flush()
		}
		if err != nil {
			s.log.Warn("an export failed", "tenant", t.Name, "dataset", body.Dataset, "error", err)
			// The status may be gone already. Breaking the reply off is all that can still tell the client.
			panic(http.ErrAbortHandler)
		}
	}), nil
}
