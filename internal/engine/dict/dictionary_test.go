package dict

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// someText is often nearly another: a prefix of it, or the bytes of another kind's key.
func someText(r *rand.Rand) string {
	if r.IntN(8) == 0 {
		return string(value.AppendBinary(nil, value.Int(r.Int64N(300))))
	}
	n := []int{r.IntN(4), 7 + r.IntN(7), 125 + r.IntN(5)}[r.IntN(3)]
	return strings.Repeat("\x00", r.IntN(n+1)) + strings.Repeat(string(rune('a'+r.IntN(3))), n/2) + strings.Repeat("\x00", r.IntN(2))
}

func stringsOf(t *testing.T, texts []string) *block.Strings {
	rows := make([]block.Row, len(texts))
	for i, text := range texts {
		rows[i].Fields = map[string]any{"s": text}
	}
	data, _ := block.Build(rows, block.Fast)
	opened, _ := block.Open(data)
	c, err := opened.Column(1)
	if err != nil {
		t.Fatal(err)
	}
	return &c.Dict
}

func TestAValueHasOneNumberHoweverItIsLookedUp(t *testing.T) {
	r, d := rand.New(rand.NewPCG(1, 2)), NewDictionary(1<<30)
	known := map[string]uint32{}
	check := func(key []byte, ref uint32) {
		keys := d.Keys()
		if was, seen := known[string(key)]; seen && was != ref || ref < SharedRef || string(keys.Key(ref-SharedRef)) != string(key) {
			t.Fatalf("%q got %x, and before %x", key, ref, was)
		}
		known[string(key)] = ref
	}
	var refs, entries [vector.BatchKeys]uint32
	for range 200 {
		var keys [][]byte
		var texts []string
		for range 1 + r.IntN(vector.BatchKeys) {
			v := []value.Value{value.String(someText(r)), value.Int(r.Int64N(300) << r.IntN(55)), value.Null}[r.IntN(3)]
			keys, texts = append(keys, value.AppendBinary(nil, v)), append(texts, someText(r))
		}
		d.Refer(keys, refs[:])
		for i, key := range keys {
			check(key, refs[i])
		}
		list := stringsOf(t, texts)
		for i := range list.Len() {
			entries[i] = uint32(i)
		}
		d.ReferStrings(new(vector.KeyBatch), list, entries[:list.Len()], refs[:])
		for i, ref := range refs[:list.Len()] {
			text := list.At(i)
			if len(text) >= 128 && ref == 0 {
				continue
			}
			check(value.AppendBinary(nil, value.String(text)), ref)
			if number, _ := d.FindString(text); number != ref-SharedRef || d.StringAt(int(number)) != text {
				t.Fatalf("%q has %x, but is found as %d", text, ref, number)
			}
		}
	}
	if d.Len() != len(known) {
		t.Errorf("%d values have %d numbers", len(known), d.Len())
	}
}
