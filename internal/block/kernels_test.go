package block

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/words"
)

// bothWays runs a function with the processor's vectors, if it has any, and without.
func bothWays(run func()) {
	had := hasVectors
	defer func() { hasVectors = had }()
	run()
	hasVectors = false
	run()
}

func TestVectorsWriteWhatPlainLoopsDo(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 21))
	for width := 1; width <= 32; width++ {
		for _, n := range []int{7, 8, 17, 64, 255, 300, 1031} {
			for shape := range 3 {
				base, vals := uint32(r.Uint64N(1<<32-lowBits(width))), make([]uint32, n)
				for i := range vals {
					vals[i] = base + uint32(r.Uint64()&lowBits(width)>>(min(shape, 1)*min(r.IntN(9), 1)*width/2))
				}
				if shape == 2 {
					slices.Sort(vals[:n-r.IntN(2)*r.IntN(n)])
				}
				var written [][]byte
				bothWays(func() {
					e := newEncoder(Small)
					putUints(e, vals, base, lowBits(width))
					written = append(written, e.body)
				})
				d, got := decoder{cursor: cursor{data: written[0]}}, make([]uint32, n)
				fillWords(&d, got, &d.highs, lowBits(width))
				addTo(got, base)
				if !bytes.Equal(written[0], written[1]) || !slices.Equal(got, vals) {
					t.Fatalf("%d integers of %d bits, shape %d", n, width, shape)
				}
			}
		}
	}
}

func TestOnlyLowerCaseHexDigitsArePacked(t *testing.T) {
	for c := range 256 {
		for at := range 72 {
			digits := []byte(strings.Repeat("0123456789abcdef9", 5)[:72])
			digits[at] = byte(c)
			packed := make([]byte, len(digits)/2)
			ok := packDigits(packed, digits)
			if ok != (strings.IndexByte("0123456789abcdef", byte(c)) >= 0) || ok && fmt.Sprintf("%x", packed) != string(digits) {
				t.Fatalf("%q gave %x, %v", digits, packed, ok)
			}
		}
	}
}

func TestPickNeverReadsOutsideItsTable(t *testing.T) {
	for _, size := range []uint32{1, 7, 8, 9, 100} {
		for _, outside := range []uint32{size, math.MaxUint32} {
			func() {
				defer func() {
					if recover() == nil {
						t.Errorf("entry %d of %d was picked", outside, size)
					}
				}()
				at := make([]uint32, 32)
				at[13] = outside
				pick(at, make([]uint32, size), at)
			}()
		}
	}
}

func TestSortIsStableHoweverTimesAreSpread(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 21))
	for i, time := range []func(i int) uint64{
		func(int) uint64 { return r.Uint64() },
		func(int) uint64 { return r.Uint64N(2) * math.MaxUint64 },
		func(int) uint64 { return r.Uint64() >> r.IntN(64) },
		func(int) uint64 { return 1<<40 + r.Uint64N(900) - r.Uint64N(50)/49*r.Uint64N(1<<40) },
		func(int) uint64 { return r.Uint64N(3)<<50 + r.Uint64N(1e6) },
		func(i int) uint64 { return math.MaxUint64 - uint64(i/3) },
		func(i int) uint64 { return 5 + uint64(min(i%1000, 1)) },
	} {
		for _, n := range []int{0, 1, maxInserted + 1, 30_000} {
			var from, to timed
			for row := range n {
				from.times, from.origins = append(from.times, time(row)), append(from.origins, uint32(row))
			}
			times, want := slices.Clone(from.times), slices.Clone(from.origins)
			slices.SortStableFunc(want, func(a, b uint32) int { return cmp.Compare(times[a], times[b]) })
			slices.Sort(times)
			to.resize(n)
			new(sorter).sort(to, from)
			if !slices.Equal(to.origins, want) || !slices.Equal(to.times, times) {
				t.Errorf("spread %d, %d rows", i, n)
			}
		}
	}
}

func TestMergeTellsApartFieldsThatAreOnlyEquallyCommon(t *testing.T) {
	for seed := range uint64(24) {
		varyLayout(t, seed)
		r := rand.New(rand.NewPCG(seed, 22))
		var inputs []MergeInput
		var want []Row
		for range 3 {
			rows, every := make([]Row, 1800), []int{2, 30}[seed/2%2]
			for i := range rows {
				rows[i] = Row{r.Int64N(1000), map[string]any{"all": int64(i), "true": true}}
				for m, name := range [][]string{{"a", "c", "e"}, {"b", "d"}, nil}[min(i%every, 2)] {
					rows[i].Fields[name] = makers[(int(seed)+7*m)%len(makers)](r, i)
				}
				if i%every == 0 { // in the same rows, but written as two columns
					rows[i].Fields["split"] = []any{int64(1<<60 + i), 1 / float64(i+3)}[i/every%2]
				}
			}
			inputs, want = append(inputs, MergeInput{mustBuild(t, rows, Fast), []uint64{1}}), append(want, rows[1:]...)
		}
		slices.SortStableFunc(want, func(a, b Row) int { return cmp.Compare(a.Time, b.Time) })
		wantRows(t, mustMerge(t, inputs, []int64{100}, MaxRows, Effort(seed%2)), want)
	}
}

func TestTokenSetHasExactlyTheTokens(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 21))
	texts := []string{"", strings.Repeat("Ab", 3*tokenTextBytes) + " end"}
	for c := range 256 {
		texts = append(texts, "x"+string([]byte{byte(c)})+"Y")
	}
	for n := range 80 {
		texts = append(texts, strings.Repeat("a", n), strings.Repeat("-", tokenTextBytes-n)+fmt.Sprintf("%d%070d z", n, 7))
	}
	for range 3000 {
		text := make([]byte, r.IntN(200))
		for i := range text {
			text[i] = "aAzZ09bbbbbbbb @`{[/:\x80\x10"[r.IntN(14+len(text)%10)]
		}
		texts = append(texts, string(text))
	}
	bothWays(func() {
		set, got, want := newTokenSet(), map[uint64]bool{}, map[uint64]bool{}
		defer set.release()
		for _, text := range texts {
			set.add([]byte(text))
			words.Tokens([]byte(text), new([words.MaxTokenBytes]byte), func(token []byte) { want[xxh3.Hash(token)>>zoneBits] = true })
		}
		set.flush()
		for _, hash := range set.hashes {
			got[hash>>zoneBits] = true
		}
		if !maps.Equal(got, want) {
			t.Errorf("%d tokens, want %d", len(got), len(want))
		}
	})
}

func TestWordFilterIsSizedByDistinctWords(t *testing.T) {
	const distinct = 40_000
	rows := make([]Row, 20_000)
	for i := range rows {
		var text []byte
		for j := range 10 {
			text = fmt.Appendf(text, "w%d ", (10*i+j)%distinct)
		}
		rows[i] = Row{int64(i), map[string]any{"body": string(text) + strings.Repeat(".", i/1000)}}
	}
	if got, want := len(mustBuild(t, rows, Small).wordStarts)-1, distinct/pageSlots; got < want*9/10 || got > want*11/10 {
		t.Errorf("%d pages, want about %d", got, want)
	}
}
