package stripe

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/test/fixture"
)

func random(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{45}).Read(b)
	return b
}

func TestAnyDataFragmentsGiveTheOthers(t *testing.T) {
	for _, s := range Schemes {
		fragments, err := s.Encode(random(1001))
		if err != nil {
			t.Fatal(err)
		}
		for kept := range uint(1) << s.Width() {
			for index := range s.Data {
				if bits.OnesCount(kept) != s.Data || kept>>index&1 == 1 {
					continue
				}
				ranges := make([][]byte, s.Width())
				for i := range ranges {
					if kept>>i&1 == 1 {
						ranges[i] = fragments[i][3:100]
					}
				}
				if got, err := s.Rebuild(ranges, index); err != nil || !bytes.Equal(got, fragments[index][3:100]) {
					t.Fatalf("%v: fragment %d from %b: %v", s, index, kept, err)
				}
			}
		}
	}
}

func TestRangesHoldTheObjectsBytes(t *testing.T) {
	for _, s := range Schemes {
		for size := int64(1); size < 40; size++ {
			object := random(int(size))
			fragments, _ := s.Encode(object)
			for end := range size + 1 {
				for offset := range end + 1 {
					var got []byte
					for _, r := range (Layout{Scheme: s, Size: uint32(size)}).Ranges(offset, end) {
						got = append(got, fragments[r.Index][r.Offset:][:r.Length]...)
					}
					if !bytes.HasPrefix(got, object[offset:end]) || end < size && int64(len(got)) != end-offset {
						t.Fatalf("%v: [%d, %d) of %d bytes gave %x", s, offset, end, size, got)
					}
				}
			}
		}
	}
}

// Another version of the library must go on making the same parity.
func TestStoredFragments(t *testing.T) {
	object := []byte("what is stored must stay readable")
	for file, schemes := range map[string][]Scheme{"fragments.txt": {{6, 3}, {4, 2}}, "fragments-v3.txt": {{5, 4}, {3, 3}}} {
		var lines []string
		for _, s := range schemes {
			fragments, _ := s.Encode(object)
			for i, data := range fragments {
				f := Fragment{"s/00001/name", Layout{s, uint32(len(object)), 0xfeedf00d}, i}
				if parsed, ok := Parse(f.Name()); !ok || parsed != f {
					t.Errorf("%s is read as %v", f.Name(), parsed)
				}
				lines = append(lines, fmt.Sprintf("%s %x", f.Name(), data))
			}
		}
		fixture.Lines(t, file, lines)
	}
	for _, name := range []string{"a", "a#6300000021feedf00d9", "a#5300000021feedf00d0", "a#6300000000feedf00d0", "a#63000000x1feedf00d0"} {
		if _, ok := Parse(name); ok {
			t.Errorf("%s passes for a fragment", name)
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	object := random(4 << 20)
	b.SetBytes(int64(len(object)))
	for b.Loop() {
		_, _ = Schemes[0].Encode(object)
	}
}
