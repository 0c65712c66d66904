package dict

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// columnStrings returns the distinct texts as a block's column has them, and all of their places.
func columnStrings(t testing.TB, texts []string) (list *block.Strings, entries []uint32) {
	var b block.Builder
	for _, text := range texts {
		f, _ := b.Field([]byte("s"))
		f.AddText(uint32(b.Rows()), []byte(text))
		b.EndRow(0)
	}
	data, err := b.Encode(block.Fast)
	if err != nil {
		t.Fatal(err)
	}
	made, _ := block.Open(data)
	c, err := made.Column(1)
	if err != nil {
		t.Fatal(err)
	}
	for i := range uint32(c.Dict.Len()) {
		entries = append(entries, i)
	}
	return &c.Dict, entries
}

func TestAStringHasOneNumberWhicheverWayItComes(t *testing.T) {
	for seed := range uint64(20) {
		r, d := rand.New(rand.NewPCG(seed, 1)), NewDictionary(1<<(14+seed%8))
		numbers, scratch := map[string]uint32{}, new(vector.KeyBatch)
		for range 40 {
			texts := make([]string, 1+r.IntN(vector.BatchKeys))
			for i := range texts {
				n := r.IntN(3000)
				texts[i] = fmt.Sprint(strings.Repeat("\x00", n%5*n%17), n/10)[n%2:]
			}
			list, entries := columnStrings(t, texts)
			refs, keys, wasOpen := make([]uint32, len(entries)), make([][]byte, len(entries)), !d.Closed()
			for i := range keys {
				keys[i] = value.AppendBinary(nil, value.String(list.At(i)))
			}
			if r.IntN(3) == 0 {
				d.Refer(keys, refs)
			} else {
				d.ReferStrings(scratch, list, entries, refs)
			}
			for i, ref := range refs {
				text := list.At(i)
				if had := numbers[text]; had != 0 && had != ref || ref == 0 && wasOpen && !d.Closed() {
					t.Fatalf("seed %d: %q has the ref %x, and had %x", seed, text, ref, had)
				}
				if ref == 0 {
					continue
				}
				numbers[text] = ref
				if number, found := d.FindString(text); !found || number != ref-SharedRef || d.StringAt(int(number)) != text {
					t.Fatalf("seed %d: %q has the ref %x, but is found at %d", seed, text, ref, number)
				}
			}
		}
		if d.Len() != len(numbers) {
			t.Fatalf("seed %d: %d numbers for %d strings", seed, d.Len(), len(numbers))
		}
	}
}

// BenchmarkNumberStrings numbers small blocks of ids for several tenants in turn, from empty dictionaries on. The ids are Zipf over a million.
func BenchmarkNumberStrings(b *testing.B) {
	const tenants, blocks, rows = 8, 1000, 2000
	r, lists, all := rand.New(rand.NewPCG(1, 2)), make([]*block.Strings, blocks), []uint32(nil)
	for i := range lists {
		texts := make([]string, rows)
		for j := range texts {
			octave := 1 << r.IntN(20)
			texts[j] = fmt.Sprint("user-", octave+r.IntN(octave))
		}
		var entries []uint32
		lists[i], entries = columnStrings(b, texts)
		if len(entries) > len(all) {
			all = entries
		}
	}
	var dictionaries [tenants]*Dictionary
	numbers := make([]uint32, rows)
	round := func(b *testing.B) {
		for _, list := range lists {
			for _, d := range dictionaries {
				if !d.NumberStrings(list, all[:list.Len()], numbers) {
					b.Fatal("the dictionary is full")
				}
			}
		}
	}
	for _, name := range []string{"growing", "grown"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for i := 0; i < tenants && (name == "growing" || dictionaries[i] == nil); i++ {
					dictionaries[i] = NewDictionary(maxDictionaryBytes)
				}
				round(b)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*tenants*blocks*rows), "ns/row")
		})
	}
}
