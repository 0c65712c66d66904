package wire

import (
	"errors"
	"math"
	"testing"
)

func TestRoundTripAndEveryTruncation(t *testing.T) {
	b := AppendUvarint(nil, uint64(math.MaxUint64))
	b = AppendVarint(b, int64(math.MinInt64))
	b = AppendString(AppendBool(AppendUint64(AppendUint32(b, 7), 8), true), "hello")
	read := func(b []byte) (bool, error) {
		r := NewReader(b)
		same := r.Uvarint() == math.MaxUint64 && r.Varint() == math.MinInt64 &&
			r.Uint32() == 7 && r.Uint64() == 8 && r.Bool() && r.Text() == "hello"
		return same, r.Done()
	}
	if same, err := read(b); !same || err != nil {
		t.Fatalf("same=%v err=%v", same, err)
	}
	for n := range b {
		if _, err := read(b[:n]); !errors.Is(err, ErrMalformed) {
			t.Errorf("cut at %d: %v", n, err)
		}
	}
	if _, err := read(append(b, 0)); err == nil {
		t.Error("a trailing byte was accepted")
	}
}

func TestCountRefusesWhatCannotFit(t *testing.T) {
	r := NewReader(AppendUvarint(nil, 1<<40))
	if n := r.Count(1); n != 0 || r.Err() == nil {
		t.Fatalf("n=%d err=%v", n, r.Err())
	}
}
