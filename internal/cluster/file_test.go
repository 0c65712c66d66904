package cluster

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func planned(hosts ...string) *File {
	f := New(Shape{Shards: 4, Replicas: 3, KeyWindow: time.Hour, Counts: map[Role]int{Log: 3, Blob: 4, Ingest: 1, Query: 2}}, "/data")
	f.Spread(hosts, nil, 7401)
	return f
}

func TestPlanSurvivesSaving(t *testing.T) {
	f, path := planned("a", "b", "c"), filepath.Join(t.TempDir(), "cluster.json")
	if err := f.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded, f) {
		t.Fatalf("got %+v, %v", loaded, err)
	}
	taken := map[string]bool{}
	for _, n := range f.Nodes {
		for _, addr := range n.Addresses() {
			if taken[*addr] {
				t.Errorf("%s is given twice", *addr)
			}
			taken[*addr] = true
		}
	}
}

func TestValidate(t *testing.T) {
	for want, spoil := range map[string]func(*File){
		"log nodes on 3 hosts, and there are 2": func(f *File) { *f = *planned("a", "b") },
		"and there are 2":                       func(f *File) { f.Nodes[0].Joins = true },
		"has no blob nodes":                     func(f *File) { f.BlobStore = "s3://b" },
		"two nodes are named":                   func(f *File) { f.Nodes[1].Name = f.Nodes[0].Name },
		"must match":                            func(f *File) { f.Nodes[0].Name = "../x" },
		"rpc must be":                           func(f *File) { f.Nodes[0].RPC = "" },
		"replicas must be":                      func(f *File) { f.Replicas = 2 },
		"secret":                                func(f *File) { f.AdminToken = "" },
	} {
		f := planned("a", "b", "c")
		spoil(f)
		if err := f.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestLogNodesHaveRoomForKeysBesideHundredsOfQueryNodes(t *testing.T) {
	const machine = 128 << 30
	var f File
	for role, count := range map[Role]int{Log: 16, Query: 320} {
		f.Nodes = append(f.Nodes, slices.Repeat([]Node{{Member: Member{Role: role, HTTP: "127.0.0.1:1"}}}, count)...)
	}
	if share := f.MemoryShare(f.Nodes[slices.IndexFunc(f.Nodes, func(n Node) bool { return n.Role == Log })], machine); share < 2<<30 {
		t.Errorf("a log node gets %d MiB", share>>20)
	}
}

func TestMemorySharesFitTheMachine(t *testing.T) {
	const machine = 64 << 30
	for f, most := range map[*File]int64{planned("127.0.0.1", "127.0.0.2", "127.0.0.3"): machine / 10 * 6, planned("a"): machine / 100 * 85} {
		var sum int64
		for _, n := range f.Nodes {
			sum += f.MemoryShare(n, machine)
		}
		if sum < most-machine/10 || sum > most {
			t.Errorf("nodes that share a machine get %d of its %d bytes", sum, machine)
		}
	}
}
