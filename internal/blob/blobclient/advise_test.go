package blobclient

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
)

func TestAdviceKeepsOneCopyNearbyAndSpreadsTheRest(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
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
			name := fmt.Sprintf("s/1/%021x%03x", i, c.Advise(0))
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

func TestAdvicePutsACopyWhereItWillBeRead(t *testing.T) {
	for hosts, leastNearby := range map[int]int{20: 20, 64: 62, 300: 1} {
		var members []blob.Member
		for i := range hosts {
			members = append(members, blob.Member{Name: fmt.Sprint("blob-", i), Host: fmt.Sprint("host-", i), Addr: fmt.Sprint(i)})
		}
		readOn := func(s logtypes.Shard) string { return fmt.Sprint("host-", s) }
		c, err := New(Config{Members: members, Replicas: 3, Host: "host-7", WriteNearby: true, ReadOn: readOn}, slog.New(slog.DiscardHandler), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		v, nearby := c.view.Load(), 0
		keeps := func(host string, ending uint16) bool {
			return slices.ContainsFunc(v.Homes(placement.Group(ending)), func(n placement.Node) bool { return v.Members[n].Host == host })
		}
		for s := range logtypes.Shard(hosts) {
			ending := c.Advise(s)
			if !keeps(readOn(s), ending) {
				t.Errorf("of %d hosts, %s gets no copy of what it reads", hosts, readOn(s))
			}
			if keeps("host-7", ending) {
				nearby++
			}
		}
		if nearby < leastNearby || !keeps("host-7", c.Advise(logtypes.Shard(hosts))) {
			t.Errorf("the writer keeps a copy for %d of %d readers, or none if the reader has no blob node", nearby, hosts)
		}
	}
}
