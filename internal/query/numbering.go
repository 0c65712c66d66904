package query

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A query for distinct counts is merged by the node of its dataset's home shard, so
// that the others always send to the same node, and can do so in its numbers. They
// learn those here, after they have replied.

const (
	// maxLookups bounds the id lookups that are under way, and lookupTimeout how long
	// each is. One that is dropped comes again with the next query.
	maxLookups    = 16
	lookupTimeout = 10 * time.Second
)

// learn asks the root of the request's merge for the numbers that its reply had to do without.
func (n *Node) learn(req *leaf.Request, lookups []*engine.IDLookup) {
	addr := req.RootAddr
	for _, lookup := range lookups {
		head := wire.AppendString(wire.AppendString(wire.AppendUvarint(nil, req.Dataset.Tenant), req.Dataset.Name), lookup.Field)
		started := n.learning.start(func(ctx context.Context) {
			_ = guard.Run(func() error {
				return lookup.Learn(func(question []byte) ([]byte, error) { return n.pool.Call(ctx, addr, methodNumber, head, question) })
			})
		})
		if !started {
			return
		}
	}
}

func (n *Node) handleNumber(ctx context.Context, body []byte) (answer []byte, err error) {
	r := wire.NewReader(body)
	id, field, question := shard.DatasetID{Tenant: shard.TenantID(r.Uvarint()), Name: r.Text()}, r.Text(), r.Rest()
	d := n.scanner.Dictionary(id, field)
	if d == nil || r.Err() != nil {
		return nil, errors.New("there is no such dictionary")
	}
	cpu := n.cpu.Begin(admit.Tenant(id.Tenant), admit.New)
	defer func() { n.metrics.busySeconds.Add(cpu.End().Seconds()) }()
	slot := cpu.Slot()
	if err := slot.Acquire(ctx); err != nil {
		return nil, err
	}
	defer slot.Release()
	err = guard.Run(func() error {
		answer, err = d.Answer(question)
		return err
	})
	return answer, err
}
