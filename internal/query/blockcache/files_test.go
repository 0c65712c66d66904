package blockcache

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
)

func TestFilesThatCouldNotBeRemovedAreTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := disk.NewFake(rand.New(rand.NewPCG(1, 2)))
		failRemovals := func(op disk.Op, _ string) error {
			if op == disk.OpRemove {
				return errors.New("input/output error")
			}
			return nil
		}
		mustEmpty := func(what string) {
			synctest.Wait()
			dir.SetHook(nil)
			time.Sleep(time.Minute)
			if names, _ := dir.List(); len(names) > 0 {
				t.Errorf("%s is still there: %v", what, names)
			}
		}
		if _, err := dir.Create("old.column"); err != nil {
			t.Fatal(err)
		}
		dir.SetHook(failRemovals)
		d := openFiles(dir, slog.New(slog.DiscardHandler))
		defer d.close()
		mustEmpty("an earlier process's file")

		dir.SetHook(failRemovals)
		d.write([]byte("x"), func(file) bool { return false })
		mustEmpty("a discarded file")
	})
}

// A node that is switched off can remove nothing, however long ago the rows were deleted.
func TestTheFilesAreOfNoUseWithoutTheirProcess(t *testing.T) {
	dir := disk.NewFake(rand.New(rand.NewPCG(1, 2)))
	d := openFiles(dir, slog.New(slog.DiscardHandler))
	defer d.close()
	const secret = "a deleted row's text"
	column := bytes.Repeat([]byte(secret), 30_000)
	var stored [2][]byte
	for i := range stored {
		written := make(chan file)
		d.write(column, func(f file) bool { written <- f; return true })
		f := <-written
		if !bytes.Equal(d.readVerified(f), column) || !bytes.HasPrefix(column, []byte(secret)) {
			t.Fatal("the column has changed")
		}
		open, err := dir.Open(f.name)
		if err != nil {
			t.Fatal(err)
		}
		stored[i] = make([]byte, len(column))
		if _, err := open.ReadAt(stored[i], 0); err != nil || bytes.Contains(stored[i], []byte(secret)) {
			t.Errorf("the text can be read from the disk (%v)", err)
		}
		open.Close()
	}
	if bytes.Equal(stored[0], stored[1]) {
		t.Error("two files share a key stream")
	}
}
