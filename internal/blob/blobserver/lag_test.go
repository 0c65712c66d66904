package blobserver

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestStatusSeesAPeerThatHasJustFallenSilent(t *testing.T) {
	isolate.ExpectFailure(t, "NP15", isolate.Limits{Time: time.Minute}, func(t *testing.T) {
		c := newCluster(t, 3, 3, Pace{})
		asked, silent := c.nodes[0], c.nodes[1]
		c.await(asked, "safe", func(s Status) bool { return s.Unsafe == "" })
		c.pause(silent)
		defer c.resume(silent)
		if asked.FreshStatus().Unsafe == "" {
			t.Error("it is called safe to take a node away, while another does not answer")
		}
	})
}
