package block

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/words"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// withKeys numbers the rows, and gives most of them two keys and a field that goes with the first.
func withKeys(r *rand.Rand, rows []Row, first int) []Row {
	for i, row := range rows {
		row.Fields["serial"] = int64(first + i)
		if service := min(r.IntN(9), r.IntN(9)); r.IntN(30) > 0 {
			row.Fields["service"], row.Fields["kind"] = fmt.Sprint("s", service), fmt.Sprintf("%08x", r.IntN(3))
			row.Fields[fmt.Sprint("own", service)] = int64(r.IntN(100))
		} else if r.IntN(2) == 0 {
			row.Fields["service"] = int64(service)
		}
	}
	return rows
}

func mustLayOut(t testing.TB, inputs []MergeInput, layout Layout, maxRows int, effort Effort) []*Block {
	t.Helper()
	m, err := NewMerge(inputs)
	if err != nil {
		t.Fatal(err)
	}
	defer m.Release()
	m.Layout = layout
	blocks, err := m.Write(nil, maxRows, effort)
	if err != nil {
		t.Fatal(err)
	}
	return blocks
}

// checkLayout holds all that b's header says of where rows are to the rows themselves, which it returns.
func checkLayout(t *testing.T, b *Block) []Row {
	t.Helper()
	checkPromises(t, b)
	rows, err := b.ReadRows()
	if err != nil {
		t.Fatal(err)
	}
	for n, row := range rows {
		here := Span{n, n + 1}
		if within := b.Between(row.Time, row.Time); !within.Covers(here) || within != b.aligned(within) {
			t.Fatalf("the time of row %d is said to be in %v", n, within)
		}
		if b.Clustered() {
			if least, greatest := b.TimesOf(here); row.Time < least || row.Time > greatest {
				t.Fatalf("the time of row %d is not within its stripe's", n)
			}
			// A row's own time ends a range, and so does the moment before it.
			other := rows[n*7919%len(rows)].Time - int64(n%2)
			if within, exactly := b.StripesBetween(b.MinTime, other); row.Time > other && exactly && within.Covers(here) {
				t.Fatalf("row %d is later than %d, but among %v", n, other, within)
			}
		}
		for name, v := range row.Fields {
			mayHave := true
			switch v := v.(type) {
			case int64:
				mayHave = b.Bucket.MayHaveWhole(name, v)
			case string:
				_, end := b.Find(name)
				spans, known := b.RowsWith(end-1, v)
				mayHave = b.Bucket.MayHaveText(name, v) && (!known || Intersect(spans, []Span{here}) != nil)
			}
			if !mayHave {
				t.Fatalf("%q is %#v in row %d, which the header denies", name, v, n)
			}
		}
	}
	return rows
}

func sameRows(t *testing.T, got, want []Row) {
	t.Helper()
	bySerial := func(a, b Row) int { return int(a.Fields["serial"].(int64) - b.Fields["serial"].(int64)) }
	slices.SortFunc(got, bySerial)
	if !reflect.DeepEqual(got, slices.SortedFunc(slices.Values(want), bySerial)) {
		t.Fatalf("%d rows, which are not the %d that are wanted", len(got), len(want))
	}
}

// dropSome returns the rows that are left, as they are read back.
func dropSome(t *testing.T, r *rand.Rand, b *Block, share float64) (in MergeInput, left []Row) {
	in = MergeInput{b, make([]uint64, (b.Rows+63)/64)}
	for i, row := range checkLayout(t, b) {
		if r.Float64() < share {
			in.Drop[i/64] |= 1 << (i % 64)
		} else {
			left = append(left, row)
		}
	}
	return in, left
}

// mergeInSomeLayout reports whether any output is clustered, with runs.
func mergeInSomeLayout(t *testing.T, seed uint64) (clustered bool) {
	varyLayout(t, seed)
	r := rand.New(rand.NewPCG(seed, 21))
	var inputs []MergeInput
	var want, got []Row
	for i := range 1 + r.IntN(3) {
		in, left := dropSome(t, r, mustBuild(t, withKeys(r, randomRows(r, seed, randomSize(r)), i<<20), Effort(r.IntN(2))), []float64{0, 0.3}[r.IntN(2)])
		inputs, want = append(inputs, in), append(want, left...)
	}
	fields := []string{"a", "a.b", "z", "é", "kind", "service", "none"}
	layout := Layout{Keys: []string{"service", fields[r.IntN(len(fields))]}, MinRows: []int{1, 100, 400}[r.IntN(3)]}
	if r.IntN(2) == 0 {
		layout.Buckets = Buckets{fields[r.IntN(len(fields))], uint8(r.IntN(4))}
	}
	for _, b := range mustLayOut(t, inputs, layout, []int{700, MaxRows}[r.IntN(2)], Effort(seed%2)) {
		clustered = clustered || len(b.runs) > 0
		got = append(got, checkLayout(t, b)...)
		// Both ways of erasing keep the bucket.
		in, left := dropSome(t, r, b, 0.02)
		again := mustLayOut(t, []MergeInput{in}, Layout{}, MaxRows, Fast)
		if erased, ok, err := Erase(in, Small); err != nil {
			t.Fatal(err)
		} else if ok {
			again = append(again, erased)
		}
		for _, rewritten := range again {
			sameRows(t, checkLayout(t, rewritten), left)
			if rewritten.Bucket != b.Bucket || b.Bucket.Buckets != layout.Buckets {
				t.Fatalf("a block of %v is of %v, and then of %v", layout.Buckets, b.Bucket, rewritten.Bucket)
			}
		}
	}
	sameRows(t, got, want)
	return clustered
}

func TestLayoutsKeepEveryRowWhereTheHeaderSays(t *testing.T) {
	clustered := 0
	for seed := range uint64(80) {
		if mergeInSomeLayout(t, seed) {
			clustered++
		}
	}
	if clustered < 20 {
		t.Errorf("only %d merges were clustered", clustered)
	}
}

func FuzzLayouts(f *testing.F) {
	f.Add(uint64(1000))
	f.Fuzz(func(t *testing.T, seed uint64) { mergeInSomeLayout(t, seed) })
}

func TestRowsOfSeveralBucketsAreOfNone(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 22))
	b := mustBuild(t, withKeys(r, randomRows(r, 1, 500), 0), Fast)
	parts := mustLayOut(t, []MergeInput{{Block: b}}, Layout{Buckets: Buckets{"serial", 1}}, MaxRows, Fast)
	for _, other := range []*Block{parts[1], b} {
		if merged := mustMerge(t, []MergeInput{{Block: parts[0]}, {Block: other}}, nil, MaxRows, Fast)[0]; merged.Bucket != (Bucket{}) {
			t.Errorf("the merged block is of %v", merged.Bucket)
		}
	}
}

// Stored blocks rely on these numbers. Never change them.
func TestBucketsArePinned(t *testing.T) {
	by := Buckets{"f", MaxBucketBits}
	var got []uint32
	for _, text := range []string{"", "7", "user-231448", "é", strings.Repeat("long ", 100)} {
		got = append(got, by.ofText([]byte(text)))
	}
	for _, n := range []int64{0, 7, -7, math.MinInt64, 1<<53 + 1} {
		got = append(got, by.ofWhole(n))
	}
	if want := []uint32{181, 28, 922, 991, 575, 634, 657, 89, 936, 950}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestClusteringFindsTheKeysAndShrinksWhatGoesWithThem(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 22))
	rows := make([]Row, 20_000)
	for i := range rows {
		rows[i] = Row{int64(i / 8), map[string]any{"noise": fmt.Sprint("n", r.IntN(4)), "id": fmt.Sprint(r.Uint32() % 5000)}}
	}
	for _, row := range withKeys(r, rows, 0) {
		delete(row.Fields, "serial")
	}
	inputs := []MergeInput{{Block: mustBuild(t, rows, Fast)}}
	for _, c := range []struct{ filtered, want string }{{"", "service"}, {"id none noise service", "noise service"}} {
		keys, err := ChooseKeys(inputs, 8192, strings.Fields(c.filtered))
		if err != nil || !strings.HasPrefix(strings.Join(keys, " "), c.want) {
			t.Errorf("with %q filtered on, got %q, %v", c.filtered, keys, err)
		}
	}
	plain := mustMerge(t, inputs, nil, MaxRows, Small)[0]
	b := mustLayOut(t, inputs, Layout{Keys: []string{"service"}, MinRows: 700}, MaxRows, Small)[0]
	if b.Bytes > plain.Bytes*9/10 {
		t.Errorf("%d bytes, and %d in time order", b.Bytes, plain.Bytes)
	}
	_, end := b.Find("service")
	if spans, _ := b.RowsWith(end-1, "s7"); len(spans) != len(b.stripes) || spans[0].Len() > b.Rows/20 {
		t.Errorf("a small service is in %v", spans)
	}
	if within := b.Between(100, 200); within.Len() > b.Rows/2 {
		t.Errorf("a short time is in %v", within)
	}
}

// rowsWithProse has words that are in one message, in a few, and in many, and a field that only some rows have.
func rowsWithProse() []Row {
	r := rand.New(rand.NewPCG(3, 22))
	rows := make([]Row, minIndexedRows+500)
	for i := range rows {
		rows[i] = Row{1.8e18 + int64(i)*1e6, map[string]any{"body": fmt.Sprintf("Order o%dx of customer c%dx is now w%dx", i, r.IntN(1500), r.IntN(9))}}
		rows[i].Fields["trace"] = int64(i / 60 * 7919 % 100_000)
		if r.IntN(3) == 0 {
			rows[i].Fields["cause"] = fmt.Sprintf("c%dx timed out at step t%dx", r.IntN(1500), i)
		}
	}
	return withKeys(r, rows, 0)
}

// checkWordIndex looks up the words of many strings, and returns the mean share of the rows that a search for an order reads.
func checkWordIndex(t *testing.T, b *Block) (share float64) {
	const step = 7
	rows := checkLayout(t, b)
	for n := 0; n < len(rows); n += step {
		row := rows[n]
		for name, v := range row.Fields {
			text, _ := v.(string)
			terms, _ := words.Parse(`"` + text + `" ` + text)
			for _, term := range terms {
				hits, err := b.FindTerm(term, b.get)
				_, end := b.Find(name)
				at := slices.Index(hits.Columns, end-1)
				if err != nil || at < 0 || Intersect(hits.Rows[at], []Span{{n, n + 1}}) == nil {
					t.Fatalf("%q is in %s of row %d, but its hits are %v, %v", term, name, n, hits, err)
				}
				for _, span := range b.Union(slices.Concat(hits.Rows...), 0) {
					if string(term) == fmt.Sprintf("o%dx", row.Fields["serial"]) {
						share += step * float64(span.Len()) / float64(b.Rows*b.Rows)
					}
				}
			}
		}
	}
	return share
}

func proseBlocks(t *testing.T, buckets Buckets) []*Block {
	usual := pageBytes
	defer func() { pageBytes = usual }()
	pageBytes = 100
	return mustLayOut(t, []MergeInput{{Block: mustBuild(t, rowsWithProse(), Fast)}}, Layout{[]string{"service"}, 300, buckets}, MaxRows, Small)
}

func TestTheWordIndexTellsThePages(t *testing.T) {
	b := proseBlocks(t, Buckets{})[0]
	if share := checkWordIndex(t, b); share == 0 || share > 0.1 {
		t.Errorf("a rare word is in %.2f of the rows", share)
	}
	// Damage tells nothing.
	hits, err := b.FindTerm("nowhere", func(_, length int64) ([]byte, error) { return make([]byte, length), nil })
	if err != nil || !slices.Equal(hits.Rows[0], []Span{b.All()}) {
		t.Errorf("got %v, %v", hits, err)
	}
}

func TestStoredBlocksOfVersion4(t *testing.T) {
	for name, buckets := range map[string]Buckets{"v4-clustered": {}, "v4-bucket-text": {"body", 3}, "v4-bucket-whole": {"serial", 3}} {
		b, err := Open(fixture.File(t, name+".block", func() []byte { return proseBlocks(t, buckets)[0].Data() }))
		if err != nil {
			t.Fatal(err)
		}
		if b.Bucket.Buckets != buckets || len(b.runs) == 0 || b.HasWords() != (buckets.Field == "") {
			t.Errorf("%s is of %v, with %d lists of runs", name, b.Bucket, len(b.runs))
		}
		checkWordIndex(t, b)
		fixture.Lines(t, name+".values", digestByField(checkLayout(t, b)))
	}
}

func TestForgedLayouts(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 22))
	for _, good := range []*Block{proseBlocks(t, Buckets{})[0], proseBlocks(t, Buckets{"serial", 2})[0]} {
		for range 400 {
			data := slices.Clone(good.Data())
			at := len(good.raw) - 1 - r.IntN(min(200, len(good.raw)))
			if info := good.Info(r.IntN(good.NumColumns())); r.IntN(2) == 0 && info.Length > 0 {
				at = int(info.Offset + r.Int64N(info.Length)>>r.IntN(8))
			}
			data[at] = byte(r.Uint32())
			readHostile(t, data)
		}
	}
}

func TestDelimitedStringsOfEveryLength(t *testing.T) {
	rows := make([]Row, minIndexedRows)
	for i := range rows {
		rows[i] = Row{int64(i), map[string]any{"text": fmt.Sprint(i, strings.Repeat("é", i%70)), "few": strings.Repeat("x", i%200)}}
	}
	for seed := range uint64(8) {
		varyLayout(t, seed)
		wantRows(t, []*Block{mustBuild(t, rows, Small)}, rows)
	}
}

func TestTooFewOrTooManyDelimitersAreRefused(t *testing.T) {
	for seed := range uint64(2) { // without vectors, and with
		varyLayout(t, seed)
		for count := 1; count < 6; count++ {
			text := strings.Repeat(" ", delimitedLead) + "one\xff\xff" + strings.Repeat("three", 20) + "\xff"
			scratch := append(make([]byte, 0, len(text)+spareText), text...)
			if ok := undelimit(scratch, make([]uint32, count+1)); ok != (count == 3) {
				t.Errorf("taking three strings for %d gave %t", count, ok)
			}
		}
	}
}
