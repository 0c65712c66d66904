package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Exported describes a Parquet file that was written whole.
type Exported struct {
	Rows     int64
	Warnings []string
}

// maxExportTime bounds one try at an export.
const maxExportTime = 24 * time.Hour

// Export writes the events that match where, which may be empty, as Parquet. Each try calls
// restart for a writer that holds nothing, since a try can fail halfway. After an error, what
// was written is no Parquet file.
func (c *Client) Export(ctx context.Context, dataset, where string, restart func() (io.Writer, error)) (Exported, error) {
	var exported Exported
	k := call{method: http.MethodPost, path: "/v1/export", isRead: true, extraTime: maxExportTime}
	k.stream = func(reply *http.Response) error {
		exported = Exported{}
		exported.Rows, _ = strconv.ParseInt(reply.Header.Get("Shardlog-Rows"), 10, 64)
		for _, escaped := range reply.Header.Values("Shardlog-Warning") {
			warning, _ := url.PathUnescape(escaped)
			exported.Warnings = append(exported.Warnings, warning)
		}
		w, err := restart()
		if err == nil {
			_, err = io.Copy(w, reply.Body)
		}
		return err
	}
	err := c.callJSON(ctx, k, map[string]string{"dataset": dataset, "where": where}, nil)
	return exported, err
}
