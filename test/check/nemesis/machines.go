//go:build linux

package nemesis

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
)

// A node gives work up only if its machine is full or robbed while its peers' machines, under other kernels, have room.
// So with Config.Machines the first node of each role seems to be on one machine, the second on another, and so on.
// Each machine has a loopback address, and files that its nodes see in place of the kernel's.

// MachineFaults are the kinds that need Config.Machines.
var MachineFaults = []string{"full-host", "robbed-host"}

// usage is how a machine's time is spent, in hundredths. The rest is idle.
type usage struct{ busy, stolen int }

var roomy, full, robbed = usage{busy: 30}, usage{busy: 97}, usage{busy: 25, stolen: 35}

type machine struct {
	stat, bootID string
	usage        atomic.Pointer[usage]
}

var firstProcessor = regexp.MustCompile(`Cpus_allowed_list:\s+(\d+)`)

// addMachine makes the machine of a number, unless it is there.
func (c *Cluster) addMachine(number int) error {
	if c.machines[number] != nil {
		return nil
	}
	path := filepath.Join(c.cfg.Dir, fmt.Sprint("machine-", number))
	m := &machine{stat: path + ".stat", bootID: path + ".boot"}
	m.usage.Store(&roomy)
	status, _ := os.ReadFile("/proc/self/status")
	processor := firstProcessor.FindSubmatch(status)
	if processor == nil {
		return errors.New("the kernel does not say which processors this process may use")
	}
	if err := os.WriteFile(m.bootID, []byte(path), 0o600); err != nil {
		return err
	}
	stat, err := os.Create(m.stat)
	if err != nil {
		return err
	}
	lazymap.Put(&c.machines, number, m)
	go func() {
		defer stat.Close()
		for busy, idle, stolen := 0, 0, 0; ; {
			u := m.usage.Load()
			busy, idle, stolen = busy+u.busy, idle+100-u.busy-u.stolen, stolen+u.stolen
			// The line never gets shorter, so it can be written over the last. If that fails, no fault takes effect.
			_, _ = stat.WriteAt(fmt.Appendf(nil, "cpu%s %d 0 0 %d 0 0 0 %d\n", processor[1], busy, idle, stolen), 0)
			select {
			case <-c.closed:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}()
	return nil
}

// wrap returns a command that runs another on the machine. It must be given a mount namespace of its own.
func (m *machine) wrap(args []string) []string {
	const script = `mount --bind "$1" /proc/stat && mount --bind "$2" /proc/sys/kernel/random/boot_id && shift 2 && exec "$@"`
	return append([]string{"sh", "-c", script, "sh", m.stat, m.bootID}, args...)
}

// noticeTimeout is how long a node may take to act on its machine's load.
const noticeTimeout = 30 * time.Second

// loadMachine changes one machine's usage. It took effect if its nodes of the roles all set a gauge, which they must clear after the healing.
func (s *strike) loadMachine(u *usage, gauge string, roles ...string) func() bool {
	number := s.role(roles[0])[0].inRole
	victims := s.aim(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.inRole != number || !slices.Contains(roles, n.Role) })...)
	if s.loaded[number] { // A node's probation doubles each time, and would soon outlast the wait for repair.
		s.stop(syscall.SIGKILL, victims...)
		s.startAll(victims)
		s.err = s.AwaitRepair(stepTimeout)
	}
	lazymap.Put(&s.loaded, number, true)
	s.machines[number].usage.Store(u)
	shows := func(want float64) step {
		return func() error {
			for _, n := range victims {
				if value, ok := s.metrics(n.Member, replyTimeout)[gauge]; !ok || value != want {
					return fmt.Errorf("shardlog_%s of %s is not %v", gauge, n.Name, want)
				}
			}
			return nil
		}
	}
	bit := until(time.Now().Add(noticeTimeout), shows(1)) == nil
	s.unfinished = append(s.unfinished, shows(0)) // Such a node calls itself ready, so nothing else would notice that it never took its work back.
	return func() bool {
		s.machines[number].usage.Store(&roomy)
		return bit
	}
}
