package shard

import (
	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A blob node that is forced out while it is paused or cut off does not know it. If that is true of
// all the nodes that a writer puts a blob on, and the writer has not heard either, the put succeeds
// with no copy on a member. To all of them it looks like a control log that is out, which must not
// stop ingest. The shard's log is the only other party to such a write, so it is what refuses it.
//
// A record that adds blobs says by which version of the list of members they were put, and a forced
// removal appends a RequireList to every shard before it returns. The log orders the two, so no pause
// matters: a record either came before the removal had returned, or its blobs were aimed by a list
// that lacks the removed node.
//
// Deletion vectors, slices and summaries are exempt. A reader that finds none works them out from the blocks.

// RequireList voids, from here on, the Data, Compaction, StripTombstones and Checkpoint records whose
// ListVersion is below Version. The requirement never falls.
//
// Outcomes: Applied.
type RequireList struct{ Version logtypes.Position }

func (r *RequireList) code(c *codec.Codec)  { codec.Number(c, &r.Version) }
func (*RequireList) apply(*Catalog) Verdict { return Verdict{} }

// AskRequiredList asks for the highest Version of any RequireList. An unreconciled shard answers it.
type AskRequiredList struct{ Version logtypes.Position }

func (*AskRequiredList) ask(*codec.Codec)       {}
func (q *AskRequiredList) answer(m *Machine)    { q.Version = m.requiredList }
func (q *AskRequiredList) reply(c *codec.Codec) { codec.Number(c, &q.Version) }

// wasPutByAnOldList reports whether a record's blobs may be on removed nodes alone.
func (m *Machine) wasPutByAnOldList(record Record) bool {
	switch r := record.(type) {
	case *Data:
		return r.ListVersion < m.requiredList
	case *Heartbeat:
		return r.ListVersion < m.requiredList
	case *Compaction:
		return len(r.Outputs)+len(r.Tombstones) > 0 && r.ListVersion < m.requiredList
	case *StripTombstones:
		return len(r.Outputs) > 0 && r.ListVersion < m.requiredList
	case *Checkpoint:
		return !r.Blob.IsUnstored() && r.ListVersion < m.requiredList
	}
	return false
}

func listSection(version *logtypes.Position) codec.Section {
	return codec.Optional(tagListVersion, *version != 0, func(c *codec.Codec) { codec.Number(c, version) })
}
