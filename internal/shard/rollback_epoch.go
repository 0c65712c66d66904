package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A rollback, which is a restore or an accepted loss, takes the keys of requests that were acknowledged. Their
// replays then look new. That of a delete or a drop would take later events, and that of a batch would bring back
// events which a later delete took. No shard can tell them from new requests, but a replay can't name a number
// that was drawn after it. So each rollback begins a random epoch, and during the replay period that follows:
//
//   - a shard takes a delete or a drop that it does not recognize only if that names the epoch;
//   - it takes an unknown batch only if that names the epoch, or has no row that any delete or drop matches.
//
// Every shard judges for itself, since each may have lost something else. journal/recovery-epoch.md has the weaker rules that fail.

// minReplayPeriod gives senders time to replay, however short the key window is.
const minReplayPeriod = time.Hour

// An Epoch names a cluster's history since its last rollback. Zero is none.
type Epoch uint64

// EpochFrom derives an epoch from a seed, which must be random: two restores of one backup would share a counter.
func EpochFrom(seed string) Epoch {
	sum := sha256.Sum256([]byte(seed))
	return Epoch(max(binary.BigEndian.Uint64(sum[:]), 1))
}

func (e Epoch) String() string { return fmt.Sprintf("%016x", uint64(e)) }

// ParseEpoch undoes String. Any other text names no epoch.
func ParseEpoch(text string) Epoch {
	n, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0
	}
	return Epoch(n)
}

// ReplayGuard is a shard's part in this. It is zero in a cluster that has had no rollback.
type ReplayGuard struct {
	// Epoch is the same in all shards, unless some shard is unreconciled.
	Epoch Epoch
	// Round is the round of reconciliation that began it, or zero for a restore. It never falls but in a rollback.
	Round uint64
	// Began is where. Every record above it was judged by this guard.
	Began logtypes.Position
	// Active is set during the replay period.
	Active bool
	// endsAt is the shard's service time at which the period ends. While Active, it has not been reached.
	endsAt time.Duration
	// endedAt is when it did end: the stamp, or the agreed time if EndReplays has a later one.
	endedAt logtypes.Time
}

// Judge is for a call that gives up events or their offsets, and is not recognized. A try that arrived
// during the period does not count after it either, since its sender may have given up on a refusal.
func (g *ReplayGuard) Judge(named Epoch, arrival idempotency.Date) Outcome {
	switch {
	case named != g.Epoch && g.Active:
		return EpochRequired
	case named != g.Epoch && arrival.Earliest != 0 && arrival.Earliest < g.endedAt:
		return Late
	}
	return Applied
}

// MayFollow reports whether the last rollback can have come after a time.
func (g *ReplayGuard) MayFollow(t logtypes.Time) bool { return g.Active || t < g.endedAt }

func (m *Machine) beginEpoch(e Epoch, round uint64, keyWindow time.Duration) {
	period := max(keyWindow, minReplayPeriod) + idempotency.LongestTick(keyWindow) // the next tick may count service from before now
	m.guard = ReplayGuard{Epoch: e, Round: round, Began: m.catalog.Position, Active: true, endsAt: m.service.Total + period}
	m.v1Rollbacks, m.epochBegunBy = nil, 0
}

// expireGuard follows every record, since any may add to the service time.
func (m *Machine) expireGuard() {
	if g := &m.guard; g.Active && m.service.Total >= g.endsAt {
		g.Active, g.endedAt, m.removedInAbsence = false, max(g.endedAt, m.catalog.Time), nil
	}
}

// BeginEpoch goes to every shard before a round of reconciliation resumes any.
//
// Outcomes: Applied, Stale.
type BeginEpoch struct {
	Round     uint64
	Epoch     Epoch
	KeyWindow time.Duration
	// Now is the agreed time, by which the loss had been accepted. It needs cluster version 3.
	Now logtypes.Time
	// HasLostKeys says that the round has sent Reconcile.LostDeletes. It needs cluster version 4.
	HasLostKeys bool
}

func (r *BeginEpoch) judgeRound(m *Machine) Outcome {
	switch {
	case r.Epoch == m.guard.Epoch: // a repeat, which must not start the period again
	case r.Round <= m.guard.Round:
		return Stale
	default:
		m.beginEpoch(r.Epoch, r.Round, r.KeyWindow)
		m.epochBegunBy, m.hasLostKeys = r.Now, r.HasLostKeys
	}
	return Applied
}

// EndReplays is the operator's word that senders have nothing more to replay from before an epoch.
//
// Outcomes: Applied, Stale.
type EndReplays struct {
	Epoch Epoch
	// Now is the agreed time, since the stamp may still be from before the rollback. It needs cluster version 3.
	Now logtypes.Time
}

func (r *EndReplays) judgeRound(m *Machine) Outcome {
	if r.Epoch != m.guard.Epoch {
		return Stale
	}
	if m.guard.Active {
		m.guard.endedAt = r.Now
	}
	m.guard.endsAt = 0
	return Applied
}

// NoteRemoval comes before a delete or a drop that names the epoch. If the rollback took the whole dataset, that
// call finds nothing to do, and replays could then bring its events back. So it counts as matching every row.
//
// Outcomes: Applied; Stale, if the dataset exists or the period is over.
type NoteRemoval struct {
	Dataset DatasetID
	Epoch   Epoch
}

func (r *NoteRemoval) judgeRound(m *Machine) Outcome {
	if !m.guard.Active || r.Epoch != m.guard.Epoch || m.catalog.lookup(r.Dataset).Exists {
		return Stale
	}
	lazymap.Put(&m.removedInAbsence, r.Dataset, m.catalog.Position)
	return Applied
}

// Clearance is why a block may be saved during a replay period. Log nodes can't read blocks, so the writer searches
// it for the rows of the dataset's deletes (see AskConditions), and the shard checks that it has had no other since.
type Clearance struct {
	Epoch Epoch
	// Named is set if all of the block's batches named the epoch. Otherwise no row matches the
	// conditions that the shard had Through a position, nor those that the dataset's other shards had.
	Named   bool
	Through logtypes.Position
	// Version is that of the home's settings when it was asked. A later one may be
	// a drop's, or have brought this shard into the dataset after a delete.
	Version uint64
}

func (m *Machine) isCleared(r *Data) bool {
	if !m.guard.Active {
		return true
	}
	c, d := r.Clearance, m.catalog.lookup(r.Dataset)
	lastDelete := d.forgotten
	if len(d.Deletes) > 0 {
		lastDelete = d.Deletes[len(d.Deletes)-1].Position
	}
	lastDelete = max(lastDelete, m.removedInAbsence[r.Dataset])
	return c.Epoch == m.guard.Epoch && (c.Named || d.Settings.Version <= c.Version && lastDelete <= c.Through)
}

// AskGuard asks for a shard's ReplayGuard.
type AskGuard struct{ ReplayGuard }

// AskConditions asks for all the deletes and drops of a dataset that a shard has had.
type AskConditions struct {
	Dataset DatasetID
	// Except lists the origins of deletes whose conditions the asker has already, ascending.
	Except []logtypes.Position

	Guard   ReplayGuard
	Version uint64
	// Extent, in the home, counts the shards from there on that may have such a delete.
	Extent  uint32
	Deletes []Predicate
	// Erased has the origins of those whose conditions have left this shard. Another may still have them.
	Erased []logtypes.Position
	// MatchesAll is set by a drop, a replacement, or by an erased condition of which not even the origin is left.
	MatchesAll bool
}

func (q *AskConditions) answer(m *Machine) {
	d, mem := m.catalog.lookup(q.Dataset), m.memories[q.Dataset]
	if mem == nil {
		mem = &memory{}
	}
	q.Guard, q.Version, q.Extent = m.guard, d.Settings.Version, max(d.Span, mem.extent, 1)
	q.MatchesAll = d.Settings.LastDrop != 0 || d.Settings.Generation != 0 || m.removedInAbsence[q.Dataset] != 0
	deletes, hasText := slices.Clone(d.Deletes), map[logtypes.Position]bool{}
	for _, r := range d.Retired {
		deletes = append(deletes, r.Predicate)
	}
	for _, p := range deletes {
		hasText[p.Position] = true
		q.MatchesAll = q.MatchesAll || p.Origin == 0 // a drop's, or one of the first builds'
		if !contains(q.Except, p.Origin) {
			q.Deletes = append(q.Deletes, p)
		}
	}
	// Only receipts tell of the erased ones. The oldest may have been forgotten, and a salvage brings none.
	accountedFor := false
	var replay Receipt // the last that had a Before. Its further receipts follow it.
	for r := range mem.deletes.All() {
		accountedFor = accountedFor || r.Position == d.forgotten
		if mem.sparingOf(r).before != 0 {
			replay = r
		}
		if r.Position == replay.Position && (mem.sparingOf(replay).needless || r.Key == sparingKey(replay.Key)) {
			continue // it left no condition to erase, or this receipt has no origin
		}
		origin := logtypes.Position(r.Content)
		if m.catalog.isHome(q.Dataset) {
			origin = r.Position
		}
		if !hasText[r.Position] && !contains(q.Except, origin) {
			q.Erased = append(q.Erased, origin)
		}
	}
	if d.forgotten != 0 && (!accountedFor || mem.deletes.HasForgotten() || m.reconciliation.SalvagedAt(q.Dataset) != 0) {
		q.MatchesAll = true
	}
	if q.MatchesAll {
		q.Deletes, q.Erased = nil, nil
	}
}

func (*BeginEpoch) apply(*Catalog) Verdict { return Verdict{} }
func (*EndReplays) apply(*Catalog) Verdict { return Verdict{} }
func (*AskGuard) ask(*codec.Codec)         {}
func (q *AskGuard) answer(m *Machine)      { q.ReplayGuard = m.guard }
func (q *AskGuard) reply(c *codec.Codec)   { q.code(c) }

func (*NoteRemoval) apply(*Catalog) Verdict { return Verdict{} }

func (r *NoteRemoval) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Epoch)
}

func (m *Machine) codeRemovedInAbsence(c *codec.Codec) {
	codec.Table(c, &m.removedInAbsence, DatasetID.compare, func(c *codec.Codec, id *DatasetID, at *logtypes.Position) {
		id.code(c)
		codec.Number(c, at)
	})
}

func (r *BeginEpoch) code(c *codec.Codec) {
	codec.Number(c, &r.Round)
	codec.Number(c, &r.Epoch)
	codec.Signed(c, &r.KeyWindow)
	c.Require(r.Epoch != 0)
	c.Sections(codec.FlagSection(tagLostDeletes, &r.HasLostKeys), timeSection(tagVintage, &r.Now))
}

func (r *EndReplays) code(c *codec.Codec) {
	codec.Number(c, &r.Epoch)
	c.Sections(timeSection(tagVintage, &r.Now))
}

func (g *ReplayGuard) code(c *codec.Codec) {
	codec.Number(c, &g.Epoch)
	codec.Number(c, &g.Round)
	codec.Number(c, &g.Began)
	c.Flag(&g.Active)
	codec.Signed(c, &g.endsAt)
	codec.Signed(c, &g.endedAt)
}

func (e *Epoch) section() codec.Section {
	return codec.Optional(tagEpoch, *e != 0, func(c *codec.Codec) { codec.Number(c, e) })
}

func (cl *Clearance) section() codec.Section {
	return codec.Optional(tagEpoch, cl.Epoch != 0, func(c *codec.Codec) {
		codec.Number(c, &cl.Epoch)
		c.Flag(&cl.Named)
		codec.Number(c, &cl.Through)
		codec.Number(c, &cl.Version)
	})
}

func (q *AskConditions) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codeAscending(c, &q.Except)
}

func (q *AskConditions) reply(c *codec.Codec) {
	q.Guard.code(c)
	codec.Number(c, &q.Version)
	codec.Number(c, &q.Extent)
	codec.List(c, &q.Deletes, func(c *codec.Codec, p *Predicate) {
		codePredicate(c, p)
		codePredicateMeaning(c, p)
	})
	codec.List(c, &q.Erased, codec.Number)
	c.Flag(&q.MatchesAll)
}
