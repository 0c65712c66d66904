package memo

import "testing"

func TestWhatIsUsedStaysAndTheRestIsBounded(t *testing.T) {
	m := New[int, int](100)
	m.Put(-1, 0, 1)
	for i := range 1000 {
		m.Put(i, i, 1)
		if v, ok := m.Get(-1); !ok || v != i {
			t.Fatalf("step %d: got %d, %v", i, v, ok)
		}
		m.Put(-1, i+1, 1)
		if n := len(m.young) + len(m.old); n > 100 {
			t.Fatalf("%d entries", n)
		}
	}
	m.Put(-1, 0, 51)
	if len(m.young) == 0 {
		t.Error("an oversized entry pushed out the others")
	}
	if _, ok := m.Get(-1); ok {
		t.Error("the value that an oversized one replaced is still there")
	}
}
