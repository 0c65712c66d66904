package query

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A node that has restarted would learn of each alert rule when it next came, and read the
// rule's window for it alone. So it keeps the rules' queries in a file, and after a
// restart builds all of a dataset's views in one pass. The file has no result in it and
// decides no answer: it is not synced, and what this build cannot read is skipped.

const (
	repeatingFile = "repeating-queries"
	// A query stays in the file for keepRepeating, which is longer than the time between two mentions of it.
	keepRepeating, hurriedKeepRepeating           = 5 * time.Minute, 5 * time.Second
	saveRepeatingEvery, hurriedSaveRepeatingEvery = 15 * time.Second, time.Second
	// A standby is told of a query again after mentionEvery, and a new standby within a tenth of keepRepeating.
	mentionEvery = 4 * time.Minute
	// Queries past these sizes are left out.
	maxRepeatingBytes, maxTenantRepeatingBytes = 32 << 20, 1 << 20
)

// repeating is the queries that this node has lately served from views, or been told of. It is safe for concurrent use.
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
	// The rest is neither saved nor sent. A query that has come only once is kept for a quarter of the time.
	once      bool
	isRule    bool
	mentioned time.Time
	// told is the standby of its first shard, at the time of the mention.
	told string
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

func keyOf(req *leaf.Request, plan *sql.Plan) repeatingKey {
	key := repeatingKey{dataset: req.Dataset, shard: req.Shards[0], plan: plan.Fingerprint}
	if bands := plan.Bands(); bands != nil {
		key.plan = bands[0].Fingerprint // Its own differs in each run.
	}
	if plan.Range.Min > 0 {
		key.minutes = (plan.Now - plan.Range.Min + value.Minute/2) / value.Minute
	}
	return key
}

// note takes in a request, for at least one shard, that was served elsewhere.
func (r *repeating) note(req *leaf.Request, plan *sql.Plan, seen time.Time) {
	key := keyOf(req, plan)
	r.mu.Lock()
	defer r.mu.Unlock()
	if seen.After(r.queries[key].seen) {
		r.put(key, repeatingQuery{request: req.Append(nil), seen: seen, isRule: r.queries[key].isRule || req.Priority == admit.Alert})
	}
}

// served takes in one that was just served here, and returns the standbys to mention it to, if that is due.
// standbys returns nil if it should be asked again next time.
func (r *repeating) served(req *leaf.Request, plan *sql.Plan, repeated bool, standbys func() []fanout.Try) (tell []fanout.Try) {
	key, now := keyOf(req, plan), time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.queries[key]
	due := repeated && now.Sub(q.mentioned) > mentionEvery
	if !due && now.Sub(q.seen) < r.keep/10 {
		return nil
	}
	if repeated {
		if all := standbys(); len(all) > 0 && (due || all[0].Node.Name != q.told) {
			tell, q.mentioned, q.told = all, now, all[0].Node.Name
		} else if all != nil && due {
			q.mentioned, q.told = now, ""
		}
	}
	q.request, q.seen, q.once = req.Append(nil), now, !repeated
	q.isRule = q.isRule || req.Priority == admit.Alert
	r.put(key, q)
	return tell
}

// put needs r.mu, as do the next two.
func (r *repeating) put(key repeatingKey, q repeatingQuery) {
	tenant := key.dataset.Tenant
	r.remove(key)
	size := len(q.request)
	if r.bytes+size <= maxRepeatingBytes && r.tenantBytes[tenant]+size <= maxTenantRepeatingBytes {
		r.queries[key], r.bytes, r.unsaved = q, r.bytes+size, true
		r.tenantBytes[tenant] += size
	}
}

func (r *repeating) remove(key repeatingKey) {
	size, tenant := len(r.queries[key].request), key.dataset.Tenant
	delete(r.queries, key)
	r.bytes, r.unsaved = r.bytes-size, true
	r.tenantBytes[tenant] -= size
	if r.tenantBytes[tenant] == 0 {
		delete(r.tenantBytes, tenant)
	}
}

// expire drops the queries that have stopped coming.
func (r *repeating) expire(now time.Time) {
	for key, q := range r.queries {
		if idle := now.Sub(q.seen); idle > r.keep || q.once && idle > r.keep/4 {
			r.remove(key)
		}
	}
}

func (r *repeating) list(now time.Time) []repeatingQuery {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expire(now)
	return slices.Collect(maps.Values(r.queries))
}

// encode returns the file's contents unless they are as last time.
func (r *repeating) encode(now time.Time) (data []byte, changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expire(now)
	if !r.unsaved {
		return nil, false
	}
	r.unsaved = false
	repeated := slices.DeleteFunc(slices.Collect(maps.Values(r.queries)), func(q repeatingQuery) bool { return q.once })
	// Any but a rule's may look up a person who is then deleted, and the file of a node that stops is kept for good.
	// So those only show that the node has had work.
	for i := range repeated {
		if !repeated[i].isRule {
			repeated[i].request = nil
		}
	}
	data = appendRepeating(nil, repeated, time.Unix(0, 0))
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)), true
}

// appendRepeating counts times from origin. Between nodes that is the present, since their clocks may differ.
func appendRepeating(dst []byte, queries []repeatingQuery, origin time.Time) []byte {
	dst = wire.AppendUvarint(dst, len(queries))
	for _, q := range queries {
		dst = wire.AppendBytes(wire.AppendVarint(dst, q.seen.Sub(origin)), q.request)
	}
	return dst
}

func decodeRepeating(data []byte, origin time.Time) (queries []repeatingQuery, err error) {
	in := wire.NewReader(data)
	for range in.Count(2) {
		queries = append(queries, repeatingQuery{seen: origin.Add(time.Duration(in.Varint())), request: in.Bytes()})
	}
	return queries, in.Done()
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
	return decodeRepeating(body, time.Unix(0, 0))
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
	n.restarted.Store(len(saved) > 0)
	for _, q := range saved {
		// One that can't be planned is learned of again if it comes.
		_ = n.recall(ctx, q)
	}
	for beat.Sleep(ctx, r.every) {
		err := r.save(time.Now())
		if err != nil {
			n.logger.Warn("cannot save the repeating queries", "error", err)
		}
	}
}

func (n *Node) recall(ctx context.Context, q repeatingQuery) error {
	if len(q.request) == 0 {
		return nil
	}
	p, err := n.adopt(ctx, q)
	if err == nil {
		n.views.StandBy(p.Dataset, p.Shards, p.plan, p.seen)
	}
	return err
}
