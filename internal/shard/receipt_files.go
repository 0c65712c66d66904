package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A checkpoint stands for thousands of receipts, nearly all of which the one before it had too. So from cluster
// version 4 they are written once, into receipt files. A trailer then names parts of those, and holds only the few
// receipts that follow. A salvage puts the whole trailer together again: see WholeTrailer.

// A ReceiptFile is a blob with the receipts in a range of numbers that the shard had saved by a position.
type ReceiptFile struct {
	Dataset  DatasetID
	Blob     BlobID
	From, To uint64
	// At is that of the checkpoint that it was written for.
	At logtypes.Position
	// Last is the hash of its last receipt, which shows whether the numbers still mean the same.
	Last uint64
}

func (f *ReceiptFile) has(r numberedReceipt) bool {
	return f.From <= r.number && r.number < f.To && r.Position <= f.At
}

// isOf is false after a loss too, since the lost records may have collected the file.
func (f *ReceiptFile) isOf(table *idempotency.Table, at logtypes.Position) bool {
	first, end := table.Numbers()
	return f.At.History() == at.History() && f.At < at && first < f.To && f.To <= end && table.HashAt(f.To-1) == f.Last
}

// A filedPart is the receipts that a trailer takes from one file.
type filedPart struct {
	blob     BlobID
	from, to uint64
	highest  logtypes.Position
}

// filedKeys is what a dataset's recentKeys leave to files, and the position above which those and they are complete.
type filedKeys struct {
	parts []filedPart
	after logtypes.Position
}

// AskFiledKeys is AskRecentKeys for a checkpoint with receipt files. It is of cluster version 4.
type AskFiledKeys struct {
	Through logtypes.Position
	// Least is how many of a dataset's receipts are worth a file.
	Least uint32

	// Kept are the earlier files that the checkpoint needs.
	Kept []ReceiptFile
	// New are for the asker to name and store.
	New  []NewReceiptFile
	keys map[DatasetID]recentKeys
}

// A NewReceiptFile has no Blob yet.
type NewReceiptFile struct {
	ReceiptFile
	Bytes []byte
}

func (q *AskFiledKeys) ask(c *codec.Codec) {
	codec.Number(c, &q.Through)
	codec.Number(c, &q.Least)
}

func (q *AskFiledKeys) reply(c *codec.Codec) {
	codec.List(c, &q.Kept, codeReceiptFile)
	codec.List(c, &q.New, func(c *codec.Codec, f *NewReceiptFile) {
		codeReceiptFile(c, &f.ReceiptFile)
		c.Bytes(&f.Bytes)
	})
	codeRecentKeys(c, &q.keys)
}

func (q *AskFiledKeys) answer(m *Machine) {
	files := map[DatasetID][]ReceiptFile{}
	for _, f := range m.catalog.ReceiptFiles {
		if mem := m.memories[f.Dataset]; mem != nil && f.isOf(&mem.batches, q.Through) {
			files[f.Dataset] = append(files[f.Dataset], f)
		}
	}
	q.keys = m.recentKeys(q.Through, true, func(id DatasetID, keys *recentKeys, receipts []numberedReceipt) []numberedReceipt {
		if len(m.catalog.datasets[id].Blocks) == 0 { // so that an empty dataset keeps no blob
			return receipts
		}
		keys.filed.after = keys.after
		// take moves the first receipts into a part, for as long as the file has them.
		take := func(f ReceiptFile) {
			part := filedPart{blob: f.Blob, from: receipts[0].number}
			for ; len(receipts) > 0 && f.has(receipts[0]); receipts = receipts[1:] {
				part.to, part.highest = receipts[0].number+1, max(part.highest, receipts[0].Position)
			}
			keys.filed.parts, keys.after = append(keys.filed.parts, part), max(keys.after, part.highest)
		}
		for _, f := range files[id] {
			if len(receipts) > 0 && f.has(receipts[0]) {
				q.Kept = append(q.Kept, f)
				take(f)
			}
		}
		if len(receipts) >= int(max(q.Least, 1)) {
			last := receipts[len(receipts)-1].number
			f := ReceiptFile{Dataset: id, From: receipts[0].number, To: last + 1, At: q.Through, Last: m.memories[id].batches.HashAt(last)}
			q.New = append(q.New, NewReceiptFile{f, codec.Encode(nil, func(c *codec.Codec) { codeFiledReceipts(c, &receipts) })})
			take(f)
		}
		return receipts
	})
}

// Files returns what the checkpoint's record is to list, once the new ones have been named.
func (q *AskFiledKeys) Files() []ReceiptFile {
	files := slices.Clone(q.Kept)
	for _, f := range q.New {
		files = append(files, f.ReceiptFile)
	}
	return files
}

// Trailer returns the checkpoint's, once the new files have been named.
func (q *AskFiledKeys) Trailer() []byte {
	for _, f := range q.New {
		if parts := q.keys[f.Dataset].filed.parts; len(parts) > 0 {
			parts[len(parts)-1].blob = f.Blob
		}
	}
	return encodeTrailer(q.keys)
}

// WholeTrailer returns a stored checkpoint's trailer for some datasets, with the receipts from its files. It reads only
// those that reach above a position. read returns nil for a file that is lost, and the trailer then says what it lacks.
func WholeTrailer(checkpoint []byte, ids []DatasetID, above logtypes.Position, read func(BlobID) ([]byte, error)) ([]byte, error) {
	all, wanted := keysIn(checkpoint), map[DatasetID]recentKeys{}
	for _, id := range ids {
		keys, ok := all[id]
		if !ok {
			continue
		}
		if len(keys.filed.parts) > 0 {
			keys.after = keys.filed.after
		}
		var earlier []Receipt
		for _, part := range keys.filed.parts {
			var receipts []numberedReceipt
			if part.highest > above {
				file, err := read(part.blob)
				if err != nil {
					return nil, err
				}
				receipts = part.receiptsIn(file)
			}
			if len(receipts) == 0 {
				keys.after = max(keys.after, part.highest)
			}
			earlier = append(earlier, withoutNumbers(receipts)...)
		}
		keys.receipts, keys.filed = append(earlier, keys.receipts...), filedKeys{}
		wanted[id] = keys
	}
	return encodeTrailer(wanted), nil
}

// receiptsIn returns nil if the file can't be decoded.
func (p filedPart) receiptsIn(file []byte) (receipts []numberedReceipt) {
	if codec.Decode(file, func(c *codec.Codec) { codeFiledReceipts(c, &receipts) }) != nil {
		return nil
	}
	return slices.DeleteFunc(receipts, func(r numberedReceipt) bool { return r.number < p.from || r.number >= p.to })
}

// keepsFiles reports whether the catalog still has all the earlier files that a checkpoint needs.
func (c *Catalog) keepsFiles(r *Checkpoint) bool {
	kept := blobsOfFiles(c.ReceiptFiles)
	return !slices.ContainsFunc(r.Files, func(f ReceiptFile) bool { return f.At != r.At && !kept[f.Blob] })
}

// replaceFiles lets those that a checkpoint does without go together with the checkpoint before it.
func (c *Catalog) replaceFiles(r *Checkpoint) {
	needed := blobsOfFiles(r.Files)
	for _, f := range c.ReceiptFiles {
		if !needed[f.Blob] {
			c.Garbage = append(c.Garbage, Garbage{f.Blob, r.At})
		}
	}
	c.ReceiptFiles = r.Files
}

func blobsOfFiles(files []ReceiptFile) map[BlobID]bool {
	blobs := make(map[BlobID]bool, len(files))
	for _, f := range files {
		blobs[f.Blob] = true
	}
	return blobs
}

// oldestUpload returns the oldest of the blobs that the record adds.
func (r *Checkpoint) oldestUpload() BlobID {
	oldest := r.Blob
	for _, f := range r.Files {
		if f.At == r.At && f.Blob.Era < oldest.Era {
			oldest = f.Blob
		}
	}
	return oldest
}

func receiptFilesSection(files *[]ReceiptFile) codec.Section {
	return codec.Optional(tagReceiptFiles, len(*files) > 0, func(c *codec.Codec) { codec.List(c, files, codeReceiptFile) })
}

func codeReceiptFile(c *codec.Codec, f *ReceiptFile) {
	f.Dataset.code(c)
	codeBlob(c, &f.Blob)
	codec.Number(c, &f.From)
	codec.Number(c, &f.To)
	codec.Number(c, &f.At)
	codec.Number(c, &f.Last)
}

func (k *filedKeys) code(c *codec.Codec) {
	codec.List(c, &k.parts, func(c *codec.Codec, p *filedPart) {
		codeBlob(c, &p.blob)
		codec.Number(c, &p.from)
		codec.Number(c, &p.to)
		codec.Number(c, &p.highest)
	})
	codec.Number(c, &k.after)
}

// receiptFileVersion is a file's first byte, which neither a checkpoint nor a block has.
const receiptFileVersion uint8 = 'R'

// codeFiledReceipts codes each number, position and time as its step from the one before.
func codeFiledReceipts(c *codec.Codec, receipts *[]numberedReceipt) {
	version := receiptFileVersion
	codec.Number(c, &version)
	c.Require(version == receiptFileVersion)
	var last numberedReceipt
	codec.List(c, receipts, func(c *codec.Codec, r *numberedReceipt) {
		number, position, kept := r.number-last.number, int64(r.Position-last.Position), r.Kept-last.Kept
		codec.Number(c, &number)
		c.Raw(r.Key[:])
		idempotency.CodeContent(c, &r.Receipt)
		codec.Number(c, &r.Shard)
		codec.Signed(c, &position)
		codec.Signed(c, &kept)
		if c.Decoding() {
			r.number, r.Position, r.Kept = last.number+number, last.Position+logtypes.Position(position), last.Kept+kept
		}
		last = *r
	})
}
