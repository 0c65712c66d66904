package blobserver

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
)

func TestContractOnThreeNodes(t *testing.T) {
	blobtest.Contract(t, newCluster(t, 3, 3, testPace).client)
}
func TestContractOnOneNode(t *testing.T) { blobtest.Contract(t, newCluster(t, 1, 1, testPace).client) }
func TestContractOnFiveOfEightNodes(t *testing.T) {
	blobtest.Contract(t, newCluster(t, 8, 5, testPace).client)
}

func TestWipedNodeIsRefilled(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := c.fill("a", 300)
	for _, n := range c.nodes {
		n.stop()
		n.dir = emptyDisk()
		c.start(n)
		c.awaitReady(n)
	}
	c.readAll(c.client, all)
	c.awaitCopies(all)
}
