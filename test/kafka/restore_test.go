package kafka

import (
	"path/filepath"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func TestARestoredClusterIsFedWhatItsBackupLacks(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
	s := newSetup(t, c, 2)
	feeder, backups, restored := s.feed(), t.TempDir(), filepath.Join(t.TempDir(), "restored")
	s.produce(0, numbered(0, 10)...)
	s.awaitRows(countAndSum, "[[10 45]]")
	c.Run(t, c.AdminToken, "backup", "--cluster", c.Dir, "--to", backups).Exits(0)
	s.produce(0, numbered(10, 15)...)
	s.produce(1, numbered(15, 20)...)
	s.awaitRows(countAndSum, "[[20 190]]")
	stopCleanly(feeder)
	c.Stop()

	c.Run(t, c.AdminToken, "restore", "--from", backups, "--dir", restored).Exits(0)
	s.cluster = harness.StartIn(t, restored)
	s.api = s.cluster.Client(s.owner)
	s.awaitRows(countAndSum, "[[10 45]]")
	s.feed()
	s.awaitRows(countAndSum, "[[20 190]]")
}
