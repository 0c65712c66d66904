package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// concurrentSnapshots is low because a log node serves nothing else while it takes one.
	concurrentSnapshots = 8
	concurrentCopies    = 8
	concurrentPins      = 256
	// cutTries is how often a consistent cut is sought, each time from new snapshots.
	cutTries = 4
	// Pins are renewed several times within the time after which retention evicts one.
	pinEvery, hurriedPinEvery = 5 * time.Second, 500 * time.Millisecond
	cleanupTimeout            = 5 * time.Second
	removeBatch               = 1000
)

// Source is the cluster that is backed up.
type Source struct {
	File  *cluster.File
	Log   log.Log
	Blobs blob.Store
	View  *control.View
}

// Options are the operator's choices for one run.
type Options struct {
	// Keep is how many backups are left afterwards, this one included.
	Keep int
	// Verify reads the blocks that earlier runs copied, and copies any again that is damaged.
	Verify bool
	// Rewind is for a cluster whose stamps have run ahead. It trusts this machine's clock.
	Rewind bool
	// Progress is told how many bytes of blocks there are to copy, and returns what is told of each.
	Progress func(totalBytes int64) (copied func(bytes int64))
}

// Result describes a finished backup.
type Result struct {
	*Manifest
	CopiedBlocks, CopiedBytes int64
	// Removed counts the objects that only earlier backups, or unfinished runs, needed.
	Removed int
}

// run is one backup while it is made.
type run struct {
	from     Source
	to       *Destination
	options  Options
	lease    *lease
	manifest *Manifest
	// previous is the destination's latest backup that can be read, if any.
	previous *Manifest
	// noted and notedRuns are what the cluster's control log has noted for the destination.
	noted     int
	notedRuns []string
	reader    string
	// blocks and tails are by shard.
	tails  []*tail
	blocks [][]shard.Upload
	// partBytes bounds the objects of a state.
	partBytes int
	// mayBeFinished is set once the manifest may have been written.
	mayBeFinished bool

	mu sync.Mutex
	// pins has the position that each shard is to be held at. Zero holds it where it is.
	pins map[logtypes.Shard]logtypes.Position
}

// Run makes a backup. A Result beside an error means that the backup is finished, and that
// older ones were not all removed, or are damaged.
//
// It is a reader like any other. It pins each shard, takes a snapshot of its state from the
// log, brings that forward to a cut (see cut.go), and copies the blocks which it names.
// The pin only keeps them from being collected: if it is evicted and a block has gone, the run fails.
func Run(ctx context.Context, from Source, to *Destination, options Options) (_ *Result, failure error) {
	lease, err := acquireLease(ctx, to)
	if err != nil {
		return nil, err
	}
	defer lease.release(ctx)
	r := &run{
		from: from, to: to, options: options, lease: lease, reader: "backup-" + lease.run,
		blocks: make([][]shard.Upload, from.File.Shards), pins: map[logtypes.Shard]logtypes.Position{},
	}
	if err := r.begin(ctx); err != nil {
		return nil, err
	}
	defer r.discardStates(ctx)
	defer r.unpinAll(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	background.Go(func() { lease.keep(ctx) })
	background.Go(func() { r.keepPins(ctx) })
	defer func() { r.freeIfFull(ctx, failure) }()

	if err := r.takeSnapshots(ctx); err != nil {
		return nil, err
	}
	if err := r.checkNotBehind(); err != nil {
		return nil, err
	}
	leftovers, err := r.removeLeftovers(ctx)
	if err != nil {
		return nil, err
	}
	result, err := r.copyBlocks(ctx)
	if err != nil {
		return nil, err
	}
	closing := closingPrefix + lease.run
	if err := to.write(ctx, closing, nil); err != nil {
		return nil, err
	}
	r.note(ctx)
	if err := lease.check(ctx); err != nil {
		return nil, err
	}
	if options.Rewind {
		r.manifest.RewindTo = time.Now().UTC()
	}
	r.manifest.ClusterVersion = r.clusterVersion(ctx)
	r.manifest.AdminTokenHashes = r.from.File.AdminHashes()
	r.mayBeFinished = true
	text, _ := json.MarshalIndent(r.manifest, "", "  ")
	if err := to.write(ctx, manifestName(r.manifest.Number), append(text, '\n')); err != nil {
		return nil, err
	}
	// After a pause, later runs may have pruned both this number and what this manifest names.
	if err := lease.check(ctx); err != nil {
		return nil, err
	}
	_ = to.remove(ctx, []string{closing}) // or else pruning does
	pruned, err := r.prune(ctx)
	result.Removed = leftovers + pruned
	if err != nil {
		return result, fmt.Errorf("older ones were not all removed: %w", err)
	}
	if options.Verify {
		err = r.verifyEarlier(ctx)
	}
	return result, err
}

// begin refuses a destination that has another cluster's backups, which pruning would remove.
func (r *run) begin(ctx context.Context) error {
	file := r.from.File
	r.manifest = &Manifest{
		Version: formatVersion, Number: 1, Run: r.lease.run, Place: r.lease.run, Began: time.Now().UTC(),
		Cluster: file.Lineage(), Shards: file.Shards, Replicas: file.Replicas, KeyWindow: file.KeyWindow,
		TLS: file.TLSDir != "", BlobStore: file.BlobStore, Nodes: map[cluster.Role]int{}, Positions: make([]logtypes.Position, file.Shards),
	}
	numbers, pruned, err := r.to.finished(ctx)
	if err != nil {
		return err
	}
	r.manifest.Number = slices.Max(append(numbers, pruned)) + 1
	for _, number := range slices.Backward(numbers) {
		last, err := r.to.Manifest(ctx, number)
		switch {
		case errors.Is(err, ErrDamaged):
		case err == nil && last.Cluster != r.manifest.Cluster:
			return errors.New("the backups there are of another cluster, such as the one that this was restored or copied from: choose another place")
		default:
			r.previous = last
			if err == nil && last.Place != "" {
				r.manifest.Place, r.manifest.Noted, r.manifest.NotedRun = last.Place, last.Noted, last.NotedRun
			}
			return err
		}
	}
	return nil
}

// checkNotBehind refuses a cluster whose logs have gone back since the previous backup. That
// backup may have the only copy of what they lack, and pruning would remove it. Positions show
// that only until the cluster has run on past them, but the lack of that backup's note shows it for good.
// The note is told by its run's name, since runs in a copy of the place raise the same number.
func (r *run) checkNotBehind() error {
	if r.previous == nil {
		return nil
	}
	behind := r.manifest.Control < r.previous.Control || r.noted < r.previous.Noted
	for s, position := range r.manifest.Positions {
		behind = behind || s < len(r.previous.Positions) && position < r.previous.Positions[s]
	}
	unnoted := r.previous.NotedRun != "" && !slices.Contains(r.notedRuns, r.previous.NotedRun)
	if unnoted && !behind && len(r.notedRuns) >= control.RememberedBackupRuns {
		return fmt.Errorf("backup %d there is not among the last %d runs that this cluster made in this place and its copies, "+
			"so it may have records that the cluster lacks: choose another place", r.previous.Number, len(r.notedRuns))
	}
	if behind || unnoted {
		return fmt.Errorf("backup %d there has records that this cluster lacks, so it runs on old copies of its folders: restore that backup, or choose another place", r.previous.Number)
	}
	return nil
}

// note leaves the mark that the next run looks for. Logs whose disks are full take none, and that
// is no time to refuse a backup. The next run then looks for the last mark that was taken.
func (r *run) note(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pinEvery)
	defer cancel()
	// The backup's number would not do: a run that failed may have noted that, before this one's snapshots.
	note := control.BackupNote{Place: r.manifest.Place, Number: r.noted + 1, Run: r.manifest.Run, Follows: r.manifest.NotedRun}
	if control.NewAdmin(r.from.View, r.from.File.Replicas).NoteBackup(ctx, note) == nil {
		r.manifest.Noted, r.manifest.NotedRun = note.Number, note.Run
	}
}

func (r *run) append(ctx context.Context, s logtypes.Shard, record shard.Record) error {
	_, err := r.from.Log.Append(ctx, s, shard.Encode(record))
	return err
}

func (r *run) setPin(s logtypes.Shard, position logtypes.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pins[s] = position
}

// eachPin tries every shard, whatever becomes of the others.
func (r *run) eachPin(ctx context.Context, timeout time.Duration, record func(logtypes.Position) shard.Record) {
	r.mu.Lock()
	pins := maps.Clone(r.pins)
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var appends errgroup.Group
	appends.SetLimit(concurrentPins)
	for s, position := range pins {
		appends.Go(func() error { return r.append(ctx, s, record(position)) })
	}
	_ = appends.Wait()
}

func (r *run) keepPins(ctx context.Context) {
	period := pinEvery
	if r.from.File.Hurry {
		period = hurriedPinEvery
	}
	for beat.Sleep(ctx, period) {
		r.eachPin(ctx, 2*period, func(position logtypes.Position) shard.Record { return &shard.Pin{Reader: r.reader, Position: position} })
	}
}

// unpinAll saves retention the wait before it would evict them.
func (r *run) unpinAll(ctx context.Context) {
	r.eachPin(context.WithoutCancel(ctx), cleanupTimeout, func(logtypes.Position) shard.Record {
		return &shard.Evict{Reader: r.reader, Renewed: math.MaxUint64}
	})
}

// takeSnapshots reads the control log last, so that it knows every tenant that has data.
func (r *run) takeSnapshots(ctx context.Context) error {
	r.manifest.Revisions = make([]int, r.from.File.Shards)
	r.partBytes, r.manifest.MoreParts = statePartBytes, make([]int, r.from.File.Shards)
	if err := r.readShards(ctx); err != nil {
		return err
	}
	if slices.Max(append(r.manifest.MoreParts, 0)) == 0 {
		r.manifest.MoreParts = nil
	}
	if slices.Max(r.manifest.Revisions) == 0 {
		r.manifest.Revisions = nil
	}
	limited, cancel := context.WithTimeout(ctx, retryFor)
	defer cancel()
	snapshot, position, err := control.ReadSnapshot(limited, r.from.Log)
	for err == nil && r.from.View.Sync(limited) != nil {
		err = limited.Err()
	}
	if err != nil {
		return fmt.Errorf("reading the tenants and tokens: %w", err)
	}
	r.manifest.Control = position
	r.noted, r.notedRuns, err = control.NotedBackups(snapshot, r.manifest.Place)
	if err != nil {
		return err
	}
	for _, member := range r.from.View.Members() {
		if member.Status == control.Active {
			r.manifest.Nodes[member.Role]++
		}
	}
	return r.to.write(ctx, r.manifest.stateName(logtypes.Control), snapshot)
}

// readShards fails if it finds no cut. Snapshots from different moments would hold all that was acknowledged before the
// run, but after their restore a batch that is sent again could bring deleted events back, and they would replace a sound backup.
func (r *run) readShards(ctx context.Context) (err error) {
	r.tails = make([]*tail, r.from.File.Shards)
	defer func() { r.tails = nil }()
	for range cutTries {
		if err := eachShard(ctx, r.allShards(), concurrentSnapshots, r.takeSnapshot); err != nil {
			return err
		}
		err = r.cut(ctx)
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("the shards could not be brought to a consistent cut in %d tries, so run it again: %w", cutTries, err)
}

func (r *run) allShards() (all []logtypes.Shard) {
	for s := range r.from.File.Shards {
		all = append(all, logtypes.Shard(s))
	}
	return all
}

func eachShard(ctx context.Context, shards []logtypes.Shard, atOnce int, do func(context.Context, logtypes.Shard) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	for _, s := range shards {
		calls.Go(func() error { return do(ctx, s) })
	}
	return calls.Wait()
}

const (
	// statePartBytes leaves room within one blob.
	statePartBytes = 224 << 20
	// A page of keys takes a log node a few milliseconds. pagingTimeout is for all of a shard's.
	keysPerPage, pagingTimeout = 1 << 16, 10 * time.Minute
)

func (r *run) takeSnapshot(ctx context.Context, s logtypes.Shard) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	limited, cancel := context.WithTimeout(ctx, retryFor)
	defer cancel()
	r.setPin(s, 0)
	// A log whose disks are full takes no pin, and collects nothing either. That is no time to refuse a backup.
	pinning, cancelPin := context.WithTimeout(limited, pinEvery)
	_ = r.append(pinning, s, &shard.Pin{Reader: r.reader})
	cancelPin()
	var q shard.AskSnapshot
	position, err := shard.Ask(limited, r.from.Log, s, &q)
	if err != nil {
		return fmt.Errorf("the cluster must be serving for a backup: %w", err)
	}
	machine := shard.NewMachine(shard.Layout{Shards: uint32(r.from.File.Shards)}, s)
	if err := machine.Restore(q.Snapshot); err != nil {
		return err
	}
	// A log skips to a new history after an accepted loss, so its position does not show what it lacks.
	if p := r.previous; p != nil && int(s) < len(p.Positions) && machine.GaveUp(p.Positions[s]) {
		return fmt.Errorf("backup %d there has records of shard %d that 'recover --accept-loss' gave up, and may be their only copy: "+
			"restore that backup, or choose another place", p.Number, s)
	}
	paging, cancelPaging := context.WithTimeout(ctx, pagingTimeout)
	defer cancelPaging()
	if err := machine.Unabridge(paging, r.from.Log, keysPerPage); err != nil {
		return fmt.Errorf("the cluster must be serving for a backup: %w", err)
	}
	again := r.tails[s] != nil
	r.tails[s] = newTail(shard.Layout{Shards: uint32(len(r.tails))}, s, machine.Catalog(), position)
	return r.keepState(ctx, s, position, machine, again)
}

// keepState makes a snapshot of the machine the backup's state of its shard. again says that it may have one already.
func (r *run) keepState(ctx context.Context, s logtypes.Shard, position logtypes.Position, machine *shard.Machine, again bool) error {
	r.setPin(s, position)
	machine, err := r.withoutLostMarks(ctx, s, machine)
	if err != nil {
		return err
	}
	r.manifest.Positions[s], r.blocks[s] = position, machine.LiveBlocks()
	if again {
		r.manifest.Revisions[s]++ // pruning takes the state that this supersedes
	}
	parts := slices.Collect(slices.Chunk(machine.Snapshot(nil), r.partBytes))
	r.manifest.MoreParts[s] = len(parts) - 1
	for i, name := range r.manifest.partNames(s) {
		if err := r.to.write(ctx, name, parts[i]); err != nil {
			return err
		}
	}
	return nil
}

// withoutLostMarks has the state say which of its tombstones are gone for good. They hold no events, so that is no reason to make no backup.
func (r *run) withoutLostMarks(ctx context.Context, s logtypes.Shard, machine *shard.Machine) (*shard.Machine, error) {
	byName := map[string]shard.BlobID{}
	for _, id := range machine.StoredTombstones() {
		byName[id.Name(s)] = id
	}
	if len(byName) == 0 {
		return machine, nil
	}
	names, lost := slices.Sorted(maps.Keys(byName)), map[shard.BlobID]bool{}
	conditions, _ := blob.Survey(ctx, r.from.Blobs, shard.BlobPrefixOf(s), names) // Without an answer, each is copied or fails the run.
	for i, condition := range conditions {
		if condition == blob.Lost || condition == blob.Deleted {
			lost[byName[names[i]]] = true
		}
	}
	if len(lost) == 0 {
		return machine, nil
	}
	return machine.WithoutMarksOf(lost)
}

// discardStates follows a run that made no backup. No later run can use them, and in a place that
// refuses this cluster none would ever prune them. Those of a run that was killed are left to pruning.
func (r *run) discardStates(ctx context.Context) {
	if r.mayBeFinished {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	names, _ := r.to.list(ctx, statePrefix)
	own := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, statePrefix+r.manifest.Run+"-") })
	for batch := range slices.Chunk(own, removeBatch) {
		_ = r.to.remove(ctx, batch)
	}
}

func (r *run) copyBlocks(ctx context.Context) (*Result, error) {
	sizes, err := r.to.sizes(ctx, blockPrefix)
	if err != nil {
		return nil, err
	}
	type job struct {
		shard logtypes.Shard
		shard.Upload
		present bool
	}
	var jobs []job
	var totalBytes int64
	for s, blocks := range r.blocks {
		for _, u := range blocks {
			r.manifest.Blocks++
			r.manifest.Bytes += int64(u.Bytes)
			size, found := sizes[blockName(logtypes.Shard(s), u.Blob)]
			if r.options.Verify || size < int64(u.Bytes)+sha256.Size {
				jobs = append(jobs, job{logtypes.Shard(s), u, found})
				totalBytes += int64(u.Bytes)
			}
		}
	}
	// The newest blocks are the likeliest to be compacted away, should a pin be evicted.
	slices.SortFunc(jobs, func(a, b job) int { return int(b.Blob.Era) - int(a.Blob.Era) })

	progress := r.options.Progress(totalBytes)
	var copiedBlocks, copiedBytes atomic.Int64
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(concurrentCopies)
	for _, j := range jobs {
		copies.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			defer progress(int64(j.Bytes))
			if j.present {
				if _, err := r.to.Block(ctx, j.shard, j.Upload); !errors.Is(err, ErrDamaged) {
					return err
				}
			}
			copiedBlocks.Add(1)
			copiedBytes.Add(int64(j.Bytes))
			return r.copyBlock(ctx, j.shard, j.Upload, j.present)
		})
	}
	err = copies.Wait()
	return &Result{Manifest: r.manifest, CopiedBlocks: copiedBlocks.Load(), CopiedBytes: copiedBytes.Load()}, err
}

func (r *run) copyBlock(ctx context.Context, s logtypes.Shard, u shard.Upload, replace bool) error {
	data, err := fetch(ctx, r.from.Blobs, u.Blob.Name(s))
	if errors.Is(err, blob.ErrNotFound) {
		return fmt.Errorf("block %s has gone: if this run was held up, its pin was evicted, and it must be run again", u.Blob.Name(s))
	}
	var b *block.Block
	if err == nil {
		b, err = block.Open(data)
	}
	if err == nil {
		err = replay.CheckHeader(b.Header, &shard.Block{Upload: u})
	}
	if err != nil {
		return fmt.Errorf("reading block %s: %w", u.Blob.Name(s), err)
	}
	name := blockName(s, u.Blob)
	if replace {
		return writeBy(ctx, r.to.replace, name, data)
	}
	return r.to.write(ctx, name, data)
}

// prune marks the backups beyond those to keep as pruned, removes their manifests, and only then what none that is left needs.
func (r *run) prune(ctx context.Context) (removed int, err error) {
	numbers, pruned, err := r.to.finished(ctx)
	if err != nil {
		return 0, err
	}
	// This run's own is needed whatever the listing says.
	numbers = slices.DeleteFunc(numbers, func(number int) bool { return number == r.manifest.Number })
	needed := map[string]bool{}
	markNeeded(needed, r.manifest, r.blocks)
	surplus := max(0, len(numbers)-(r.options.Keep-1))
	for _, number := range numbers[surplus:] {
		m, blocks, err := r.to.blocksOf(ctx, number)
		if err != nil {
			return 0, err
		}
		markNeeded(needed, m, blocks)
	}
	if surplus > 0 {
		pruned = numbers[surplus-1]
		if err := r.markPruned(ctx, pruned); err != nil {
			return 0, err
		}
	}
	needed[prunedName(pruned)] = true
	return r.removeAllBut(ctx, needed, manifestPrefix, statePrefix, blockPrefix, prunedPrefix, closingPrefix)
}

func (r *run) removeAllBut(ctx context.Context, needed map[string]bool, prefixes ...string) (removed int, _ error) {
	for _, prefix := range prefixes {
		names, err := r.to.list(ctx, prefix)
		if err != nil {
			return removed, err
		}
		unneeded := slices.DeleteFunc(names, func(name string) bool { return needed[name] || !ownName.MatchString(name) })
		for batch := range slices.Chunk(unneeded, removeBatch) {
			if err := r.lease.check(ctx); err != nil {
				return removed, err
			}
			if err := r.to.remove(ctx, batch); err != nil {
				return removed, err
			}
			removed += len(batch)
		}
	}
	return removed, nil
}

// markPruned is given only numbers above the highest mark, so the name has never been removed.
func (r *run) markPruned(ctx context.Context, through int) error {
	if err := r.lease.check(ctx); err != nil {
		return err
	}
	if through >= r.manifest.Number {
		return fmt.Errorf("backup %d has turned up there, which is later than this one: run it again", through)
	}
	return r.to.write(ctx, prunedName(through), nil)
}

func markNeeded(needed map[string]bool, m *Manifest, blocks [][]shard.Upload) {
	needed[manifestName(m.Number)], needed[m.stateName(logtypes.Control)] = true, true
	for s, uploads := range blocks {
		for _, name := range m.partNames(logtypes.Shard(s)) {
			needed[name] = true
		}
		for _, u := range uploads {
			needed[blockName(logtypes.Shard(s), u.Blob)] = true
		}
	}
}

// clusterVersion is read last, since an upgrade may have been finalized after the control log's snapshot, and before a shard's.
func (r *run) clusterVersion(ctx context.Context) version.Cluster {
	if r.from.View.ClusterVersion() < version.Latest() && r.from.View.Sync(ctx) != nil {
		return version.Latest()
	}
	return r.from.View.ClusterVersion()
}
