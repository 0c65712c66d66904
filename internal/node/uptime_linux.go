package node

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A log node doubts a leap of the clocks past its last stamp, and a stop of the whole cluster looks
// like one. Unless the machine has restarted too, the time since it booted tells the two apart. So
// the node notes at what time, by the log's reckoning, the machine booted. That is only a hint: it
// holds for one boot, and without it expiry is late. So it is an attribute of
// the node's folder, which needs no room or fsync, and may be refused.

// uptime goes on while the machine sleeps, which Go's monotonic clock does not.
func uptime() (_ time.Duration, known bool) {
	var t unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &t)
	return time.Duration(t.Nano()), err == nil
}

// bootID also has the offsets of a container that has an uptime of its own.
var bootID = sync.OnceValue(func() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // older kernels have none
	return fmt.Sprintf("%s %q ", strings.TrimSpace(string(id)), offsets)
})

// thisBoot names a cluster on this boot of the machine, or is empty.
func thisBoot(cluster string) string {
	if bootID() == "" {
		return ""
	}
	return cluster + " " + bootID()
}

// noteReached records that a time has been reached.
func noteReached(dir, attribute, cluster string, reached logtypes.Time) {
	if up, known := uptime(); known && reached != 0 && thisBoot(cluster) != "" {
		_ = unix.Setxattr(dir, attribute, fmt.Append([]byte(thisBoot(cluster)), int64(reached.Add(-up))), 0)
	}
}

// recallReached returns the time that was last noted, plus what has passed since. It is zero if that is unknown.
func recallReached(dir, attribute, cluster string) logtypes.Time {
	note := make([]byte, 512)
	n, err := unix.Getxattr(dir, attribute, note)
	text, ours := strings.CutPrefix(string(note[:max(n, 0)]), thisBoot(cluster))
	up, known := uptime()
	var booted logtypes.Time
	if _, bad := fmt.Sscan(text, &booted); err != nil || bad != nil || !ours || !known || thisBoot(cluster) == "" {
		return 0
	}
	return booted.Add(up)
}
