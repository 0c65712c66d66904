package scenario

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// KN61. Without --hurry, so blobs are coded at the usual age and size. The blob nodes' clocks make them old enough.
func TestBlocksCodedAtTheUsualPaceOverTLSOutliveTwoHosts(t *testing.T) {
	t.Parallel()
	l := newLedger(t, harness.Start(t, "--no-restart", "--tls", "--shards=1", "--query=1", "--blob=7"), client.Settings{Autoscale: fixed})
	query, blobs := l.Node("query-1"), l.Role("blob")
	l.Node("compactor-1").Kill()
	query.Kill()
	const large = 2
	for range large {
		l.send(150_000, time.Now)
	}
	for _, n := range blobs {
		n.Kill()
	}
	for _, n := range blobs {
		n.Start("--clock-offset=61m")
	}
	l.await("shardlog_blob_coded_copies_total", 3*(large-1)) // a copy goes only once all fragments are stored
	for _, lost := range [][]*harness.Node{blobs[:2], blobs[2:4], blobs[4:6]} {
		for _, n := range lost {
			n.Kill()
			n.Wipe()
		}
		query.Start()
		l.check()
		query.Kill()
		for _, n := range lost {
			n.Start()
		}
		for _, n := range lost {
			n.AwaitReady()
		}
	}
}
