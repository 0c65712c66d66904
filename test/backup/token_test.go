package backup

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func TestABackupHoldsNoAdminToken(t *testing.T) {
	t.Parallel()
	c, to := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--shards", "2"), t.TempDir()
	succeed(t, "backup", "--cluster", c.Dir, "--to", to)
	files := 0
	err := filepath.WalkDir(to, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		files++
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(c.AdminToken)) {
			t.Errorf("%s has it", path)
		}
		return err
	})
	if err != nil || files == 0 {
		t.Errorf("%d files were read: %v", files, err)
	}
}
