package activity

import (
	"encoding/json"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// cpuFile is a JSON object of nanoseconds by tenant number.
const cpuFile = "query-cpu.json"

// CPU is the processor time that each tenant's queries have held on one node. It
// outlasts a restart, less what came after the last Save. It is safe for concurrent use.
type CPU struct {
	dir disk.Dir

	mu      sync.Mutex
	used    map[shard.TenantID]time.Duration
	unsaved bool
}

// LoadCPU reads the totals that were saved in dir, which may be nil. After an error they start from zero.
func LoadCPU(dir disk.Dir) (*CPU, error) {
	c := &CPU{dir: dir, used: map[shard.TenantID]time.Duration{}}
	if dir == nil {
		return c, nil
	}
	f, err := dir.Open(cpuFile)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	}
	if err != nil {
		return c, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return c, err
	}
	text := make([]byte, size)
	_, _ = f.ReadAt(text, 0) // what is missing fails to parse
	var saved map[shard.TenantID]time.Duration
	err = json.Unmarshal(text, &saved)
	if err == nil && saved != nil {
		c.used = saved
	}
	return c, err
}

// Add charges a tenant.
func (c *CPU) Add(tenant shard.TenantID, used time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.used[tenant] += used
	c.unsaved = true
}

// Of returns a tenant's total.
func (c *CPU) Of(tenant shard.TenantID) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used[tenant]
}

// Save replaces the file, if anything has changed. Calls must not overlap.
func (c *CPU) Save() error {
	c.mu.Lock()
	if !c.unsaved || c.dir == nil {
		c.mu.Unlock()
		return nil
	}
	text, _ := json.Marshal(c.used) // numbers always encode
	c.unsaved = false
	c.mu.Unlock()

	err := c.write(text)
	if err != nil {
		c.mu.Lock()
		c.unsaved = true // so that the next call tries again
		c.mu.Unlock()
	}
	return err
}

func (c *CPU) write(text []byte) error {
	const draft = cpuFile + ".new"
	f, err := c.dir.Create(draft)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(text, 0)
	err = errors.Join(err, f.Sync(), f.Close())
	if err != nil {
		return err
	}
	return c.dir.Rename(draft, cpuFile)
}
