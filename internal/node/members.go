package node

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/place"
)

// roster turns the cluster's members into one role's own kind of list.
type roster[M comparable] struct {
	role    cluster.Role
	convert func(control.Member) M
	// draining nodes are kept too, since they have something to hand over.
	draining bool
}

var (
	logMembers = roster[log.Member]{cluster.Log, func(m control.Member) log.Member {
		return log.Member{Name: m.Name, Host: m.Host, Zone: m.Zone, Addr: m.RPC, Draining: m.Status == control.Draining}
	}, true}
	blobMembers = roster[blob.Member]{cluster.Blob, func(m control.Member) blob.Member {
		return blob.Member{Name: m.Name, Host: m.Host, Zone: m.Zone, Addr: m.RPC, Draining: m.Status == control.Draining}
	}, true}
	queryMembers     = roster[place.Node]{cluster.Query, placed, false}
	ingestMembers    = roster[place.Node]{cluster.Ingest, placed, false}
	compactorMembers = roster[place.Node]{cluster.Compactor, placed, false}
	retentionMembers = roster[place.Node]{cluster.Retention, placed, false}
	compactorNames   = roster[string]{cluster.Compactor, func(m control.Member) string { return m.Name }, false}
	// queryServers is the query nodes' own list, in which one that drains serves until it has handed its shards over.
	queryServers = roster[place.Node]{cluster.Query, placed, true}
)

func placed(m control.Member) place.Node {
	return place.Node{Name: m.Name, Host: m.Host, Zone: m.Zone, Addr: m.RPC}
}

func (r roster[M]) pick(members []control.Member) []M {
	var list []M
	for _, m := range members {
		if m.Role == r.role && (m.Status == control.Active || m.Status == control.Draining && r.draining) {
			m.RPC = m.PeerAddress()
			list = append(list, r.convert(m))
		}
	}
	return list
}

// founders returns the list that holds until the control log says otherwise.
func (r roster[M]) founders(file *cluster.File) []M {
	return r.inFile(file, func(n cluster.Node) bool { return !n.Joins })
}

// listed returns the role's nodes in the file that are not retired, whether or not they are members.
func (r roster[M]) listed(file *cluster.File) []M {
	return r.inFile(file, func(n cluster.Node) bool { return !n.Retired })
}

func (r roster[M]) inFile(file *cluster.File, keep func(cluster.Node) bool) []M {
	var members []control.Member
	for _, n := range file.Nodes {
		if keep(n) {
			members = append(members, control.Member{Member: n.Member, Status: control.Active})
		}
	}
	return r.pick(members)
}

// watch has set called with each later list. Some roles take a while over one,
// so they are spared the changes that concern only other roles.
func (r roster[M]) watch(n *node, set func([]M)) {
	var last []M
	n.watchers.Members = append(n.watchers.Members, func(members []control.Member) {
		if list := r.pick(members); last == nil || !slices.Equal(list, last) {
			last = list
			set(list)
		}
	})
}

// watchVersions has set called with the first list that is read from the control log, even if it
// is the founders, and then with each later version, even if only other roles have changed.
// Until the first call, the node does not know who the members are, or whether it is one.
func (r roster[M]) watchVersions(n *node, set func(members []M, version logtypes.Position)) {
	n.watchers.Lists = append(n.watchers.Lists, func(list control.MemberList) { set(r.pick(list.Members), list.Version) })
}
