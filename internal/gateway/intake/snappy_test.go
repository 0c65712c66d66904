package intake

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/snappy"

	"github.com/lanternwatch/shardlog/internal/ingest/memory"
)

// wantAsDecode compares with the decoder of a node that has room. If the two differed, so would a request's keys.
func wantAsDecode(t *testing.T, block []byte) (err error) {
	var got []byte
	r, err := newSnappyBlockReader(bufio.NewReader(bytes.NewReader(block)))
	if err == nil {
		got, err = io.ReadAll(r)
	}
	if size, _ := snappy.DecodedLen(block); err == errBeyondWindow || err != nil && size > 32*len(block) {
		return err
	}
	want, wantErr := snappy.Decode(nil, block)
	if err != nil && wantErr == nil || err == nil && wantErr == nil && !bytes.Equal(got, want) {
		t.Fatalf("a block of %d bytes gave %d (%v), and not %d", len(block), len(got), err, len(want))
	}
	return err
}

// TD1.
func TestABlockOfSnappyIsReadThroughAWindow(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for i := range 200 {
		var text []byte
		for size := rng.IntN(snappyWindowBytes >> (i % 12)); len(text) < size; {
			from := rng.IntN(len(text) + 1)
			text = append(text, text[from:min(len(text), from+rng.IntN(100))]...)
			for range rng.IntN(1 << rng.IntN(10)) {
				text = append(text, byte(rng.Uint32()))
			}
		}
		block := snappy.Encode(nil, text)
		if err := wantAsDecode(t, block); err != nil {
			t.Fatal(err)
		}
		if wantAsDecode(t, block[:rng.IntN(len(block))]) == nil || wantAsDecode(t, append(block, 0, 0)) == nil {
			t.Fatal("a block that was cut short or added to was read")
		}
		for range 5 {
			block[rng.IntN(len(block))] = byte(rng.Uint32())
			_ = wantAsDecode(t, block) // it may or may not be sound
		}
	}
}

// TD1. A long literal is followed by a copy of 64 bytes.
func TestTheEdgeOfSnappysWindow(t *testing.T) {
	literal := make([]byte, 3*snappyWindowBytes+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(literal) // it never fails
	for offset, want := range map[uint32]error{0: errBeyondWindow, 1: nil, snappyWindowBytes: nil, snappyWindowBytes + 1: errBeyondWindow} {
		block := append(binary.AppendUvarint(nil, uint64(len(literal)+64)), 63<<2)
		block = append(binary.LittleEndian.AppendUint32(block, uint32(len(literal)-1)), literal...)
		if err := wantAsDecode(t, binary.LittleEndian.AppendUint32(append(block, 63<<2|3), offset)); err != want {
			t.Errorf("offset %d: %v", offset, err)
		}
	}
}

// TD1. Copies cross pages and the window's end, and some repeat their own output.
func TestABlockOfSnappyThatRefersFarBackIsReadWhole(t *testing.T) {
	rng, text := rand.New(rand.NewPCG(2, 0)), []byte{0}
	for len(text) < 16*snappyWindowBytes {
		from := rng.IntN(len(text))
		text = append(text, text[from:min(len(text), from+rng.IntN(1<<rng.IntN(14)))]...)
		text = append(text, bytes.Repeat(binary.AppendUvarint(nil, rng.Uint64()), rng.IntN(20))...)
	}
	r, err := newSnappyBlockReader(bufio.NewReader(bytes.NewReader(snappy.Encode(nil, text))))
	if err != nil {
		t.Fatal(err)
	}
	r.history.memory = &Reservation{Reservation: memory.NewBudget(limitsFor(64<<20, nil)).Reserve(1)}
	if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, text) || r.history.opened == 0 {
		t.Errorf("got %d of %d bytes, and last opened page %d: %v", len(got), len(text), r.history.opened, err)
	}
}
