package shard

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A removal whose first try came before the last rollback must not be made again, since it would take later events.
// Its key tells that by a receipt or by its own time. A rollback gives each home the keys of the deletes that only its
// other shards have kept, so the home decides alone.

// AskFirstTry asks whether a shard has known a delete's key since before the last rollback.
type AskFirstTry struct {
	Dataset   DatasetID
	Key       Key
	Where     string
	KeyWindow time.Duration

	// Survived is set if it has.
	Survived bool
	// Kept is the time of that receipt, or zero. Only nodes of cluster version 3 read it.
	Kept logtypes.Time
	// Extent counts the shards from the home on that may know the key if the home does not.
	// It is zero unless a recent rollback was of cluster version 3, which gave the home no keys.
	Extent uint32
}

func (q *AskFirstTry) answer(m *Machine) {
	mem := cmp.Or(m.memories[q.Dataset], &memory{})
	if !m.hasLostKeys && m.guard.MayFollow(m.horizon(mem, idempotency.LongestWindow(q.KeyWindow))) {
		q.Extent = max(m.catalog.lookup(q.Dataset).Span, mem.extent, 1)
	}
	record := &Delete{Dataset: q.Dataset, Key: q.Key, Where: q.Where}
	first, known := mem.deletes.Find(q.Key)
	if copied, asCopy := mem.deletes.Find(record.callersKey()); asCopy {
		// A key that the home has merely forgotten is free for a new delete.
		first, known = copied, m.originWasLost(q.Dataset, logtypes.Position(copied.Content))
	}
	if !known || first.Position >= m.guard.Began {
		q.Survived = mem.wasSalvaged(record) || m.calls.Recall(&Call{Key: lostDeleteKey(q.Dataset, record.callersKey())}).Known
		return
	}
	q.Survived = true
	if !m.wasLost(first.Position) {
		q.Kept = first.Kept
	}
}

func (q *AskFirstTry) ask(c *codec.Codec) {
	q.Dataset.code(c)
	c.Raw(q.Key[:])
	c.Text(&q.Where)
	codec.Signed(c, &q.KeyWindow)
}

func (q *AskFirstTry) reply(c *codec.Codec) {
	c.Flag(&q.Survived)
	codec.Signed(c, &q.Kept)
	codec.Number(c, &q.Extent)
}

// lostDeleteKey is what the home remembers a lost delete under, among the calls of all its datasets.
func lostDeleteKey(id DatasetID, callersKey Key) Key {
	return NewCall(idempotency.Date{Earliest: 1}, id.Tenant, "lost delete", id.Name, string(callersKey[:]), "").Key
}

// keysOfLostDeletes returns the callers' keys of the copies here whose origins lie in some losses of the home.
func (m *Machine) keysOfLostDeletes(id DatasetID, homeLosses []Loss) (keys []Key) {
	mem := m.memories[id]
	if mem == nil || m.catalog.isHome(id) {
		return nil
	}
	for r := range mem.deletes.All() {
		origin := logtypes.Position(r.Content)
		byOrigin, _ := (&Delete{Origin: origin}).identity()
		if r.Key != byOrigin && slices.ContainsFunc(homeLosses, func(l Loss) bool { return l.Took(Receipt{Shard: l.Shard, Position: origin}) }) {
			keys = append(keys, r.Key)
		}
	}
	return keys
}

// recallLostDeletes has the home know a Reconcile's keys for a whole window from now.
func (m *Machine) recallLostDeletes(r *Reconcile, now logtypes.Time) {
	for _, key := range r.LostDeletes {
		call := Call{Key: lostDeleteKey(r.Dataset, key), KeyWindow: max(r.KeyWindow, minDeleteWindow)}
		m.calls.RecordKey(m.now(), &call, now, max(m.catalog.Position, 1))
	}
}

// SalvagedQuestion returns the question whether the home has got r back from a checkpoint.
func (r *Delete) SalvagedQuestion() *AskDelete {
	q := r.Question()
	q.Key = salvagedKey(q.Key)
	return q
}

// SparingQuestion returns the question whether the home has r with a Before, as cluster version 3 wrote for "acknowledged".
func (r *Delete) SparingQuestion() *AskDelete {
	return &AskDelete{Dataset: r.Dataset, Key: sparingKey(r.Key)}
}

// EpochBegan returns when a shard's epoch began, or zero if the build that began it kept no time.
func EpochBegan(ctx context.Context, log Inspector, s logtypes.Shard) (logtypes.Time, error) {
	q := AskLater{Than: math.MaxInt64} // log nodes of cluster version 3 answer no other question with it
	_, err := Ask(ctx, log, s, &q)
	return q.BegunBy, err
}
