package blobserver

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// spoil changes the first byte of some content wherever a node's files have it.
func (c *cluster) spoil(n *testNode, content []byte) {
	for _, name := range must(n.dir.List()) {
		f := must(n.dir.Open(name))
		stored := make([]byte, must(f.Size()))
		_, _ = f.ReadAt(stored, 0)
		if at := bytes.Index(stored, content); at >= 0 {
			must(f.WriteAt([]byte{^content[0]}, int64(at)))
			return
		}
	}
	c.t.Fatalf("%s does not have those bytes", n.name)
}

// KN16.
func TestCopiesThatAreAllDamagedInDifferentPlacesMendEachOther(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := objects{"small": 100_000, "large": 1<<20 + 1}
	for name, size := range all {
		if err := c.client.Put(t.Context(), name, blobtest.Content(name, size)); err != nil {
			t.Fatal(err)
		}
	}
	c.awaitCopies(all)
	for i, n := range c.nodes {
		n.stop()
		for name, size := range all {
			c.spoil(n, blobtest.Content(name, size)[i*30_000:][:64])
		}
	}
	for i, n := range c.nodes {
		c.startFrom(n, c.members) // which repairs nothing meanwhile
		if i == 0 {
			continue
		}
		c.eventually("a read, once the client has reached "+n.name, func() error {
			_, err := c.client.Get(t.Context(), "small", 0, blob.ToEnd)
			return err
		})
		c.readAll(c.client, all)
	}
	c.announce()
	c.awaitCopies(all)
}

// KN16.
func TestFragmentsThatAreAllDamagedInDifferentPlacesAreReadAndRebuilt(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	for i := range c.members {
		c.members[i].Zone = fmt.Sprint("zone-", i%3)
	}
	c.announce()
	name := shard.BlobID{Era: 1}.Name(1)
	all := objects{name: 600_000}
	if err := c.client.Put(t.Context(), name, blobtest.Content(name, all[name])); err != nil {
		t.Fatal(err)
	}
	c.awaitCoded(all, threeThree)
	for i, n := range c.nodes {
		n.stop()
		for _, file := range must(n.dir.List()) {
			if strings.HasSuffix(file, ".seg") {
				size := must(must(n.dir.Open(file)).Size())
				n.dir.FlipBit(file, 8*(size-int64(i+1)*25_000))
			}
		}
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	c.readAll(c.newClient(), all)
	c.awaitRebuilt(name)
	c.awaitCoded(all, threeThree)
}

func (c *cluster) awaitRebuilt(name string) {
	c.eventually("every fragment is rebuilt", func() error {
		for _, n := range c.nodes {
			for _, part := range n.volume.Parts(name) {
				if _, err := n.volume.Read(part.Name, 0, blob.ToEnd); err != nil {
					return fmt.Errorf("%s: %w", n.name, err)
				}
			}
		}
		return nil
	})
}

// COR3. The second fragment's chunks are not in step with the object's, and each of them can be rebuilt.
func TestFragmentsThatAreDamagedInNeighbouringChunksAreReadAndRebuilt(t *testing.T) {
	for _, oneIsDown := range []bool{false, true} {
		t.Run(fmt.Sprint(oneIsDown), func(t *testing.T) {
			c := newCluster(t, 7, 3, codingPace)
			name := shard.BlobID{Era: 1}.Name(1)
			all := objects{name: 200_000}
			content := blobtest.Content(name, all[name])
			if err := c.client.Put(t.Context(), name, content); err != nil {
				t.Fatal(err)
			}
			c.awaitCoded(all, fourTwo)
			holders := map[int]*testNode{}
			for _, n := range c.nodes {
				for _, part := range n.volume.Parts(name) {
					f, _ := stripe.Parse(part.Name)
					holders[f.Index] = n
				}
			}
			for _, n := range c.nodes {
				n.stop()
			}
			fragments := must(fourTwo.Encode(content))
			for index, chunk := range []int{2, 2, 3} {
				c.spoil(holders[index], fragments[index][chunk*checksum.ChunkBytes:][:32])
			}
			for _, n := range c.nodes {
				if !oneIsDown || n != holders[0] {
					c.start(n)
				}
			}
			c.readAll(c.newClient(), all)
			if oneIsDown {
				c.start(holders[0])
			}
			c.awaitRebuilt(name)
		})
	}
}

func TestOneCopyIsEnoughToReadAndToRebuildFrom(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := c.fill("a", 20)
	c.awaitCopies(all)
	c.cutPower(c.nodes...)
	c.start(c.nodes[0])
	c.readAll(c.newClient(), all)
	for _, n := range c.nodes[1:] {
		c.replaceDisk(n)
	}
	c.awaitCopies(all)
}

func TestABlobOutlivesEveryDiskThatItReached(t *testing.T) {
	isolate.ExpectFailure(t, "KN16", isolate.Limits{}, func(t *testing.T) {
		c := newCluster(t, 3, 3, testPace)
		c.nodes[0].stop()
		all := c.fill("a", 1)
		c.cutPower(c.nodes[1:]...)
		c.start(c.nodes[0])
		for _, n := range c.nodes[1:] {
			c.replaceDisk(n)
		}
		c.readAll(c.newClient(), all)
	})
}

// KN61.
func TestCodedBlobsOutliveAnyThreeHostsOfAnyZones(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	for i := range c.members {
		c.members[i].Zone = fmt.Sprint("zone-", i%3)
	}
	c.announce()
	all := c.fillCold(1, 12)
	c.awaitCoded(all, threeThree)
	for i := range c.nodes {
		for j := range i {
			for k := range j {
				for _, lost := range []int{i, j, k} {
					c.cut.Store([2]string{"", c.nodes[lost].name}, true)
				}
				c.readAll(c.newClient(), all)
				c.cut.Clear()
			}
		}
	}
	for oneOfEachZone := range slices.Chunk(c.nodes[:6], 3) {
		c.cutPower(oneOfEachZone...)
		for _, n := range oneOfEachZone {
			c.replaceDisk(n)
		}
		c.awaitCoded(all, threeThree)
	}
	c.readAll(c.newClient(), all)
}

func TestCodedBlobsBecomeCopiesOnceCodingIsOff(t *testing.T) {
	isolate.ExpectFailure(t, "KN48", isolate.Limits{}, func(t *testing.T) {
		c := newCluster(t, 7, 3, codingPace)
		all := c.fillCold(1, 12)
		c.awaitCoded(all, fourTwo)
		c.pace.CodeAfter = 0
		c.cutPowerAndRestart()
		c.awaitReady(c.nodes...)
		c.awaitRounds(c.nodes...)
		if left := c.nodes[0].Status().Fragments; len(left) > 0 {
			t.Errorf("it still has the fragments %v", left)
		}
	})
}
