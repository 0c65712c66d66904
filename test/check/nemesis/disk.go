//go:build linux

package nemesis

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"
)

const ample = "size=4g"

// makeDisk puts a few nodes on file systems that can be made full. The rest keep a real disk's timing.
func (c *Cluster) makeDisk(n *node) error {
	if err := os.MkdirAll(n.Dir, 0o700); err != nil {
		return err
	}
	if c.cfg.Mounts && n.hasDisk() && (n.inRole == 0 || n.inRole == 3) {
		n.mounted = syscall.Mount("tmpfs", n.Dir, "tmpfs", 0, ample+",mode=700") == nil
	}
	return nil
}

// fill shrinks a node's file system to what it uses.
func (n *node) fill() (free func() error, err error) {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(n.Dir, &stat); err != nil {
		return nil, err
	}
	resize := func(size string) error { return syscall.Mount("tmpfs", n.Dir, "tmpfs", syscall.MS_REMOUNT, size) }
	// The node goes on writing meanwhile, and a size below its use is refused.
	for spare := uint64(1); spare < 1<<16; spare *= 2 {
		err = resize(fmt.Sprint("nr_blocks=", stat.Blocks-stat.Bfree+spare))
		if err == nil {
			break
		}
	}
	return func() error { return resize(ample) }, err
}

func (n *node) isFull() bool {
	var stat syscall.Statfs_t
	return syscall.Statfs(n.Dir, &stat) == nil && stat.Bfree < 16
}

func (n *node) wipe() error {
	entries, err := os.ReadDir(n.Dir)
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.Dir, e.Name())))
	}
	return err
}

// Search returns what a pattern's first group matches on the members' disks, each with a file that has it.
func (c *Cluster) Search(pattern *regexp.Regexp) map[string]string {
	found := map[string]string{}
	var dirs []string
	if c.cfg.BlobFiles != "" {
		dirs = append(dirs, c.cfg.BlobFiles)
	}
	for _, n := range c.nodes {
		dirs = append(dirs, n.Dir)
	}
	for _, dir := range dirs {
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			text, _ := os.ReadFile(path) // a folder, or a file that has been removed since
			for _, match := range pattern.FindAllSubmatch(text, -1) {
				found[string(match[1])] = path
			}
			return nil
		})
	}
	return found
}

// save copies a dead node's disk, for rollBack.
func (n *node) save() error {
	return errors.Join(os.RemoveAll(n.Dir+".old"), os.CopyFS(n.Dir+".old", os.DirFS(n.Dir)))
}

func (n *node) rollBack() error {
	return errors.Join(n.wipe(), os.CopyFS(n.Dir, os.DirFS(n.Dir+".old")))
}

// flipBits damages files, at their ends as well as anywhere, and returns the number of bits flipped.
// Each file has one chance in odds of being hit, and the largest always is.
func (n *node) flipBits(rng *rand.Rand, odds, bitsPerFile int) (flipped int) {
	sizes := map[string]int64{}
	var paths []string
	var largest string
	_ = filepath.WalkDir(n.Dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil {
			return nil // a running node may remove files
		}
		if info, err := e.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths, sizes[path] = append(paths, path), info.Size()
			if info.Size() > sizes[largest] && e.Name() != "RESERVE" { // a log node's is mostly free pages
				largest = path
			}
		}
		return nil
	})
	for _, path := range paths {
		if rng.IntN(odds) > 0 && path != largest {
			continue
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			continue
		}
		for range bitsPerFile {
			size := sizes[path]
			at, b := size-1-rng.Int64N(oneOf(rng, size, size, min(size, 4096))), []byte{0}
			if _, err := file.ReadAt(b, at); err == nil {
				b[0] ^= 1 << rng.IntN(8)
				written, _ := file.WriteAt(b, at)
				flipped += written
			}
		}
		file.Close()
	}
	return flipped
}

// tamper has strace change some of a node's system calls, as in "fsync" and "delay_enter=300ms". Stop reports whether it changed any.
func (n *node) tamper(calls, how string) (stop func() bool, err error) {
	if !n.alive() {
		return func() bool { return false }, nil
	}
	trace := n.Dir + ".trace"
	os.Remove(trace)
	cmd := exec.Command("strace", "-f", "-qq", "-o", trace, "-p", strconv.Itoa(n.process.Pid), "-e", "trace="+calls, "-e", "inject="+calls+":"+how)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	tampered := func() error {
		if text, _ := os.ReadFile(trace); bytes.Contains(text, []byte("(DELAYED)")) || bytes.Contains(text, []byte("(INJECTED)")) {
			return nil
		}
		return errors.New("no such call yet")
	}
	// Attaching takes a while, and the fault should not be over before it has begun.
	_ = until(time.Now().Add(5*time.Second), tampered)
	return func() bool {
		_ = cmd.Process.Signal(syscall.SIGTERM) // it ends by itself if the node does
		_ = cmd.Wait()
		return tampered() == nil
	}, nil
}
