package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
)

// A rollback takes a delete's SQL dialect with its record, and its positions name none. So a shard notes where it first
// heard that cluster version 4 was active. No build from before that version can have accepted a delete at a later position.

// NoteFinalized tells a shard that cluster version 4, or the later one that it names, is active. So does each batch, for a shard that has missed this.
//
// Outcomes: Applied, OldVersion.
type NoteFinalized struct{ Version version.Cluster }

func (r *NoteFinalized) apply(c *Catalog) Verdict {
	if r.Version == version.V5 {
		c.flagOlderBlocks()
	}
	return Verdict{}
}

func (r *NoteFinalized) code(c *codec.Codec) { c.Sections(versionSection(&r.Version)) }

// noteFinalized comes before any record is judged.
func (m *Machine) noteFinalized(record Record) {
	var finalized bool
	switch r := record.(type) {
	case *Data:
		finalized = r.Finalized
	case *NoteFinalized:
		finalized = true
	}
	if finalized && m.lineage.finalized == 0 {
		m.lineage.finalized = m.catalog.Position
	}
}

// wasFinalized reports whether version 4 is known to have been active at a position of one of the shard's own histories.
func (l *lineage) wasFinalized(at logtypes.Position) bool {
	return l.finalized != 0 && l.finalized <= at || slices.Contains(l.marked, at.History())
}

func (l *lineage) finalizedSection() codec.Section {
	return codec.Optional(tagFinalized, l.finalized != 0, func(c *codec.Codec) { codec.Number(c, &l.finalized) })
}
