package worker

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

var members = []Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}

// detached returns a worker that follows no log.
func detached(name string) *Worker {
	return &Worker{cfg: replay.Config{Name: name}, table: place.NewTable(members), due: map[logtypes.Shard]time.Time{}}
}

// ranked returns a shard's workers, by the place that each gives itself.
func ranked(t *testing.T, s logtypes.Shard) []*Worker {
	workers := make([]*Worker, depth)
	for _, m := range members {
		w := detached(m.Name)
		place, mine := w.Place(s)
		if !mine {
			continue
		}
		if workers[place] != nil {
			t.Fatalf("shard %d has two workers in place %d", s, place)
		}
		workers[place] = w
	}
	if slices.Contains(workers, nil) {
		t.Fatalf("shard %d has fewer than %d workers", s, depth)
	}
	return workers
}

func TestAStandbyMovesUpAsThoseBeforeItLoseTheirPins(t *testing.T) {
	for s := range logtypes.Shard(64) {
		workers := ranked(t, s)
		var pins []shard.Hold
		for _, w := range workers {
			var pin shard.Hold
			pin.Reader = w.cfg.Name
			pins = append(pins, pin)
		}
		for gone := range depth {
			for place := gone; place < depth; place++ {
				if turn := workers[place].Turn(s, pins[gone:]); turn != place-gone {
					t.Errorf("shard %d, with %d gone: place %d has turn %d", s, gone, place, turn)
				}
			}
		}
	}
}

func TestALaterLookDoesNotPostponeAnEarlierOne(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w := detached("a")
		for _, wait := range []time.Duration{time.Hour, time.Second, time.Minute} {
			w.LookAgain(7, wait)
		}
		if wait := time.Until(w.due[7]); wait != time.Second {
			t.Errorf("the shard is due in %v", wait)
		}
	})
}

func TestACordonedWorkerMakesWayAtOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		layout := shard.Layout{Shards: 1}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		var workers []*Worker
		for _, w := range ranked(t, 0)[:2] {
			w = New(replay.Config{Name: w.cfg.Name, Log: logs, Blobs: blobtest.NewStore(), Layout: layout}, members, Everything)
			defer w.Reader.Close()
			workers = append(workers, w)
			if _, err := logs.Append(t.Context(), 0, shard.Encode(&shard.Pin{Reader: w.cfg.Name})); err != nil {
				t.Fatal(err)
			}
		}
		for turn, cordoned := 1, false; turn >= 0; turn, cordoned = turn-1, true {
			workers[0].SetCordoned(t.Context(), cordoned)
			time.Sleep(time.Second)
			v, _ := workers[1].View(0)
			if _, mine := workers[0].Place(0); workers[1].Turn(0, v.Pins) != turn || mine == cordoned {
				t.Errorf("cordoned: %v. The shard is the first's: %v, and the pins are %v", cordoned, mine, v.Pins)
			}
		}
		workers[0].SetCordoned(t.Context(), false)
		if len(workers[0].Reader.Following()) != 1 {
			t.Error("it has not taken its shard back")
		}
	})
}
