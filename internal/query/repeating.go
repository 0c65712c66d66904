package query

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A node that has restarted would learn of each alert rule when it next came, and read the
// rule's window for it alone. So it keeps the repeating queries in a file, and after a
// restart builds all of a dataset's views in one pass. The file has no result in it and
// decides no answer: it is not synced, and what this build cannot read is skipped.

const (
	repeatingFile = "repeating-queries"
	// A query stays in the file for keepRepeating, which is longer than the time between two mentions of it.
	keepRepeating, hurriedKeepRepeating           = 5 * time.Minute, 5 * time.Second
	saveRepeatingEvery, hurriedSaveRepeatingEvery = 15 * time.Second, time.Second
	// Queries past these sizes are left out.
	maxRepeatingBytes, maxTenantRepeatingBytes = 32 << 20, 1 << 20
)

// repeating is the queries that this node has lately mentioned, or been told of. It is safe for concurrent use.
type repeating struct {
	dir         disk.Dir // or nil
	keep, every time.Duration

	mu          sync.Mutex
	queries     map[repeatingKey]repeatingQuery
	bytes       int
	tenantBytes map[shard.TenantID]int
	unsaved     bool
}

type repeatingKey struct {
	dataset shard.DatasetID
	shard   logtypes.Shard
	plan    sql.Fingerprint
	minutes int64 // from its window's start to now(), or zero if it has no start
}

type repeatingQuery struct {
	request []byte // a leaf.Request
	seen    time.Time
}

func newRepeating(dir disk.Dir, hurry bool) *repeating {
	r := &repeating{
		dir: dir, keep: keepRepeating, every: saveRepeatingEvery, unsaved: true,
		queries: map[repeatingKey]repeatingQuery{}, tenantBytes: map[shard.TenantID]int{},
	}
	if hurry {
		r.keep, r.every = hurriedKeepRepeating, hurriedSaveRepeatingEvery
	}
	return r
}

// note takes in a request for at least one shard.
func (r *repeating) note(req *leaf.Request, plan *sql.Plan, seen time.Time) {
	if r.dir == nil {
		return
	}
	key := repeatingKey{dataset: req.Dataset, shard: req.Shards[0], plan: plan.Fingerprint}
	if plan.Range.Min > 0 {
		key.minutes = (plan.Now - plan.Range.Min + value.Minute/2) / value.Minute
	}
	q, tenant := repeatingQuery{req.Append(nil), seen}, req.Dataset.Tenant
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remove(key)
	size := len(q.request)
	if r.bytes+size <= maxRepeatingBytes && r.tenantBytes[tenant]+size <= maxTenantRepeatingBytes {
		r.queries[key], r.bytes, r.unsaved = q, r.bytes+size, true
		r.tenantBytes[tenant] += size
	}
}

// remove needs r.mu.
func (r *repeating) remove(key repeatingKey) {
	size, tenant := len(r.queries[key].request), key.dataset.Tenant
	delete(r.queries, key)
	r.bytes, r.unsaved = r.bytes-size, true
	r.tenantBytes[tenant] -= size
	if r.tenantBytes[tenant] == 0 {
		delete(r.tenantBytes, tenant)
	}
}

// encode drops the queries that have stopped coming, and returns the file's contents unless they are as last time.
func (r *repeating) encode(now time.Time) (data []byte, changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, q := range r.queries {
		if now.Sub(q.seen) > r.keep {
			r.remove(key)
		}
	}
	if !r.unsaved {
		return nil, false
	}
	r.unsaved = false
	data = wire.AppendUvarint(data, len(r.queries))
	for _, q := range r.queries {
		data = wire.AppendBytes(wire.AppendVarint(data, q.seen.UnixNano()), q.request)
	}
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)), true
}

// save replaces the file. Calls must not overlap.
func (r *repeating) save(now time.Time) error {
	data, changed := r.encode(now)
	if !changed {
		return nil
	}
	f, err := r.dir.Create(repeatingFile)
	if err == nil {
		_, err = f.WriteAt(data, 0)
		err = errors.Join(err, f.Close())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsaved = r.unsaved || err != nil
	return err
}

// load returns what the file has, or nothing if it is damaged.
func (r *repeating) load() (queries []repeatingQuery, err error) {
	f, err := r.dir.Open(repeatingFile)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size < 8 || size > 2*maxRepeatingBytes {
		return nil, err
	}
	data := make([]byte, size)
	_, _ = f.ReadAt(data, 0) // What is missing fails the checksum.
	body, sum := data[:size-8], data[size-8:]
	if xxh3.Hash(body) != binary.LittleEndian.Uint64(sum) {
		return nil, nil
	}
	in := wire.NewReader(body)
	for range in.Count(2) {
		queries = append(queries, repeatingQuery{seen: time.Unix(0, in.Varint()), request: in.Bytes()})
	}
	return queries, in.Done()
}

// keepRepeating recalls the queries in the file, and then keeps it current until ctx ends.
func (n *Node) keepRepeating(ctx context.Context) {
	r := n.repeating
	if r.dir == nil {
		return
	}
	saved, err := r.load()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot read the repeating queries", "error", err)
	}
	if len(saved) > 0 {
		n.peers.NoteRestart()
	}
	for _, q := range saved {
		// One that can't be planned is learned of again if it comes.
		_ = guard.Run(func() error { return n.recall(ctx, q) })
	}
	for beat.Sleep(ctx, r.every) {
		err := r.save(time.Now())
		if err != nil {
			n.logger.Warn("cannot save the repeating queries", "error", err)
		}
	}
}

func (n *Node) recall(ctx context.Context, q repeatingQuery) error {
	ctx, cancel := context.WithCancel(ctx) // which returns the plan's memory
	defer cancel()
	req, err := leaf.DecodeRequest(q.request)
	if err != nil || len(req.Shards) == 0 {
		return err
	}
	plan, err := n.plan(ctx, req)
	if err != nil {
		return err
	}
	n.repeating.note(req, plan, q.seen)
	n.views.Recall(req.Dataset, req.Shards, plan, q.seen)
	return nil
}
