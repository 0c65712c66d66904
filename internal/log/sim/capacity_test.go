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

// DSK3. The rooms are in sixteenths of the headroom: removals need 8, and the records that reclaim need 2.
func TestASequencerHandsOverToPeersThatAreLessShortOfRoom(t *testing.T) {
	for name, c := range map[string]struct {
		own, peers int64
		handsOver  bool
	}{
		"they can remove": {6, 12, true}, "they can reclaim": {1, 4, true},
		"all can remove": {10, 14, false}, "none can remove": {4, 6, false},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				playScript(t, seed, 3, 3, func(s script) {
					s.expectService(true, 10*time.Second)
					o := s.oracle(0)
					first := o.sequencer
					leave := func(h *host, room int64) { h.dir.SetCapacity(h.dir.Used() + room*s.tuning.HeadroomBytes/16) }
					for _, h := range s.hosts {
						if h != first {
							leave(h, c.peers)
						}
					}
					s.runFor(time.Second)
					leave(first, c.own)
					s.runFor(5 * time.Second)
					elections := s.elections()
					s.runFor(20 * time.Second)
					if o.sequencer != first != c.handsOver || s.elections() != elections {
						s.failf("the log went from %s to %s, and there were %d more elections", first.name, o.sequencer.name, s.elections()-elections)
					}
				})
			}
		})
	}
}

// DSK5. It is cut off, and takes records until it is low on space. Only its successor's entries can replace those.
func TestADeposedSequencerIsNotKeptShortOfRoomByItsOwnEntries(t *testing.T) {
	for seed := range uint64(10) {
		playScript(t, seed, 3, 3, func(s script) {
			s.expectService(true, 10*time.Second)
			o := s.oracle(0)
			deposed := o.sequencer
			deposed.keepsCushion = seed >= 5 // CAP3
			deposed.dir.SetCapacity(deposed.dir.Used() + s.tuning.HeadroomBytes + 48<<10)
			s.runFor(time.Second)
			s.cutOff(deposed)
			for range 1000 {
				s.call(deposed, o, protocol.Request{Op: protocol.OpAppend}, nil)
				s.runFor(ms / 5)
			}
			if !deposed.process.Status().DiskFull {
				s.failf("the burst left room")
			}
			s.expectService(true, 4*time.Second)
			s.mendNetwork()
			s.runFor(30 * time.Second)
			if status := deposed.process.Status(); status.DiskFull || status.Unconverged > 0 {
				s.failf("%s says %+v", deposed.name, status)
			}
		})
	}
}
