package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/gateway/elastic"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
)

// NewHTTPServer is httpserver.New for a port that takes the API's calls. It also keeps what the
// Elasticsearch gateway needs to know of each connection.
func NewHTTPServer(h http.Handler, memoryBytes int64, ceiling *memory.Ceiling, log *slog.Logger) *http.Server {
	server := httpserver.New(elastic.TellAnswered(h, httpserver.PeekBody), memoryBytes, ceiling, log)
	connContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return connContext(elastic.WithConnection(ctx), conn)
	}
	return server
}
