package filesource

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func linesOf(format string, n int) (lines []string) {
	for i := range n {
		lines = append(lines, fmt.Sprintf(format, i))
	}
	return lines
}

// programs each write an entry of a log.
var programs = map[string]func(r *rand.Rand) []string{
	"dated":       func(r *rand.Rand) []string { return []string{fmt.Sprint("09:00:00 request ", r.Uint32())} },
	"distinct":    func(r *rand.Rand) []string { return []string{fmt.Sprintf("request %d %d", r.IntN(1e6), r.IntN(1e6))} },
	"sixty kinds": func(r *rand.Rand) []string { return []string{fmt.Sprint("GET /", r.IntN(60))} },
	"two kinds":   func(r *rand.Rand) []string { return []string{fmt.Sprint("GET /", r.IntN(2))} },
	"mostly one":  func(r *rand.Rand) []string { return []string{fmt.Sprint("GET /", min(r.IntN(40), 3))} },
	"stack traces": func(r *rand.Rand) []string {
		return append([]string{fmt.Sprint("09:00:00 request ", r.Uint32())}, linesOf("at frame %d", 40*(r.IntN(8)/7))...)
	},
}

// logOf has so many lines between a banner and a farewell.
func logOf(program string, seed uint64, n int) (lines []string) {
	for r := rand.New(rand.NewPCG(seed, 1)); len(lines) < n; {
		lines = append(lines, programs[program](r)...)
	}
	return slices.Concat(linesOf("setting %d", 20), lines[:n], linesOf("closing %d", 3))
}

func pagesFor(lines []string) []string {
	o := newOutliner()
	for _, line := range lines {
		o.add(eventfile.Event{Raw: []byte(line)})
	}
	return pagesOf(sum{1, 2}, 3, o.outline())
}

func outlineOf(t *testing.T, lines []string) (outline []landmark) {
	for _, page := range pagesFor(lines) {
		source, marks, ok := parsePage(page)
		if !ok || source != sourceName(sum{1, 2}, 3) || len(page) > shard.MaxSourceMetadata {
			t.Fatalf("the page %s is bad", page)
		}
		outline = append(outline, marks...)
	}
	return outline
}

func repeats(lines []string, saved int, outline []landmark) bool {
	s := newSearch(uint64(saved))
	s.lookFor(outline)
	for _, line := range lines {
		s.add(eventfile.Event{Raw: []byte(line)})
	}
	return s.repeats(outline)
}

func TestAnOutlineFindsPiecesOfItsFile(t *testing.T) {
	for program := range programs {
		for seed := range uint64(5) {
			saved, other := logOf(program, seed, 5000), logOf(program, seed+100, 2000)
			outline := outlineOf(t, saved)
			for edit, lines := range map[string][]string{
				"joined":        slices.Concat(other, saved, other),
				"beheaded":      saved[100:],
				"an eighth":     saved[1875:2500],
				"overlapping":   slices.Concat(saved[4300:], other),
				"a piece":       slices.Concat(other, saved[1000:1800], other),
				"lines dropped": slices.Concat(saved[1:1000], saved[1001:3000], saved[3001:4990]),
			} {
				if !repeats(lines, 0, outline) || !repeats(slices.Concat(other, lines), len(other), outline) {
					t.Errorf("%s, seed %d, %s: it passes for new", program, seed, edit)
				}
			}
		}
	}
}

func TestAnOutlineLetsOtherLogsOfItsProgramPass(t *testing.T) {
	sizes := []int{60, 200, 3000}
	for program := range programs {
		for seed := range uint64(18) {
			outline := outlineOf(t, logOf(program, seed, sizes[seed%3]))
			other := logOf(program, seed+100, sizes[seed/3%3])
			for _, saved := range []int{0, 10, len(other) - 30, len(other) - 3} {
				if repeats(other, saved, outline) {
					t.Errorf("%s, seed %d, after %d events: it is taken for a copy", program, seed, saved)
				}
			}
		}
	}
}

// A build that hashed otherwise would save a joined file again.
func TestStoredOutlines(t *testing.T) {
	fixture.Lines(t, "outlines.txt", pagesFor(slices.Concat(linesOf("line %d", 100), linesOf("09:00:00 line %d", 100))))
}
