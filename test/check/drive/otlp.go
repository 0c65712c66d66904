package drive

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

const otlp = "otlp"

// writeByOTLP sends a tally batch as log records. It has no key, and a resend of the same bytes must count once.
func (d *Driver) writeByOTLP(rng *rand.Rand, l *lane) {
	op := d.newBatch(rng, l)
	op.Protocol, op.Batch.Key, op.Batch.Aged = otlp, "", false
	d.persist(rng, l, op)
}

func (d *Driver) sendOTLP(rng *rand.Rand, l *lane, op *history.Op) {
	body := []byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[`)
	for i, e := range model.Events(op.ID, op.Batch) {
		if i > 0 {
			body = append(body, ',')
		}
		body = fmt.Appendf(body, `{"timeUnixNano":"%d","attributes":[{"key":"batch","value":{"intValue":"%d"}},`+
			`{"key":"mask","value":{"intValue":"%d"}},{"key":"tag","value":{"intValue":"%d"}}]}`, e.Time*1e6, e.Batch, e.Mask, e.Tag)
	}
	r := d.toIngest(rng, l, "POST", "", append(body, "]}]}]}"...), anyTimeout(rng))
	r.path, r.header = "/v1/logs", map[string]string{"Shardlog-Dataset": l.Name}
	r.replied = func(h http.Header) {
		shard, _ := strconv.Atoi(h.Get("Shardlog-Shard"))
		if pos, err := strconv.ParseUint(h.Get("Shardlog-Position"), 10, 64); err == nil {
			op.Receipt = &oracle.Receipt{Events: op.Batch.Rows, Shard: oracle.Shard(shard), Position: oracle.Position(pos)}
		}
	}
	d.call(op, r, nil)
}
