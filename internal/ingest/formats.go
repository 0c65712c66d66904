package ingest

import (
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/lokipush"
	"github.com/lanternwatch/shardlog/internal/event/otel"
)

var decoders = map[event.Format]event.Decoder{
	event.OTLPLogs: otel.Logs, event.OTLPSpans: otel.Spans, event.OTLPLogsJSON: otel.LogsJSON, event.OTLPSpansJSON: otel.SpansJSON,
	event.Loki: lokipush.Protobuf, event.LokiJSON: lokipush.JSON,
}

// BodyOf returns a text with the decoder that its format needs, if any.
func BodyOf(format event.Format, text []byte) event.Body {
	return event.Body{Format: format, Decoder: decoders[format], Data: text}
}
