package blobserver

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobhealth"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestSurveyTellsLostFromUnreachable(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	all := c.fillCold(1, 20)
	c.awaitCoded(all, fourTwo)
	names, victims := slices.Sorted(maps.Keys(all)), c.nodes[:3]
	ruined := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.ContainsFunc(victims, func(n *testNode) bool { return len(n.volume.Parts(name)) == 0 })
	})
	if len(ruined) == 0 || len(ruined) == len(names) {
		t.Fatalf("%d objects are on all three", len(ruined))
	}
	await := func(ofRuined blob.Condition) {
		c.eventually(ofRuined.String(), func() error {
			store := blobhealth.New(c.client, blobhealth.Config{})
			for i, got := range must(blob.Survey(t.Context(), store, shard.BlobPrefixOf(1), names)) {
				want := blob.Readable
				if slices.Contains(ruined, names[i]) {
					want = ofRuined
				}
				if got != want && got != blob.Unreachable {
					t.Fatalf("%s is %v, want %v", names[i], got, want)
				} else if got != want {
					return fmt.Errorf("%s is %v", names[i], got)
				}
			}
			return nil
		})
	}
	await(blob.Readable)
	c.cutPower(victims...)
	await(blob.Unreachable)
	for _, n := range victims {
		n.dir = emptyDisk()
		c.start(n)
	}
	await(blob.Lost)
	victims[0].volume.Delete(ruined)
	await(blob.Deleted)
}

// No peer is left to refill these nodes, so they are never in sync.
func TestSurveyFindsAllLostOnceEveryDiskIsEmptied(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := newCluster(t, nodes, nodes, testPace)
			names := slices.Sorted(maps.Keys(c.fill("a", 5)))
			c.client.Close() // or a late copy may land on an emptied disk
			c.cutPower(c.nodes...)
			for _, n := range c.nodes {
				c.replaceDisk(n)
			}
			c.awaitReady(c.nodes...)
			client := c.newClient()
			c.eventually("lost", func() error {
				got := must(client.Survey(t.Context(), "a", names))
				if !slices.Equal(got, slices.Repeat([]blob.Condition{blob.Lost}, len(names))) {
					return fmt.Errorf("they are %v", got)
				}
				return nil
			})
		})
	}
}

func TestASurveyCountsNothingOnADiscountedNode(t *testing.T) {
	t.Parallel()
	for nodes, want := range map[int]blob.Condition{1: blob.Unreachable, 3: blob.Readable} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := newCluster(t, nodes, nodes, testPace)
			names := slices.Sorted(maps.Keys(c.fill("a", 1)))
			if got := must(c.client.Survey(blob.Discounting(t.Context(), c.nodes[0].name), "a", names)); got[0] != want {
				t.Errorf("without one of %d nodes, it is %v", nodes, got[0])
			}
		})
	}
}
