package filesource

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func comparisonOf(kinds []int) *comparison {
	c := compare(nil, "")
	for _, kind := range kinds {
		c.add(eventfile.Event{Raw: fmt.Append(nil, "line ", kind)})
	}
	return c
}

func descriptionOf(t *testing.T, kinds []int) description {
	c := comparisonOf(kinds)
	s := sampleOf(t, &c.sampler)
	stored := c.chain.opening(s).String()
	o, ok := parseOpening(stored)
	if !ok || len(stored) > 256 || o.source() != s.source() {
		t.Fatalf("%s reads back as %v", stored, o)
	}
	return description{sample: s, opening: o}
}

// takenForCopy reports whether a log is refused at the path of a saved one.
func takenForCopy(saved description, kinds []int) bool {
	c := comparisonOf(kinds)
	u := c.sampler.after(0)
	u.replaced, u.chain = saved.sample.source(), &c.chain
	_, most := u.overlap(saved, false)
	return most
}

// FS1
func TestAFilteredLogIsToldFromARotatedOne(t *testing.T) {
	for name, next := range map[string]func(r *rand.Rand, last int) int{
		"3 kinds":  func(r *rand.Rand, _ int) int { return r.IntN(3) },
		"6 kinds":  func(r *rand.Rand, _ int) int { return r.IntN(6) },
		"20 kinds": func(r *rand.Rand, _ int) int { return r.IntN(20) },
		"uneven":   func(r *rand.Rand, _ int) int { return r.IntN(1 + r.IntN(8)) },
		"steps":    func(r *rand.Rand, last int) int { return (last + 1 + r.IntN(3)) % 8 },
	} {
		const logs = 100
		var missed, refused int
		for seed := range uint64(logs) {
			r := rand.New(rand.NewPCG(seed, 0))
			write := func(events int) []int {
				log := []int{next(r, 0)}
				for len(log) < events {
					log = append(log, next(r, log[len(log)-1]))
				}
				return log
			}
			log := write(3000)
			saved := descriptionOf(t, log)
			for _, drop := range []func(int) bool{
				func(kind int) bool { return kind == 1 },
				func(kind int) bool { return kind != 1 },
				func(int) bool { return r.IntN(10) == 0 },
				func(int) bool { return r.IntN(3) == 0 },
			} {
				if !takenForCopy(saved, slices.DeleteFunc(slices.Clone(log), drop)) {
					missed++
				}
			}
			for _, events := range []int{30, 200, 1500, 2700} {
				if takenForCopy(saved, write(events)) {
					refused++
				}
			}
		}
		if missed > 0 || refused > 1 {
			t.Errorf("%s: of %d each, %d filtered logs passed and %d new ones were refused", name, 4*logs, missed, refused)
		}
	}
}

func TestALogWithAFixedCycleIsNoFilteredCopy(t *testing.T) {
	cycle := append(make([]int, 10), 1, 2)
	if takenForCopy(descriptionOf(t, slices.Repeat(cycle, 300)), slices.Repeat(cycle, 100)[4:]) {
		t.Error("it was refused")
	}
}

// A build that hashed otherwise would save a filtered copy again.
func TestStoredOpenings(t *testing.T) {
	d := descriptionOf(t, slices.Repeat([]int{1, 2, 2, 3}, 50))
	fixture.Lines(t, "openings.txt", []string{d.opening.String()})
}
