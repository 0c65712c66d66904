package stored

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	blobplacement "github.com/lanternwatch/shardlog/internal/blob/placement"
	logplacement "github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/topology"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// These hashes decide where stored things live. After a change to one, a node would look in
// the wrong place: it would take a resent batch for a new one, or a dataset for an empty one.
func TestHashesThatPlaceThings(t *testing.T) {
	var lines []string
	note := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }

	for _, shards := range []uint32{1, 24, 16384} {
		layout := shard.Layout{Shards: shards}
		for _, id := range []shard.DatasetID{{Tenant: 1, Name: "requests"}, {Tenant: 2, Name: "requests"}, {Tenant: 2999, Name: "a_rather_long_name_for_a_dataset"}} {
			note("of %d shards, %v has home %d and directory %d", shards, id, layout.Home(id), layout.Directory(id.Tenant))
			for _, text := range []string{"", "batch-1", "01943a5e-7b00-7abc-8def-0123456789ab"} {
				key := shard.KeyOf(text)
				note("  key %q is %x, on shards %d and %d", text, key, layout.Owner(id, key, 32), layout.Owner(id, key, shard.MaxWidth))
			}
		}
	}

	var logNodes []logplacement.Node
	var blobNodes []blob.Member
	for i := range 7 {
		name, host := fmt.Sprintf("node-%d", i+1), fmt.Sprintf("host-%d", i%4)
		logNodes = append(logNodes, logplacement.Node{ID: logplacement.IDOf(name), Host: host})
		blobNodes = append(blobNodes, blob.Member{Name: name, Host: host, Addr: host + ":1"})
		note("log node %s has id %x", name, logplacement.IDOf(name))
	}
	for _, s := range []logtypes.Shard{0, 1, 63, 16383, logtypes.Control} {
		var chosen []string
		for _, n := range logplacement.Choose(s, logNodes, topology.Rule{Copies: 3}) {
			chosen = append(chosen, fmt.Sprintf("{%d %s}", n.ID, n.Host))
		}
		note("log %d is on %v", s, chosen)
	}

	homes := blobplacement.New(blobNodes, 3)
	id := shard.BlobID{Era: 1_800_000_000, Unique: [12]byte{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}}
	for _, name := range []string{id.Name(17), "another/name", "x"} {
		group := blobplacement.GroupOf(name)
		sealed := checksum.Seal(name, make([]byte, 10_000))
		note("blob %s is in group %d on %v, with checksums %x and sum %x", name, group, homes.Homes(group), sealed.Table, sealed.Sum())
	}
	fixture.Lines(t, "hashes.txt", lines)
}
