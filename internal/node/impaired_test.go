package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/disk"
)

func TestANodeGivesUpItsDutiesOnlyWhileAPeerCanDoThem(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var failing, peerReady, impaired atomic.Bool
		problem := func() error { return map[bool]error{true: errCutOff}[failing.Load()] }
		go judgeImpairment(t.Context(), problem, func(context.Context) bool { return peerReady.Load() }, func(cause error) {
			if impaired.Swap(cause != nil) == (cause != nil) {
				t.Error("a verdict was repeated")
			}
		})
		for i, step := range []struct{ failing, peerReady, want bool }{
			{false, true, false}, {true, false, false}, {true, true, true}, {true, false, false}, {true, true, true}, {false, true, false},
		} {
			failing.Store(step.failing)
			peerReady.Store(step.peerReady)
			time.Sleep(3 * impairedEvery)
			if impaired.Load() != step.want {
				t.Errorf("step %d, %+v, went wrong", i, step)
			}
		}
	})
}

// hangingDir is a folder whose syncs wait for the disk to come back.
type hangingDir struct {
	disk.Dir
	back chan struct{}
}

func (d hangingDir) Sync() error {
	<-d.back
	return nil
}

func TestAStorageNodeIsDegradedWhileItsDiskHangs(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		n, back := &node{metrics: prometheus.NewRegistry()}, make(chan struct{})
		n.dir = n.diskWatch.Wrap(hangingDir{disk.NewFake(rand.New(rand.NewPCG(1, 1))), back})
		n.watchDisk()
		go n.dir.Sync()
		for waited := time.Duration(0); waited < 2*storageHungAfter; waited += time.Second {
			synctest.Wait()
			if _, err := n.dir.Create("other writes go on"); err != nil {
				t.Error(err)
			}
			if err := n.problem(); (err != nil) != (waited >= storageHungAfter) {
				t.Errorf("after %v the problem is %v", waited, err)
			}
			time.Sleep(time.Second)
		}
		close(back)
		synctest.Wait()
		if err := n.problem(); err != nil {
			t.Error(err)
		}
	})
}
