package block

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const tinyPages = 2

// varyLayout has small blocks written as large ones are, and read with and without vectors.
func varyLayout(t testing.TB, seed uint64) {
	bytes, shift, vectors := pageBytes, sampleShift, hasVectors
	t.Cleanup(func() { pageBytes, sampleShift, hasVectors = bytes, shift, vectors })
	pageBytes, sampleShift = []int{12 << 10, 300, 4}[seed%3], uint8(minShift+seed%5)
	hasVectors = canUseVectors && seed%7 != 0
}

var canUseVectors = hasVectors

func (b *Block) get(offset, length int64) ([]byte, error) { return b.data[offset:][:length], nil }

// span decodes only what some rows of column i need.
func (b *Block) span(i int, rows Span) (*Column, error) {
	parts := b.PageRuns(i, rows)
	var decoded [2]*Column
	for n, p := range parts {
		var err error
		decoded[n], err = b.DecodePageRun(p, b.data[p.Offset:][:p.Length])
		if err != nil {
			return nil, err
		}
	}
	first := parts[0].Rows.From
	return decoded[0].Slice(Span{rows.From - first, rows.To - first}, decoded[1]), nil
}

// readInParts must not panic, whatever the block.
func readInParts(b *Block) {
	rows := b.Between(b.MinTime/2+b.MaxTime/2, b.MaxTime)
	_, _ = b.FindTerm("order c7x", b.get)
	for i := range b.NumColumns() {
		if c, err := b.span(i, rows); err == nil {
			for v := range c.Count {
				c.Value(v)
			}
		}
		if info := b.Info(i); info.Kind == String {
			_, _ = b.Search(i, b.data[info.Offset:][:info.Length], "")
			b.RowsWith(i, "")
		}
		p, _ := b.NewPicker([]uint32{uint32(b.Rows - 1)}, []int{i})
		if p.Fetch(TimeColumn, b.get) == nil && p.Fetch(i, b.get) == nil {
			_, _ = p.Block()
		}
	}
}

func eachRandomBlock(t *testing.T, check func(r *rand.Rand, all []Row, b *Block)) {
	paged := 0
	for seed := range uint64(150) {
		varyLayout(t, seed)
		r := rand.New(rand.NewPCG(seed, 9))
		all := randomRows(r, seed, randomSize(r))
		b := mustBuild(t, all, Effort(seed%2))
		if b.entry(b.NumColumns()-1).shift != 0 {
			paged++
		}
		check(r, all, b)
	}
	if paged < 15 {
		t.Errorf("only %d blocks had pages", paged)
	}
}

func mustColumn(t *testing.T, b *Block, i int) *Column {
	t.Helper()
	c, err := b.Column(i)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func valueInRow(c *Column, row int) any {
	if at, ok := c.Index(row); ok {
		return c.Value(at)
	}
	return nil
}

func TestSpansHaveTheirTimesAndTheSameValuesAsWholeColumns(t *testing.T) {
	eachRandomBlock(t, func(r *rand.Rand, all []Row, b *Block) {
		x, y := all[r.IntN(len(all))].Time+r.Int64N(3)-1, all[r.IntN(len(all))].Time+r.Int64N(3)-1
		least, greatest := min(x, y), max(x, y)
		rows, inside := b.Between(least, greatest), 0
		for row, event := range all {
			if event.Time >= least && event.Time <= greatest {
				inside++
				if row < rows.From || row >= rows.To {
					t.Fatalf("row %d is not in %v", row, rows)
				}
			}
		}
		if b.Sorted && rows.Len() > inside+2<<sampleShift {
			t.Fatalf("%v for %d rows", rows, inside)
		}
		for i := range b.NumColumns() {
			whole := mustColumn(t, b, i)
			part, err := b.span(i, rows)
			if err != nil {
				t.Fatal(err)
			}
			for _, c := range []*Column{part, whole.Slice(rows, nil)} {
				if end, _ := c.Index(c.Rows); c.Rows != rows.Len() || end != c.Count {
					t.Fatalf("%d values of %d in %d rows, for %v", end, c.Count, c.Rows, rows)
				}
				for row := range c.Rows {
					if got, want := valueInRow(c, row), valueInRow(whole, rows.From+row); got != want {
						t.Fatalf("row %d of %v is %v, want %v", row, rows, got, want)
					}
				}
			}
		}
	})
}

func TestSlicesShareNotesWithTheirStrings(t *testing.T) {
	rows := make([]Row, 200)
	for i := range rows {
		rows[i].Fields = map[string]any{"coded": fmt.Sprint(i % 90), "direct": fmt.Sprint(i)}
	}
	b := mustBuild(t, rows, Fast)
	for i, want := range map[int]int{1: 3, 2: 67} {
		whole := mustColumn(t, b, i)
		whole.Slice(Span{64, 128}, nil).Notes(1)[3].Store(9)
		if whole.Notes(1)[want].Load() != 9 {
			t.Errorf("column %d lacks the note", i)
		}
	}
}

func TestPickGivesExactlyTheRowsAskedFor(t *testing.T) {
	eachRandomBlock(t, func(r *rand.Rand, all []Row, b *Block) {
		var rows []uint32
		var want []Row
		for i, share := 0, r.Float64()*r.Float64()*r.Float64(); i < len(all); i++ {
			if r.Float64() < share || len(rows) == 0 && i == len(all)-1 {
				rows, want = append(rows, uint32(i)), append(want, all[i])
			}
		}
		p, err := b.NewPicker(rows, r.Perm(b.NumColumns()))
		if err != nil {
			t.Fatal(err)
		}
		for _, i := range p.Columns() {
			if r.IntN(4) == 0 {
				p.Take(i, mustColumn(t, b, i))
			} else if err := p.Fetch(i, b.get); err != nil {
				t.Fatal(err)
			}
		}
		got, err := p.Block()
		if err != nil {
			t.Fatal(err)
		}
		wantRows(t, []*Block{got}, want)
	})
}

func TestPickFetchesLittleOfALargeDictionary(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	all := make([]Row, 100_000)
	for i := range all {
		all[i] = Row{int64(i), map[string]any{"who": fmt.Sprint("user ", r.IntN(1e5)*7919, " of ", r.IntN(2)*(i%2))}}
	}
	all[1].Fields = all[0].Fields
	b, fetched := mustBuild(t, all, Small), int64(0)
	p, _ := b.NewPicker([]uint32{7, 90_000}, []int{1})
	for _, i := range p.Columns() {
		if err := p.Fetch(i, func(offset, length int64) ([]byte, error) { fetched += length; return b.get(offset, length) }); err != nil {
			t.Fatal(err)
		}
	}
	got, err := p.Block()
	if err != nil || fetched > b.Info(1).Length/4 {
		t.Fatalf("fetched %d of %d bytes: %v", fetched, b.Info(1).Length, err)
	}
	wantRows(t, []*Block{got}, []Row{all[7], all[90_000]})
}

func TestSearchFindsExactlyTheRowsWithAString(t *testing.T) {
	eachRandomBlock(t, func(r *rand.Rand, all []Row, b *Block) {
		for i := range b.NumColumns() {
			info := b.Info(i)
			if info.Kind != String {
				continue
			}
			c := mustColumn(t, b, i)
			for _, text := range []string{c.Text(r.IntN(c.Count)), c.Text(c.Count - 1), "", "absent"} {
				var want []uint32
				for row := range all {
					if all[row].Fields[info.Name] == text {
						want = append(want, uint32(row))
					}
				}
				got, err := b.Search(i, b.data[info.Offset:][:info.Length], text)
				if err != nil || !slices.Equal(got, want) || !slices.Equal(c.Search(nil, text), want) {
					t.Fatalf("%q is in rows %v, want %v: %v", text, got, want, err)
				}
			}
		}
	})
}

func TestPatchesOfEveryWidth(t *testing.T) {
	r, d, patched := rand.New(rand.NewPCG(1, 2)), new(decoder), 0 // One decoder, so that its scratch space is dirty.
	for seed := range uint64(2000) {
		varyLayout(t, seed)
		width, vals := 1+int(seed%64), make([]int64, minCoded+r.IntN(300))
		mode, low, share := r.Uint64()*uint64(r.IntN(2)), r.IntN(width), r.Float64()*r.Float64()
		var span uint64
		for i := range vals {
			v := mode + r.Uint64()&lowBits(low)
			if r.Float64() < share {
				v = r.Uint64()
			}
			vals[i], span = int64(v&lowBits(width)), max(span, v&lowBits(width))
		}
		e := newEncoder(Small)
		putUints(e, vals, 0, span)
		if span > 0 && e.body[0] == markPatched {
			patched++
		}
		got := newUints(nil, len(vals), span)
		d.cursor = cursor{data: e.body}
		d.codes(&got, 0, len(vals), span)
		for i, v := range vals {
			if d.failed() || d.at != len(d.data) || got.At(i) != uint64(v) {
				t.Fatalf("seed %d: integer %d is %d, want %d: %s", seed, i, got.At(i), v, d.failure)
			}
		}
		d.cursor = cursor{data: e.body}
		d.codes(&got, 0, len(vals), span-1)
		if span > 1 && !d.failed() {
			t.Fatalf("seed %d: an integer above the span was taken", seed)
		}
	}
	if patched < 1000 {
		t.Errorf("only %d were patched", patched)
	}
}
