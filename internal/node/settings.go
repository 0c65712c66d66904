package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// A node's folder records what it was filled under: the cluster's fixed settings, and its version.
// The handshake keeps a node that differs in those out of the cluster, but that is no help if the
// cluster file or the binary is changed on every host.

const (
	settingsFile     = "SETTINGS"
	maxSettingsBytes = 512
	// versionSuffix follows the fixed settings. Builds without a version take it for other settings, and so don't start.
	versionSuffix = ", by a build that speaks cluster version "
)

// folderSettings keeps that file. It implements api.Versions.
type folderSettings struct {
	dir   disk.Dir
	fixed string
	floor atomic.Uint32 // only rises, and may be ahead of the file
	// recordedFloor is the file's. Once it has risen, an earlier build refuses the folder.
	recordedFloor atomic.Uint32

	mu       sync.Mutex // held while the file is written
	recorded string
}

// checkSettings refuses a folder of a later version, or a storage node's that was filled under other settings.
func (n *node) checkSettings() error {
	s := &folderSettings{dir: n.dir, fixed: n.file.FixedSettings(), recorded: readSettings(n.dir)}
	fixed, floor := splitSettings(s.recorded)
	if fixed != "" && fixed != s.fixed && n.self.Role.Stores() {
		return fmt.Errorf("the data in %s was written with %s, and %s says %s: these never change, so put the file right",
			n.self.Dir, fixed, n.filePath, s.fixed)
	}
	if err := s.noteFloor("the data in "+n.self.Dir, max(floor, n.file.ClusterVersion)); err != nil {
		return err
	}
	s.recordedFloor.Store(uint32(floor))
	n.api.Versions, n.folder = s, s

	// They are recorded only once the control log has answered, which shows that the cluster has
	// them too. A slip in a new host's file can then be put right without touching its folders.
	var recording sync.WaitGroup
	n.watchers.Version = append(n.watchers.Version, func(active version.Cluster) {
		if err := s.noteFloor("the cluster", active); err != nil {
			n.stop(fmt.Errorf("%w: %w", errOutdated, err))
			return
		}
		recording.Go(func() { // a disk that hangs must not hold up the view
			if err := s.record(); err != nil {
				n.logger.Warn("cannot record the cluster's settings and version; the next start tries again", "error", err)
			}
		})
	})
	n.closers = append(n.closers, recording.Wait)
	return nil
}

// keepVersion has the node see to it that the active version never falls. A command such as backup has no folder, and does not.
func (n *node) keepVersion() {
	if n.folder == nil {
		return
	}
	n.view.Floor = func() version.Cluster { return n.folder.Spoken().Floor }
	period := 5 * time.Second
	if n.self.Role == cluster.Ingest { // It goes first, since it can tell the shards.
		period = 100 * time.Millisecond
	}
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		control.NewAdmin(n.view, n.file.Replicas).RecordVersion(ctx, period, func(ctx context.Context, active version.Cluster) {
			if n.api.Shards != nil {
				ctx, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				_ = n.api.Shards.NoteFinalized(ctx, active) // A shard that is out hears with its next batch.
			}
		})
		return nil
	})
}

func splitSettings(line string) (fixed string, floor version.Cluster) {
	fixed, suffix, _ := strings.Cut(line, versionSuffix)
	_, _ = fmt.Sscan(suffix, &floor) // there may be none
	return fixed, floor
}

// CheckVersion returns an error if a node's folder needs a newer build.
func CheckVersion(n cluster.Node) error {
	b, _ := os.ReadFile(filepath.Join(n.Dir, settingsFile)) // as in readSettings
	_, floor := splitSettings(decodeSettings(b))
	return version.CheckRunnable("the data in "+n.Dir, floor)
}

var errOutdated = errors.New("this node cannot go on")

// versions returns what the process speaks. A command such as backup has no folder.
func (n *node) versions() version.Range {
	if n.api.Versions == nil {
		return version.Spoken(n.file.ClusterVersion)
	}
	return n.api.Versions.Spoken()
}

func (s *folderSettings) Spoken() version.Range {
	return version.Spoken(version.Cluster(s.floor.Load()))
}

func (s *folderSettings) RaiseFloor(to version.Cluster) error {
	if err := s.noteFloor("the cluster", to); err != nil {
		return err
	}
	return s.record()
}

func (s *folderSettings) noteFloor(of string, to version.Cluster) error {
	if err := version.CheckRunnable(of, to); err != nil {
		return err
	}
	for before := s.floor.Load(); before < uint32(to); before = s.floor.Load() {
		s.floor.CompareAndSwap(before, uint32(to))
	}
	return nil
}

func (s *folderSettings) record() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	floor := s.Spoken().Floor
	line := fmt.Sprint(s.fixed, versionSuffix, floor)
	if line == s.recorded {
		return nil
	}
	if err := writeSettings(s.dir, line); err != nil {
		return err
	}
	s.recorded = line
	s.recordedFloor.Store(uint32(floor))
	return nil
}

func (s *folderSettings) recordedVersion() version.Cluster {
	return version.Cluster(s.recordedFloor.Load())
}

func encodeSettings(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE(line))
}

// readSettings returns nothing for a file that is missing, torn or damaged. It is only a safeguard, and is then written again.
func readSettings(dir disk.Dir) string {
	f, err := dir.Open(settingsFile)
	if err != nil {
		return ""
	}
	defer f.Close()
	b, _ := io.ReadAll(io.NewSectionReader(f, 0, maxSettingsBytes))
	return decodeSettings(b)
}

func decodeSettings(b []byte) string {
	if line, _, _ := bytes.Cut(b, []byte("\n")); bytes.Equal(b, encodeSettings(line)) {
		return string(line)
	}
	return ""
}

func writeSettings(dir disk.Dir, settings string) error {
	const unfinished = settingsFile + ".new"
	f, err := dir.Create(unfinished)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(encodeSettings([]byte(settings)), 0)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(dir.Rename(unfinished, settingsFile), dir.Sync())
}
