package scan

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/summary"
)

// This file fetches and decodes the tables of a Cover, through the cache.

const (
	// A summary that could not be read is passed over for failurePause, or for distrustPause if it never can be.
	failurePause, distrustPause = 5 * time.Second, time.Hour
	// decodedShare is about how many times larger a section is once it is decoded.
	decodedShare = 6
	// setBytes bounds the sets that are kept parsed.
	setBytes = 8 << 20
)

// SummaryCounts are since the start.
type SummaryCounts struct {
	// Answers counts the results that had any table, and Tables those tables. Kept of them came from a kept result.
	Answers, Tables, Kept atomic.Int64
	// RemovedRows were at hand to be subtracted. Unusable counts the tables whose rows were scanned after all.
	RemovedRows, Unusable atomic.Int64
	// Searched counts the blocks in which this node looked for deleted rows itself, since their summaries were behind.
	Searched atomic.Int64
}

// The tags of what is cached of a summary's blobs. A result's has the plan's fingerprint.
var directoryTag, pauseTag, removalTag = blockcache.Tag{Digest: [32]byte{2}}, blockcache.Tag{Digest: [32]byte{3}}, blockcache.Tag{Digest: [32]byte{4}}

func sectionTag(s summary.Section) blockcache.Tag {
	return blockcache.Tag{Digest: [32]byte{5}, Serial: uint64(s.Offset)}
}

func (c *Cover) entryOf(snapshot int, id shard.BlobID) *blockcache.Block {
	at := &c.snapshots[snapshot]
	return c.scanner.cache.Group(blockcache.Scope{Dataset: c.job.Dataset, Shard: at.Shard}).Other(id, at.Position)
}

type sized interface{ Size() int }

// A section is some of a blob, on its way to being decoded.
type section struct {
	summary.Section
	entry  *blockcache.Block
	tag    blockcache.Tag
	decode func([]byte) (sized, error)
	// After fetch it has data or decoded.
	data    []byte
	decoded any
}

// isAtHand looks in the cache.
func (s *section) isAtHand() bool {
	if s.decoded == nil {
		s.decoded = s.entry.Derived(s.tag)
	}
	return s.decoded != nil
}

func (s *section) fetch(ctx context.Context, from blockcache.Getter) (err error) {
	if !s.isAtHand() {
		s.data, err = s.entry.Bytes(ctx, from, s.tag, s.Offset, s.Length)
	}
	return err
}

// finish decodes what was fetched.
func (s *section) finish(ctx context.Context) (err error) {
	if s.decoded != nil {
		return nil
	}
	s.decoded, err = s.entry.Derive(ctx, s.tag, func() (any, int, error) {
		made, err := s.decode(s.data)
		if err != nil {
			return nil, 0, err
		}
		return made, made.Size(), nil
	})
	s.data = nil
	return err
}

// directoryOf returns nil if the summary is not to be used.
func (c *Cover) directoryOf(ctx context.Context, from *candidate) *summary.Directory {
	if until, isPaused := from.entry.Derived(pauseTag).(time.Time); isPaused && time.Now().Before(until) {
		return nil
	}
	s := section{Section: summary.Section{Length: int64(from.HeaderBytes)}, entry: from.entry, tag: directoryTag}
	s.decode = func(data []byte) (sized, error) {
		d, err := summary.ReadDirectory(data)
		if err != nil || d.Times != timesOf(from.Summary) {
			return nil, summary.ErrUnreadable
		}
		return d, nil
	}
	err := s.fetch(ctx, c.store)
	if err == nil {
		err = s.finish(ctx)
	}
	if err != nil {
		c.passOver(ctx, from, err)
		return nil
	}
	return s.decoded.(*summary.Directory)
}

// passOver keeps the next queries from meeting the same failure.
func (c *Cover) passOver(ctx context.Context, from *candidate, err error) {
	if ctx.Err() != nil {
		return
	}
	pause := failurePause
	if errors.Is(err, summary.ErrUnreadable) || errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) || errors.Is(err, block.ErrDamaged) {
		pause = distrustPause
	}
	c.pause(from, pause)
}

func (c *Cover) pause(from *candidate, d time.Duration) {
	from.entry.Forget(pauseTag)
	from.entry.Keep(pauseTag, time.Now().Add(d), 0)
	if lost := c.scanner.Lost; lost != nil && d == distrustPause {
		lost(c.job.Dataset, c.snapshots[from.snapshot].Shard, from.Summary)
	}
}

// Distrust gives up the summaries that the cover uses, as lost.
func (c *Cover) Distrust() {
	for _, u := range c.uses {
		c.pause(u.candidate, distrustPause)
	}
}

// A load is a use on its way to being added up.
type load struct {
	*use
	// sections has the keys', then the states' of each aggregate, of which some are nil, and then the removals. There are none without classes.
	sections []*section
	// result is set in their place if the plan's result was kept.
	result []byte
	// bytes are reserved for what is fetched.
	bytes int64

	classes *engine.Classes
	// removed has the rows that the classes count, and that are hidden now.
	removed []engine.Block
}

func (c *Cover) newLoad(u *use) *load {
	l := &load{use: u}
	if tag, keeps := c.resultTag(u); keeps {
		l.result, _ = u.entry.Derived(tag).([]byte)
	}
	if u.Classes == 0 || l.result != nil {
		return l
	}
	of := func(s summary.Section, decode func([]byte) (sized, error)) *section {
		return &section{Section: s, entry: u.entry, tag: sectionTag(s), decode: decode}
	}
	l.sections = make([]*section, 1+len(u.Match))
	l.sections[0] = of(u.Keys, func(data []byte) (sized, error) { return u.ReadRows(data) })
	for i, measure := range u.Match {
		if measure != summary.FromKeys {
			l.sections[1+i] = of(u.States[measure], func(data []byte) (sized, error) { return u.ReadStates(measure, data) })
		}
	}
	for _, r := range u.Removed {
		whole := summary.Section{Length: int64(r.Bytes)}
		l.sections = append(l.sections, &section{Section: whole, entry: c.entryOf(u.snapshot, r.Blob), tag: removalTag, decode: readRemoval})
	}
	for _, s := range l.sections {
		if s != nil && !s.isAtHand() {
			l.bytes += decodedShare * s.Length
		}
	}
	return l
}

// isBehind reports whether there are deletes that a summary has yet to be corrected for.
func (c *Cover) isBehind(u *use) bool {
	return len(c.snapshots[u.snapshot].DeletesAfter(u.Summary)) > 0
}

// fetch does all of a load's waiting. It reports false if its rows must be scanned.
func (c *Cover) fetch(ctx context.Context, l *load) bool {
	for _, s := range l.sections {
		if s == nil {
			continue
		}
		if err := s.fetch(ctx, c.store); err != nil {
			c.passOver(ctx, l.candidate, err)
			return false
		}
	}
	return len(l.sections) == 0 || !c.isBehind(l.use) || c.findRemoved(ctx, l)
}

// decode gives a load that was fetched its classes. It reports false if its rows must be scanned.
func (c *Cover) decode(ctx context.Context, l *load) bool {
	states := make([]*engine.States, len(l.Match))
	for i, s := range l.sections {
		if s == nil {
			continue
		}
		if err := s.finish(ctx); err != nil {
			c.passOver(ctx, l.candidate, err)
			return false
		}
		switch decoded := s.decoded.(type) {
		case *summary.Rows:
			l.classes = decoded.With(states)
		case *engine.States:
			states[i-1] = decoded
		case *removal:
			l.removed = append(l.removed, engine.Block{Header: decoded.Header, Columns: decoded})
		}
	}
	for _, b := range l.removed {
		c.scanner.Summaries.RemovedRows.Add(int64(b.Header.Rows))
	}
	return true
}

// A removal is the block of a shard.Removal. It decodes each column once, since every query of its summary reads some.
type removal struct {
	*block.Block
	columns []atomic.Pointer[block.Column]
}

func (r *removal) Size() int { return r.Header.Size() + decodedShare*cap(r.Data()) }

// Column implements engine.Columns.
func (r *removal) Column(i int) (c *block.Column, err error) {
	c = r.columns[i].Load()
	if c == nil {
		c, err = r.Block.Column(i)
		r.columns[i].Store(c)
	}
	return c, err
}

func readRemoval(data []byte) (sized, error) {
	b, err := block.Open(data)
	if err != nil {
		return nil, err
	}
	return &removal{b, make([]atomic.Pointer[block.Column], b.NumColumns())}, nil
}
