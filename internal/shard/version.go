package shard

import (
	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/version"
)

// A node may hear late of a new cluster version. So from version 5 on, a writer's records say which version they were prepared for.
// A shard remembers the highest, and voids those of an earlier one. What it has promised under a version so holds whoever writes next.

// versionOf returns the version that a record was prepared for, which is zero before version 5.
func versionOf(record Record) (v version.Cluster, saysIt bool) {
	switch r := record.(type) {
	case *Data:
		return r.Version, true
	case *Claim:
		return r.Version, true
	case *NoteFinalized:
		return r.Version, true
	}
	return 0, false
}

// hearVersion reports whether a record was prepared for an earlier version than the shard has heard of.
func (m *Machine) hearVersion(record Record) (isOld bool) {
	v, saysIt := versionOf(record)
	m.version = max(m.version, v)
	return saysIt && v < m.version
}

func versionSection(v *version.Cluster) codec.Section {
	return codec.Optional(tagVersion, *v >= version.V5, func(c *codec.Codec) {
		codec.Number(c, v)
		c.Require(*v >= version.V5)
	})
}
