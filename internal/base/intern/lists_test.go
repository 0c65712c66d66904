package intern

import (
	"bytes"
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
