package node

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// The handshake keeps a node with other fixed settings out of the cluster. That is no help if the
// cluster file is changed on every host, so storage nodes keep the settings beside their data too.

const (
	settingsFile     = "SETTINGS"
	maxSettingsBytes = 512
)

// checkSettings refuses a storage node's folder that was filled under other settings.
func (n *node) checkSettings() error {
	if !n.self.Role.Stores() {
		return nil
	}
	want := n.file.FixedSettings()
	recorded := readSettings(n.dir)
	var recording sync.WaitGroup
	if recorded != "" && recorded != want {
		return fmt.Errorf("the data in %s was written with %s, and %s says %s: these never change, so put the file right",
			n.self.Dir, recorded, n.filePath, want)
	}
	// They are recorded only once the control log has answered, which shows that the cluster has
	// them too. A slip in a new host's file can then be put right without touching its folders.
	n.watchers.Lists = append(n.watchers.Lists, func(control.MemberList) {
		if recorded != "" {
			return
		}
		recorded = want
		recording.Go(func() { // a disk that hangs must not hold up the view
			if err := writeSettings(n.dir, want); err != nil {
				n.logger.Warn("cannot record the cluster's fixed settings; the next start tries again", "error", err)
			}
		})
	})
	n.closers = append(n.closers, recording.Wait)
	return nil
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
	if line, _, _ := bytes.Cut(b, []byte("\n")); bytes.Equal(b, encodeSettings(line)) {
		return string(line)
	}
	return ""
}

func writeSettings(dir disk.Dir, settings string) error {
	f, err := dir.Create(settingsFile)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(encodeSettings([]byte(settings)), 0)
	return errors.Join(err, f.Sync(), f.Close(), dir.Sync())
}
