package shard

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A stored checkpoint ends with the receipts of the shard's latest batches. Readers skip them.
// They are for a salvage (see rollback_salvage.go), after which those batches will be sent again.

// MaxCheckpointKeys bounds that trailer to about 550 KB. The keys of a whole window
// can be hundreds of megabytes, and a busy shard has a checkpoint every few seconds.
const MaxCheckpointKeys = 8192

// recentKeys has the receipts of all of a dataset's batches that this shard saved
// above the position after, other than those that it had forgotten by horizon.
type recentKeys struct {
	after    logtypes.Position
	horizon  logtypes.Time
	receipts []Receipt
	calls    recentCalls
}

// AskRecentKeys asks for the trailer of the checkpoint at Through.
type AskRecentKeys struct {
	Through logtypes.Position
	// WithCalls needs cluster version 3.
	WithCalls bool

	Trailer []byte
}

func (q *AskRecentKeys) ask(c *codec.Codec) {
	codec.Number(c, &q.Through)
	c.Sections(codec.FlagSection(tagRecentCalls, &q.WithCalls))
}

func (q *AskRecentKeys) reply(c *codec.Codec) { c.Bytes(&q.Trailer) }

func (q *AskRecentKeys) answer(m *Machine) {
	c := m.catalog
	memoryOf := func(id DatasetID) *memory { return cmp.Or(m.memories[id], &memory{}) }
	var calls map[DatasetID]recentCalls
	if q.WithCalls {
		calls = m.recentCalls(q.Through)
	}
	ids := slices.DeleteFunc(c.Datasets(), func(id DatasetID) bool {
		_, hasCalls := calls[id]
		return (len(c.datasets[id].Blocks) == 0 || m.memories[id] == nil) && !hasCalls || m.mayLackReceipt(memoryOf(id), 0, c.KeyWindow)
	})
	if len(ids) == 0 || q.Through.History() != c.Position.History() {
		return
	}
	// The quiet datasets come first, and leave the rest of their shares to the busy ones.
	slices.SortStableFunc(ids, func(a, b DatasetID) int {
		return cmp.Compare(memoryOf(a).batches.Len(), memoryOf(b).batches.Len())
	})
	all, capacity := map[DatasetID]recentKeys{}, MaxCheckpointKeys
	for i, id := range ids {
		keys := memoryOf(id).recentKeys(c.shard, 0, q.Through, capacity/(len(ids)-i))
		keys.calls, keys.after = calls[id], max(keys.after, calls[id].after)
		all[id] = keys
		capacity -= len(all[id].receipts)
	}
	body := codec.Encode(nil, func(c *codec.Codec) { codeRecentKeys(c, &all) })
	digest := digestOf(body)
	q.Trailer = append(binary.LittleEndian.AppendUint32(body, uint32(len(body))), digest[:]...)
}

// recentKeys returns the latest receipts from a number on.
func (m *memory) recentKeys(saver logtypes.Shard, from uint64, through logtypes.Position, most int) recentKeys {
	keys := recentKeys{horizon: m.horizon}
	for n, r := range m.batches.SavedBy(saver, from) {
		if len(keys.receipts) == most {
			from = n + 1
			break
		}
		if r.Position <= through {
			keys.receipts = append(keys.receipts, r)
		}
	}
	slices.Reverse(keys.receipts)
	keys.after = m.batches.HighestBefore(saver, from, through)
	return keys
}

func codeRecentKeys(c *codec.Codec, all *map[DatasetID]recentKeys) {
	codec.Table(c, all, DatasetID.compare, func(c *codec.Codec, id *DatasetID, keys *recentKeys) {
		id.code(c)
		codec.Number(c, &keys.after)
		codec.Signed(c, &keys.horizon)
		codec.List(c, &keys.receipts, idempotency.CodeReceipt)
	})
	ids := slices.SortedFunc(maps.Keys(*all), DatasetID.compare)
	anyCalls := slices.ContainsFunc(ids, func(id DatasetID) bool { return (*all)[id].calls.count() > 0 })
	c.Sections(codec.Optional(tagRecentCalls, anyCalls, func(c *codec.Codec) {
		for _, id := range ids {
			keys := (*all)[id]
			keys.calls.code(c)
			(*all)[id] = keys
		}
	}))
}

// trailerEnd is the size of what follows a trailer's body: its length and its digest.
const trailerEnd = 4 + len(Digest{})

// SplitCheckpoint returns a stored checkpoint's catalog, and its trailer if it has one.
func SplitCheckpoint(blob []byte) (image, trailer []byte) {
	end := len(blob) - trailerEnd
	if end < 0 {
		return blob, nil
	}
	start := end - int(binary.LittleEndian.Uint32(blob[end:]))
	if start < 0 || digestOf(blob[start:end]) != Digest(blob[end+4:]) {
		return blob, nil
	}
	return blob[:start], blob[start:]
}

// keysIn returns what a checkpoint's trailer has, or nil.
func keysIn(blob []byte) (all map[DatasetID]recentKeys) {
	_, trailer := SplitCheckpoint(blob)
	if trailer == nil || codec.Decode(trailer[:len(trailer)-trailerEnd], func(c *codec.Codec) { codeRecentKeys(c, &all) }) != nil {
		return nil
	}
	return all
}
