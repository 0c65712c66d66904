package drive

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// readInScans asks for the latest events of a tally dataset in a statement that reads it several times.
func (d *Driver) readInScans(rng *rand.Rand, l *lane) {
	const timeout = 4 * time.Second
	now := d.record.Now().Milli()
	q := &history.Query{Rule: model.Period, From: now - 3000, To: now + 60_000, Scans: oneOf(rng, model.ByParts, model.BySubquery, model.BesideSibling)}
	if q.Scans == model.BesideSibling && l.Sibling == "" {
		q.Scans = model.ByParts
	}
	var reply struct {
		oracle.Answer
		ShardsByDataset  map[string][]oracle.Shard                 `json:"shards_by_dataset"`
		ExpiredByDataset map[string]map[oracle.Shard]oracle.Expiry `json:"expired_by_dataset"`
	}
	op := history.Op{Kind: history.Read, Dataset: l.index, Query: q}
	// It is recorded as not allowing a partial answer, so the judge objects to one.
	body := map[string]any{"sql": l.SQL(q), "allow_partial": true, "timeout": (timeout * 3 / 4).String()}
	d.call(&op, request{node: d.queryNode(rng), method: "POST", path: "/v1/query", token: l.token, body: body, timeout: timeout}, &reply)
	if op.OK() {
		op.Answer = &reply.Answer
	}
	if op.OK() && q.Scans == model.BesideSibling {
		reply.Expired = reply.ExpiredByDataset[l.Name]
		maps.DeleteFunc(reply.Positions, func(s oracle.Shard, _ oracle.Position) bool {
			return !slices.Contains(reply.ShardsByDataset[l.Name], s)
		})
	}
	d.record.Add(&op)
}
