package budget

import (
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/admit"
)

func TestClosingAPartReturnsOnlyItsOwnCharges(t *testing.T) {
	pool := NewPool(1000)
	whole := pool.Open(1, admit.New, 100)
	part := whole.Part()
	if err := errors.Join(whole.Grow(30), part.Grow(60)); err != nil {
		t.Fatal(err)
	}
	if err := part.Grow(20); !errors.Is(err, ErrTooLarge) {
		t.Errorf("past the whole's limit it gave %v", err)
	}
	part.Close()
	_ = part.Grow(-60) // A straggler.
	if err := whole.Grow(70); err != nil || pool.Used() != 100 || whole.Peak() != 110 {
		t.Errorf("got %v, with %d used and a peak of %d", err, pool.Used(), whole.Peak())
	}
}
