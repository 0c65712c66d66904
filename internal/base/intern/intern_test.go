package intern

import (
	"math/rand/v2"
	"testing"
)

func TestAgreesWithAMap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var table Table
	for range 3 {
		table.Reset()
		want := map[string]uint32{}
		for range 50_000 {
			// What lies past the end varies, and zeros look like padding.
			buf := make([]byte, r.IntN(24))
			for i := range buf {
				buf[i] = "\x00\xff"[r.IntN(2)]
			}
			s := buf[:r.IntN(len(buf)+1)]
			if _, known := want[string(s)]; !known {
				want[string(s)] = uint32(len(want))
			}
			if id := table.Intern(s); id != want[string(s)] || string(table.At(id)) != string(s) {
				t.Fatalf("%q got number %d, want %d", s, id, want[string(s)])
			}
		}
	}
}
