package block

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/test/fixture"
)

// rowsForEveryEncoding has each maker's values in every row, in half of them, and in a few.
func rowsForEveryEncoding(n int, sorted bool) []Row {
	r := rand.New(rand.NewPCG(uint64(n), 14))
	rows := make([]Row, n)
	for i := range rows {
		rows[i] = Row{Time: 1.8e18 + r.Int64N(5000), Fields: map[string]any{}}
		if sorted {
			rows[i].Time = 1.8e18 + int64(i/3)*1e6
		}
		for m, maker := range makers {
			for _, oneIn := range []int{1, 2, 50} {
				if r.IntN(oneIn) == 0 {
					rows[i].Fields[fmt.Sprintf("f%02d.%d", m, oneIn)] = maker(r, i)
				}
			}
		}
		rows[i].Fields["mixed"] = makers[r.IntN(len(makers))](r, i)
		rows[i].Fields["outliers"] = int64(r.IntN(8)) << (40 * (r.IntN(100) / 99))
		rows[i].Fields["prefixed"] = fmt.Sprintf("user-%06d", r.IntN(1e6))
	}
	return rows
}

// rowsWithAFilter are enough for a block that is kept to get a Bloom filter and several marks.
func rowsWithAFilter() []Row {
	r := rand.New(rand.NewPCG(1, 14))
	rows := make([]Row, 20_000)
	for i := range rows {
		rows[i] = Row{Time: 1.8e18 + int64(i)*1e6, Fields: map[string]any{"id": fmt.Sprintf("%08x", r.Uint32()), "name": fmt.Sprint("n", r.Uint32())}}
	}
	return rows
}

// The expected values are fixtures too, so that neither the makers nor the encoder need stay as they are.
func TestStoredBlocksOfVersion2(t *testing.T) {
	filters := 0
	for _, c := range []struct {
		name      string
		rows      func() []Row
		effort    Effort
		pageBytes int
	}{
		{"v2-fast", func() []Row { return rowsForEveryEncoding(500, false) }, Fast, pageBytes},
		{"v2-small", func() []Row { return rowsForEveryEncoding(700, true) }, Small, pageBytes},
		{"v2-paged", func() []Row { return rowsForEveryEncoding(600, true) }, Small, 200},
		{"v2-filter", rowsWithAFilter, Small, pageBytes},
	} {
		t.Run(c.name, func(t *testing.T) {
			data := fixture.File(t, c.name+".block", func() []byte {
				usual := pageBytes
				defer func() { pageBytes = usual }()
				pageBytes = c.pageBytes
				rows := c.rows()
				built := mustBuild(t, rows, c.effort)
				wantRows(t, []*Block{built}, rows)
				return built.Data()
			})
			b, err := Open(data)
			if err != nil {
				t.Fatal(err)
			}
			checkPromises(t, b)
			rows, err := b.ReadRows()
			if err != nil {
				t.Fatal(err)
			}
			fixture.Lines(t, c.name+".values", digestByField(rows))
			filters += checkFilters(t, b)
		})
	}
	if filters == 0 {
		t.Error("no stored block has a filter")
	}
}

// digestByField returns a line for each field, with a hash of its rows, types and values.
func digestByField(rows []Row) (lines []string) {
	values := map[string][]byte{}
	for i, row := range rows {
		values[TimeField] = fmt.Appendln(values[TimeField], row.Time)
		for name, v := range row.Fields {
			values[name] = fmt.Appendf(values[name], "%d %T %#v\n", i, v, v)
		}
	}
	for name, text := range values {
		sum := sha256.Sum256(text)
		lines = append(lines, fmt.Sprintf("%s %x", name, sum[:8]))
	}
	slices.Sort(lines)
	return lines
}

// checkFilters fails if a filter denies a string that its column has, as it would after a change of hash.
func checkFilters(t *testing.T, b *Block) (filters int) {
	for i := range b.NumColumns() {
		column, err := b.Column(i)
		if err != nil {
			t.Fatal(err)
		}
		for v := 0; column.Kind == String && v < column.Count; v += 37 {
			probe, hasFilter := b.Probe(i, column.Text(v))
			if !hasFilter {
				break
			}
			filters++
			absent, err := probe.Absent(b.data[probe.Offset:][:probe.Length])
			if absent || err != nil {
				t.Fatalf("the filter of %s denies %q: %v", b.Info(i).Name, column.Text(v), err)
			}
		}
	}
	return filters
}
