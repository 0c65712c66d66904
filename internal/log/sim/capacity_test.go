package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// trimAll asks every node to trim each log as far as it is known to be committed.
func (s script) trimAll() {
	for _, o := range s.logs {
		o.trimAsked = max(o.trimAsked, o.returned)
		for _, h := range s.hosts {
			s.call(h, o, protocol.Request{Op: protocol.OpTrim, Position: o.returned}, nil)
		}
	}
	s.runFor(time.Second)
}

// A replica that has restarted can't vote until it has caught up, so it must be fed although it is short of room.
func TestAFollowerThatIsShortOfRoomRecoversFromARestart(t *testing.T) {
	for seed := range uint64(5) {
		playScript(t, seed, 3, 3, func(s script) {
			s.c.dir.SetCapacity(s.tuning.HeadroomBytes / 2)
			s.expectService(true, 3*time.Second)
			s.stopAll(s.c)
			s.start(s.c)
			s.runFor(5 * time.Second)
			if status := s.c.process.Status(); status.Waiting > 0 || !status.DiskFull {
				s.failf("C says %+v", status)
			}
		})
	}
}

// C has a small disk. Nothing is trimmed until the others hold several times as much.
func TestAFollowerWithASmallDiskFreesItself(t *testing.T) {
	const capacity = 64 << 10
	for seed := range uint64(12) {
		w := &world{rng: rand.New(rand.NewPCG(seed, 0)), tuning: core.DefaultTuning(true)}
		w.cluster.Shards, w.cluster.Replicas, w.weather = 3, 3, weather{latency: 5 * ms, diskLatency: 10 * ms}
		w.tuning.HeadroomBytes, w.tuning.QuietSlackBytes, w.tuning.ChunkBytes = 32<<10, 1<<10, pick(w, 500, 4<<10)
		err := w.catch(func() {
			w.populate(3, 3)
			for _, h := range w.hosts {
				w.boot(h)
			}
			s := script{w, w.hosts[0], w.hosts[1], w.hosts[2]}
			s.c.dir.SetCapacity(capacity)
			for s.a.dir.Used() < 4*capacity && s.now < time.Minute {
				for range 10 {
					for _, o := range s.logs {
						for _, h := range s.hosts {
							s.call(h, o, protocol.Request{Op: protocol.OpAppend}, nil)
						}
					}
				}
				s.runFor(100 * ms)
			}
			if !s.c.process.Status().DiskFull {
				s.failf("C does not say that its disk is full")
			}
			if seed%2 == 1 {
				s.stop(s.c, true)
				s.start(s.c)
			}
			s.runFor(time.Second)
			s.trimAll()
			s.runFor(20 * time.Second)
			if status := s.c.process.Status(); status.DiskFull {
				s.failf("C still uses %d bytes after the logs were trimmed", s.c.dir.Used())
			}
			s.stopAll(s.a)
			s.expectService(true, 10*time.Second)
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
