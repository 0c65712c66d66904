package node

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

func TestAReachedTimeIsCarriedOverARestart(t *testing.T) {
	dir, reached, began := t.TempDir(), logtypes.Time(1e18), time.Now()
	if err := unix.Setxattr(dir, "user.test", []byte("1"), 0); err != nil || thisBoot("a") == "" {
		t.Skipf("this system has no extended attributes, or no boot id: %v", err)
	}
	if got := recallReached(dir, stampsAttribute, "a"); got != 0 {
		t.Errorf("an empty folder has %v", got)
	}
	noteReached(dir, stampsAttribute, "a", reached)
	if got := recallReached(dir, stampsAttribute, "a"); got < reached || got > reached.Add(time.Since(began)+time.Second) {
		t.Errorf("%v came back as %v", reached, got)
	}
	if got := recallReached(dir, stampsAttribute, "b"); got != 0 {
		t.Errorf("another cluster has %v", got)
	}
}
