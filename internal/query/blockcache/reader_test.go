package blockcache

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Row i of the long block has time i, then the columns n and who.
const longRows, columnN, columnWho = 200_000, 1, 2

func nOf(row int) int64    { return int64(uint32(row) * 2654435761) }
func whoOf(row int) string { return fmt.Sprint("user-", nOf(row/2)%30_011) }

var longBlock = sync.OnceValues(func() ([]byte, error) {
	rows := make([]block.Row, longRows)
	for i := range rows {
		rows[i] = block.Row{Time: int64(i), Fields: map[string]any{"n": nOf(i), "who": whoOf(i)}}
	}
	return block.Build(rows, block.Small)
})

// openLong flips a bit of the stored block at each of damage.
func openLong(t *testing.T, memory int64, damage ...int64) (*Cache, *blobtest.Store, Reader) {
	data, err := longBlock()
	if err != nil {
		t.Fatal(err)
	}
	data = slices.Clone(data)
	for _, at := range damage {
		data[at] ^= 1
	}
	c, store := New(Config{MemoryBytes: memory}, slog.New(slog.DiscardHandler)), blobtest.NewStore()
	headerBytes, _ := block.HeaderBytes(data)
	meta := &shard.Block{Upload: shard.Upload{Rows: longRows, Bytes: uint32(len(data)), HeaderBytes: uint32(headerBytes), MaxTime: longRows - 1}}
	r := c.Group(Scope{}).Block(meta, 1).Reader()
	if err := errors.Join(store.Put(t.Context(), meta.Blob.Name(0), data), r.Open(t.Context(), store)); err != nil {
		t.Fatal(err)
	}
	return c, store, r
}

// readWithin checks the rows from least to greatest through a new reader.
func readWithin(t *testing.T, b *Block, store Getter, least, greatest int) error {
	whole := b.Reader()
	if err := whole.Open(t.Context(), store); err != nil {
		return err
	}
	r := whole.Within(int64(least), int64(greatest))
	if err := r.Fetch(t.Context(), store, []int{columnN, columnWho}); err != nil {
		return err
	}
	n, errN := r.Column(t.Context(), columnN)
	who, errWho := r.Column(t.Context(), columnWho)
	if err := errors.Join(errN, errWho); err != nil {
		return err
	}
	for row := least; row <= greatest; row++ {
		if at := row - r.Rows().From; n.Int(at) != nOf(row) || who.Text(at) != whoOf(row) {
			t.Fatalf("row %d has %d and %s", row, n.Int(at), who.Text(at))
		}
	}
	return nil
}

func TestASlidingEdgeFetchesAndKeepsOnlyItsRows(t *testing.T) {
	c, store, r := openLong(t, 64<<20)
	for least := 100_000; least < 145_000; least += 9000 {
		if err := readWithin(t, r.Block, store, least, 145_000); err != nil {
			t.Fatal(err)
		}
	}
	edge := c.Stats()
	if edge.Fetches != 4 || edge.FetchedBytes > r.FetchBytes([]int{columnN, columnWho})/2 {
		t.Errorf("%+v, for a header, two pieces and a dictionary", edge)
	}
	if err := readWithin(t, r.Block, store, 0, longRows-1); err != nil {
		t.Fatal(err)
	}
	all := c.Stats()
	if err := readWithin(t, r.Block, store, 20_000, 21_000); err != nil || c.Stats().Fetches != all.Fetches {
		t.Errorf("whole columns did not serve an edge: %v", err)
	}
	if all.MemoryBytes < 2*edge.MemoryBytes {
		t.Errorf("the edge took %d bytes of %d", edge.MemoryBytes, all.MemoryBytes)
	}
}

func TestAColumnThatIsDecodedInPartsIsFetchedAtOnce(t *testing.T) {
	c, store, whole := openLong(t, 1)
	whole.Scratch = new(block.Scratch)
	r := whole.Only([]block.Span{{To: 1 << 15}, {From: 1 << 15, To: 1 << 17}, {From: 1 << 17, To: longRows}})
	if err := r.Fetch(t.Context(), store, []int{columnN, columnWho}); err != nil || c.Stats().Fetches != 3 {
		t.Fatalf("%+v, for a header and two columns: %v", c.Stats(), err)
	}
	for part := range r.Parts() {
		n, errN := part.Column(t.Context(), columnN)
		who, errWho := part.Column(t.Context(), columnWho)
		if err := errors.Join(errN, errWho); err != nil {
			t.Fatal(err)
		}
		for at := range part.Rows().Len() {
			if row := part.Rows().From + at; n.Int(at) != nOf(row) || who.Text(at) != whoOf(row) {
				t.Fatalf("row %d has %d and %s", row, n.Int(at), who.Text(at))
			}
		}
	}
}

func TestAnEdgeNeedsNoRoomInTheCacheAndNoticesOnlyItsOwnDamage(t *testing.T) {
	_, _, r := openLong(t, 1)
	_, store, r := openLong(t, 1, r.Header().Info(columnN).Offset+10)
	if err := readWithin(t, r.Block, store, 190_000, longRows-1); err != nil {
		t.Error(err)
	}
	if err := readWithin(t, r.Block, store, 0, 10); !errors.Is(err, block.ErrDamaged) {
		t.Error(err)
	}
}

func TestFindingAndPickingLeaveNothingInTheCache(t *testing.T) {
	c, store, r := openLong(t, 64<<20)
	who, before := whoOf(150_000), c.Stats()
	var want []uint32
	for row := range longRows {
		if whoOf(row) == who {
			want = append(want, uint32(row))
		}
	}
	if err := r.Fetch(t.Context(), store, []int{columnWho}); err != nil {
		t.Fatal(err)
	}
	rows, _, err := r.Find(columnWho, who)
	if err != nil || !slices.Equal(rows, want) {
		t.Fatalf("found %v, want %v: %v", rows, want, err)
	}
	searched := c.Stats()
	picking, err := r.FetchRows(t.Context(), store, rows[:2], []int{columnWho, columnN})
	if err != nil {
		t.Fatal(err)
	}
	picked, err := picking.Block()
	if err != nil {
		t.Fatal(err)
	}
	got, err := picked.ReadRows()
	for i, row := range rows[:2] {
		if err != nil || got[i].Time != int64(row) || got[i].Fields["n"] != nOf(int(row)) || got[i].Fields["who"] != who {
			t.Fatalf("row %d is %v: %v", row, got, err)
		}
	}
	if s := c.Stats(); s.MemoryBytes != before.MemoryBytes || s.FetchedBytes-searched.FetchedBytes > r.FetchBytes([]int{columnN})/10 {
		t.Errorf("from %+v by %+v to %+v", before, searched, s)
	}
}

func TestADictionarysNotesOutlastItsColumn(t *testing.T) {
	c, store, first := openLong(t, 64<<20)
	const owner, entry = 1, 29_000
	noteOf := func(least, greatest int64) *atomic.Uint32 {
		whole := first.Block.Reader()
		whole.Scratch = new(block.Scratch)
		defer whole.Scratch.Release()
		r := whole.Within(least, greatest)
		errFetch := r.Fetch(t.Context(), store, []int{columnWho})
		who, err := r.Column(t.Context(), columnWho)
		if err := errors.Join(errFetch, err); err != nil {
			t.Fatal(err)
		}
		return &who.Notes(owner)[entry]
	}
	noteOf(0, longRows).Store(7)
	for _, least := range []int64{0, 190_000} {
		for range 2 * columnLife {
			c.Age()
		}
		if note := noteOf(least, longRows).Load(); note != 7 {
			t.Errorf("a reader of the rows from %d on found the note %d", least, note)
		}
	}
}
