package node

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/disk"
)

func TestAStorageNodeKeepsToTheSettingsOfItsData(t *testing.T) {
	dir := disk.NewFake(rand.New(rand.NewPCG(1, 1)))
	run := func(file cluster.File, admitted bool) error {
		n := &node{file: &file, dir: dir, logger: slog.New(slog.DiscardHandler)}
		n.self.Role = cluster.Blob
		err := n.checkSettings()
		if err == nil && admitted {
			n.watchers.Version[0](version.Baseline)
			n.closers[0]()
		}
		dir = dir.Crash()
		return err
	}
	const hour = cluster.Duration(time.Hour)
	right := cluster.File{Shards: 8, Replicas: 3, KeyWindow: hour}
	wrong := []cluster.File{{Shards: 4, Replicas: 3, KeyWindow: hour}, {Shards: 8, Replicas: 1, KeyWindow: hour}, {Shards: 8, Replicas: 3, KeyWindow: 1}}
	if err := run(wrong[0], false); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := run(right, true); err != nil {
			t.Fatal(err)
		}
	}
	for _, file := range wrong {
		if err := run(file, true); err == nil || !strings.Contains(err.Error(), "shards 8, replicas 3, key_window 1h0m0s") {
			t.Errorf("%s: %v", file.FixedSettings(), err)
		}
	}
}

func TestPeersAreDialledByName(t *testing.T) {
	file := &cluster.File{Nodes: []cluster.Node{{Member: cluster.Member{Name: "blob-1", Role: cluster.Blob, RPC: "a:1"}}}}
	if got := blobMembers.founders(file)[0].Addr; got != "blob-1@a:1" {
		t.Errorf("the address is %s", got)
	}
}
