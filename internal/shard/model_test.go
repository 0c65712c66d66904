package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// An actor is steps that happen in order. Between any two, every other actor
// may run any number of its own: that is a pause of any length.
type actor []func()

// explore runs the real state machine through every interleaving of a model's
// actors, checking each state, and returns the first failure.
func explore(model func() (*world, []actor)) (runs int, err error) {
	_, actors := model()
	var schedule []int
	for i, a := range actors {
		for range a {
			schedule = append(schedule, i)
		}
	}
	for more := true; more; more = nextPermutation(schedule) {
		w, actors := model()
		for _, i := range schedule {
			actors[i][0]()
			actors[i] = actors[i][1:]
			w.check()
		}
		runs++
		if w.failure != nil {
			return runs, fmt.Errorf("schedule %v: %w", schedule, w.failure)
		}
	}
	return runs, nil
}

func nextPermutation(s []int) bool {
	i := len(s) - 2
	for i >= 0 && s[i] >= s[i+1] {
		i--
	}
	if i < 0 {
		return false
	}
	j := len(s) - 1
	for s[j] <= s[i] {
		j--
	}
	s[i], s[j] = s[j], s[i]
	for i, j = i+1, len(s)-1; i < j; i, j = i+1, j-1 {
		s[i], s[j] = s[j], s[i]
	}
	return true
}

// checkModel also runs the model with each of its planted mistakes, which shows
// that the search can fail.
func checkModel(t *testing.T, model func(mistake string) (*world, []actor), mistakes ...string) {
	t.Parallel()
	runs, err := explore(func() (*world, []actor) { return model("") })
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d interleavings", runs)
	for _, mistake := range mistakes {
		if _, err := explore(func() (*world, []actor) { return model(mistake) }); err == nil {
			t.Errorf("%q went unnoticed", mistake)
		}
	}
}

// threeBlocks has one block past retention, one that straddles it, and one within.
func threeBlocks() *world {
	w := newWorld(1)
	w.configure(1, time.Hour)
	ago := func(minutes time.Duration, tag string) row { return row{start.Add(-minutes * time.Minute), tag} }
	w.ingest(ago(90, "a"), ago(80, "b"))
	w.ingest(ago(70, "a"), ago(50, "b"))
	w.ingest(ago(20, "b"), ago(10, "c"))
	return w
}

func (w *world) compactor(pick func(BlockID) bool, mistake string) actor {
	var r *Compaction
	return actor{func() { r = w.compaction(pick) }, func() {
		if mistake == "stamp at commit" {
			r.Stamp = w.last
		}
		w.append(w.home, r)
	}}
}

func TestModelOfCompactionAndDeletes(t *testing.T) {
	checkModel(t, func(mistake string) (*world, []actor) {
		w := threeBlocks()
		var restamp *Restamp
		return w, []actor{
			w.compactor(all, mistake),
			w.compactor(func(id BlockID) bool { return id != 3 }, ""),
			{func() { restamp = w.restamp() }, func() {
				if mistake == "restamp at commit" {
					restamp.Stamp = w.last
				}
				w.append(w.home, restamp)
			}},
			{func() { w.delete("c", Interval{}) }, func() { w.ingest(row{start.Add(-2 * time.Hour), "c"}) }},
			{func() { w.append(w.home, &Expire{Dataset: w.id}) }},
		}
	}, "stamp at commit", "restamp at commit")
}

func TestModelOfCollection(t *testing.T) {
	checkModel(t, func(mistake string) (*world, []actor) {
		w := threeBlocks()
		var data *Data
		send := func() { w.append(w.home, data) }
		collect := w.collect
		if mistake == "age proves an orphan" {
			collect = func() {
				for b := range w.blobs {
					c := *w.readers[w.home]
					c.OpenEra = b.Era + 1
					if len(c.Orphans([]BlobID{b})) > 0 {
						delete(w.blobs, b)
					}
				}
			}
		}
		return w, []actor{
			w.compactor(all, ""),
			{func() { data = w.data(Batch{}, row{start, "late"}) }, send, send},
			{func() { w.delete("", Interval{0, start.Add(-75 * time.Minute)}) }},
			{collect, collect},
		}
	}, "age proves an orphan")
}

// The dataset shrinks from two partitions to one while a key is tried in both
// shards, the read set is narrowed, and an old Open turns up again.
func TestModelOfKeyHandover(t *testing.T) {
	checkModel(t, func(mistake string) (*world, []actor) {
		w := newWorld(2)
		giver, taker := w.at(1), w.at(0)
		w.configure(2, 0)
		growth := w.handover(w.adopt(), taker)
		w.append(giver, growth)
		w.append(w.home, &Converge{w.id, 1})

		var saved logtypes.Position
		try := func(s logtypes.Shard) func() {
			return func() {
				switch v := w.append(s, w.data(Batch{Key: keyIn(1), Keyed: true}, row{start, "k"})); {
				case v.Outcome == Applied && saved != 0:
					w.failf("saved at both %d and %d", saved, w.last)
				case v.Outcome == Applied:
					saved = w.last
				case v.Outcome == KeyConflict && v.Conflicts[0].Position != saved:
					w.failf("receipt %v, want position %d", v.Conflicts, saved)
				}
			}
		}
		var a Adopt
		var open *Open
		fence, read := func() { w.append(giver, &a) }, func() { open = w.handover(a, giver) }
		if mistake == "read before the fence" {
			fence, read = read, fence
		}
		var narrow *Narrow
		return w, []actor{
			{
				func() { w.configure(1, 0); a = w.adopt() }, fence, read,
				func() { w.append(taker, open); w.append(w.home, &Converge{w.id, 2}) },
				func() { w.resize(2) },
			},
			{try(giver), try(giver)},
			{try(taker)},
			{func() {
				route := w.dataset(w.home).Route
				if len(w.dataset(giver).Blocks) == 0 && (!route.Changing() || mistake == "empty before the fence") {
					narrow = &Narrow{Dataset: w.id, Change: route.Change, Span: 1}
				}
			}, func() {
				if narrow != nil {
					w.append(w.home, narrow)
				}
			}},
			{func() { w.append(giver, growth) }},
		}
	}, "read before the fence", "empty before the fence")
}
