package blockcache

import (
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
