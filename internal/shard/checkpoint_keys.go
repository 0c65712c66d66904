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

// MaxCheckpointKeys bounds that trailer to about 550 KB. The keys of a whole window can be hundreds of megabytes.
// From cluster version 4, most of them lie in files that checkpoints share: see receipt_files.go.
const MaxCheckpointKeys = 8192

// recentKeys has the receipts of all of a dataset's batches that this shard saved
// above the position after, other than those that it had forgotten by horizon.
type recentKeys struct {
	after    logtypes.Position
	horizon  logtypes.Time
	receipts []Receipt
	calls    recentCalls
	filed    filedKeys
}

// A numberedReceipt has its number in its table.
type numberedReceipt struct {
	Receipt
	number uint64
}

func withoutNumbers(numbered []numberedReceipt) (receipts []Receipt) {
	for _, r := range numbered {
		receipts = append(receipts, r.Receipt)
	}
	return receipts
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
	q.Trailer = encodeTrailer(m.recentKeys(q.Through, q.WithCalls, func(_ DatasetID, _ *recentKeys, all []numberedReceipt) []numberedReceipt { return all }))
}

// recentKeys returns what a checkpoint is to have. file is shown each dataset's receipts, and returns those that the trailer must hold itself.
func (m *Machine) recentKeys(through logtypes.Position, withCalls bool, file func(DatasetID, *recentKeys, []numberedReceipt) []numberedReceipt) map[DatasetID]recentKeys {
	c := m.catalog
	if through.History() != c.Position.History() {
		return nil
	}
	memoryOf := func(id DatasetID) *memory { return cmp.Or(m.memories[id], &memory{}) }
	var calls map[DatasetID]recentCalls
	if withCalls {
		calls = m.recentCalls(through)
	}
	ids := slices.DeleteFunc(c.Datasets(), func(id DatasetID) bool {
		_, hasCalls := calls[id]
		return (len(c.datasets[id].Blocks) == 0 || m.memories[id] == nil) && !hasCalls || m.mayLackReceipt(memoryOf(id), 0, c.KeyWindow)
	})
	// The quiet datasets come first, and leave the rest of their shares to the busy ones.
	slices.SortStableFunc(ids, func(a, b DatasetID) int {
		return cmp.Compare(memoryOf(a).batches.Len(), memoryOf(b).batches.Len())
	})
	all, capacity := map[DatasetID]recentKeys{}, MaxCheckpointKeys
	for i, id := range ids {
		receipts, after := memoryOf(id).latestReceipts(c.shard, through, capacity/(len(ids)-i))
		keys := recentKeys{horizon: memoryOf(id).horizon, calls: calls[id], after: max(after, calls[id].after)}
		keys.receipts = withoutNumbers(file(id, &keys, receipts))
		all[id], capacity = keys, capacity-len(receipts)
	}
	return all
}

// latestReceipts returns so many of those that a shard had saved by a position, oldest first, and the highest position of the rest.
func (m *memory) latestReceipts(saver logtypes.Shard, through logtypes.Position, most int) (receipts []numberedReceipt, after logtypes.Position) {
	receipts = make([]numberedReceipt, 0, min(most, m.batches.Len()))
	for n, r := range m.batches.SavedBy(saver) {
		if len(receipts) == most {
			after = m.batches.HighestBefore(saver, n+1, through)
			break
		}
		if r.Position <= through {
			receipts = append(receipts, numberedReceipt{r, n})
		}
	}
	slices.Reverse(receipts)
	return receipts, after
}

func encodeTrailer(all map[DatasetID]recentKeys) []byte {
	if len(all) == 0 {
		return nil
	}
	body := codec.Encode(nil, func(c *codec.Codec) { codeRecentKeys(c, &all) })
	digest := digestOf(body)
	return append(binary.LittleEndian.AppendUint32(body, uint32(len(body))), digest[:]...)
}

func codeRecentKeys(c *codec.Codec, all *map[DatasetID]recentKeys) {
	codec.Table(c, all, DatasetID.compare, func(c *codec.Codec, id *DatasetID, keys *recentKeys) {
		id.code(c)
		codec.Number(c, &keys.after)
		codec.Signed(c, &keys.horizon)
		codec.List(c, &keys.receipts, idempotency.CodeReceipt)
	})
	ids := slices.SortedFunc(maps.Keys(*all), DatasetID.compare)
	section := func(tag codec.Tag, has func(recentKeys) bool, code func(*codec.Codec, *recentKeys)) codec.Section {
		return codec.Optional(tag, slices.ContainsFunc(ids, func(id DatasetID) bool { return has((*all)[id]) }), func(c *codec.Codec) {
			for _, id := range ids {
				keys := (*all)[id]
				code(c, &keys)
				(*all)[id] = keys
			}
		})
	}
	c.Sections(
		section(tagReceiptFiles, func(k recentKeys) bool { return len(k.filed.parts) > 0 }, func(c *codec.Codec, k *recentKeys) { k.filed.code(c) }),
		section(tagRecentCalls, func(k recentKeys) bool { return k.calls.count() > 0 }, func(c *codec.Codec, k *recentKeys) { k.calls.code(c) }))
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
