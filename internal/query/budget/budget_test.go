package budget

import "testing"

func TestLargeQueriesFailOnlyEachOther(t *testing.T) {
	p := NewPool(12800)
	grow := func(a *Account, n int64, want error) {
		t.Helper()
		if err := a.Grow(n); err != want {
			t.Fatalf("growing by %d: %v, want %v", n, err, want)
		}
	}
	limited, large, second, small := p.Open(50), p.Open(0), p.Open(0), p.Open(0)
	grow(limited, 51, ErrTooLarge)
	limited.Close()
	grow(large, 9600, nil)
	grow(second, 101, ErrBusy)
	grow(small, 100, nil)
	grow(large, 1, ErrTooLarge)
	for _, a := range []*Account{large, second, small} {
		a.Close()
	}
	grow(large, 5, nil)
	if p.Used() != 0 {
		t.Errorf("%d bytes leaked", p.Used())
	}
}
