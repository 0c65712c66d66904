// Package highwater keeps, in a client's own folder, the latest history in which it has
// seen each log (see [logtypes.Position.History]).
//
// When an operator accepts a loss, a log goes on in a later history, and at first on
// one replica. The replicas that were given up know nothing of that. If they return while
// the new one is away, no log node can tell that they are outdated. Clients can: none
// acknowledges a write in a new history before it has recorded that history here. So a
// client refuses replies from an earlier history, and tells the planner of a recovery.
//
// It also remembers how far it has seen each log go. That shows the planner, and log nodes
// that start together, when their disks are old copies. After an accepted loss it asks every
// log for its end, so that one which this client never uses shows its own age too.
package highwater

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
)

const (
	fileName     = "histories.json"
	maxFileBytes = 16 << 20
)

type stored struct {
	Cluster   string                    `json:"cluster"`
	Histories map[logtypes.Shard]uint64 `json:"histories"`
	// Positions may be behind. They are only evidence against old disks.
	Positions map[logtypes.Shard]logtypes.Position `json:"positions,omitempty"`
	// Sum guards the numbers: one that damage had raised would have good replicas taken for old ones.
	// Earlier builds wrote neither it nor Positions.
	Sum uint64 `json:"sum,omitempty"`
}

func (s stored) sum() uint64 { return xxh3.HashString(fmt.Sprint(s.Histories, s.Positions)) }

// Log is a [log.Log] whose replies never go back to an earlier history.
type Log struct {
	log.Log
	dir     disk.Dir
	cluster string
	logger  *slog.Logger

	// seen and saved are indexed by shard plus one, so that the control log comes first.
	seen, saved []atomic.Uint64
	// reached has, in the same order, the highest position in any reply.
	reached []atomic.Uint64
	unsaved chan struct{}
	saving  sync.Mutex
	// unasked signals that some log has been heard to have lost records since all were last asked for their ends.
	unasked chan struct{}
}

// Open reads what earlier runs have recorded in dir.
func Open(l log.Log, dir disk.Dir, cluster log.Cluster, logger *slog.Logger) *Log {
	h := &Log{
		Log: l, dir: dir, cluster: cluster.ID, logger: logger, unsaved: make(chan struct{}, 1), unasked: make(chan struct{}, 1),
		seen: make([]atomic.Uint64, cluster.Shards+1), saved: make([]atomic.Uint64, cluster.Shards+1),
		reached: make([]atomic.Uint64, cluster.Shards+1),
	}
	file, err := read(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("going on without this node's record of accepted losses", "error", err)
	}
	if err != nil || file.Cluster != cluster.ID {
		return h
	}
	for slot := range h.seen {
		history := file.Histories[logtypes.Shard(slot)-1]
		h.seen[slot].Store(history)
		h.saved[slot].Store(history)
		h.reached[slot].Store(uint64(file.Positions[logtypes.Shard(slot)-1]))
	}
	return h
}

func read(dir disk.Dir) (file stored, err error) {
	f, err := dir.Open(fileName)
	if err != nil {
		return file, err
	}
	defer f.Close()
	err = json.NewDecoder(io.NewSectionReader(f, 0, maxFileBytes)).Decode(&file)
	if err == nil && (file.Sum != 0 || file.Positions != nil) && file.Sum != file.sum() {
		err = fmt.Errorf("%s is damaged", fileName)
	}
	return file, err
}

// Histories returns the latest history of each log that has been seen in another than its first.
func (h *Log) Histories() map[logtypes.Shard]uint64 {
	histories := map[logtypes.Shard]uint64{}
	for slot := range h.seen {
		if history := h.seen[slot].Load(); history != 0 {
			histories[logtypes.Shard(slot)-1] = history
		}
	}
	return histories
}

// Positions returns the highest position that each log is known to have committed, unless that is zero.
func (h *Log) Positions() map[logtypes.Shard]logtypes.Position {
	positions := map[logtypes.Shard]logtypes.Position{}
	for slot := range h.seen {
		if pos := max(logtypes.Position(h.reached[slot].Load()), logtypes.StartOfHistory(h.seen[slot].Load())); pos > 0 {
			positions[logtypes.Shard(slot)-1] = pos
		}
	}
	return positions
}

// Raise records histories that another node has seen.
func (h *Log) Raise(histories map[logtypes.Shard]uint64) {
	for shard, history := range histories {
		_ = h.check(shard, logtypes.StartOfHistory(history), nil) // an earlier one than is known changes nothing
		signal(h.unasked)                                         // even a known one, since a recovery repeats it once it has written to every log
	}
	h.save()
}

// Run records the histories that reads have shown, until ctx ends. Appends record theirs themselves.
func (h *Log) Run(ctx context.Context) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { h.askAfterLosses(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-h.unsaved:
			h.save()
		}
	}
}

// KeepPositions records the positions every so often until ctx ends, so that they outlive a power cut.
func (h *Log) KeepPositions(ctx context.Context, every time.Duration) error {
	var kept map[logtypes.Shard]logtypes.Position
	for beat.Sleep(ctx, every) {
		h.saving.Lock()
		file := stored{Cluster: h.cluster, Histories: h.Histories(), Positions: h.Positions()}
		if !maps.Equal(file.Positions, kept) && write(h.dir, file) == nil {
			kept = file.Positions
		}
		h.saving.Unlock()
	}
	return nil
}

// save writes the file, unless it is current. A node whose disk fails carries on: it
// still remembers while it runs, and every other client keeps a record too.
func (h *Log) save() {
	h.saving.Lock()
	defer h.saving.Unlock()
	file := stored{Cluster: h.cluster, Histories: h.Histories(), Positions: h.Positions()}
	current := true
	for shard, history := range file.Histories {
		current = current && h.saved[shard+1].Load() == history
	}
	if current {
		return
	}
	if err := write(h.dir, file); err != nil {
		h.logger.Error("cannot record that a log has gone on after an accepted loss", "error", err)
	}
	for shard, history := range file.Histories {
		h.saved[shard+1].Store(history)
	}
}

func write(dir disk.Dir, file stored) error {
	file.Sum = file.sum()
	text, err := json.Marshal(file)
	if err != nil {
		return err
	}
	f, err := dir.Create(fileName + ".new")
	if err != nil {
		return err
	}
	_, err = f.WriteAt(text, 0)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := dir.Rename(fileName+".new", fileName); err != nil {
		return err
	}
	return dir.Sync()
}

// check takes the position and the error of a reply, and returns the error to pass on.
func (h *Log) check(shard logtypes.Shard, pos logtypes.Position, err error) error {
	gap, isGap := errors.AsType[*log.GapError](err)
	if isGap {
		pos = gap.Trimmed
	}
	if err != nil && !isGap || int(shard+1) >= len(h.seen) {
		return err
	}
	reached := &h.reached[shard+1]
	for old := reached.Load(); old < uint64(pos) && !reached.CompareAndSwap(old, uint64(pos)); {
		old = reached.Load()
	}
	seen, history := &h.seen[shard+1], pos.History()
	for {
		switch latest := seen.Load(); {
		case history == latest:
			return err
		case history < latest:
			return fmt.Errorf("%w: log %d is served by replicas that an operator has given up: run 'shardlog recover'", log.ErrUnavailable, shard)
		case seen.CompareAndSwap(latest, history):
			signal(h.unsaved)
			signal(h.unasked)
		}
	}
}

// Append returns only once the record's history is on this node's disk.
func (h *Log) Append(ctx context.Context, shard logtypes.Shard, record []byte) (log.Appended, error) {
	appended, err := h.Log.Append(ctx, shard, record)
	err = h.check(shard, appended.Position, err)
	if err == nil && h.saved[shard+1].Load() < appended.Position.History() {
		h.save()
	}
	return appended, err
}

// Committed is as in [log.Log].
func (h *Log) Committed(ctx context.Context, shard logtypes.Shard) (logtypes.Position, error) {
	pos, err := h.Log.Committed(ctx, shard)
	return pos, h.check(shard, pos, err)
}

// Poll is as in [log.Log].
func (h *Log) Poll(ctx context.Context, shards []logtypes.Shard) []logtypes.Position {
	positions := h.Log.Poll(ctx, shards)
	for i, pos := range positions {
		if pos != 0 && h.check(shards[i], pos, nil) != nil {
			positions[i] = 0
		}
	}
	return positions
}

// Inspect is as in [log.Log].
func (h *Log) Inspect(ctx context.Context, shard logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	answer, pos, err := h.Log.Inspect(ctx, shard, question)
	return answer, pos, h.check(shard, pos, err)
}

// Read is as in [log.Log].
func (h *Log) Read(ctx context.Context, shard logtypes.Shard, after logtypes.Position, maxBytes int) (log.Page, error) {
	page, err := h.Log.Read(ctx, shard, after, maxBytes)
	return page, h.check(shard, page.Through, err)
}

// Follow is as in [log.Log].
func (h *Log) Follow(shard logtypes.Shard, after logtypes.Position, deliver func(log.Page, error)) (stop func()) {
	return h.Log.Follow(shard, after, func(page log.Page, err error) {
		deliver(page, h.check(shard, page.Through, err))
	})
}
