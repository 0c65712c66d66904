package control

import (
	"maps"
	"slices"
	"sync"
)

// Tenants and their tokens have no bound in all, and a million tokens take seconds to encode. A log
// node that is silent for that long is deposed. So a large state is copied, and encoded in the background.

// largeStateBytes is the size from which an answer to Inspect is built in the background.
const largeStateBytes = 1 << 20

// SnapshotBytes implements log.Freezer. A log node keeps room on its disk by it, so what
// tenants can make large counts by its own size. The rest goes by the typical size of its kind.
func (m *Machine) SnapshotBytes() int {
	bytes := m.accessBytes + 140*len(m.Calls) + 120*len(m.Members) + 80*(len(m.Tenants)+len(m.Audit)+len(m.Recent)) + 16*len(m.Dropped)
	for i := range m.Audit { // there are at most maxAuditEntries
		bytes += len(m.Audit[i].Subject) + len(m.Audit[i].Detail)
	}
	return bytes
}

// snapshotBytes is about what a token takes with its hash. It stays the same while the token lives.
func (t Token) snapshotBytes() int {
	t.Created, t.End, t.Maker.ID = 0, End{}, ""
	return 100 + len(encode(t))
}

// snapshotBytes is the same for a group.
func (g Group) snapshotBytes(name string) int {
	g.End = End{}
	return len(encode(map[string]Group{name: g}))
}

func groupsBytes(groups map[string]Group) (bytes int) {
	for name, g := range groups {
		bytes += g.snapshotBytes(name)
	}
	return bytes
}

// Freeze implements log.Freezer. Items are replaced and never changed, as are Loads,
// Overrides, Backups and BackupRuns, so it is enough to copy the other maps and lists.
func (m *Machine) Freeze() func(dst []byte) []byte {
	s := m.state
	s.Members, s.Tenants, s.Dropped, s.Tokens = maps.Clone(s.Members), maps.Clone(s.Tenants), maps.Clone(s.Dropped), maps.Clone(s.Tokens)
	s.Busy, s.Calls, s.Recent, s.Audit = maps.Clone(s.Busy), maps.Clone(s.Calls), slices.Clone(s.Recent), slices.Clone(s.Audit)
	s.Groups = maps.Clone(s.Groups)
	for tenant, groups := range s.Groups {
		s.Groups[tenant] = maps.Clone(groups)
	}
	return func(dst []byte) []byte { return append(dst, encode(s)...) }
}

// InspectLater implements log.SlowInspector. Nodes that start together share one encoding.
func (m *Machine) InspectLater(question []byte) func() []byte {
	if string(question) == askOwnership || m.SnapshotBytes() < largeStateBytes {
		return nil
	}
	if m.packLater == nil {
		frozen := m.Freeze()
		m.packLater = sync.OnceValue(func() []byte { return pack(frozen(nil)) })
	}
	packed := m.packLater
	return func() []byte { return slices.Clone(packed()) }
}
