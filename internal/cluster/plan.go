package cluster

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math/bits"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
)

// Shape is what an operator chooses about a new cluster.
type Shape struct {
	Shards    int
	Replicas  int
	KeyWindow time.Duration
	Tuning    Tuning
	Network   Network
	BlobStore string
	Counts    map[Role]int
}

// ShardsFor returns enough shards for a hundred times as many hosts to have several each, up to
// the most that have been tried. An idle one costs about 15 KiB a replica: see journal/zones.md.
func ShardsFor(hosts int) int {
	const growth, perHost, most = 100, 4, 16384
	return min(1<<bits.Len(uint(max(hosts, 1)*growth*perHost-1)), most)
}

// New returns a cluster with fresh secrets whose nodes keep their data under
// dir. Each is its own failure domain, and none has an address yet.
func New(shape Shape, dir string) *File {
	f := &File{
		Version:        Version,
		ClusterVersion: version.Latest(),
		ID:             rand.Text(),
		Secret:         NewSecret(),
		AdminToken:     "sla_" + rand.Text(),
		Shards:         shape.Shards,
		Replicas:       shape.Replicas,
		KeyWindow:      Duration(shape.KeyWindow),
		Tuning:         shape.Tuning,
		Network:        shape.Network,
		BlobStore:      shape.BlobStore,
	}
	for _, role := range Roles {
		if role == Blob && shape.BlobStore != "" {
			continue
		}
		for i := range shape.Counts[role] {
			name := fmt.Sprintf("%s-%d", role, i+1)
			f.Nodes = append(f.Nodes, Node{
				Member: Member{Name: name, Role: role, Host: name},
				Dir:    filepath.Join(dir, name),
			})
		}
	}
	return f
}

// NewSecret returns a value for File.Secret.
func NewSecret() string { return rand.Text() + rand.Text() }

// Spread deals the nodes out to hosts, so that a role's nodes share a host only if they outnumber
// the hosts, and are as even over the zones as that allows. Each host's ports count up from firstPort.
func (f *File) Spread(hosts []string, zones Zones, firstPort int) {
	used := map[string]int{}
	var onHost, inZone map[string]int // of the role
	for i, n := range f.Nodes {
		if i == 0 || n.Role != f.Nodes[i-1].Role {
			onHost, inZone = map[string]int{}, map[string]int{}
		}
		host := hosts[i%len(hosts)]
		if len(zones) > 0 {
			host = slices.MinFunc(hosts, func(a, b string) int {
				return cmp.Or(onHost[a]-onHost[b], inZone[zones[a]]-inZone[zones[b]], used[a]-used[b])
			})
		}
		onHost[host]++
		inZone[zones[host]]++
		f.Nodes[i].Host, f.Nodes[i].Zone = host, zones[host]
		for _, addr := range f.Nodes[i].Addresses() {
			*addr = net.JoinHostPort(host, strconv.Itoa(firstPort+used[host]))
			used[host]++
		}
	}
}

// Addresses points at each address that the node listens on.
func (n *Node) Addresses() []*string {
	addrs := []*string{&n.HTTP}
	switch {
	case n.RPCListen != "":
		addrs = append(addrs, &n.RPCListen)
	case n.Role.servesPeers() || n.Role == Ingest:
		addrs = append(addrs, &n.RPC)
	}
	if n.Role == Query {
		addrs = append(addrs, &n.Postgres)
	}
	return addrs
}

// minMemory is the least that a node is given by default, however many share
// its machine. A budget is a ceiling, and of very many nodes most are idle.
const minMemory = 256 << 20

var memoryWeight = map[Role]int64{Log: 2, Blob: 1, Ingest: 2, Query: 8, Compactor: 2, Retention: 1}

// crowdedNodes is so many on one machine that each gets little more than minMemory.
const crowdedNodes = 64

// MemoryShare divides a machine's memory among the nodes that run on it, and
// returns the part of the given one.
func (f *File) MemoryShare(self Node, machineBytes int64) int64 {
	machine := func(n Node) string {
		host := n.Machine()
		if ip := net.ParseIP(host); ip != nil && ip.IsLoopback() {
			return "localhost"
		}
		return host
	}
	var total, nodes int64
	counts := map[Role]int64{}
	for _, n := range f.Nodes {
		if machine(n) == machine(self) {
			total += memoryWeight[n.Role]
			counts[n.Role]++
			nodes++
		}
	}
	// The rest is for the page cache, which blob reads live on.
	usable := machineBytes / 10 * 6
	share := usable / max(total, 1) * memoryWeight[self.Role]
	if self.Role == Query && machine(self) != "localhost" {
		// A host is there for its nodes, and the other roles seldom use a quarter of their shares.
		others := usable / max(total, 1) * (total - counts[Query]*memoryWeight[Query])
		share += others / 4 * 3 / max(counts[Query], 1)
	}
	if self.Role == Log && nodes >= crowdedNodes {
		// The keys that log nodes remember grow with the load, however many query nodes share that.
		share = max(share, usable/2/max(counts[Log], 1))
	}
	return max(share, minMemory)
}
