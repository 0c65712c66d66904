package query

import (
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/spread"
)

// A view of weeks of history must be rid of a delete's rows, which lie in tens of thousands of blocks.
// Other nodes help to fetch them as they help with a long scan: from a list of blocks, and without a log.

const methodHidden = "query.hidden.1"

// hiddenRequest asks for what scan.Scanner.NewlyHidden gives for all of some snapshots' blocks.
type hiddenRequest struct {
	// limits has the dataset and the limits of the work, and no statement.
	limits    *leaf.Request
	fields    []string
	snapshots []scan.Snapshot
}

func (h *hiddenRequest) append(dst []byte) []byte {
	dst = wire.AppendUvarint(wire.AppendBytes(dst, h.limits.Append(nil)), len(h.fields))
	for _, field := range h.fields {
		dst = wire.AppendBytes(dst, []byte(field))
	}
	return scan.AppendSnapshots(dst, h.snapshots)
}

func decodeHiddenRequest(b []byte) (*hiddenRequest, error) {
	r := wire.NewReader(b)
	limits, err := leaf.DecodeRequest(r.Bytes())
	h := &hiddenRequest{limits: limits}
	for range r.Count(1) {
		h.fields = append(h.fields, string(r.Bytes()))
	}
	h.snapshots = scan.ReadSnapshots(r)
	return h, errors.Join(err, r.Done())
}

// newlyHidden is scan.Scanner.NewlyHidden, with help if the parts are many.
func (n *Node) newlyHidden(ctx context.Context, job *scan.Job, parts []scan.Part, fields []string) ([]scan.Hidden, error) {
	if n.scansAlone || n.scanner.RowsToSearch(job.Dataset, parts) < n.rowsPerNode {
		return n.scanner.NewlyHidden(ctx, job, parts, fields)
	}
	limits := &leaf.Request{Op: leaf.Scan, Dataset: job.Dataset, Priority: max(job.CPU.Priority(), admit.New), ReadTimeout: job.ReadTimeout, MemoryBytes: job.Memory.Limit()}
	find := func(ctx context.Context, node *place.Node, snapshots []scan.Snapshot) ([]scan.Hidden, error) {
		parts := spread.Parts(snapshots)
		if node == nil {
			return n.scanner.NewlyHidden(ctx, job, parts, fields)
		}
		ctx, stop := n.peers.Watch(ctx, node)
		defer stop()
		reply, err := n.pool.Call(ctx, node.Addr, methodHidden, (&hiddenRequest{limits, fields, snapshots}).append(nil))
		n.metrics.chunks.WithLabelValues(partOutcome(err)).Inc()
		if err != nil {
			return nil, err
		}
		return decodeHidden(reply, len(parts))
	}
	return spread.NewlyHidden(ctx, fleet{n, job.Dataset}, n.rowsPerNode, parts, find)
}

func (n *Node) handleHidden(ctx context.Context, body []byte) ([]byte, error) {
	return n.handle(ctx, body, func(ctx context.Context, body []byte) (reply []byte, err error) {
		h, err := decodeHiddenRequest(body)
		if err != nil {
			return nil, err
		}
		err = n.attempt(ctx, *h.limits, nil, func(e *execution) error {
			job := &scan.Job{Dataset: e.req.Dataset, CPU: e.cpu, Memory: e.memory, ReadTimeout: e.req.ReadTimeout, ReadOnce: true}
			found, err := n.scanner.NewlyHidden(ctx, job, spread.Parts(h.snapshots), h.fields)
			if err != nil {
				return err
			}
			reply = appendHidden(nil, found)
			return e.memory.Grow(int64(len(reply)))
		})
		return reply, err
	})
}

func appendHidden(dst []byte, found []scan.Hidden) []byte {
	for _, h := range found {
		var rows []byte
		if h.Rows != nil {
			rows = h.Rows.Data()
		}
		dst = wire.AppendBytes(wire.AppendUvarint(dst, h.Count), rows)
	}
	return dst
}

func decodeHidden(b []byte, blocks int) (found []scan.Hidden, err error) {
	r := wire.NewReader(b)
	found = make([]scan.Hidden, blocks)
	for i := range found {
		found[i].Count = int(r.Uvarint32())
		rows := r.Bytes()
		if len(rows) == 0 {
			continue
		}
		found[i].Rows, err = block.Open(rows)
		if err != nil {
			return nil, err
		}
	}
	return found, r.Done()
}
