package drive

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
)

// A replyLine is an instalment, the whole answer, or an error.
type replyLine struct {
	oracle.Answer
	Since      time.Time
	Instalment *oracle.Answer
	Error      *struct {
		Code, Message string
		Missing       []oracle.Shard `json:"missing_shards"`
	}
}

// statusOfLastLine has the errors that a fault explains.
var statusOfLastLine = map[string]int{
	"unavailable": http.StatusServiceUnavailable, "shards_unavailable": http.StatusServiceUnavailable,
	"over_limit": http.StatusTooManyRequests, "timeout": http.StatusGatewayTimeout,
}

// readInInstalments records each instalment as the answer to a query over the range that it names.
func (d *Driver) readInInstalments(rng *rand.Rand, l *lane) {
	const timeout = 4 * time.Second
	q := d.historyQuery(rng, l)
	call := history.Op{Kind: history.Read, Dataset: l.index, Query: q}
	// Summaries or a view would mostly spare it the scan.
	body := map[string]any{"sql": l.SQL(q), "instalments": true, "result_cache": rng.IntN(2) == 0, "timeout": (timeout * 3 / 4).String()}
	var text []byte
	d.call(&call, request{node: d.queryNode(rng), method: "POST", path: "/v1/query", token: l.token, body: body, timeout: timeout}, &text)
	if !call.OK() {
		d.record.Add(&call)
		return
	}
	var first *oracle.Answer
	lines, since := slices.Collect(bytes.Lines(text)), q.To
	for i, text := range lines {
		var line replyLine
		op, isLast := call, i == len(lines)-1
		op.Query = new(*q)
		switch err := json.Unmarshal(text, &line); {
		case err != nil || isLast == (line.Instalment != nil) || line.Instalment != nil && line.Rows != nil:
			op.Status, op.Code, op.Message = http.StatusInternalServerError, "unreadable", string(text)
		case line.Error != nil:
			op.Status, op.RetryAfter = cmp.Or(statusOfLastLine[line.Error.Code], http.StatusInternalServerError), true
			op.Code, op.Message, op.Missing = line.Error.Code, line.Error.Message, line.Error.Missing
		case isLast:
			op.Answer, op.Query.Instalment = &line.Answer, history.WholeAfterInstalments*min(i, 1)
		default:
			op.Answer, op.Query.From, op.Query.Instalment = line.Instalment, line.Since.UnixMilli(), i+1
			if op.Query.From >= since || op.Query.From <= q.From {
				d.record.Lapse(history.Exact, "%v: an instalment since %v does not lie between the last and the whole, of %s", l, line.Since, l.SQL(q))
			}
			since = op.Query.From
		}
		if i == 0 {
			first = op.Answer
		} else if first != nil && op.Answer != nil && (!maps.Equal(first.Positions, op.Answer.Positions) || !first.Now.Equal(op.Answer.Now)) {
			d.record.Lapse(history.OnePosition, "%v: one answer's instalments are at %v and at %v", l, first.Positions, op.Answer.Positions)
		}
		d.record.Add(&op)
	}
}
