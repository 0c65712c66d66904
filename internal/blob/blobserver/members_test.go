package blobserver

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/blob/blobhealth"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// onlyWhenAsked leaves repair to the test, once the nodes have started.
var onlyWhenAsked = Pace{CompareEvery: time.Hour, RebuildAfter: time.Hour}

// copiesOn counts the nodes that have an object.
func copiesOn(nodes []*testNode, name string) (copies int) {
	for _, n := range nodes {
		if _, ok := n.volume.Stat(name); ok {
			copies++
		}
	}
	return copies
}

// replaceFounders makes three new nodes the only members, and tells those and the given ones.
func (c *cluster) replaceFounders(told ...*testNode) (heirs []*testNode) {
	heirs = []*testNode{c.newNode(), c.newNode(), c.newNode()}
	c.members = c.members[3:]
	for _, n := range heirs {
		c.startFrom(n, c.members)
	}
	c.announceTo(slices.Concat(heirs, told)...)
	return heirs
}

func TestAWriterWithAnOldListSavesOnMembers(t *testing.T) {
	c := newCluster(t, 3, 3, onlyWhenAsked)
	writer, deleter, founders := c.newClient(), c.newClient(), c.nodes[:3]
	heirs := c.replaceFounders(founders[1:]...) // the first was removed while it was silent
	if err := writer.Put(t.Context(), "a", []byte("x")); err != nil {
		t.Fatal(err)
	}
	if copies := copiesOn(heirs, "a"); copies < 2 {
		t.Fatalf("acknowledged with %d copies on members", copies)
	}
	if err := deleter.Delete(t.Context(), []string{"a"}); err != nil {
		t.Fatal(err)
	}
	if copies := copiesOn(heirs, "a"); copies > 1 {
		t.Errorf("deleted, with %d copies left on members", copies)
	}
}

// The removed nodes and the writer all start again while the control log is out.
func TestNodesThatHaveNotReadTheListTakeNothing(t *testing.T) {
	c := newCluster(t, 3, 3, onlyWhenAsked)
	list, founders, writer := slices.Clone(c.members), c.nodes[:3], c.newClient()
	c.replaceFounders(founders...)
	for _, n := range founders {
		n.stop()
		n.dir = emptyDisk()
		c.startFrom(n, list)
	}
	if err := writer.Put(t.Context(), "a", []byte("x")); !errors.Is(err, blob.ErrUnavailable) || copiesOn(founders, "a") > 0 {
		t.Errorf("the put gave %v, and left %d copies on removed nodes", err, copiesOn(founders, "a"))
	}
}

// Six founders were shrunk to three, and all six start before the control log.
func TestNothingIsHandedOffByTheFoundingList(t *testing.T) {
	c := newCluster(t, 6, 3, testPace)
	founders, removed, members := slices.Clone(c.members), c.nodes[:3], c.nodes[3:]
	c.members = c.members[3:]
	c.announce()
	all := c.fill("a", 50)
	c.awaitCopies(all)
	for _, n := range c.nodes {
		n.stop()
	}
	for _, n := range c.nodes {
		c.startFrom(n, founders)
	}
	time.Sleep(5 * testPace.CompareEvery)
	c.readAll(c.client, all)
	for name := range all {
		if here, there := copiesOn(members, name), copiesOn(removed, name); here != 3 || there != 0 {
			t.Fatalf("%s has %d copies on members, and %d on removed nodes", name, here, there)
		}
	}
}

// All three were removed while they were cut off, together with a writer.
func TestRemovedNodesHandOnWhatTheyTookBeforeTheyHeard(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	founders, all := c.nodes[:3], c.fill("a", 20)
	c.replaceFounders(founders...)
	c.awaitCopies(all)
	for _, n := range founders {
		c.await(n, "empty", func(s Status) bool { return s.Objects == 0 })
	}
}

// The holders by the old list include a node that was removed, and has not heard.
func TestNoCopyIsDroppedByAnOldList(t *testing.T) {
	c := newCluster(t, 4, 3, onlyWhenAsked)
	leaver, removed := c.nodes[0], c.nodes[1]
	c.members[0].Draining = true
	c.announce()
	c.members = []blob.Member{{Name: leaver.name, Addr: leaver.name}, c.members[2], c.members[3]}
	c.announceTo(c.nodes[2:]...)
	if err := leaver.volume.Put("a", checksum.Seal("a", []byte("x"))); err != nil {
		t.Fatal(err)
	}
	c.await(leaver, "has met its peers", func(s Status) bool { leaver.peers.hurry(); return len(s.Unreachable) == 0 })
	leaver.place(t.Context(), leaver.peers.assignment.Load(), []protocol.Entry{protocol.Entry(leaver.volume.List("", "", 1)[0])})
	if copiesOn([]*testNode{leaver}, "a") == 0 {
		t.Errorf("dropped on the word of %s", removed.name)
	}
}

func TestADrainedNodeStaysDrained(t *testing.T) {
	c := newCluster(t, 4, 3, onlyWhenAsked)
	leaver, put := c.nodes[0], func(name string) error {
		_, err := c.nodes[0].handlePut(t.Context(), slices.Concat(protocol.Puts{{Name: name, Object: checksum.Seal(name, nil), Version: 1}}.Encode()...))
		return err
	}
	writing, finish := make(chan struct{}), make(chan struct{})
	begun := sync.OnceFunc(func() { close(writing) })
	leaver.dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			begun()
			<-finish
		}
		return nil
	})
	var puts sync.WaitGroup
	puts.Go(func() { _ = put("early") })
	<-writing
	c.members[0].Draining = true
	c.announce()
	if leaver.Status().Drained {
		t.Error("drained with a put in progress")
	}
	close(finish)
	puts.Wait()
	c.await(leaver, "drained", func(s Status) bool { leaver.hurry(); return s.Drained })
	if err := put("late"); err != nil || !leaver.Status().Drained {
		t.Errorf("after one more put (%v): %+v", err, leaver.Status())
	}
}

// Two of four nodes cannot store, so the other two have the only copies. Each loses its disk in turn.
func TestCopiesOnStandInsAreRebuiltBeforeANodeIsReady(t *testing.T) {
	for what, spoil := range map[string]func(*disk.Fake){
		"full":    func(dir *disk.Fake) { dir.SetCapacity(dir.Used()) },
		"failing": func(dir *disk.Fake) { dir.SetHook(failing(disk.OpWrite)) },
	} {
		t.Run(what, func(t *testing.T) {
			c := newCluster(t, 4, 3, onlyWhenAsked)
			for _, n := range c.nodes[2:] {
				spoil(n.dir)
			}
			all := c.fill("a", 40)
			for _, n := range c.nodes[:2] {
				n.stop()
				n.dir = emptyDisk()
				c.start(n)
				c.awaitReady(n)
				if s := n.Status(); s.Objects != len(all) || s.Unsafe == "" {
					t.Fatalf("%s is ready, with %d objects to hold: %+v", n.name, len(all), s)
				}
			}
			c.readAll(c.newClient(), all)
		})
	}
}

// The nodes were ready long before a dead one was removed.
func TestTheNextStepIsUnsafeUntilCopiesAreRebuilt(t *testing.T) {
	c := newCluster(t, 4, 3, onlyWhenAsked)
	all, rest := c.fill("a", 40), c.nodes[1:]
	safe := func() error {
		for _, n := range rest {
			if s := n.FreshStatus(); s.Unsafe != "" {
				return fmt.Errorf("%s: %+v", n.name, s)
			}
		}
		return nil
	}
	c.eventually("safe", safe)
	c.nodes[0].stop()
	gate := make(chan struct{})
	for _, n := range rest {
		n.dir.SetHook(func(op disk.Op, _ string) error {
			if op == disk.OpSync {
				<-gate
			}
			return nil
		})
	}
	c.members = c.members[1:]
	c.announceTo(rest...)
	if safe() == nil {
		t.Error("safe, with nothing rebuilt")
	}
	close(gate)
	c.eventually("safe again", safe)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if copies := copiesOn(rest, name); copies != 3 {
			t.Errorf("safe, and %s has %d copies", name, copies)
		}
	}
}

// Two nodes were forced out while they were paused, and so was a writer. All three wake cut off from the rest.
func TestTwoRemovedNodesAcknowledgeNothingToAWriterAsOldAsThey(t *testing.T) {
	c := newCluster(t, 3, 3, onlyWhenAsked)
	confirmed := false
	cfg := blobclient.Config{RPC: c.rpcConfig(), Members: c.members, Replicas: 3, IsCurrent: func(logtypes.Position) bool { return confirmed }}
	writer := must(blobclient.New(cfg, quiet, nil))
	defer writer.Close()
	if err := writer.Put(t.Context(), "all-answer", []byte("x")); err != nil {
		t.Errorf("with only the control log out: %v", err)
	}
	c.nodes[2].stop()
	if err := writer.Put(t.Context(), "cut-off", []byte("x")); !errors.Is(err, blob.ErrUnavailable) {
		t.Errorf("on an unconfirmed list: %v", err)
	}
	confirmed = true
	if err := writer.Put(t.Context(), "one-down", []byte("x")); err != nil {
		t.Errorf("with only one node down: %v", err)
	}
}

func TestADeleteOutlastsTheAbsenceOfANodeThatMissedIt(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all, absent := c.fill("a", 20), c.nodes[0]
	c.awaitCopies(all)
	absent.stop()
	c.eventually("deleted on both", func() error {
		err := c.client.Delete(t.Context(), slices.Collect(maps.Keys(all)))
		if err == nil && copiesOn(c.nodes[1:], "a/0000") > 0 {
			err = errors.New("a copy is left")
		}
		return err
	})
	for _, n := range c.nodes[1:] {
		c.await(n, "has saved the deletes", func(Status) bool { return slices.Contains(must(n.dir.List()), deletesFile) })
		n.stop()
		c.start(n)
	}
	c.start(absent)
	for _, n := range c.nodes {
		c.await(n, "empty", func(s Status) bool { return s.Objects == 0 && !slices.Contains(must(n.dir.List()), deletesFile) })
	}
}

// deletesFile is where a volume keeps its tombstones while a peer is away.
const deletesFile = "DELETES"

// All three were forced out while they were paused, and so was a writer. Neither it nor they can tell
// that from a control log that is out, so the put succeeds, and it is the shard that must refuse the batch.
func TestThreeRemovedNodesAcknowledgeNothingToAWriterAsOldAsThey(t *testing.T) {
	c := newCluster(t, 3, 3, onlyWhenAsked)
	cfg := blobclient.Config{RPC: c.rpcConfig(), Members: c.members, Replicas: 3, IsCurrent: func(logtypes.Position) bool { return false }}
	store := must(blobclient.New(cfg, quiet, nil))
	defer store.Close()
	layout, id := shard.Layout{Shards: 1}, shard.DatasetID{Tenant: 1, Name: "d"}
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	stale := writer.New(writer.Config{Log: logs, Blobs: blobhealth.New(store, blobhealth.Config{}), Layout: layout, KeyWindow: time.Hour})
	save := func() error {
		_, err := stale.Save(t.Context(), id, 0, writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: make([]shard.Batch, 1)})
		return err
	}
	blocks := func() []*shard.Block {
		var q shard.AskCatalog
		must(shard.Ask(t.Context(), logs, 0, &q))
		return must(shard.LoadCatalog(layout, 0, q.Encoded, q.Digest)).Dataset(id).Blocks
	}
	if err := save(); err != nil {
		t.Fatalf("with only the control log out: %v", err)
	}

	heirs := c.replaceFounders()
	if err := writer.New(writer.Config{Log: logs, Layout: layout}).RequireList(t.Context(), c.version); err != nil {
		t.Fatal(err)
	}
	if err := save(); !errors.Is(err, blob.ErrUnavailable) || len(blocks()) != 1 {
		t.Fatalf("with no copy on a member, got %v, and the shard has %d blocks", err, len(blocks()))
	}

	store.SetMembers(c.members, c.version)
	if err := save(); err != nil {
		t.Fatalf("once the writer has heard: %v", err)
	}
	if copies := copiesOn(heirs, blocks()[1].Blob.Name(0)); copies < 2 {
		t.Errorf("acknowledged with %d copies on members", copies)
	}
}
