package contract

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func TestSevenHostsCodeUnlessToldNotTo(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "1", "--blob", "7", "--query", "1")
	await := func(want int) {
		harness.Eventually(t, "the blob nodes' status", func() error {
			status := caller{t, c.URL, c.AdminToken}.call("GET", "/v1/cluster", "").body
			count := func(pattern string) int { return len(regexp.MustCompile(pattern).FindAll(status, -1)) }
			if count(`"short_of_copies"`) != 7 || count(`"coding": ?"4\+2"`) != want {
				return fmt.Errorf("want %d that code: %s", want, status)
			}
			return nil
		})
	}
	await(7)
	c.Stop()
	c = harness.StartIn(t, c.Dir, "--no-erasure-coding")
	await(0)
}
