package export

import (
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// findRepeats lists the samples that no query counts, which the file leaves out too. The caller holds no processor.
func (e *Export) findRepeats(ctx context.Context, cpu *sched.Job) (err error) {
	snapshots, window := make([]scan.Snapshot, len(e.snapshots)), sql.AllTime
	for i, s := range e.snapshots {
		snapshots[i] = scan.SnapshotOf(e.shards[i], s)
	}
	if !scan.HasSamples(snapshots) {
		return nil
	}
	if e.where != nil {
		window = e.where.Range
	}
	job := &scan.Job{Dataset: e.dataset, CPU: cpu, Memory: e.memory, ReadTimeout: fetchTimeout}
	e.repeats, err = e.exporter.Queries.Repeats(ctx, job, snapshots, window)
	if failure, isBlocks := errors.AsType[*scan.BlockError](err); isBlocks {
		return unreadable(failure.Shard, err)
	}
	return err
}

// withRepeats adds a source's repeats to its hidden rows.
func (e *Export) withRepeats(s source, hidden engine.RowSet) engine.RowSet {
	if !s.isPiece() {
		return e.repeats.With(s.Block, hidden)
	}
	var rows []uint32
	for row, all := s.piece.From, e.repeats[s.Block]; all != nil && row < s.piece.To; row++ {
		if all.Has(row) {
			rows = append(rows, uint32(row-s.piece.From))
		}
	}
	return hidden.With(s.piece.Len(), rows)
}
