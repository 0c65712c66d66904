package blockcache

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/block"
)

const (
	// wholeBytes is the largest block that is fetched whole. Between them,
	// the queries that meet a fresh block read most of its columns.
	wholeBytes = 512 << 10
	// parallelColumns bounds the fetches under way for one block.
	parallelColumns = 8
	// maxSpareRows is how many more rows than it needs a reader takes, to share another's page runs.
	maxSpareRows = 1 << 17
	// leastNotedEntries is the smallest dictionary whose notes are cached apart from its column.
	leastNotedEntries = 1 << 12
)

// Getter is the part of blob.Store that the cache needs.
type Getter interface {
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
}

// TimedGetter is a Getter that gives up after a time.
type TimedGetter interface {
	ReadTimeout(length int64) time.Duration
}

func timeoutOf(from Getter, length int64) time.Duration {
	if p, ok := from.(TimedGetter); ok {
		return p.ReadTimeout(length)
	}
	return 0
}

// head is a block's header, with all its bytes if the block is small.
type head struct {
	header *block.Header
	whole  []byte

	mu sync.Mutex
	// spans is the rows that readers were last narrowed to, latest first.
	spans [4]block.Span
}

// share returns rows, or a few more whose page runs are likely to be cached. So the
// start of a window, as it slides through a block, does not leave a trail of page runs.
func (h *head) share(rows block.Span) block.Span {
	h.mu.Lock()
	defer h.mu.Unlock()
	at := len(h.spans) - 1
	for i, s := range h.spans {
		if s.Covers(rows) && s.Len() <= rows.Len()+maxSpareRows {
			at, rows = i, s
			break
		}
	}
	copy(h.spans[1:], h.spans[:at])
	h.spans[0] = rows
	return rows
}

// Reuse is what a reader expects of the columns that it reads, and so what it leaves in the cache.
type Reuse uint8

const (
	// Perhaps keeps their bytes, and also the decoded columns if they are read again soon.
	Perhaps Reuse = iota
	// Briefly keeps the decoded columns from the first, for others that are reading the same rows just now.
	Briefly
	// Undecoded keeps their bytes alone.
	Undecoded
	// Never keeps nothing.
	Never
)

func (r Reuse) keepsNoColumns() bool { return r == Undecoded || r == Never }

// Reader is one goroutine's hold on a block. What it has fetched stays at hand
// even if the cache evicts it, so a scan makes progress however small the cache.
//
// Open and Fetch wait for I/O and hardly compute. Column computes and never
// waits for I/O.
type Reader struct {
	*Block
	Reuse Reuse
	// Scratch, if set, has the columns that are not cached. They are good only until it is released, and so is the reader.
	Scratch *block.Scratch

	head *head
	// rows is zero unless the reader is narrowed to one span, and spans is nil unless to several.
	rows    block.Span
	spans   []block.Span
	fetched map[uint64]any // by page run: []byte or *block.Column
	// partScratch, if set, has in place of Scratch what is for one of several Parts alone.
	partScratch *block.Scratch
	// These have a bit for each column, modulo 64, that readAgain was asked about, and for each that it said yes to.
	asked, again uint64
}

// Reader returns a reader, which is open if the header is in memory.
func (b *Block) Reader() Reader {
	h, _ := b.get(key{kind: kindHead}).(*head)
	return Reader{Block: b, head: h}
}

// Header returns nil until the reader is open.
func (r *Reader) Header() *block.Header {
	if r.head == nil {
		return nil
	}
	return r.head.header
}

// OpenBytes is how much Open fetches.
func (b *Block) OpenBytes() int64 {
	if b.upload.Bytes <= wholeBytes || b.upload.IsSamples() {
		return int64(b.upload.Bytes)
	}
	return int64(b.upload.HeaderBytes)
}

// Open gets the header.
func (r *Reader) Open(ctx context.Context, from Getter) error {
	if r.head != nil {
		return nil
	}
	v, err := r.load(ctx, key{kind: kindHead}, hot, timeoutOf(from, r.OpenBytes()), func() (any, int, error) {
		h, err := r.fetchHead(ctx, from)
		if err != nil {
			return nil, 0, err
		}
		return h, h.header.Size() + cap(h.whole), nil
	})
	r.head, _ = v.(*head)
	return err
}

func (b *Block) fetchHead(ctx context.Context, from Getter) (*head, error) {
	size, rows := int64(b.upload.Bytes), int(b.upload.Rows)
	data, err := b.fetch(ctx, from, 0, b.OpenBytes())
	if err != nil {
		return nil, err
	}
	header, err := block.ReadHeader(data)
	if err != nil {
		return nil, err
	}
	if header.Bytes != size || header.Rows != rows {
		return nil, fmt.Errorf("%w: it has %d rows in %d bytes, and the log says %d in %d",
			block.ErrDamaged, header.Rows, header.Bytes, rows, size)
	}
	if header.MinTime != int64(b.upload.MinTime) || header.MaxTime != int64(b.upload.MaxTime) {
		return nil, fmt.Errorf("%w: its times are not those in the log", block.ErrDamaged)
	}
	if header.Series != int(b.upload.Series) || header.Keys != b.upload.Keys {
		return nil, fmt.Errorf("%w: its series are not those in the log", block.ErrDamaged)
	}
	if int64(len(data)) < size {
		data = nil
	}
	return &head{header: header, whole: data}, nil
}

func (b *Block) fetch(ctx context.Context, from Getter, offset, length int64) ([]byte, error) {
	data, err := from.Get(ctx, b.upload.Blob.Name(b.shard), offset, length)
	if err != nil {
		return nil, err
	}
	if int64(len(data)) != length {
		return nil, fmt.Errorf("%w: got %d of %d bytes", block.ErrDamaged, len(data), length)
	}
	b.cache.fetches.Add(1)
	b.cache.fetchedBytes.Add(length)
	return data, nil
}

// Whole reports whether every column is at hand. The reader must be open.
func (r *Reader) Whole() bool { return r.head.whole != nil }

// Within returns a reader for the rows whose times are from least to greatest. If
// they are a small part of a large sorted block, it is narrowed: it fetches and
// decodes only their pages, and its columns hold only Rows. The two readers share
// what they have fetched, and so belong to one goroutine. The reader must be open.
func (r *Reader) Within(least, greatest int64) Reader {
	if r.Whole() {
		return *r
	}
	if r.fetched == nil {
		r.fetched = map[uint64]any{}
	}
	narrowed, header := *r, r.head.header
	switch rows := header.Between(least, greatest); {
	case r.rows.Covers(rows):
	case r.Reuse.keepsNoColumns() && rows.Len() < header.Rows: // It has no decoded page runs to share.
		narrowed.rows = rows
	case rows.Len() <= header.Rows/2:
		narrowed.rows = r.head.share(rows)
	default:
		narrowed.rows = block.Span{}
	}
	return narrowed
}

// Only is Within for exactly some spans, at least one, which ascend and are aligned as those of Between are. The reader fetches
// for all of them, and its Parts decode.
func (r *Reader) Only(spans []block.Span) Reader {
	if r.fetched == nil {
		r.fetched = map[uint64]any{}
	}
	narrowed := *r
	narrowed.spans = spans
	return narrowed
}

// Parts yields a reader for each span, the last first, or else r itself. Each is good until the next.
func (r *Reader) Parts() iter.Seq[*Reader] {
	return func(yield func(*Reader) bool) {
		if r.spans == nil {
			yield(r)
			return
		}
		part := *r
		if r.Scratch != nil {
			part.partScratch = &block.Scratch{KeepBytes: r.Scratch.KeepBytes}
			defer part.partScratch.Release()
		}
		for _, span := range slices.Backward(r.spans) {
			part.rows, part.spans = span, nil
			if !yield(&part) {
				return
			}
			if r.Scratch != nil {
				part.partScratch.Release()
			}
		}
	}
}

// Rows is the rows that a narrowed reader's columns hold, and otherwise zero.
func (r *Reader) Rows() block.Span { return r.rows }

// pageRuns returns what the reader needs of column i.
func (r *Reader) pageRuns(i int) []block.PageRun {
	h := r.head.header
	if r.rows == (block.Span{}) && r.spans == nil || r.fetched[uint64(i)] != nil {
		return []block.PageRun{h.Whole(i)}
	}
	if c := r.decoded(i); c != nil {
		r.fetched[uint64(i)] = c // It must not be evicted now that the reader relies on it.
		return []block.PageRun{h.Whole(i)}
	}
	if r.spans == nil {
		return h.PageRuns(i, r.rows)
	}
	var pageRuns []block.PageRun
	for _, span := range r.spans {
		for _, p := range h.PageRuns(i, span) {
			if !slices.Contains(pageRuns[max(len(pageRuns)-2, 0):], p) && !slices.Contains(pageRuns[:min(len(pageRuns), 2)], p) { // as the last span's, or the dictionary
				pageRuns = append(pageRuns, p)
			}
		}
	}
	return pageRuns
}

func (r *Reader) has(pageRun uint64) bool {
	return r.fetched[pageRun] != nil || r.get(pageRunKey(kindColumn, pageRun)) != nil
}

// Holds reports whether column i is in memory now, decoded or not. The reader must be open.
func (r *Reader) Holds(i int) bool {
	return r.Whole() || !slices.ContainsFunc(r.pageRuns(i), func(p block.PageRun) bool { return r.held(p) == nil })
}

// held returns a page run's *block.Column or else its []byte, if either is in memory.
func (r *Reader) held(p block.PageRun) any {
	if have := cmp.Or(r.get(pageRunKey(kindColumn, p.ID)), r.fetched[p.ID]); have != nil {
		return have
	}
	if all, ok := r.get(pageRunKey(kindBytes, uint64(p.Column))).([]byte); ok {
		return all[p.Offset-r.head.header.Whole(p.Column).Offset:][:p.Length]
	}
	return r.get(pageRunKey(kindBytes, p.ID))
}

// Has reports whether column i is decoded, or needs no call to Fetch for some other reason. The reader must be open.
func (r *Reader) Has(i int) bool {
	return r.Whole() || r.has(uint64(i)) || !slices.ContainsFunc(r.pageRuns(i), func(p block.PageRun) bool { return !r.has(p.ID) })
}

// TextToDecode is about the text that Column would decode, which is none if it is cached. The reader must be open.
func (r *Reader) TextToDecode(i int) int64 {
	if r.decoded(i) != nil {
		return 0
	}
	return int64(r.head.header.Info(i).TextBytes)
}

// FetchBytes is the most that Fetch fetches. The reader must be open.
func (r *Reader) FetchBytes(columns []int) (bytes int64) {
	for _, i := range columns {
		for _, p := range r.pageRuns(i) {
			bytes += p.Length
		}
	}
	return bytes
}

// Fetch brings the columns to hand, in parallel. The reader must be open.
func (r *Reader) Fetch(ctx context.Context, from Getter, columns []int) error {
	if r.Whole() || len(columns) == 0 {
		return nil
	}
	var pageRuns, parts []block.PageRun
	for _, i := range columns {
		before, bytes := len(pageRuns), int64(0)
		for _, p := range r.pageRuns(i) {
			if have := r.held(p); have != nil {
				r.hold(p, have)
			} else {
				pageRuns, bytes = append(pageRuns, p), bytes+p.Length
			}
		}
		// A column that is cut only to be decoded in parts needs no request for each.
		if whole := r.head.header.Whole(i); len(pageRuns) > before+1 && bytes >= whole.Length {
			parts = append(parts, pageRuns[before:]...)
			pageRuns = append(pageRuns[:before], whole)
		}
	}
	b, got := r.Block, make([]any, len(pageRuns))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelColumns)
	for n, from := range coalesce(from, pageRuns) {
		p := pageRuns[n]
		fetch := func() (err error) {
			got[n], err = b.load(ctx, pageRunKey(kindBytes, p.ID), bulk, timeoutOf(from, p.Length), func() (any, int, error) {
				data, err := b.fetchPageRun(ctx, from, p, r.Reuse)
				return data, cap(data), err
			})
			return err
		}
		group.Go(func() error { return guard.Run(fetch) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for n, p := range pageRuns {
		r.hold(p, got[n])
	}
	for _, p := range parts {
		r.hold(p, r.fetched[uint64(p.Column)].([]byte)[p.Offset-r.head.header.Whole(p.Column).Offset:][:p.Length])
	}
	for _, p := range parts {
		delete(r.fetched, uint64(p.Column)) // or it would be decoded whole
	}
	return nil
}

// fetchPageRun reads from the disk if it can. A page run goes to disk only when it is
// fetched again before it would have expired, so a working set that fits in memory costs no writes.
func (b *Block) fetchPageRun(ctx context.Context, from Getter, p block.PageRun, reuse Reuse) ([]byte, error) {
	c, fileKey := b.cache, pageRunKey(kindFile, p.ID)
	if f, ok := b.get(fileKey).(file); ok {
		data, lost := c.files.read(ctx, f)
		if data != nil {
			c.diskHits.Add(1)
			return data, nil
		}
		if lost {
			b.forget(fileKey)
		}
	}
	data, err := b.fetch(ctx, from, p.Offset, p.Length)
	if err != nil || c.files == nil || reuse != Perhaps || p.Length > c.diskBytes/4 {
		return data, err
	}
	if note := pageRunKey(kindFetched, p.ID); b.get(note) == nil {
		b.put(note, true, 0, hot)
	} else if b.get(fileKey) == nil {
		c.files.write(data, func(f file) bool { return b.put(fileKey, f, f.diskBytes(), onDisk) })
	}
	return data, nil
}

// Column returns column i, or nil if it must be fetched first. The reader must
// be open.
func (r *Reader) Column(ctx context.Context, i int) (*block.Column, error) {
	if r.rows == (block.Span{}) {
		if c, ok := r.get(pageRunKey(kindColumn, uint64(i))).(*block.Column); ok {
			return c, nil
		}
		return r.decode(ctx, r.head.header.Whole(i))
	}
	var decoded [2]*block.Column
	pageRuns := r.pageRuns(i)
	for n, p := range pageRuns {
		var err error
		decoded[n], err = r.decode(ctx, p)
		if decoded[n] == nil {
			return nil, err
		}
	}
	first := pageRuns[0].Rows.From
	return decoded[0].Slice(block.Span{From: r.rows.From - first, To: r.rows.To - first}, decoded[1]), nil
}

// decode returns nil for a page run that must be fetched first.
func (r *Reader) decode(ctx context.Context, p block.PageRun) (*block.Column, error) {
	k := pageRunKey(kindColumn, p.ID)
	if c, ok := r.get(k).(*block.Column); ok {
		return c, nil
	}
	var data []byte
	ring := bulk
	switch have := r.fetched[p.ID].(type) {
	case *block.Column:
		return have, nil
	case []byte:
		data = have
		defer r.leaveBytes(p, r.Reuse)
	default:
		if !r.Whole() {
			return nil, nil
		}
		data, ring = r.head.whole[p.Offset:][:p.Length], hot
	}
	if r.Reuse.keepsNoColumns() || r.Reuse == Perhaps && r.Scratch != nil && !r.readAgain(p.Column) {
		if r.partScratch != nil && p.Rows.Len() > 0 && p.Rows.Len() < r.head.header.Rows {
			return r.decodeBytes(p, data, r.partScratch)
		}
		c, err := r.decodeBytes(p, data, r.Scratch)
		if err == nil {
			r.hold(p, c)
		}
		return c, err
	}
	v, err := r.load(ctx, k, ring, 0, func() (any, int, error) {
		c, err := r.decodeBytes(p, data, nil)
		if err != nil {
			return nil, 0, err
		}
		return c, c.Size(), nil
	})
	c, _ := v.(*block.Column)
	return c, err
}

// readAgain reports whether another reader has decoded a column lately. It gives one answer for all of the column's page runs.
func (r *Reader) readAgain(column int) bool {
	bit := uint64(1) << (column % 64)
	if r.asked&bit == 0 && r.decodedLately(column) {
		r.again |= bit
	}
	r.asked |= bit
	return r.again&bit != 0
}

func (r *Reader) hold(p block.PageRun, pageRun any) {
	if r.fetched == nil {
		r.fetched = map[uint64]any{}
	}
	r.fetched[p.ID] = pageRun
}

func (r *Reader) decodeBytes(p block.PageRun, data []byte, into *block.Scratch) (c *block.Column, err error) {
	if into != nil {
		c, err = into.DecodePageRun(r.head.header, p, data)
	} else {
		c, err = r.head.header.DecodePageRun(p, data)
	}
	if err != nil {
		r.distrust(p)
		return nil, err
	}
	if !c.Direct && c.Dict.Len() >= leastNotedEntries {
		r.recallNotes(p.Column, c)
	}
	return c, nil
}

// recallNotes gives a column that has just been decoded the notes of earlier readers. Looking its strings up again would take several times as long as decoding them.
func (r *Reader) recallNotes(column int, c *block.Column) {
	k := pageRunKey(kindNotes, uint64(column))
	kept, known := r.get(k).(*block.Column)
	if !known {
		var bytes int
		kept, bytes = block.NewNotes(c.Dict.Len())
		if r.Reuse != Never {
			r.put(k, kept, bytes, bulk)
		}
	}
	c.KeepNotesIn(kept)
}

// leaveBytes is called once a page run's bytes have been read. They stay if this reader or an earlier one expects them to be read again.
func (r *Reader) leaveBytes(p block.PageRun, reuse Reuse) {
	it, now := cmp.Or(r.use(pageRunKey(kindBytes, uint64(p.Column))), r.use(pageRunKey(kindBytes, p.ID))), r.cache.now.Load()
	switch {
	case it == nil:
	case reuse != Never:
		it.prolong(now + bytesLife)
	case it.until.Load() <= now+it.life:
		r.forget(it.key)
	}
}

// distrust makes the next try start from the blob service.
func (r *Reader) distrust(p block.PageRun) {
	if r.Whole() {
		r.forget(key{kind: kindHead})
	}
	for _, id := range []uint64{p.ID, uint64(p.Column)} { // It may have been cut from the whole column.
		r.forget(pageRunKey(kindBytes, id))
		r.forget(pageRunKey(kindFile, id))
	}
}
