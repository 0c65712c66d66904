package drive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// The forms of OTLP.
const (
	otlp     = "otlp" // JSON over HTTP
	grpc     = "grpc"
	protobuf = "otlp protobuf" // the same bytes as gRPC, over HTTP
)

// writeByOTLP sends tally batches as log records. They have no key, and a resend of the same bytes must count once.
func (d *Driver) writeByOTLP(protocol string) func(*rand.Rand, *lane) {
	return func(rng *rand.Rand, l *lane) {
		op := d.newBatch(rng, l)
		op.Protocol, op.Batch.Key, op.Batch.Aged = protocol, "", false
		d.persist(rng, l, op)
	}
}

func (d *Driver) sendOTLP(rng *rand.Rand, l *lane, op *history.Op) {
	events := model.Events(op.ID, op.Batch)
	r := d.toIngest(rng, l, "POST", "", nil, anyTimeout(rng))
	r.path, r.header = "/v1/logs", map[string]string{"Shardlog-Dataset": l.Name}
	switch {
	case op.Protocol == otlp:
		r.body = logsAsJSON(events)
	case rng.IntN(3) == 0:
		op.Protocol, r.body, r.header["Content-Type"] = protobuf, logsAsProtobuf(events), "application/x-protobuf"
	default:
		message := logsAsProtobuf(events)
		r.body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		r.path, r.grpc, r.header["Content-Type"] = "/opentelemetry.proto.collector.logs.v1.LogsService/Export", true, "application/grpc"
	}
	r.replied = func(h http.Header) {
		shard, _ := strconv.Atoi(h.Get("Shardlog-Shard"))
		if pos, err := strconv.ParseUint(h.Get("Shardlog-Position"), 10, 64); err == nil {
			op.Receipt = &oracle.Receipt{Events: op.Batch.Rows, Shard: oracle.Shard(shard), Position: oracle.Position(pos)}
		}
	}
	d.call(op, r, nil)
}

func logsAsJSON(events []model.Event) []byte {
	body := []byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[`)
	for i, e := range events {
		if i > 0 {
			body = append(body, ',')
		}
		body = fmt.Appendf(body, `{"timeUnixNano":"%d","attributes":[{"key":"batch","value":{"intValue":"%d"}},`+
			`{"key":"mask","value":{"intValue":"%d"}},{"key":"tag","value":{"intValue":"%d"}}]}`, e.Time*1e6, e.Batch, e.Mask, e.Tag)
	}
	return append(body, "]}]}]}"...)
}

// logsAsProtobuf writes LogsData, which has the layout of an export request.
func logsAsProtobuf(events []model.Event) []byte {
	number := func(key string, v int) *common.KeyValue {
		return &common.KeyValue{Key: key, Value: &common.AnyValue{Value: &common.AnyValue_IntValue{IntValue: int64(v)}}}
	}
	scope := new(logs.ScopeLogs)
	for _, e := range events {
		scope.LogRecords = append(scope.LogRecords, &logs.LogRecord{
			TimeUnixNano: uint64(e.Time * 1e6),
			Attributes:   []*common.KeyValue{number("batch", e.Batch), number("mask", int(e.Mask)), number("tag", e.Tag)},
		})
	}
	body, _ := proto.Marshal(&logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{ScopeLogs: []*logs.ScopeLogs{scope}}}}) // its strings are valid
	return body
}

// statusOfGRPC gives a gRPC status the one that the judge knows it by. Any other is one that exporters don't retry.
var statusOfGRPC = map[string]int{"0": 200, "7": 403, "14": 503, "16": 401}

func grpcOutcome(resp *http.Response) (status int, code, message string) {
	get := func(name string) string { return cmp.Or(resp.Trailer.Get(name), resp.Header.Get(name)) }
	code = get("Grpc-Status")
	status = cmp.Or(statusOfGRPC[code], http.StatusInternalServerError)
	if status == http.StatusOK {
		return status, "", ""
	}
	return status, "grpc " + code, get("Grpc-Message")
}
