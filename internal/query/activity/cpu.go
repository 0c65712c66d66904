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

const (
	// cpuFile is a JSON object of nanoseconds by tenant number. Under lifeKey it has Part.Life.
	cpuFile, lifeKey = "query-cpu.json", ^shard.TenantID(0)
	// copiesFile has Parts, as JSON.
	copiesFile = "query-cpu-copies.json"
)

// CPU is the processor time that each tenant's queries have held on one node. It
// outlasts a restart, less what came after the last Save. It is safe for concurrent use.
type CPU struct {
	dir disk.Dir

	mu      sync.Mutex
	used    map[shard.TenantID]time.Duration
	copies  Parts
	unsaved bool
}

// LoadCPU reads the totals that were saved in dir, which may be nil. After an error they start from zero.
func LoadCPU(dir disk.Dir) (*CPU, error) {
	c := &CPU{dir: dir, used: map[shard.TenantID]time.Duration{lifeKey: time.Duration(time.Now().UnixNano())}, copies: Parts{}}
	if dir == nil {
		return c, nil
	}
	return c, errors.Join(load(dir, cpuFile, &c.used), load(dir, copiesFile, &c.copies))
}

// load leaves into as it is, unless the file is whole.
func load[M ~map[shard.TenantID]V, V any](dir disk.Dir, name string, into *M) error {
	f, err := dir.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return err
	}
	text := make([]byte, size)
	_, _ = f.ReadAt(text, 0) // what is missing fails to parse
	var saved M
	err = json.Unmarshal(text, &saved)
	if err == nil && saved != nil {
		*into = saved
	}
	return err
}

// Add charges a tenant.
func (c *CPU) Add(tenant shard.TenantID, used time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.used[tenant] += used
	c.unsaved = true
}

// Save replaces the files, if anything has changed. Calls must not overlap.
func (c *CPU) Save() error {
	c.mu.Lock()
	if !c.unsaved || c.dir == nil {
		c.mu.Unlock()
		return nil
	}
	text, _ := json.Marshal(c.used) // numbers always encode
	copies, _ := json.Marshal(c.copies)
	c.unsaved = false
	c.mu.Unlock()

	err := errors.Join(c.write(cpuFile, text), c.write(copiesFile, copies))
	if err != nil {
		c.mu.Lock()
		c.unsaved = true // so that the next call tries again
		c.mu.Unlock()
	}
	return err
}

func (c *CPU) write(name string, text []byte) error {
	draft := name + ".new"
	f, err := c.dir.Create(draft)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(text, 0)
	err = errors.Join(err, f.Sync(), f.Close())
	if err != nil {
		return err
	}
	return c.dir.Rename(draft, name)
}
