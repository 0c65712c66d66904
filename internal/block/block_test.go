package block

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// makers give each way of encoding a column something to encode.
var makers = []func(r *rand.Rand, row int) any{
	func(r *rand.Rand, _ int) any { return r.IntN(2) == 0 },
	func(*rand.Rand, int) any { return true },
	func(*rand.Rand, int) any { return false },
	func(*rand.Rand, int) any { return int64(7) },
	func(_ *rand.Rand, row int) any { return int64(row*3 - 50) },
	func(r *rand.Rand, _ int) any { return int64(r.Uint64()) },
	func(r *rand.Rand, _ int) any { return int64(r.Uint64() >> r.IntN(64) >> 9) },
	func(r *rand.Rand, _ int) any { return int64(r.ExpFloat64() * 300) },
	func(r *rand.Rand, _ int) any { return float64(r.IntN(1e6)-1000) / 1000 },
	func(r *rand.Rand, _ int) any { return r.NormFloat64() * math.Pow(10, float64(r.IntN(60)-30)) },
	func(r *rand.Rand, _ int) any {
		edges := []any{int64(math.MinInt64), int64(math.MaxInt64), int64(1<<53 + 1), int64(1 << 53), 0.5, 1e-9,
			math.Copysign(0, -1), math.MaxFloat64, -math.MaxFloat64, 5e-324, float64(1 << 63), float64(1 << 60)}
		return edges[r.IntN(len(edges))]
	},
	func(*rand.Rand, int) any { return "" },
	func(r *rand.Rand, _ int) any { return fmt.Sprint("hôst-", int(r.ExpFloat64()*100)) },
	func(r *rand.Rand, _ int) any { return strings.Repeat("\x00", r.IntN(20)) },
	func(r *rand.Rand, _ int) any { return fmt.Sprint("the quick brown fox ", r.Uint32()) },
	func(r *rand.Rand, _ int) any { return fmt.Sprintf("%016x", r.Uint64()) },
	func(r *rand.Rand, _ int) any { return fmt.Sprintf("%016X", r.Uint64()) },
	func(r *rand.Rand, _ int) any { return fmt.Sprintf("req-%024x", r.IntN(40)) },
	func(_ *rand.Rand, row int) any { return fmt.Sprintf("%08x", row) },
	func(r *rand.Rand, _ int) any {
		return fmt.Sprintf("%08x-%04x-7abc-8def-%012x", r.Uint32(), r.IntN(1<<16), r.Uint64()>>16)
	},
}

// randomRows draws its fields from schema, so that blocks can share them.
func randomRows(r *rand.Rand, schema uint64, n int) []Row {
	rows := make([]Row, n)
	step, sorted := []int64{1, 1e3, 1e6, 1e9}[r.IntN(4)], r.IntN(3) == 0
	for i := range rows {
		at := r.Int64N(5000)
		if sorted {
			at = int64(i / 3)
		}
		rows[i] = Row{1.8e18 + at*step, map[string]any{}}
	}
	s := rand.New(rand.NewPCG(schema, 0))
	for _, name := range []string{"", "a", "a.b", "tim", "timer", "z", "é"} {
		main, other := makers[s.IntN(len(makers))], makers[s.IntN(len(makers))]
		density, mix := []float64{1, 1, 0.5, 0.01}[s.IntN(4)], []float64{0, 0, 0.001, 0.4}[s.IntN(4)]
		if r.IntN(12) == 0 {
			main, density = other, float64(r.IntN(2))
		}
		for i := range rows {
			if r.Float64() >= density {
				continue
			}
			v := main(r, i)
			if r.Float64() < mix {
				v = other(r, i)
			}
			rows[i].Fields[name] = v
		}
	}
	return rows
}

func randomSize(r *rand.Rand) int { return 1 + r.IntN([]int{3, 70, 700, 3000}[r.IntN(4)]) }

func mustBuild(t testing.TB, rows []Row, effort Effort) *Block {
	t.Helper()
	data, err := Build(rows, effort)
	if err != nil {
		t.Fatal(err)
	}
	b, err := Open(data)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func wantRows(t *testing.T, blocks []*Block, want []Row) {
	t.Helper()
	var got []Row
	for _, b := range blocks {
		rows, err := b.ReadRows()
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, rows...)
		checkPromises(t, b)
	}
	if len(got) != len(want) {
		t.Fatalf("%d rows, want %d", len(got), len(want))
	}
	for i, row := range want {
		for name, v := range row.Fields {
			if f, ok := v.(float64); ok && f == math.Trunc(f) && f >= -(1<<63) && f < 1<<63 {
				row.Fields[name] = int64(f)
			}
		}
		if !reflect.DeepEqual(got[i], row) {
			t.Fatalf("row %d is %#v, want %#v", i, got[i], row)
		}
	}
}

// checkPromises checks what Column and ColumnInfo tell scans to rely on.
func checkPromises(t *testing.T, b *Block) {
	t.Helper()
	for i := range b.NumColumns() {
		c, err := b.Column(i)
		if err != nil {
			continue
		}
		info := b.Info(i)
		if first, end := b.Find(info.Name); i < first || i >= end {
			t.Fatalf("Find(%q) = [%d, %d), without %d", info.Name, first, end, i)
		}
		if c.Present != nil {
			next := 0
			for row := range c.Rows {
				v, ok := c.Index(row)
				if v != next {
					t.Fatalf("%q: row %d comes after %d values, not %d", info.Name, row, v, next)
				}
				if ok {
					next++
				}
			}
			if next != c.Count {
				t.Fatalf("%q: %d rows present of %d", info.Name, next, c.Count)
			}
		}
		for v := range c.Count {
			ok := c.Codes.Len() == 0 || c.Codes.At(v) <= c.MaxCode
			switch c.Kind {
			case Float:
				ok = ok && c.Float(v) >= info.MinFloat && c.Float(v) <= info.MaxFloat
			case String:
				if s := c.Text(v); v%97 == 0 {
					ok = ok && c.Dict.At(c.Dict.Index(s, 0)) == s
				}
			default:
				ok = ok && c.Int(v) >= info.MinInt && c.Int(v) <= info.MaxInt
			}
			if !ok {
				t.Fatalf("%+v does not describe its value %v", info, c.Value(v))
			}
		}
	}
}

func TestRoundTrip(t *testing.T) {
	for seed := range uint64(300) {
		varyLayout(t, seed)
		r := rand.New(rand.NewPCG(seed, 1))
		rows := randomRows(r, seed, randomSize(r))
		wantRows(t, []*Block{mustBuild(t, rows, Effort(seed%2))}, rows)
	}
}

func TestPlanesOfSeveralChunks(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	rows := make([]Row, chunkBytes+300)
	for i := range rows {
		rows[i] = Row{int64(i), map[string]any{"n": makers[7](r, i), "id": makers[18](r, i), "same": "x"}}
	}
	wantRows(t, []*Block{mustBuild(t, rows, Small)}, rows)
}

func TestPackHexTakesOnlyLowerCaseDigits(t *testing.T) {
	for at := range 8 {
		for c := range 256 {
			chars := []byte("0a9f5c3e")
			chars[at] = byte(c)
			_, bad := packHex(binary.LittleEndian.Uint64(chars))
			if want := strings.IndexByte("0123456789abcdef", byte(c)) >= 0; (bad == 0) != want {
				t.Fatalf("%q: packed %v", chars, bad == 0)
			}
		}
	}
}

func TestIndexFindsEveryRepeatAndNoOther(t *testing.T) {
	for n, format := range []string{"%016x", "%016x", "id %d", "id %d"} {
		rows := make([]Row, 1000+minTagged*(n%2))
		for i := range rows {
			rows[i].Fields = map[string]any{"id": fmt.Sprintf(format, i%400+i/1000*1000)}
		}
		c, err := mustBuild(t, rows, Fast).Column(1)
		if err != nil || !c.Direct || c.Dict.Packed() != (format == "%016x") {
			t.Fatalf("%s: unexpected column, %v", format, err)
		}
		var found []int
		want := fmt.Sprintf(format, 199)
		for i := c.Dict.Index(want, 0); i >= 0; i = c.Dict.Index(want, i+1) {
			found = append(found, i)
		}
		if !slices.Equal(found, []int{199, 599, 999}) {
			t.Errorf("%s: found at %v", format, found)
		}
		for _, absent := range []string{"", strings.ToUpper(want), want + "0", fmt.Sprintf(format, 400)} {
			if i := c.Dict.Index(absent, 0); i >= 0 {
				t.Errorf("found %q at %d", absent, i)
			}
		}
	}
}

func TestImpossibleInputIsRefused(t *testing.T) {
	for _, fields := range []map[string]any{
		{"x": math.NaN()}, {"x": math.Inf(-1)}, {"time": 1}, {strings.Repeat("n", MaxNameBytes+1): 1},
	} {
		if _, err := Build([]Row{{Fields: fields}}, Fast); err == nil {
			t.Errorf("built %v", fields)
		}
	}
}

func TestEveryFlippedBitAndCutIsNoticed(t *testing.T) {
	flipEveryBit(t, mustBuild(t, randomRows(rand.New(rand.NewPCG(5, 5)), 5, 40), Fast).Data())
	varyLayout(t, tinyPages)
	flipEveryBit(t, mustBuild(t, randomRows(rand.New(rand.NewPCG(5, 5)), 5, 70), Fast).Data())
}

func flipEveryBit(t *testing.T, data []byte) {
	read := func(data []byte) error {
		b, err := Open(data)
		if err == nil {
			_, err = b.ReadRows()
		}
		return err
	}
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if err := read(data); !errors.Is(err, ErrDamaged) {
			t.Fatalf("bit %d flipped: %v", bit, err)
		}
		data[bit/8] ^= 1 << (bit % 8)
		if err := read(data[:bit/8]); !errors.Is(err, ErrDamaged) {
			t.Fatalf("cut to %d bytes: %v", bit/8, err)
		}
	}
}

// reseal mends the checksums, as an attacker would.
func reseal(data []byte) {
	n, err := HeaderBytes(data)
	if err != nil || n > len(data) {
		return
	}
	c, body := cursor{data: data[:n], at: PrefixBytes + 1}, data[n:]
	for columns := c.uvarint(); columns > 0 && c.at < n; columns-- {
		at := c.at
		var e entry
		e.read(&c)
		if c.failed() || e.length+e.filterPages*filterPageBytes > len(body) {
			break
		}
		e.checksum = checksum(body[:e.length])
		for n := 0; n*tableBytes < len(e.table); n++ {
			if from, to := e.pageStart(n), e.pageStart(n+1); from <= to && to <= e.length {
				binary.LittleEndian.PutUint32(e.table[n*tableBytes+4:], checksum(body[from:to]))
			}
		}
		body = body[e.length+e.filterPages*filterPageBytes:]
		copy(data[at:c.at], e.append(nil))
	}
	binary.LittleEndian.PutUint32(data[4:], checksum(data[8:n]))
}

// readHostile must neither panic nor break a promise, whatever the bytes.
func readHostile(t *testing.T, data []byte) {
	reseal(data)
	b, err := Open(data)
	if err != nil {
		return
	}
	checkPromises(t, b)
	readInParts(b)
	if erased, ok, _ := Erase(MergeInput{b, []uint64{2}}, Fast); ok {
		checkPromises(t, erased)
	}
	if m, err := NewMerge([]MergeInput{{Block: b}, {Block: b, Drop: []uint64{5}}}); err == nil {
		merged, _ := m.Write(nil, MaxRows, Fast)
		for _, b := range merged {
			checkPromises(t, b)
		}
	}
}

func TestForgedBlocks(t *testing.T) {
	for seed := range uint64(60) {
		varyLayout(t, seed)
		r := rand.New(rand.NewPCG(seed, 4))
		good := mustBuild(t, randomRows(r, seed, 1+r.IntN(900)), Effort(seed%2))
		for range 100 {
			data := slices.Clone(good.Data())
			// Most of the structure is in the header and where columns begin.
			at := r.IntN(len(good.raw))
			if info := good.Info(r.IntN(good.NumColumns())); r.IntN(2) == 0 && info.Length > 0 {
				at = int(info.Offset + r.Int64N(info.Length)>>r.IntN(8))
			}
			data[at] = byte(r.Uint32())
			readHostile(t, data)
		}
	}
}

func TestTinyBlockCannotClaimManyRows(t *testing.T) {
	o := encoder{output: &output{shape: shape{rows: MaxRows}, columns: 1}}
	o.directory = (&entry{name: []byte(TimeField), count: MaxRows}).append(nil)
	data, err := o.finish()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Open(data); !errors.Is(err, ErrDamaged) {
		t.Fatalf("opened %d bytes as %d rows: %v", len(data), MaxRows, err)
	}
}

func TestSparseFieldsCostByTheValue(t *testing.T) {
	const rows, fields = 200_000, 5000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var b Builder
	for row := range rows {
		b.field(fmt.Append(nil, row%fields)).AddInt(uint32(row), int64(row))
		b.EndRow(0)
	}
	data, err := b.Encode(Fast)
	if err != nil {
		t.Fatal(err)
	}
	opened, _ := Open(data)
	for i := range opened.NumColumns() {
		if _, err := opened.Column(i); err != nil {
			t.Fatal(err)
		}
	}
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > rows*fields/16 {
		t.Fatalf("%d bytes for %d values", used, rows)
	}
}

func FuzzRead(f *testing.F) {
	for seed := range uint64(24) {
		varyLayout(f, seed/3)
		r := rand.New(rand.NewPCG(seed, 6))
		f.Add(mustBuild(f, randomRows(r, seed, []int{5, 130, 600}[seed%3]), Small).Data())
	}
	f.Fuzz(func(t *testing.T, data []byte) { readHostile(t, slices.Clone(data)) })
}

func testPacking[T word](t *testing.T) {
	r := rand.New(rand.NewPCG(9, 9))
	for width := uint(1); width <= 64 && 1<<width-1 <= uint64(^T(0)); width++ {
		if width > maxPackedWidth && width != 64 {
			continue
		}
		for n := 1; n < 150; n++ {
			vals, want, got := make([]int64, n), make([]T, n), make([]T, n)
			for i := range vals {
				want[i] = T(r.Uint64() >> (64 - width))
				vals[i] = int64(want[i]) - 5
			}
			packed := make([]byte, (n*int(width)+7)/8+8)
			pack(packed, vals, -5, width)
			unpack(got, packed[:len(packed)-8:len(packed)-8], width)
			if !slices.Equal(got, want) {
				t.Fatalf("%d bits: got %v, want %v", width, got, want)
			}
			if top := greatest(want); top != slices.Max(want) {
				t.Fatalf("the greatest of %v is not %d", want, top)
			}
		}
	}
}

func TestPacking(t *testing.T) {
	testPacking[uint32](t)
	testPacking[uint64](t)
}

func TestFiltersMissNothingAndRuleOutNearlyAllElse(t *testing.T) {
	const n = minFilterEntries + 900
	for _, format := range []string{"%016x", "id %d", "req-%024x", "0193e1a0-0000-7000-8000-%012x"} {
		rows := make([]Row, 2*n)
		for i := range rows {
			rows[i].Fields = map[string]any{"id": fmt.Sprintf(format, i%n), "next": int64(i)}
		}
		built := mustBuild(t, rows, Small)
		for _, b := range []*Block{built, mustMerge(t, []MergeInput{{Block: built}}, nil, MaxRows, Small)[0]} {
			wantRows(t, []*Block{b}, rows)
			falseHits := 0
			for i := range 2 * n {
				p, ok := b.Probe(1, fmt.Sprintf(format, i))
				absent, err := p.Absent(b.Data()[p.Offset:][:p.Length])
				if !ok || err != nil || absent && i < n {
					t.Fatalf("%s, %d: filter %v, absent %v, %v", format, i, ok, absent, err)
				}
				if !absent && i >= n {
					falseHits++
				}
				if _, err := p.Absent(b.Data()[p.Offset-p.Length:][:p.Length]); !errors.Is(err, ErrDamaged) {
					t.Fatalf("took another page: %v", err)
				}
			}
			t.Logf("%s: %d false hits of %d", format, falseHits, n)
			if falseHits > n/50 {
				t.Fail()
			}
		}
	}
}
