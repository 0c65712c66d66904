package dict

import "testing"

func TestIDMapsStayBounded(t *testing.T) {
	const capacity = 10_000
	var ts idMaps
	for i := range 3 * staleAfter {
		ts.get(DictionaryID{byte(i), byte(i >> 8)}, 400, 400, capacity)
		if ts.bytes.Load() > capacity {
			t.Fatalf("%d bytes", ts.bytes.Load())
		}
	}
	if _, ok := ts.from[DictionaryID{}]; ok || len(ts.from) == 0 {
		t.Errorf("%d idMaps are kept, the first among them: %v", len(ts.from), ok)
	}
}
