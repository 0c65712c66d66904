//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// workspace is the flags of a run that starts its own cluster.
type workspace struct {
	Binary string `help:"The shardlog to check. By default it is built from this tree."`
	Dir    string `help:"Where to keep the record and the nodes' logs. By default a temporary folder, which stays only if the run fails."`
}

const isolated = "SHARDLOG_CHECK_ISOLATED"

// isolate runs this program again in namespaces of its own, so that no mount or network device can outlive it.
func isolate(namespaces uintptr) (ran bool, err error) {
	if os.Geteuid() != 0 || os.Getenv(isolated) != "" {
		return false, nil
	}
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), isolated+"=1"), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: namespaces, Pdeathsig: syscall.SIGKILL}
	if cmd.Start() != nil {
		return false, nil // not allowed, so the faults that need mounts are skipped
	}
	return true, cmd.Wait()
}

// judgeRun prepares the folder and the binary, has exercise fill a record, and judges that.
func (w *workspace) judgeRun(load loadFlags, keyWindow time.Duration, exercise func(*history.Recorder) error) (err error) {
	if w.Dir == "" {
		w.Dir, err = os.MkdirTemp("", "shardlog-check-")
		if err != nil {
			return err
		}
		defer func() {
			if err == nil {
				os.RemoveAll(w.Dir)
			}
		}()
	}
	w.Dir, err = filepath.Abs(w.Dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(w.Dir, 0o700); err != nil {
		return err
	}
	if w.Binary == "" {
		w.Binary = filepath.Join(w.Dir, "shardlog")
		if out, err := exec.Command("go", "build", "-pgo=off", "-o", w.Binary, "github.com/lanternwatch/shardlog/cmd/shardlog").CombinedOutput(); err != nil {
			return fmt.Errorf("build shardlog: %w\n%s", err, out)
		}
	}
	path := filepath.Join(w.Dir, "history.jsonl")
	fmt.Printf("seed %d, recording in %s\n", load.Seed, path)
	record, err := history.Create(path, load.Seed, keyWindow, load.Also)
	if err != nil {
		return err
	}
	if err := errors.Join(exercise(record), record.Close()); err != nil {
		return err
	}
	return (&judgeCommand{Record: path}).Run()
}
