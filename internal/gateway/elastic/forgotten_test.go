package elastic

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// SHP10.
func TestResendsOfRepeatsSaveNothingOnceTheirIDsAreForgotten(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, node := crowdedFleet(t)
		repeats := documents(20_001, 20_002)
		f.send(node, documents(between(20_000, 20_004)...))
		resend := func() {
			for other := range 2 {
				f.send(node, repeats+wideItems("other", 30_000+other, 30_001+other))
			}
		}
		resend()
		for from := 10_000; from < 13_000; from += 100 {
			f.send(node, documents(between(from, from+100)...))
		}
		for range 3 {
			resend()
		}
		f.wantOnce([]int{20_001, 20_002, 30_000, 30_001})
	})
}
