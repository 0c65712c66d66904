package blobserver

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/shard"
)

var operatorSeeds = flag.Uint64("operator-seeds", 0, "how many seeds TestARandomOperatorLosesNothing tries")

// operator changes a cluster at random, and takes each step as soon as the nodes call it safe.
// The seed decides the steps, but not how the nodes' work interleaves.
type operator struct {
	*cluster
	rng   *rand.Rand
	all   objects
	zoned bool
	// spare is how many hosts every object must be able to lose.
	spare int
	// live has the node of each member, and old an earlier state of its disk.
	live []*testNode
	old  map[*testNode]*disk.Fake
}

func TestARandomOperatorLosesNothing(t *testing.T) {
	if *operatorSeeds == 0 {
		t.Skip("it is slow: give -operator-seeds")
	}
	for seed := range *operatorSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCluster(t, []int{9, 7, 10, 6}[seed%4], 3, codingPace)
			o := &operator{cluster: c, rng: rand.New(rand.NewPCG(seed, 54)), all: c.fillCold(1, 30), live: slices.Clone(c.nodes), old: map[*testNode]*disk.Fake{}}
			o.awaitSafe()
			changes := []func(){o.join, o.drain, o.remove, o.rezone}
			o.episode(o.joinFullDisks)
			for _, i := range o.rng.Perm(len(changes)) {
				o.episode(changes[i])
			}
			o.loseTooMuch()
		})
	}
}

// episode replaces disks in turn during a change and a fault, and then heals that.
func (o *operator) episode(change func()) {
	for _, n := range o.live {
		if o.old[n] == nil {
			o.old[n] = n.dir.Clone()
		}
	}
	fault := o.rng.IntN(3)
	if fault == 0 {
		o.t.Log("most disks fill")
		for _, i := range o.rng.Perm(len(o.live))[2:] {
			fillDisk(o.live[i])
		}
	}
	change()
	turns := slices.DeleteFunc(o.rng.Perm(len(o.live)), func(i int) bool { return o.members[i].Draining })
	for _, i := range turns[:3] {
		n := o.live[i]
		n.stop()
		if fault == 1 {
			o.t.Log(o.live[turns[3]].name, "cannot call", n.name)
			o.cut.Clear()
			o.cut.Store([2]string{o.live[turns[3]].name, n.name}, true)
		}
		n.dir = emptyDisk()
		if o.old[n] != nil && o.rng.IntN(3) == 0 {
			n.dir = o.old[n].Clone()
		}
		o.t.Log(n.name, "starts on a disk with", n.dir.Used(), "bytes")
		o.start(n)
		o.awaitReady(n)
		if err := o.canLose(o.spare); err != nil {
			o.t.Fatalf("%s is ready, but %v", n.name, err)
		}
	}
	o.cut.Clear()
	for _, n := range o.live {
		n.dir.SetCapacity(1 << 40)
	}
	o.awaitSafe()
	o.outage()
}

// canLose looks twice, since a part may move from a node that is still to be looked at to one that has been.
func (o *operator) canLose(spare int) error {
	for name := range o.all {
		if one := (objects{name: 0}); canLose(o.live, one, spare) != nil {
			if err := canLose(o.live, one, spare); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *operator) awaitSafe() {
	o.eventually("safe", func() error {
		for _, n := range o.live {
			if why := n.Status().Unsafe; why != "" {
				return fmt.Errorf("%s: %s", n.name, why)
			}
		}
		return nil
	})
	o.spare = 2
	for i := len(o.live) - 1; i >= 0; i-- {
		if o.members[i].Draining {
			o.dismiss(i)
			defer o.awaitSafe()
		}
	}
}

func (o *operator) dismiss(i int) {
	o.live[i].stop()
	o.live, o.members = slices.Delete(o.live, i, i+1), slices.Delete(slices.Clone(o.members), i, i+1)
	o.announceTo(o.live...)
}

func (o *operator) join() {
	n := o.newNode()
	o.t.Log(n.name, "joins")
	if o.zoned {
		o.members[len(o.live)].Zone = fmt.Sprint("zone-", o.rng.IntN(3))
	}
	o.live = append(o.live, n)
	o.start(n)
	o.announceTo(o.live...)
	o.awaitReady(n)
}

func (o *operator) joinFullDisks() {
	if len(o.live) > fourTwo.Width() {
		o.awaitCoded(o.all, o.live[0].peers.assignment.Load().Scheme())
	}
	before := map[*testNode]int64{}
	for _, n := range o.live {
		fillDisk(n)
		before[n] = n.Status().Bytes
	}
	o.join()
	o.eventually("room freed", func() error {
		for n, had := range before {
			if n.Status().Bytes < had {
				return nil
			}
		}
		return errors.New("on no node")
	})
}

func (o *operator) drain() {
	for _, i := range o.rng.Perm(len(o.live))[:min(2, len(o.live)-5)] {
		o.t.Log(o.live[i].name, "drains")
		o.members[i].Draining = true
	}
	o.announceTo(o.live...)
}

func (o *operator) remove() {
	i := o.rng.IntN(len(o.live))
	o.t.Log(o.live[i].name, "is removed by force")
	o.dismiss(i)
	o.spare--
}

func (o *operator) rezone() {
	o.t.Log("the hosts get zones")
	o.zoned = true
	for i := range o.members {
		o.members[i].Zone = fmt.Sprint("zone-", i%3)
	}
	o.announceTo(o.live...)
}

// outage reads every object while two hosts, or a zone, have no power.
func (o *operator) outage() {
	var off []*testNode
	order, byZone := o.rng.Perm(len(o.live)), o.zoned && o.rng.IntN(2) == 0
	for at, i := range order {
		if byZone && o.members[i].Zone == o.members[order[0]].Zone || !byZone && at < 2 {
			off = append(off, o.live[i])
		}
	}
	o.cutPower(off...)
	o.readAll(o.newClient(), o.all)
	for _, n := range off {
		o.start(n)
	}
	o.awaitSafe()
}

// loseTooMuch has the survey agree with reads.
func (o *operator) loseTooMuch() {
	lost := o.live[:len(o.live)/2+1]
	o.cutPower(lost...)
	for _, n := range lost {
		o.replaceDisk(n)
	}
	names := slices.Sorted(maps.Keys(o.all))
	o.eventually("the survey agrees with reads", func() error {
		for i, got := range must(blob.Survey(o.t.Context(), o.client, shard.BlobPrefixOf(1), names)) {
			want := blob.Lost
			if data, _ := o.client.Get(o.t.Context(), names[i], 0, blob.ToEnd); bytes.Equal(data, blobtest.Content(names[i], o.all[names[i]])) {
				want = blob.Readable
			}
			if got != want {
				return fmt.Errorf("%s is %v, want %v", names[i], got, want)
			}
		}
		return nil
	})
}
