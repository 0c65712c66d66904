// Package cluster is the cluster file: what every node must know before it can
// talk to any other. The file lives outside the nodes' folders, so a node can
// start on an empty disk. docs/reference/cluster-file.md describes it.
package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
)

// Version is the format of the file that this build reads and writes.
const Version = 1

// maxShards bounds a cluster's shard count.
const maxShards = 1 << 16

const minSecretBytes = 16

// Role is the one job of a node.
type Role string

// The six roles.
const (
	Log       Role = "log"
	Blob      Role = "blob"
	Ingest    Role = "ingest"
	Query     Role = "query"
	Compactor Role = "compactor"
	Retention Role = "retention"
)

// Roles lists every role, the ones that hold the data first.
var Roles = []Role{Log, Blob, Ingest, Query, Compactor, Retention}

// Stores reports whether the role's folder holds data that cannot be recomputed.
func (r Role) Stores() bool { return r == Log || r == Blob }

// File describes a cluster. Shards, Replicas, KeyWindow and the founding nodes'
// names, roles, hosts and zones are fixed for the cluster's life.
type File struct {
	Version int    `json:"version"`
	ID      string `json:"id"`
	// Copy tells a cluster that was started from a copy of another's folders from that one, whose ID it has.
	Copy string `json:"copy,omitempty"`
	// Secret is what nodes prove to each other that they know.
	Secret     string `json:"secret"`
	AdminToken string `json:"admin_token"`
	// AdminTokenHashes are those of tokens that count as AdminToken, which a restore sets: see AdminHashes.
	AdminTokenHashes []string `json:"admin_token_hashes,omitempty"`
	Shards           int      `json:"shards"`
	Replicas         int      `json:"replicas"`
	KeyWindow        Duration `json:"key_window"`
	// ClusterVersion is the one that the cluster began with. Upgrades are recorded in the control log.
	ClusterVersion version.Cluster `json:"cluster_version,omitempty"`
	Tuning
	Network
	Site
	// BlobStore is an s3:// URL that stands in for blob nodes.
	BlobStore string `json:"blob_store,omitempty"`
	// NotifyAllow lists where alert rules may send their changes. Each node adds its --notify-allow.
	NotifyAllow []string `json:"notify_allow,omitempty"`
	// MuteAlerts has alerts' changes recorded and not sent, as in a drill.
	MuteAlerts bool `json:"mute_alerts,omitempty"`
	// Restores names the backup that the founders' folders are filled from, if they do not start empty.
	Restores *Backup `json:"restores,omitempty"`
	Nodes    []Node  `json:"nodes"`
}

// FixedSettings describes what every node must have alike, for the cluster's life. Connections and
// storage nodes' folders are checked against it, so its form must not change.
func (f *File) FixedSettings() string {
	return fmt.Sprintf("shards %d, replicas %d, key_window %v", f.Shards, f.Replicas, time.Duration(f.KeyWindow))
}

// Backup names one finished backup. Its Run tells it from one of that Number in another place.
type Backup struct {
	Number int    `json:"number"`
	Run    string `json:"run"`
	// Build is the version of the program that planned the restore. Another may make other states of the same backup.
	Build string `json:"build,omitempty"`
	// Revoked has the ids of its tokens that later backups show to have ended.
	Revoked []string `json:"revoked,omitempty"`
	// Planned is when the restore was made. Some earlier builds left it out.
	Planned time.Time `json:"planned,omitzero"`
}

// Tuning decides when work is done, never what is true, so it may change at any time.
type Tuning struct {
	// Hurry makes background work come round within seconds.
	Hurry bool `json:"hurry,omitempty"`
	// PartitionRate is the events a second at which autoscaling splits a
	// partition. Zero means the retention workers' default.
	PartitionRate float64 `json:"partition_rate,omitempty"`
	// ErasureCoding is blobserver.Config.Coding. Nil means true.
	ErasureCoding *bool `json:"erasure_coding,omitempty"`
}

// Member is what other nodes know of a node.
type Member struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Host and Zone are as in topology.Site.
	Host     string `json:"host"`
	Zone     string `json:"zone,omitempty"`
	RPC      string `json:"rpc,omitempty"`
	HTTP     string `json:"http"`
	Postgres string `json:"postgres,omitempty"`
}

// Node is a member and what only the node itself needs.
type Node struct {
	Member
	Dir string `json:"dir"`
	// RPCListen is where to listen, if peers reach RPC through a proxy or NAT.
	RPCListen string `json:"rpc_listen,omitempty"`
	// Joins marks a node that came after the founding. It is a member only
	// once it has been added through the API.
	Joins bool `json:"joins,omitempty"`
	// Retired marks a node that its host should no longer start.
	Retired bool `json:"retired,omitempty"`
}

// Duration is a time.Duration that is written as "1h30m".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Load reads and validates a cluster file.
func Load(path string) (*File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parse(path, data)
}

func parse(path string, data []byte) (*File, error) {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.DisallowUnknownFields()
	var f File
	err := dec.Decode(&f)
	if err == nil {
		err = f.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return &f, nil
}

// Save validates the file and writes it as WriteJSON does.
func (f *File) Save(path string) error {
	if err := f.Validate(); err != nil {
		return err
	}
	return WriteJSON(path, f)
}

// WriteJSON replaces a file durably, whole or not at all, readable by its owner only.
func WriteJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	tmp, err := os.CreateTemp(filepath.Dir(path), ".writing-*")
	if err != nil {
		return err
	}
	_, err = tmp.Write(append(data, '\n'))
	err = errors.Join(err, ownLike(tmp, path, 0), tmp.Sync(), tmp.Close())
	if err == nil {
		err = Rename(tmp.Name(), path)
	}
	if err != nil {
		os.Remove(tmp.Name())
	}
	return err
}

// Rename renames a file durably within its folder.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Lineage names the cluster, and unlike ID tells it from its copies.
func (f *File) Lineage() string { return f.ID + f.Copy }

// Node finds a node by name.
func (f *File) Node(name string) (Node, error) {
	i := slices.IndexFunc(f.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, fmt.Errorf("the cluster file has no node %q", name)
	}
	return f.Nodes[i], nil
}

// Founders returns the members that the cluster began with.
func (f *File) Founders() []Member {
	var members []Member
	for _, n := range f.Nodes {
		if !n.Joins {
			members = append(members, n.Member)
		}
	}
	return members
}

// Validate reports the first thing that would keep the cluster from working.
func (f *File) Validate() error {
	switch {
	case f.Version != Version:
		return fmt.Errorf("version is %d, and this build reads %d", f.Version, Version)
	case f.ID == "":
		return errors.New("id is missing")
	case len(f.Secret) < minSecretBytes || len(f.AdminToken) < minSecretBytes:
		return fmt.Errorf("secret and admin_token need at least %d characters each", minSecretBytes)
	case f.Shards < 1 || f.Shards > maxShards:
		return fmt.Errorf("shards must be from 1 to %d", maxShards)
	case f.Replicas != 1 && f.Replicas != 3 && f.Replicas != 5:
		return errors.New("replicas must be 3 or 5, or 1 for a cluster that survives no lost disk")
	case f.BlobStore != "" && !strings.HasPrefix(f.BlobStore, "s3://"):
		return errors.New("blob_store must be s3://BUCKET/PREFIX")
	case f.KeyWindow <= 0:
		return errors.New("key_window must be positive")
	}
	names := map[string]bool{}
	for _, n := range f.Nodes {
		if err := n.Validate(); err != nil {
			return err
		}
		if names[n.Name] {
			return fmt.Errorf("two nodes are named %s", n.Name)
		}
		if n.Dir == "" {
			return fmt.Errorf("node %s has no dir", n.Name)
		}
		names[n.Name] = true
	}
	return f.validateSpread()
}

func (f *File) validateSpread() error {
	hosts := map[Role]map[string]bool{Log: {}, Blob: {}}
	founders := f.Founders()
	zones := ZonesOf(founders)
	for _, m := range founders {
		if zones[m.Host] != m.Zone {
			return fmt.Errorf("the nodes on %s must all have its zone, %s", m.Host, zones[m.Host])
		}
		if m.Role.Stores() {
			if slices.ContainsFunc(founders, m.Shadows) {
				return fmt.Errorf("%s is the address of %s nodes on two hosts", m.RPC, m.Role)
			}
			hosts[m.Role][m.Host] = true
		}
	}
	if f.BlobStore != "" && len(hosts[Blob]) > 0 {
		return errors.New("a cluster with a blob_store has no blob nodes")
	}
	for _, role := range []Role{Log, Blob} {
		if n := len(hosts[role]); n < f.Replicas && (role == Log || f.BlobStore == "") {
			return fmt.Errorf("%d replicas need %s nodes on %[1]d hosts, and there are %[3]d", f.Replicas, role, n)
		}
	}
	return nil
}

var nodeName = regexp.MustCompile(`^[a-z0-9][a-z0-9_.-]{0,62}$`)

// Validate checks a member by itself.
func (m Member) Validate() error {
	switch {
	case !nodeName.MatchString(m.Name):
		return fmt.Errorf("node name %q must match %s", m.Name, nodeName)
	case !slices.Contains(Roles, m.Role):
		return fmt.Errorf("node %s: role must be one of %v", m.Name, Roles)
	case m.Host == "":
		return fmt.Errorf("node %s has no host", m.Name)
	case m.Zone != "" && CheckZone(m.Zone) != nil:
		return fmt.Errorf("node %s: %w", m.Name, CheckZone(m.Zone))
	}
	if _, _, err := net.SplitHostPort(m.HTTP); err != nil {
		return fmt.Errorf("node %s: http must be host:port", m.Name)
	}
	if _, _, err := net.SplitHostPort(m.RPC); err != nil && m.Role.servesPeers() {
		return fmt.Errorf("node %s: rpc must be host:port", m.Name)
	}
	return nil
}

// Shadows reports whether two storage nodes on different hosts have one address.
// Whichever answered there would be counted as two copies.
func (m Member) Shadows(o Member) bool {
	return m.Role.Stores() && m.Role == o.Role && m.RPC == o.RPC && m.Host != o.Host
}

func (r Role) servesPeers() bool { return r.Stores() || r == Query }
