package intern

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestListsAreInternedAndPickedAsTheirStringsAre(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var together, apart Table
	for round := range 60 {
		var list, picked List
		var want []uint32
		for range r.IntN(1000) {
			s := fmt.Appendf(nil, "%0*d", r.IntN(14+round%4), r.IntN(2000))[r.IntN(2):]
			list.Add(s)
			want = append(want, apart.Intern(s))
		}
		got := make([]uint32, list.Len())
		together.InternList(got, list)
		picked.Pick(&together.List, got)
		if !slices.Equal(got, want) || !bytes.Equal(picked.Data, list.Data) || !slices.Equal(picked.Ends, list.Ends) {
			t.Fatalf("round %d", round)
		}
	}
}

func TestShortsAreInternedAsTheirStringsAre(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	var together, apart Table
	for round := range 300 {
		if round%50 == 0 {
			together.Reset()
			apart.Reset()
		}
		long := bytes.Repeat([]byte{byte(round)}, MaxShort+1)
		got, want, shorts := []uint32{together.Intern(long)}, []uint32{apart.Intern(long)}, []Short(nil)
		for range r.IntN(300) {
			a, b, n := r.Uint64N(1<<r.IntN(16)), r.Uint64N(3)<<48, r.IntN(MaxShort+1)
			shorts = append(shorts, ShortOf(a, b, n))
			want = append(want, apart.Intern(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, a), b)[:n]))
		}
		got = together.InternShorts(got, shorts)
		if !slices.Equal(got, want) || !bytes.Equal(together.Data, apart.Data) || !slices.Equal(together.Ends, apart.Ends) {
			t.Fatalf("round %d", round)
		}
	}
}

func TestSpansAreAddedAsTheirStrings(t *testing.T) {
	data := make([]byte, 80)
	for i := range data {
		data[i] = byte(i)
	}
	var got, want List
	for from := range data {
		var spans []int64
		for end := from; end <= len(data); end++ {
			spans = append(spans, int64(end)<<32|int64(from))
			want.Add(data[from:end])
		}
		got.AddSpans(data, spans)
	}
	if !slices.Equal(got.Data, want.Data) || !slices.Equal(got.Ends, want.Ends) {
		t.Error("the lists differ")
	}
}
