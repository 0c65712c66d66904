package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A round that finishes a lost replacement or drop gives the home its key, so that its replay is void. The home
// then needs the keys of the lost replacements before it too: their replays would undo it, and nothing would mend that.
// So a dataset's other shards remember the replacements that have emptied them.

// maxPastTables bounds those of one dataset, and perPastTable is about the bytes that each takes in a snapshot.
const maxPastTables, perPastTable = 256, 72

// PastTable is a replacement, as a shard other than the home saw it.
type PastTable struct {
	Call idempotency.Succeeded
	// No replacement has a generation between Follows and Generation.
	Follows, Generation uint64
	At                  logtypes.Time
}

func (m *Machine) adoptSettings(r *Adopt) Verdict {
	old := m.catalog.lookup(r.Dataset).Settings
	v := r.apply(m.catalog)
	if s := r.Settings; v.Emptied && s.Table != (TableNote{}) {
		table := PastTable{s.Table.Value().Call, s.Generation - 1, s.Generation, m.catalog.Time}
		if old.Version == table.Follows { // so this shard has missed nothing
			table.Follows = old.Generation
		}
		past := m.pastTables[r.Dataset]
		lazymap.Put(&m.pastTables, r.Dataset, append(slices.Clip(past[max(0, len(past)+1-maxPastTables):]), table))
	}
	return v
}

// recallTables is for the home.
func (m *Machine) recallTables(r *Reconcile) {
	recall := func(call idempotency.Succeeded) {
		if call.Key != (Key{}) {
			m.recallKey(call)
		}
	}
	if r.Reinstates {
		recall(r.Metadata.Settings.Table.Value().Call)
	}
	for _, table := range r.Tables {
		recall(table.Call)
		if mem := m.memory(r.Dataset); r.Reinstates { // the replay of an earlier delete must not take the block's rows
			b := new(r.Metadata.Settings.Table.Value().Block)
			mem.lastPlain = max(mem.lastPlain, savedBy(table.At, b), b.namedAt())
		}
	}
}

func codePastTables(c *codec.Codec, tables *[]PastTable) {
	codec.List(c, tables, func(c *codec.Codec, t *PastTable) {
		codeSucceeded(c, &t.Call)
		codec.Number(c, &t.Follows)
		codec.Number(c, &t.Generation)
		codec.Signed(c, &t.At)
	})
}

func pastTablesSection(tables *[]PastTable) codec.Section {
	return codec.Optional(tagPastTables, len(*tables) > 0, func(c *codec.Codec) { codePastTables(c, tables) })
}

func (m *Machine) pastTablesSection() codec.Section {
	return codec.Optional(tagPastTables, len(m.pastTables) > 0, func(c *codec.Codec) {
		codec.Table(c, &m.pastTables, DatasetID.compare, func(c *codec.Codec, id *DatasetID, tables *[]PastTable) {
			id.code(c)
			codePastTables(c, tables)
		})
	})
}
