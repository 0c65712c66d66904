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
	mu          sync.Mutex
	read        time.Time
	idle, total uint64
	load        float64
}

// Load is from 0 to 1, and 0 where the system does not say.
func (m *loadMeter) Load() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.read) < loadPeriod {
		return m.load
	}
	status, _ := os.ReadFile("/proc/self/status")
	stat, _ := os.ReadFile("/proc/stat")
	var idle, total uint64
	if allowed := allowedCPUs.FindSubmatch(status); allowed != nil {
		idle, total = ticksOf(string(stat), string(allowed[1]))
	}
	m.load = 0
	if m.total > 0 && total > m.total && idle >= m.idle {
		m.load = 1 - float64(idle-m.idle)/float64(total-m.total)
	}
	m.read, m.idle, m.total = time.Now(), idle, total
	return m.load
}

// ticksOf adds up the lines of /proc/stat for a list of processors such as "0-3,8".
func ticksOf(stat, list string) (idle, total uint64) {
	const idleField, waitField, lastField = 4, 5, 8 // Later fields repeat earlier ones.
	for line := range strings.Lines(stat) {
		fields := strings.Fields(line)
		if len(fields) <= lastField || !listed(strings.TrimPrefix(fields[0], "cpu"), list) {
			continue
		}
		for i := 1; i <= lastField; i++ {
			ticks, _ := strconv.ParseUint(fields[i], 10, 64)
			total += ticks
			if i == idleField || i == waitField {
				idle += ticks
			}
		}
	}
	return idle, total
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
