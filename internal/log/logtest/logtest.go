// Package logtest is a log.Log in memory, for testing what is built on the log.
package logtest

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// Call describes a call to the hook. Record is set for an append.
type Call struct {
	Method string
	Shard  logtypes.Shard
	Record []byte
	// Done is false before the call takes effect, and true after.
	Done bool
}

// Log runs each shard's machine in the caller's goroutine. Shards share no
// lock, so that a test can have thousands.
type Log struct {
	newMachine func(logtypes.Shard) log.Machine
	shards     sync.Map // logtypes.Shard to *shardLog
	hook       atomic.Pointer[hook]
	now        atomic.Pointer[func() time.Time]
}

// checkedRecords is how long a log may be for its machine's invariants to be checked after each
// record. A check reads the whole state, so it would make long tests quadratic.
const checkedRecords = 256

type hook = func(context.Context, Call) error

type shardLog struct {
	mu            sync.Mutex
	machine       log.Machine
	entries       []logtypes.Entry
	last, trimmed logtypes.Position
	clock         logtypes.Time
	changed       chan struct{} // closed and replaced by each append
}

var _ log.Log = (*Log)(nil)

// New returns empty logs that stamp records with time.Now.
func New(newMachine func(logtypes.Shard) log.Machine) *Log {
	l := &Log{newMachine: newMachine}
	l.SetClock(time.Now)
	return l
}

// SetClock has records stamped by another clock.
func (l *Log) SetClock(now func() time.Time) { l.now.Store(&now) }

// SetHook has hook called before and after each call, with no lock held. It
// may block, and an error from it fails the call: after the effect, that is a
// lost reply. Followers retry their reads.
func (l *Log) SetHook(hook func(context.Context, Call) error) { l.hook.Store(&hook) }

// lock returns a shard's log, which the caller must unlock.
func (l *Log) lock(id logtypes.Shard) *shardLog {
	found, ok := l.shards.Load(id)
	if !ok {
		found, _ = l.shards.LoadOrStore(id, &shardLog{machine: l.newMachine(id), changed: make(chan struct{})})
	}
	s := found.(*shardLog)
	s.mu.Lock()
	return s
}

func (l *Log) do(ctx context.Context, call Call, effect func(*shardLog) error) error {
	var hook hook
	if set := l.hook.Load(); set != nil {
		hook = *set
	}
	if hook != nil {
		if err := hook(ctx, call); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", log.ErrUnavailable, err)
	}
	s := l.lock(call.Shard)
	err := effect(s)
	s.mu.Unlock()
	if err != nil || hook == nil {
		return err
	}
	call.Done = true
	return hook(ctx, call)
}

// Append implements log.Log.
func (l *Log) Append(ctx context.Context, shard logtypes.Shard, record []byte) (out log.Appended, err error) {
	err = l.do(ctx, Call{Method: "Append", Shard: shard, Record: record}, func(s *shardLog) error {
		if seen := log.SeenIn(ctx); seen != 0 && seen.History() != s.last.History() {
			return &log.GapError{Shard: shard, Trimmed: logtypes.StartOfHistory(s.last.History())}
		}
		if err := s.machine.Check(record); err != nil {
			return fmt.Errorf("%w: %w", log.ErrRefused, err)
		}
		// The real log's own entries leave gaps, so leave some here too.
		s.last += 1 + logtypes.Position(len(record)%2)
		s.clock = max(s.clock, logtypes.TimeOf((*l.now.Load())()))
		verdict, err := s.machine.Apply(s.last, s.clock, record)
		if err != nil {
			return err
		}
		if checked, ok := s.machine.(interface{ CheckInvariants() error }); ok && len(s.entries) < checkedRecords {
			if err := checked.CheckInvariants(); err != nil {
				panic(fmt.Sprintf("shard %d at %d: %v", shard, s.last, err))
			}
		}
		s.entries = append(s.entries, logtypes.Entry{Position: s.last, Time: s.clock, Record: slices.Clone(record), Verdict: verdict})
		close(s.changed)
		s.changed = make(chan struct{})
		out = log.Appended{Position: s.last, Time: s.clock, Verdict: verdict}
		return nil
	})
	if err != nil {
		return log.Appended{}, err
	}
	return out, nil
}

// Committed implements log.Log.
func (l *Log) Committed(ctx context.Context, shard logtypes.Shard) (pos logtypes.Position, err error) {
	err = l.do(ctx, Call{Method: "Committed", Shard: shard}, func(s *shardLog) error {
		pos = s.last
		return nil
	})
	return pos, err
}

// Poll implements log.Log. It confirms nothing, so that a test sees every read as a call of Committed. See Polling.
func (l *Log) Poll(_ context.Context, shards []logtypes.Shard) []logtypes.Position {
	return make([]logtypes.Position, len(shards))
}

// Inspect implements log.Log.
func (l *Log) Inspect(ctx context.Context, shard logtypes.Shard, question []byte) (answer []byte, pos logtypes.Position, err error) {
	err = l.do(ctx, Call{Method: "Inspect", Shard: shard}, func(s *shardLog) (err error) {
		pos = s.last
		answer, err = s.machine.Inspect(question)
		return err
	})
	return answer, pos, err
}

// Read implements log.Log.
func (l *Log) Read(ctx context.Context, shard logtypes.Shard, after logtypes.Position, maxBytes int) (page log.Page, err error) {
	err = l.do(ctx, Call{Method: "Read", Shard: shard}, func(s *shardLog) error {
		if after < s.trimmed {
			return &log.GapError{Shard: shard, Trimmed: s.trimmed}
		}
		page = log.Page{After: after, Through: max(after, s.last), Entries: s.above(after)}
		for i, e := range page.Entries {
			maxBytes -= len(e.Record)
			if maxBytes <= 0 {
				page.Through, page.Entries = e.Position, page.Entries[:i+1]
				break
			}
		}
		return nil
	})
	return page, err
}

func (s *shardLog) above(pos logtypes.Position) []logtypes.Entry {
	return s.entries[sort.Search(len(s.entries), func(i int) bool { return s.entries[i].Position > pos }):]
}

// Follow implements log.Log.
func (l *Log) Follow(shard logtypes.Shard, after logtypes.Position, deliver func(log.Page, error)) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for l.awaitAbove(ctx, shard, after) {
			page, err := l.Read(ctx, shard, after, 1<<20)
			if _, gap := err.(*log.GapError); gap {
				deliver(log.Page{}, err)
				return
			}
			if err != nil {
				select {
				case <-time.After(10 * time.Millisecond):
				case <-ctx.Done():
					return
				}
				continue
			}
			deliver(page, nil)
			after = page.Through
		}
	}()
	return stop
}

func (l *Log) awaitAbove(ctx context.Context, shard logtypes.Shard, after logtypes.Position) bool {
	s := l.lock(shard)
	last, changed := s.last, s.changed
	s.mu.Unlock()
	if last <= after {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Trim implements log.Log.
func (l *Log) Trim(ctx context.Context, shard logtypes.Shard, through logtypes.Position) error {
	return l.do(ctx, Call{Method: "Trim", Shard: shard}, func(s *shardLog) error {
		s.trimmed = max(s.trimmed, min(through, s.last))
		s.entries = slices.Clone(s.above(s.trimmed))
		return nil
	})
}

// Len returns the number of untrimmed records in a shard.
func (l *Log) Len(shard logtypes.Shard) int {
	s := l.lock(shard)
	defer s.mu.Unlock()
	return len(s.entries)
}

// Lose has a shard go on in its next history from the records through kept, as after
// an accepted loss. The shard must not have been trimmed.
func (l *Log) Lose(shard logtypes.Shard, kept logtypes.Position) error {
	s := l.lock(shard)
	defer s.mu.Unlock()
	s.machine = l.newMachine(shard)
	for _, e := range s.entries[:len(s.entries)-len(s.above(kept))] {
		if _, err := s.machine.Apply(e.Position, e.Time, e.Record); err != nil {
			return err
		}
	}
	s.resumeAfterLoss(kept)
	return nil
}

// PrepareLoss returns a function that has a shard lose all records that follow this call. Unlike Lose, it allows trims and earlier losses.
func (l *Log) PrepareLoss(shard logtypes.Shard) (lose func() error) {
	s := l.lock(shard)
	defer s.mu.Unlock()
	kept, snapshot := s.last, s.machine.Snapshot(nil)
	return func() error {
		s := l.lock(shard)
		defer s.mu.Unlock()
		if err := s.machine.Restore(snapshot); err != nil {
			return err
		}
		s.resumeAfterLoss(kept)
		return nil
	}
}

func (s *shardLog) resumeAfterLoss(kept logtypes.Position) {
	s.last = logtypes.StartOfHistory(s.last.History() + 1)
	s.trimmed, s.entries = s.last, nil
	if machine, ok := s.machine.(log.Reconciler); ok {
		machine.NoteLoss(kept, s.last)
	}
}

// Begin has a shard that has no records go on above a position, as after a restore.
func (l *Log) Begin(shard logtypes.Shard, start logtypes.Position) {
	s := l.lock(shard)
	defer s.mu.Unlock()
	s.last, s.trimmed = start, start
}

// Polling is a log whose Poll confirms the shards for which Committed succeeds.
type Polling struct{ log.Log }

// Poll implements log.Log.
func (l Polling) Poll(ctx context.Context, shards []logtypes.Shard) []logtypes.Position {
	positions := make([]logtypes.Position, len(shards))
	for i, shard := range shards {
		if pos, err := l.Committed(ctx, shard); err == nil {
			positions[i] = pos
		}
	}
	return positions
}
