package shard

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

func TestAReaderStopsAtABrokenInvariantAndAReplicaDoesNot(t *testing.T) {
	layout, id := Layout{Shards: 4}, DatasetID{Tenant: 1, Name: "d"}
	for _, c := range []struct {
		name, want string
		damage     func(*Catalog, *Dataset)
	}{
		{"sound", "", func(*Catalog, *Dataset) {}},
		{"floor ahead", "no position", func(c *Catalog, _ *Dataset) { c.Floor = 11 }},
		{"exists away from home", "only the home", func(_ *Catalog, d *Dataset) { d.Exists = true }},
		{"id not given out", "fresh id", func(c *Catalog, _ *Dataset) { c.lastBlock = 1 }},
		{"id reused", "fresh id", func(_ *Catalog, d *Dataset) { d.Blocks[1].ID = 1 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			damaged := func() *Machine {
				m, d := NewMachine(layout, layout.Home(id)^1), newDataset()
				d.Blocks, m.catalog.lastBlock = []*Block{{ID: 1}, {ID: 2}}, 2
				m.catalog.commit(id, d)
				c.damage(m.catalog, d)
				return m
			}
			record := Encode(&Enlist{Dataset: id})
			verdict, err := damaged().Apply(10, start, record)
			if err != nil {
				t.Fatalf("a replica stopped: %v", err)
			}
			_, err = damaged().catalog.Replay(logtypes.Entry{Position: 10, Time: start, Record: record, Verdict: verdict})
			if c.want == "" && err != nil || c.want != "" && (!errors.Is(err, ErrDiverged) || !strings.Contains(err.Error(), c.want)) {
				t.Fatalf("a reader got %v, want %q", err, c.want)
			}
		})
	}
}
