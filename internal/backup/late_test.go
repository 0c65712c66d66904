package backup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// CN1. A folder stands for the bucket, so that time is virtual. Both accept a put of a name that was removed.
func TestALatePutBringsBackNoPrunedBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		to, logs := &Destination{folder(t.TempDir())}, newLogs()
		from := Source{File: &cluster.File{ID: "id", Shards: 1}, Log: logs, View: control.NewView(logs, nil, slog.New(slog.DiscardHandler))}
		go from.View.Run(ctx, control.Watchers{})
		mustBackUp := func(keep int) {
			t.Helper()
			if _, err := Run(ctx, from, to, Options{Keep: keep, Progress: func(int64) func(int64) { return nil }}); err != nil {
				t.Errorf("a run that was to keep %d backups failed: %v", keep, err)
			}
		}

		mustBackUp(1)
		firstTry, err := to.get(ctx, manifestName(1))
		if err != nil {
			t.Fatal(err)
		}
		mustBackUp(1) // prunes backup 1
		if err := to.put(ctx, manifestName(1), firstTry); err != nil {
			t.Fatal(err)
		}

		if m, err := to.Manifest(ctx, 1); err == nil {
			if _, err := to.Machine(ctx, m, 0); err != nil {
				t.Errorf("backup 1 counts as finished, and can't be restored: %v", err)
			}
		}
		mustBackUp(3)
		for _, number := range []int{2, 3} {
			m, err := to.Manifest(ctx, number)
			if err == nil {
				_, err = to.Machine(ctx, m, 0)
			}
			if err != nil {
				t.Errorf("backup %d was to be kept: %v", number, err)
			}
		}
	})
}

// failing lets so many puts and removals through, and then takes no more.
type failing struct {
	folder
	left *int
}

func (f failing) step(name string) error {
	if strings.HasPrefix(name, leasePrefix) {
		return nil
	}
	*f.left--
	if *f.left < 0 {
		return errors.New("the run has died")
	}
	return nil
}

func (f failing) put(ctx context.Context, name string, data []byte) error {
	if err := f.step(name); err != nil {
		return err
	}
	return f.folder.put(ctx, name, data)
}

func (f failing) remove(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := f.step(name); err != nil {
			return err
		}
		if err := f.folder.remove(ctx, []string{name}); err != nil {
			return err
		}
	}
	return nil
}

// CN1. After the run that stops, every manifest and mark that has been removed is put again.
func TestPruningThatStopsAtAnyStepLeavesOnlySoundBackups(t *testing.T) {
	for steps, done := 0, false; !done; steps++ {
		synctest.Test(t, func(t *testing.T) {
			ctx, dir, file, logs := t.Context(), folder(t.TempDir()), cluster.File{ID: "id"}, newLogs()
			to, tries := &Destination{dir}, map[string][]byte{}
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatalf("with a stop after %d steps: %v", steps, err)
				}
			}
			for range 2 {
				must(appendAndBackUp(t, file, logs, 1, to))
				for _, name := range []string{manifestName(1), manifestName(2), "pruned/0000000001"} {
					if data, err := dir.get(ctx, name); err == nil {
						tries[name] = data
					}
				}
			}
			left := steps
			done = appendAndBackUp(t, file, logs, 1, &Destination{failing{dir, &left}}) == nil
			for name, data := range tries {
				_ = dir.put(ctx, name, data) // a manifest that is still there is not replaced
			}
			for number := range 4 {
				m, err := to.Manifest(ctx, number)
				if err == nil {
					_, err = to.Machine(ctx, m, 0)
				} else if number > 0 {
					continue
				}
				must(err)
			}
			must(appendAndBackUp(t, file, logs, 1, to))
			manifests, _ := dir.list(ctx, manifestPrefix)
			marks, _ := dir.list(ctx, "pruned/")
			if len(manifests) != 1 || len(marks) != 1 {
				t.Errorf("with a stop after %d steps, the next run left %v and %v", steps, manifests, marks)
			}
		})
	}
}

// Someone has removed or replaced the backups, and left the mark.
func TestAMarkOfPruningHidesNoNewBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, file, logs := t.Context(), cluster.File{ID: "id"}, newLogs()
		emptied, refilled := &Destination{folder(t.TempDir())}, &Destination{folder(t.TempDir())}
		const mark = "pruned/0000000005"
		err := errors.Join(
			emptied.write(ctx, mark, nil), appendAndBackUp(t, file, logs, 1, emptied),
			appendAndBackUp(t, file, logs, 1, refilled), refilled.write(ctx, mark, nil))
		if m, failure := emptied.Manifest(ctx, 0); err != nil || failure != nil || m.Number != 6 {
			t.Errorf("the first backup after the mark is %+v: %v, %v", m, err, failure)
		}
		err = appendAndBackUp(t, file, logs, 1, refilled)
		if left, _ := refilled.list(ctx, manifestPrefix); err == nil || !slices.Equal(left, []string{manifestName(1)}) {
			t.Errorf("a run beside backups that were put back left %v: %v", left, err)
		}
	})
}

// BAK1. The block stands for one that only the first run's states name.
func TestARunSparesTheBlocksOfAManifestThatMayStillArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, dir, file, logs := t.Context(), folder(t.TempDir()), cluster.File{ID: "id"}, newLogs()
		to := &Destination{dir}
		blocksAfterRun := func(through *Destination, succeeds bool) int {
			if err := appendAndBackUp(t, file, logs, 1, through); (err == nil) != succeeds {
				t.Fatalf("the run gave %v", err)
			}
			left, _ := dir.list(ctx, blockPrefix)
			return len(left)
		}
		blocksAfterRun(&Destination{withoutManifests{dir}}, false)
		if err := to.write(ctx, blockName(0, shard.BlobID{Era: 1}), nil); err != nil {
			t.Fatal(err)
		}
		if blocksAfterRun(&Destination{withoutManifests{dir}}, false) != 1 {
			t.Error("it was removed while that manifest's number was free")
		}
		if blocksAfterRun(to, true) != 0 {
			t.Error("it is left although that number is taken")
		}
	})
}

// full is filled by a block just before the first put of some names.
type full struct {
	folder
	prefix string
	fill   *sync.Once
}

func (f full) put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, f.prefix) {
		f.fill.Do(func() { _ = f.folder.put(ctx, blockName(0, shard.BlobID{Era: 1}), nil) })
		if blocks, _ := f.list(ctx, blockPrefix); len(blocks) > 0 {
			return syscall.ENOSPC
		}
	}
	return f.folder.put(ctx, name, data)
}

// BAK5, RCV2
func TestARunThatFindsItsDiskFullFreesIt(t *testing.T) {
	for _, prefix := range []string{statePrefix, manifestPrefix} {
		synctest.Test(t, func(t *testing.T) {
			to, file, logs := &Destination{full{folder(t.TempDir()), prefix, new(sync.Once)}}, cluster.File{ID: "id"}, newLogs()
			if err := appendAndBackUp(t, file, logs, 1, to); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("on a full disk: %v", err)
			}
			if err := appendAndBackUp(t, file, logs, 1, to); err != nil {
				t.Errorf("the next run: %v", err)
			}
		})
	}
}
