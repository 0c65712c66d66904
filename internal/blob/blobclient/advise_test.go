package blobclient

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/bubble"
)

func TestAdviceKeepsOneCopyNearbyAndSpreadsTheRest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var members []blob.Member
		for i := range 20 {
			members = append(members, blob.Member{Name: fmt.Sprint("blob-", i), Host: fmt.Sprint("host-", i), Addr: fmt.Sprint(i)})
		}
		c, err := New(Config{Members: members, Replicas: 3, Host: "host-7", WriteNearby: true}, slog.New(slog.DiscardHandler), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		v, copies := c.view.Load(), map[string]int{}
		for i := range 2000 {
			time.Sleep(adviceLasts)
			name := fmt.Sprintf("s/1/%021x%03x", i, c.Advise())
			for _, n := range v.Homes(placement.GroupOf(name)) {
				copies[v.Members[n].Host]++
			}
		}
		starved := func(m blob.Member) bool { return copies[m.Host] < 100 }
		if copies["host-7"] != 2000 || slices.ContainsFunc(members, starved) {
			t.Fatalf("copies went to %v", copies)
		}
	})
}
