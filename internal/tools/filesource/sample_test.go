package filesource

import (
	"fmt"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/test/fixture"
)

// samplerOf reads a file that has the numbered events of some ranges.
func samplerOf(seed int, ranges ...[2]int) *sampler {
	s, index := &sampler{kept: map[uint64]occurrences{}}, uint64(0)
	for _, r := range ranges {
		for n := r[0]; n < r[1]; n++ {
			s.add(xxh3.Hash(fmt.Append(nil, seed, n)), index, false)
			index++
		}
	}
	return s
}

func sampleOf(t *testing.T, s *sampler) *sample {
	made, err := s.sample(sourceName(sum{1, 2}, 3))
	if err != nil {
		t.Fatal(err)
	}
	read, ok := parseSample(made.String())
	if !ok || read != *made || read.source() != sourceName(sum{1, 2}, 3) {
		t.Fatalf("%v reads back as %v", made, read)
	}
	return made
}

func TestASampleTellsEditedCopiesFromNewFiles(t *testing.T) {
	for name, tc := range map[string]struct {
		file   [][2]int
		isCopy bool
	}{
		"a quarter replaced":  {[][2]int{{250, 1250}}, true},
		"cut to two fifths":   {[][2]int{{300, 700}}, true},
		"grown a hundredfold": {[][2]int{{1, 100_000}}, true},
		"the same banner":     {[][2]int{{0, 30}, {2000, 2100}}, false},
		"a fifth in common":   {[][2]int{{800, 1800}}, false},
	} {
		for seed := range 30 {
			if _, most := samplerOf(seed, tc.file...).after(0).overlap(description{sample: sampleOf(t, samplerOf(seed, [2]int{0, 1000}))}, false); most != tc.isCopy {
				t.Errorf("%s, seed %d: taken for a copy: %v", name, seed, most)
			}
		}
	}
}

func TestASampleFindsMostEighthsOfAFile(t *testing.T) {
	found := 0
	for seed := range 100 {
		if _, most := samplerOf(seed, [2]int{1000, 1500}).after(0).overlap(description{sample: sampleOf(t, samplerOf(seed, [2]int{0, 4000}))}, false); most {
			found++
		}
	}
	if found < 75 {
		t.Errorf("it finds %d of 100", found)
	}
}

// A build that sampled otherwise would save an edited copy again.
func TestStoredSamples(t *testing.T) {
	fixture.Lines(t, "samples.txt", []string{
		sampleOf(t, samplerOf(0, [2]int{0, 3}, [2]int{0, 1})).String(), sampleOf(t, samplerOf(0, [2]int{0, 100})).String(),
	})
}
