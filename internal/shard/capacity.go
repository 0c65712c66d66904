package shard

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// Quotas are each one tenant's, and their sum may be more than a node can hold. So a log node
// keeps a ledger of what all tenants have in all of its shards, and writers ask it before they
// add to that. No verdict depends on the ledger: it differs between replicas, and is in no snapshot.

// Stock is a kind of state that tenants can pile up.
type Stock uint8

// The stocks. Their numbers pass between nodes.
const (
	StockKeys Stock = iota
	StockFields
	StockDeletes
	StockRules
	StockDashboards
	stockCount
)

func (s Stock) String() string {
	return [stockCount]string{"idempotency keys", "field names", "deletes that await erasure", "alert rules and their alerts", "dashboards"}[s]
}

// weigh returns the memory that a log node needs for so many bytes of a stock.
func (s Stock) weigh(bytes int64) int64 {
	if s == StockKeys {
		return bytes
	}
	return textCopies * bytes
}

const (
	// KeyBytes is the most that a remembered key needs on each replica: 46 bytes, and about 70 more during its shard's snapshot.
	// Snapshots are taken one at a time, so keys weigh down to half of that as the fullest shard's part falls from one in spreadKeys.
	KeyBytes, spreadKeys = 130, 16
	// textCopies is the weight of a byte of text, which leaves the collector room. A snapshot copies a shard's text
	// several times over. They are taken one at a time, so only the shard with the most weighs snapshotCopies more.
	textCopies, snapshotCopies = 2, 3
	// fewBytes is what a tenant may have of a stock however full the place is.
	fewBytes = 64 << 10
	// A shard is counted again after recountEvery, or after records of recountBytes.
	recountEvery, recountBytes = time.Second, 16 << 10
	// sweepOverdue is how long after an idle shard's last key has aged out a retention worker will have had it forgotten.
	sweepOverdue = 5 * time.Minute
	// noCapacityRetry is about how long a small dataset's erasure takes.
	noCapacityRetry = 10 * time.Second
)

// ErrNoCapacity is wrapped by every refusal for the sake of all tenants' sum. Those are apierr.OverLimit.
var ErrNoCapacity = errors.New("all tenants together have filled the memory for this")

// Share is a tenant's part in some bounded state.
type Share struct {
	// All is what the tenants have together, Others that without this one's, and Largest the most that one has.
	All, Others, Largest int64
	// Own is what this tenant has of the one stock that it adds to.
	Own int64
}

// admits reports whether the tenant may add some bytes. One that is nearly alone
// is held only by its quotas, which the admin may have raised.
func (s Share) admits(adding, bound int64) bool {
	return s.Others <= bound/8 || s.fits(adding, bound)
}

// fits reports whether the bytes are within the tenant's share of the bound, whether or not it is alone.
//
// Up to the bound anything is. Above it lies a reserve of a quarter as much, so that the largest tenants are
// stopped first. Its first half is open to all that are far smaller than the largest. After that a tenant
// may have a 64th of what is left, which lets in hundreds of small ones.
// What the largest has beyond the bound is not taken from the reserve.
func (s Share) fits(adding, bound int64) bool {
	if bound == 0 || s.All+adding <= bound {
		return true
	}
	own, reserve := s.Own+adding, bound/4
	left := bound + reserve - s.All + max(s.Largest-bound, 0)
	return own <= s.Largest/4 && left-adding >= reserve/2 || own <= max(left/64, fewBytes)
}

// stocks has the weight of each stock.
type stocks [stockCount]int64

func (s stocks) total() (weight int64) {
	for _, w := range s {
		weight += w
	}
	return weight
}

// Ledger adds up what the shards on one log node hold. It is safe for concurrent use.
type Ledger struct {
	bound int64

	mu      sync.Mutex
	all     int64
	tenants map[TenantID]stocks
	shards  map[logtypes.Shard]*ledgerEntry
	// peersBound, unless it is zero, is what this node will hold when the fullest other one reaches its own bound.
	peersBound atomic.Int64
}

// ledgerEntry is one machine's part in a ledger. It must not refer to the machine.
type ledgerEntry struct {
	ledger *Ledger
	shard  logtypes.Shard
	// held, the weights of the text and the keys in it, and the time from which its keys don't count, are guarded by ledger.mu.
	held       map[TenantID]stocks
	text, keys int64
	keysLapse  time.Time
	// claims is guarded by it too.
	claims claimLoad
	// calls is the number of entries in the shard's memory of calls.
	calls atomic.Int64

	countedAt logtypes.Time
	// appliedAt is when the machine's state last moved, by this node's clock.
	appliedAt time.Time
	// uncounted is the size of the records since.
	uncounted int
}

// NewLedger returns the ledger of a log node with that memory budget. Tenants may fill half of it.
func NewLedger(memoryBytes int64) *Ledger {
	return &Ledger{bound: memoryBytes / 2, tenants: map[TenantID]stocks{}, shards: map[logtypes.Shard]*ledgerEntry{}}
}

// Spare returns how far the node is below its bound.
func (l *Ledger) Spare() int64 { return l.bound - l.share(0, StockKeys).All }

// NotePeers takes the Spare of the other log nodes. Only a shard's sequencer is asked for room, and its followers need as much.
func (l *Ledger) NotePeers(spare []int64) {
	var bound int64
	if len(spare) > 0 {
		bound = max(1, l.share(0, StockKeys).All+slices.Min(spare))
	}
	l.peersBound.Store(bound)
}

// NewMachine returns a machine that counts in the ledger until it is replaced, or collected as garbage.
func (l *Ledger) NewMachine(layout Layout, shard logtypes.Shard) *Machine {
	m := NewMachine(layout, shard)
	m.entry = &ledgerEntry{ledger: l, shard: shard}
	runtime.AddCleanup(m, l.remove, m.entry)
	return m
}

func (l *Ledger) remove(e *ledgerEntry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shards[e.shard] == e {
		l.add(e.held, -1)
		delete(l.shards, e.shard)
	}
}

func (l *Ledger) set(e *ledgerEntry, held map[TenantID]stocks, keysLapse time.Time, claims claimLoad) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.shards[e.shard]; old != nil {
		l.add(old.held, -1)
	}
	l.shards[e.shard], e.held, e.text, e.keys, e.keysLapse, e.claims = e, held, 0, 0, keysLapse, claims
	for _, s := range held {
		e.text, e.keys = e.text+s.total()-s[StockKeys], e.keys+s[StockKeys]
	}
	l.add(held, +1)
}

func (l *Ledger) add(held map[TenantID]stocks, sign int64) {
	for tenant, change := range held {
		sum := l.tenants[tenant]
		for s, bytes := range change {
			sum[s] += sign * bytes
			l.all += sign * bytes
		}
		l.tenants[tenant] = sum
		if sum == (stocks{}) {
			delete(l.tenants, tenant)
		}
	}
}

func (l *Ledger) share(tenant TenantID, of Stock) Share {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.all <= l.bound/4 { // nothing matters so far from the bound
		return Share{All: l.all, Others: l.all - l.tenants[tenant].total(), Own: l.tenants[tenant][of]}
	}
	largest, now := new(ledgerEntry), time.Now()
	var allKeys, mostKeys int64
	for _, e := range l.shards {
		if !e.keysLapse.IsZero() && now.After(e.keysLapse) {
			l.dropKeys(e)
		}
		allKeys, mostKeys = allKeys+e.keys, max(mostKeys, e.keys)
		if e.text > largest.text || e.text == largest.text && e.shard < largest.shard {
			largest = e
		}
	}
	var share Share
	keysWeight := min(1, 0.5+0.5*spreadKeys*float64(mostKeys)/float64(max(allKeys, 1)))
	for id, held := range l.tenants {
		held[StockKeys] = int64(keysWeight * float64(held[StockKeys]))
		for s := StockKeys + 1; s < stockCount; s++ {
			held[s] += largest.held[id][s] / textCopies * snapshotCopies
		}
		share.All, share.Largest = share.All+held.total(), max(share.Largest, held.total())
		if id == tenant {
			share.Own = held[of]
		} else {
			share.Others += held.total()
		}
	}
	return share
}

// dropKeys stops counting the keys of an idle shard that nobody has swept. Writes to
// other shards must not be refused for as long as the retention workers are down.
func (l *Ledger) dropKeys(e *ledgerEntry) {
	l.add(e.held, -1)
	for tenant, s := range e.held {
		s[StockKeys] = 0
		e.held[tenant] = s
	}
	l.add(e.held, +1)
	e.keys, e.keysLapse = 0, time.Time{}
}

// noteApplied keeps the ledger about right, and exact after a record that may free much.
func (m *Machine) noteApplied(record Record, bytes int) {
	e := m.entry
	if e == nil {
		return
	}
	e.calls.Store(int64(m.calls.Len()))
	if _, ok := record.(*Claim); ok { // which adds to no stock
		bytes = 0
	}
	e.uncounted, e.appliedAt = e.uncounted+bytes, time.Now()
	switch unwrapped(record).(type) {
	case *Release, *Collected, *Drop, *Purge, *rules.PurgeTenant, *rules.PutRule, *rules.PutDashboard:
	default:
		if e.uncounted < recountBytes && m.catalog.Time < e.countedAt.Add(recountEvery) {
			return
		}
	}
	m.recount()
}

// noteRestored counts a state that has come from a snapshot.
func (m *Machine) noteRestored() {
	if m.entry != nil {
		m.entry.appliedAt = time.Now()
		m.entry.calls.Store(int64(m.calls.Len()))
		m.recount()
	}
}

// presentTime goes on while the shard is idle, unlike its catalog's.
func (m *Machine) presentTime() logtypes.Time {
	return m.catalog.Time.Add(time.Since(m.entry.appliedAt))
}

// recount leaves out the keys that have aged out. It takes a record to forget
// those, so counting them would refuse the very batch that frees their room.
func (m *Machine) recount() {
	e, now, window := m.entry, m.presentTime(), m.catalog.KeyWindow
	held := map[TenantID]stocks{}
	count := func(tenant TenantID, s Stock, bytes int64) {
		sum := held[tenant]
		sum[s] += s.weigh(bytes)
		held[tenant] = sum
	}
	newest := m.catalog.Time
	var claims claimLoad
	for id, mem := range m.memories {
		claims.add(&mem.claims)
		keys := int64(mem.batches.Len())
		if _, end := mem.batches.Numbers(); window > 0 && keys > 0 {
			newest = max(newest, mem.batches.At(end-1).Kept)
			keys = mem.batches.CountSince(mem.stalled.or(&m.service).Horizon(now, window))
		}
		count(id.Tenant, StockKeys, KeyBytes*keys)
		count(id.Tenant, StockDeletes, KeyBytes/textCopies*int64(mem.deletes.Len()))
	}
	for id, d := range m.catalog.datasets {
		var fieldBytes int64
		for _, f := range d.Fields {
			fieldBytes += f.Bytes()
		}
		count(id.Tenant, StockFields, fieldBytes)
		count(id.Tenant, StockKeys, sourceBytes*int64(len(d.sourceTable().byKey)))
		count(id.Tenant, StockDeletes, d.unerasedBytes(max(m.catalog.layout.Span(d.Route.To), 1)))
	}
	for id, size := range m.rules.Sizes {
		count(id, StockRules, size.Rules)
		count(id, StockDashboards, size.Dashboards)
	}
	var keysLapse time.Time
	if window > 0 {
		keysLapse = time.Now().Add(time.Duration(newest-now) + window + sweepOverdue)
	}
	e.ledger.set(e, held, keysLapse, claims)
	e.countedAt, e.uncounted = now, 0
}

// unerasedBytes sums the deletes that await erasure. It splits a long text between so many shards, since a process keeps it once.
func (d *Dataset) unerasedBytes(sharers uint32) (bytes int64) {
	add := func(p *Predicate) {
		bytes += int64(p.Bytes())
		if text := int64(len(p.Where)); text >= codec.MinSharedBytes {
			bytes -= text - text/int64(sharers)
		}
	}
	for i := range d.Deletes {
		add(&d.Deletes[i])
	}
	for i := range d.Retired {
		add(&d.Retired[i].Predicate)
	}
	return bytes + int64(d.removalBytes())
}

// AskCapacity asks how full a shard is, and the log node that answers for it.
type AskCapacity struct {
	Tenant TenantID
	Stock  Stock

	// Node is by weight, over all of that node's shards. NodeBound is zero if it keeps no ledger.
	Node      Share
	NodeBound int64
	// Deletes is by bytes, in this shard alone. It and the rest are only for StockDeletes.
	Deletes Share
	// Fullest is the tenant with the most bytes of deletes that a Hasten would bring forward, or zero.
	Fullest TenantID
}

func (q *AskCapacity) ask(c *codec.Codec) {
	codec.Number(c, &q.Tenant)
	codec.Number(c, &q.Stock)
	c.Require(q.Stock < stockCount)
}

func (q *AskCapacity) answer(m *Machine) {
	if e := m.entry; e != nil {
		if e.uncounted > 0 || !e.appliedAt.IsZero() && m.presentTime() >= e.countedAt.Add(recountEvery) {
			m.recount()
		}
		q.Node, q.NodeBound = e.ledger.share(q.Tenant, q.Stock), min(e.ledger.bound, cmp.Or(e.ledger.peersBound.Load(), e.ledger.bound))
	}
	if q.Stock != StockDeletes {
		return
	}
	held, waiting := map[TenantID]int64{}, map[TenantID]int64{}
	for id, d := range m.catalog.datasets {
		bytes := d.unerasedBytes(1)
		q.Deletes.All += bytes
		held[id.Tenant] += bytes
		q.Deletes.Largest = max(q.Deletes.Largest, held[id.Tenant])
		if d.canHasten() {
			waiting[id.Tenant] += bytes
		}
	}
	q.Deletes.Own, q.Deletes.Others = held[q.Tenant], q.Deletes.All-held[q.Tenant]
	for tenant, bytes := range waiting {
		if most := waiting[q.Fullest]; bytes > most || bytes == most && tenant < q.Fullest {
			q.Fullest = tenant
		}
	}
}

func (q *AskCapacity) reply(c *codec.Codec) {
	for _, s := range []*Share{&q.Node, &q.Deletes} {
		codec.Signed(c, &s.All)
		codec.Signed(c, &s.Others)
		codec.Signed(c, &s.Largest)
		codec.Signed(c, &s.Own)
	}
	codec.Signed(c, &q.NodeBound)
	codec.Number(c, &q.Fullest)
}

// Capacity returns a shard's answer to AskCapacity. Without one there counts as being
// room: the record will not reach a shard that is down, and its sender then says so.
func Capacity(ctx context.Context, log Inspector, at logtypes.Shard, tenant TenantID, of Stock) *AskCapacity {
	q := &AskCapacity{Tenant: tenant, Stock: of}
	if _, err := Ask(ctx, log, at, q); err != nil {
		return &AskCapacity{Tenant: tenant, Stock: of}
	}
	return q
}

// NodeIsNearlyFull reports whether it is time to watch every addition.
func (q *AskCapacity) NodeIsNearlyFull() bool { return q.Node.All > q.NodeBound-q.NodeBound/8 }

// CheckNode returns an ErrNoCapacity unless the log node has room for that many more bytes of the tenant's.
// They must fit even if the tenant is alone, since its quotas may be more than the node holds.
func (q *AskCapacity) CheckNode(adding int64) error {
	if adding <= 0 || q.Node.fits(q.Stock.weigh(adding), q.NodeBound) {
		return nil
	}
	return apierr.New(apierr.OverLimit, "%w: a log node keeps %d KiB for them, and this tenant has more than its share of %s. "+
		"Try again later, keep fewer, or ask the admin for more log nodes or more memory on them", ErrNoCapacity, q.Node.All>>10, q.Stock).After(noCapacityRetry)
}

// CheckDeletes returns an ErrNoCapacity unless a delete of that many bytes fits under a bound on all of the shard's.
func (q *AskCapacity) CheckDeletes(adding, bound int64) error {
	if q.Deletes.admits(adding, bound) {
		return nil
	}
	return apierr.New(apierr.OverLimit, "%w: a shard keeps %d KiB of their %s, and this tenant has more than its share. "+
		"Erasure has been brought forward: try again soon", ErrNoCapacity, q.Deletes.All>>10, q.Stock).After(noCapacityRetry)
}
