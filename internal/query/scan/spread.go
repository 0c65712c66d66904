package scan

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Spreader gives the result that ScanHere would, and may have other nodes help. It is for one statement,
// over any range of times, and may be kept after the query has ended.
type Spreader interface {
	Scan(ctx context.Context, job *Job, snapshots []Snapshot) (Result, error)
	// Bytes is the memory that it takes to keep it.
	Bytes() int64
}

// Scan evaluates the job's plan over exactly the visible rows of the snapshots, from their summaries where it can.
// An error is the query's, not a shard's.
func (s *Scanner) Scan(ctx context.Context, job *Job, snapshots []Snapshot) (Result, error) {
	return s.Cover(ctx, job, snapshots).Scan(ctx)
}

// scanBlocks is Scan without summaries.
func (s *Scanner) scanBlocks(ctx context.Context, job *Job, snapshots []Snapshot) (Result, error) {
	if job.Spreader != nil && !HasSamples(snapshots) {
		return job.Spreader.Scan(ctx, job, snapshots)
	}
	return s.ScanHere(ctx, job, snapshots)
}

// IsCached reports whether a job is likely to be done with a block without fetching any column.
func (s *Scanner) IsCached(ctx context.Context, job *Job, snapshot *Snapshot, b *shard.Block) bool {
	reader := s.cache.Group(blockcache.Scope{Dataset: job.Dataset, Shard: snapshot.Shard}).Block(b, snapshot.Position).Reader()
	header := reader.Header()
	if header == nil {
		return false
	}
	within := job.Plan.Range.Intersect(sql.Range{Min: int64(b.MinTime), Max: int64(b.MaxTime)})
	t := task{Part: Part{snapshot, b, within}, reader: reader}
	known := t.narrow(ctx, job.Plan, nil) == nil
	// A filter of ids is then still to be asked, and few blocks have the id that is sought.
	isTerm := func(needle engine.Needle) bool { return needle.Column == engine.AnyColumn }
	seeksID := !known && !slices.ContainsFunc(slices.Concat(engine.Needles(job.Plan, header)...), isTerm)
	if seeksID || t.ruledOut || reader.Whole() {
		return true
	}
	return hasAll(t.narrowed.Holds, engine.AppendColumns(nil, job.Plan, engine.Block{Header: header, Hits: t.hits}, within))
}

// ForChunks returns the job with which to scan the chunks of a spread scan. Each block
// is read once there, so nothing that speeds up the next reading pays.
func (j *Job) ForChunks() *Job {
	chunks := *j
	chunks.NoDictionaries = true
	return &chunks
}

// Append encodes the stats.
func (s Stats) Append(dst []byte) []byte {
	return wire.AppendVarint(wire.AppendVarint(wire.AppendVarint(dst, s.RowsScanned), s.BlocksScanned), s.BlocksCached)
}

// ReadStats reads what Stats.Append wrote.
func ReadStats(r *wire.Reader) Stats { return Stats{r.Varint(), r.Varint(), r.Varint()} }

// AppendSnapshots encodes snapshots for a node that is to scan them without reading their logs.
func AppendSnapshots(dst []byte, snapshots []Snapshot) []byte {
	dst = wire.AppendUvarint(dst, len(snapshots))
	for i := range snapshots {
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, snapshots[i].Shard), snapshots[i].Position)
		dst = wire.AppendBytes(dst, snapshots[i].AppendExcerpt(nil))
	}
	return dst
}

// ReadSnapshots reads what AppendSnapshots wrote.
func ReadSnapshots(r *wire.Reader) (snapshots []Snapshot) {
	for range r.Count(3) {
		s := Snapshot{Shard: logtypes.Shard(r.Uvarint32()), Position: logtypes.Position(r.Uvarint())}
		var err error
		s.Dataset, err = shard.DecodeExcerpt(r.Bytes())
		if err != nil {
			r.Fail()
		}
		snapshots = append(snapshots, s)
	}
	return snapshots
}
