package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// Uncache drops the cluster's own large files from the page cache, and no others. Its nodes may be running.
func (c *Cluster) Uncache(ctx context.Context) error {
	if c.dir == "" {
		return errors.New("only the files of a cluster that this run started can be dropped from the page cache")
	}
	var drops errgroup.Group
	drops.SetLimit(16)
	err := filepath.Walk(c.dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() || info.Size() <= 64<<10 {
			return unlessGone(err)
		}
		drops.Go(func() error {
			if err := exec.CommandContext(ctx, "dd", "if="+path, "iflag=nocache", "count=0", "status=none").Run(); err != nil {
				_, statErr := os.Stat(path)
				return unlessGone(errors.Join(err, statErr))
			}
			return nil
		})
		return nil
	})
	return errors.Join(err, drops.Wait())
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// BytesRead returns what the current processes of some roles have read from files and sockets. It needs Linux.
func (c *Cluster) BytesRead(roles ...string) (total float64, err error) {
	for _, role := range roles {
		for _, n := range c.Find(role) {
			process, err := c.Process(n.Name)
			if err != nil {
				return 0, err
			}
			text, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", process.Pid))
			if err != nil {
				return 0, err
			}
			var read float64
			if _, err := fmt.Sscanf(string(text), "rchar: %g", &read); err != nil {
				return 0, err
			}
			total += read
		}
	}
	return total, nil
}
