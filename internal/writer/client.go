// Package writer saves blocks in shard logs, and finishes any change of settings or drop that a batch has to wait for.
// Package dataset begins those changes, and deletes. Every step is safe to repeat and any node can finish
// what another began, so nothing here needs to survive a crash.
package writer

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// FanOut bounds the calls that one operation has in flight. It is wide because
// the log batches them, and batches wait while 8,192 shards are opened.
const FanOut = 1024

// WideShards is the width from which one call to all of a dataset's shards is a load on the logs by itself.
const WideShards = 64

// Config is what a Client needs.
type Config struct {
	Log       log.Log
	Blobs     blob.Store
	Layout    shard.Layout
	KeyWindow time.Duration
	// Now stands in for the log's time until a stamp has been seen.
	Now func() time.Time
	// Clock, if set, gives the agreed time. Without it requests are not dated.
	Clock *clock.Clock
	// ClusterVersion returns the active one. Without it, that is this build's latest.
	ClusterVersion func() version.Cluster
	// Limits and Rates, if set, hold tenants to their quotas: see admit.go.
	Limits func(shard.TenantID) quota.Limits
	Rates  *quota.Rates
	// ShardFieldBytes, if set with Limits, bounds the field names of all tenants together in one shard.
	ShardFieldBytes int64
	// AcquirePlanner, if set, waits for a processor on which to plan a delete's condition.
	AcquirePlanner func(context.Context, shard.TenantID) (done func(), err error)
	// FilterBytes bounds the filters that lookups keep of blocks' marks.
	FilterBytes int64
	// OnLookup, if set, is called for each lookup in the blocks.
	OnLookup func()
	// OnTombstone, if set, is told how many marks a lookup has found in a tombstone.
	OnTombstone func(marks int)
}

// Client is safe for concurrent use.
type Client struct {
	Config
	isUpgraded atomic.Bool
	started    time.Time
	lastStamp  atomic.Pointer[seenStamp]
	keyWatch   keyWatch
	fieldWatch keyWatch
	callWatch  keyWatch
	filters    filterCache
	traffic    traffic
	// serial numbers the blobs that this client names, from a random start.
	serial atomic.Uint32

	mu       sync.Mutex
	known    map[shard.DatasetID]*knowledge
	accounts map[shard.TenantID]*account
	untold   []quota.Use
	// renewed is when RenewSurveys last ended.
	renewed time.Time
}

// seenStamp is a stamp, and when it came by the steady clock.
type seenStamp struct {
	stamp logtypes.Time
	at    time.Time
}

// New returns a client that has no background work until it is used.
func New(cfg Config) *Client {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.ClusterVersion == nil {
		cfg.ClusterVersion = version.Latest
	}
	if cfg.FilterBytes == 0 {
		cfg.FilterBytes = defaultFilterBytes
	}
	if cfg.OnTombstone == nil {
		cfg.OnTombstone = func(int) {}
	}
	if cfg.OnLookup == nil {
		cfg.OnLookup = func() {}
	}
	c := &Client{Config: cfg, started: time.Now(), known: map[shard.DatasetID]*knowledge{}, accounts: map[shard.TenantID]*account{}}
	c.traffic.of = map[shard.DatasetID]*convoys{}
	c.followShards()
	var start [4]byte
	rand.Read(start[:])
	c.serial.Store(binary.BigEndian.Uint32(start[:]))
	return c
}

// Result is a committed record's verdict.
type Result struct {
	shard.Verdict
	// Position is where the record took effect: for a repeat, the first copy's.
	Position logtypes.Position
	// Resent is set if there may be other copies of the record.
	Resent bool
}

// Append orders a record. After an error the outcome is unknown.
func (c *Client) Append(ctx context.Context, to logtypes.Shard, r shard.Record) (Result, error) {
	a, err := c.Clocked().Append(ctx, to, shard.Encode(r))
	if err != nil {
		return Result{}, fmt.Errorf("appending to shard %d: %w", to, err)
	}
	v, err := shard.DecodeVerdict(a.Verdict)
	if v.Outcome == shard.Suspended {
		return Result{}, fmt.Errorf("%w: shard %d waits to be reconciled after an accepted loss: run 'shardlog recover'", log.ErrUnavailable, to)
	}
	return Result{v, v.At(a.Position), a.Resent}, err
}

// Clocked returns the log, made so that every append corrects LogTime.
func (c *Client) Clocked() log.Log { return clocked{c.Log, c} }

type clocked struct {
	log.Log
	client *Client
}

func (l clocked) Append(ctx context.Context, to logtypes.Shard, record []byte) (log.Appended, error) {
	sent := time.Now()
	a, err := l.Log.Append(ctx, to, record)
	if p, ok := ctx.Value(paceKey{}).(*pace); ok && err == nil {
		p.noteAppend(time.Since(sent))
	}
	// After a slow reply, the stamp says little about what time it is now.
	if now := time.Now(); err == nil && (now.Sub(sent) < time.Second || l.client.lastStamp.Load() == nil) {
		l.client.lastStamp.Store(&seenStamp{a.Time, now})
	}
	return a, err
}

// LogTime estimates the log's clock, so that a node whose own is hours off
// still does its work at sensible times. Nothing rests on it for safety.
func (c *Client) LogTime() logtypes.Time {
	now, _ := c.estimateTime()
	return now
}

// StampTime estimates the stamp that a record would get now. It is behind LogTime while stamps trail.
func (c *Client) StampTime() logtypes.Time {
	if seen := c.lastStamp.Load(); seen != nil {
		return min(c.LogTime(), seen.stamp.Add(time.Since(seen.at)))
	}
	return c.LogTime()
}

// estimateTime prefers the agreed time, since a stamp may trail by any amount. It carries
// a stamp on by the steady clock, since the wall clock may be set at any moment.
func (c *Client) estimateTime() (now logtypes.Time, fromLog bool) {
	if c.Clock != nil {
		if now, known := c.Clock.Known(); known {
			return now, true
		}
	}
	if seen := c.lastStamp.Load(); seen != nil {
		return seen.stamp.Add(time.Since(seen.at)), true
	}
	return logtypes.TimeOf(c.Now()), false
}

// NewBlock is NewBlob for a block of a dataset's events.
func (c *Client) NewBlock(ctx context.Context, id shard.DatasetID, s logtypes.Shard, lead time.Duration) (shard.BlobID, error) {
	b, err := c.NewBlob(ctx, s, lead)
	return b.OwnedBy(shard.OwnerOf(id)), err
}

// NewBlob names an upload whose record should be appended within about lead.
func (c *Client) NewBlob(ctx context.Context, s logtypes.Shard, lead time.Duration) (shard.BlobID, error) {
	return c.newBlob(ctx, s, s, lead)
}

// tinyBlockBytes cost less to read from another host, once, than to put in calls and fsyncs of their own.
const tinyBlockBytes = 16 << 10

// newFreshBlock is NewBlock for one of so many bytes that is about to be put. The small ones of a moment go to the same nodes.
func (c *Client) newFreshBlock(ctx context.Context, id shard.DatasetID, s logtypes.Shard, bytes int) (shard.BlobID, error) {
	readFor := s
	if bytes < tinyBlockBytes {
		readFor = blob.AnyShard
	}
	b, err := c.newBlob(ctx, s, readFor, 0)
	return b.OwnedBy(shard.OwnerOf(id)), err
}

// newBlob places the blob near the readers of the shard readFor.
func (c *Client) newBlob(ctx context.Context, s, readFor logtypes.Shard, lead time.Duration) (shard.BlobID, error) {
	// An orphan named by a clock that is hours ahead could not be collected for
	// hours, so first learn the time from a record that changes nothing.
	if _, fromLog := c.estimateTime(); !fromLog {
		if _, err := c.Append(ctx, s, &shard.Evict{}); err != nil {
			return shard.BlobID{}, err
		}
	}
	now := c.LogTime()
	if seen := c.lastStamp.Load(); seen != nil {
		now = max(now, seen.stamp) // stamps close eras, so an earlier name could be void for good
	}
	b := shard.BlobID{Era: shard.EraOf(now.Add(lead))}
	rand.Read(b.Unique[:])
	// Two blobs under one name would lose one. Most that share an era and an Owner come from one node, so those are not left to chance.
	binary.BigEndian.PutUint32(b.Unique[6:], c.serial.Add(1))
	if store, ok := c.Blobs.(blob.Advisor); ok {
		end := b.Unique[len(b.Unique)-2:]
		binary.BigEndian.PutUint16(end, uint16(end[0])>>4<<12|store.Advise(readFor))
	}
	return b.OwnedBy(0), nil
}

// Discard deletes blobs that can never become live. If it fails they are left
// for the collector's search for orphans.
func (c *Client) Discard(ctx context.Context, s logtypes.Shard, blobs ...shard.BlobID) {
	c.discardWithin(ctx, 250*time.Millisecond, s, blobs)
}

// DiscardRefused follows a put that failed with err, of blobs that no record names. If the store
// is full, a node that had a little more room has kept its copy. Left to the search for orphans,
// such copies would take whatever room is freed meanwhile, so this tries harder than Discard.
func (c *Client) DiscardRefused(ctx context.Context, s logtypes.Shard, err error, blobs ...shard.BlobID) {
	if errors.Is(err, blob.ErrFull) {
		c.discardWithin(context.WithoutCancel(ctx), 3*time.Second, s, blobs)
	}
}

func (c *Client) discardWithin(ctx context.Context, limit time.Duration, s logtypes.Shard, blobs []shard.BlobID) {
	names := make([]string, len(blobs))
	for i, b := range blobs {
		names[i] = b.Name(s)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_ = c.Blobs.Delete(ctx, names)
}

// Metadata reads a dataset's settings from its home shard.
func (c *Client) Metadata(ctx context.Context, id shard.DatasetID) (shard.Metadata, error) {
	q := shard.AskMetadata{Dataset: id}
	_, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q)
	return q.Metadata, err
}

// List returns the names of a tenant's datasets, in order.
func (c *Client) List(ctx context.Context, tenant shard.TenantID) ([]string, error) {
	q := shard.AskListed{Tenant: tenant}
	if _, err := shard.Ask(ctx, c.Log, c.Layout.Directory(tenant), &q); err != nil {
		return nil, err
	}
	exists := make([]bool, len(q.Names))
	err := ForEach(q.Names, func(i int, name string) error {
		s, err := c.Metadata(ctx, shard.DatasetID{Tenant: tenant, Name: name})
		exists[i] = s.Exists
		return err
	})
	if err != nil {
		return nil, err
	}
	names := []string{}
	for i, name := range q.Names {
		if exists[i] {
			names = append(names, name)
		}
	}
	return names, nil
}

// Enlist comes before creation, so that no dataset exists unlisted. A name stays listed through a drop, so it may need no append.
func (c *Client) Enlist(ctx context.Context, id shard.DatasetID) error {
	directory, q := c.Layout.Directory(id.Tenant), shard.AskMetadata{Dataset: id}
	if _, err := shard.Ask(ctx, c.Log, directory, &q); err != nil || q.Metadata.Listed {
		return err
	}
	_, err := c.Append(ctx, directory, &shard.Enlist{Dataset: id})
	return err
}

// ErrOvertaken means that another node has moved on. Read the state again.
var ErrOvertaken = errors.New("overtaken by another change")

// Step appends a record that can fail only by being overtaken.
func (c *Client) Step(ctx context.Context, to logtypes.Shard, r shard.Record) error {
	result, err := c.Append(ctx, to, r)
	if err == nil && result.Outcome != shard.Applied {
		return ErrOvertaken
	}
	return err
}

// ForEach tries every item even if some fail: one dead shard should not hold
// up the work on the others.
func ForEach[T any](items []T, do func(int, T) error) error {
	if len(items) == 1 {
		return do(0, items[0])
	}
	var g errgroup.Group
	g.SetLimit(FanOut)
	for i, item := range items {
		g.Go(func() error { return do(i, item) })
	}
	return g.Wait()
}
