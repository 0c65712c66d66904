package api

import (
	"bufio"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
)

func TestTheDoorLeavesOddBatchesToTheHandler(t *testing.T) {
	const plain = "POST /v1/datasets/logs/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer t\r\nIdempotency-Key: k\r\n" +
		"Content-Type: application/x-ndjson\r\nContent-Encoding: zstd\r\nContent-Length: 1\r\n\r\n"
	d := &door{taken: prometheus.NewCounter(prometheus.CounterOpts{})}
	takes := func(request string) bool {
		var h fasthttp.RequestHeader
		return h.Read(bufio.NewReader(strings.NewReader(request))) == nil && d.Take(&h) != nil
	}
	if !takes(plain) || !takes(strings.Replace(plain, "Idempotency-Key", "idempotency-key", 1)) || !takes(strings.Replace(plain, "Idempotency-Key: k\r\n", "", 1)) {
		t.Error("it does not take a plain batch")
	}
	const key = "Idempotency-Key: k\r\n"
	for _, change := range [][2]string{
		{"POST", "PUT"}, {"/events", "/events?x=1"}, {"/events", "/deletes"}, {"logs", "l%6fgs"}, {"logs", "a/../logs"}, {"logs", ".."}, {"logs", "Logs"},
		{"Host: x\r\n", ""}, {"Bearer t", "Basic t"}, {"x-ndjson", "x-ndjson; charset=latin1"}, {"zstd", "br"},
		{key, key + key}, {key, key + "idempotency-key: j\r\n"}, {key, "Idempotency-Key: \r\n"}, {key, "Idempotency-Key:  \r\n"}, {key, "Idempotency-Key: k\x01\r\n"},
		{key, "Idempotency-Key: k \r\n"}, {key, key + " folded\r\n"}, {key, key + "Authorization: Bearer u\r\n"},
		{key, key + "Shardlog-Epoch: 1\r\nShardlog-Epoch: 2\r\n"}, {key, key + "Shardlog-Source: s\r\n"}, {key, key + "Shardlog-Offsets: 0-1\r\n"}, {key, key + "Shardlog-Node: n\r\n"},
	} {
		if takes(strings.Replace(plain, change[0], change[1], 1)) {
			t.Errorf("it takes a batch with %q for %q", change[1], change[0])
		}
	}
}
