package checksum

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func randomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	return data
}

// part is what a reader of [offset, end) is sent.
func part(whole Span, offset, end int64) Span {
	from, to := Widen(int64(len(whole.Data)), offset, end)
	return Span{Start: from, Table: whole.Table[TableBytes(from):TableBytes(to)], Data: whole.Data[from:to]}
}

func TestAnyRangeCanBeVerified(t *testing.T) {
	const size = 3*ChunkBytes + 100
	whole := Seal("a", randomBytes(size))
	edges := []int64{0, 1, ChunkBytes - 1, ChunkBytes, ChunkBytes + 1, 3 * ChunkBytes, size - 1, size}
	for i, offset := range edges {
		for _, end := range edges[i+1:] {
			span := part(whole, offset, end)
			if !span.Intact("a") || !bytes.Equal(span.Trim(offset, end), whole.Data[offset:end]) {
				t.Errorf("[%d, %d) does not come back intact", offset, end)
			}
		}
	}
}

func TestDamagedOrMisplacedBytesDoNotPass(t *testing.T) {
	seal := func() Span { return Seal("a", randomBytes(2*ChunkBytes)) }
	if seal().Intact("b") {
		t.Error("another object's bytes pass")
	}
	for what, damage := range map[string]func(*Span){
		"a flipped bit in the data":  func(s *Span) { s.Data[len(s.Data)-1] ^= 1 },
		"a flipped bit in the table": func(s *Span) { s.Table[0] ^= 1 },
		"data that is cut short":     func(s *Span) { s.Data = s.Data[:ChunkBytes] },
		"bytes from another offset":  func(s *Span) { s.Start += ChunkBytes },
	} {
		span := seal()
		damage(&span)
		if span.Intact("a") {
			t.Errorf("%s passes", what)
		}
	}
}
