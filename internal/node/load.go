package node

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

// loadPeriod is the least time over which the processors' load is averaged.
const loadPeriod = 200 * time.Millisecond

var allowedCPUs = regexp.MustCompile(`Cpus_allowed_list:\s+(\S+)`)

// loadMeter tells how busy the processors that this process may use are, whoever
// is using them. It reads the kernel's counters only when asked.
type loadMeter struct {
	mu   sync.Mutex
	read time.Time
	last ticks
	load float64
}

// Load is from 0 to 1, and 0 where the system does not say.
func (m *loadMeter) Load() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.read) >= loadPeriod {
		now := readTicks()
		m.read, m.last, m.load = time.Now(), now, now.since(m.last).load()
	}
	return m.load
}

// ticks count the time of some processors. They are zero where the system does not say.
type ticks struct{ idle, stolen, total uint64 }

func readTicks() ticks {
	status, _ := os.ReadFile("/proc/self/status")
	stat, _ := os.ReadFile("/proc/stat")
	if allowed := allowedCPUs.FindSubmatch(status); allowed != nil {
		return ticksOf(string(stat), string(allowed[1]))
	}
	return ticks{}
}

func (t ticks) since(before ticks) ticks {
	if before.total == 0 || t.total <= before.total || t.idle < before.idle || t.stolen < before.stolen {
		return ticks{}
	}
	return ticks{t.idle - before.idle, t.stolen - before.stolen, t.total - before.total}
}

func (t ticks) load() float64 {
	if t.total == 0 {
		return 0
	}
	return 1 - float64(t.idle)/float64(t.total)
}

// stolenShare is the part of the time that the processors wanted and did not get. On a machine that wants next to none it is 0.
func (t ticks) stolenShare() float64 {
	const leastLoad = 0.15
	if t.load() < leastLoad {
		return 0
	}
	return float64(t.stolen) / float64(t.total-t.idle)
}

// ticksOf adds up the lines of /proc/stat for a list of processors such as "0-3,8".
func ticksOf(stat, list string) (sum ticks) {
	const idleField, waitField, stolenField = 4, 5, 8 // Later fields repeat earlier ones.
	for line := range strings.Lines(stat) {
		fields := strings.Fields(line)
		if len(fields) <= stolenField || !listed(strings.TrimPrefix(fields[0], "cpu"), list) {
			continue
		}
		for i := 1; i <= stolenField; i++ {
			count, _ := strconv.ParseUint(fields[i], 10, 64)
			sum.total += count
			switch i {
			case idleField, waitField:
				sum.idle += count
			case stolenField:
				sum.stolen += count
			}
		}
	}
	return sum
}

func listed(number, list string) bool {
	n, err := strconv.Atoi(number)
	for span := range strings.SplitSeq(list, ",") {
		first, last, _ := strings.Cut(span, "-")
		from, _ := strconv.Atoi(first)
		to, _ := strconv.Atoi(last)
		if err == nil && from <= n && n <= max(from, to) {
			return true
		}
	}
	return false
}
