package query

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/series"
)

// labelSearch gathers a label's values, or if the label is empty the labels' names.
type labelSearch struct {
	*SampleReader
	label string
	found map[string]bool
	// Only the least most texts are wanted, and so none from ceiling on, unless that is empty.
	most    int
	ceiling string
	// credit is the memory that has been charged ahead, and read the text since the last turn.
	credit, read int
}

// Labels returns at least the first most of the values that a label has in the series that a selector matches, sorted. For the empty label it returns their labels' names.
func (r *SampleReader) Labels(ctx context.Context, s series.Selector, label string, most int) ([]string, error) {
	search := &labelSearch{SampleReader: r, label: label, most: most, found: map[string]bool{}}
	var err error
	if len(s.Matchers) > 0 {
		err = search.readSeries(ctx, r.partsOf(&s), s.Matchers)
	} else {
		err = search.readLists(ctx, r.partsOf(&s))
	}
	return slices.Sorted(maps.Keys(search.found)), err
}

// note charges for a text before it keeps it, and takes turns, since many series may share a long one.
func (s *labelSearch) note(ctx context.Context, text string) error {
	const chargeStep, bytesPerTurn = 16 << 10, 1 << 20
	s.read += bytesPerListed + len(text)
	if s.read > bytesPerTurn {
		s.read = 0
		if err := s.Yield(ctx); err != nil {
			return err
		}
	}
	if !s.wants(text) {
		return nil
	}
	s.credit -= bytesPerListed + len(text)
	if s.credit < 0 {
		if err := s.Charge(int64(chargeStep - s.credit)); err != nil {
			return err
		}
		s.credit = chargeStep
	}
	s.found[strings.Clone(text)] = true
	if len(s.found)/2 > s.most {
		rest := slices.Sorted(maps.Keys(s.found))[s.most:]
		for _, text := range rest {
			delete(s.found, text)
			s.credit += bytesPerListed + len(text)
		}
		s.ceiling = rest[0]
	}
	return nil
}

const bytesPerListed = 96

func (s *labelSearch) wants(text string) bool {
	return (s.ceiling == "" || text < s.ceiling) && !s.found[text]
}

func (s *labelSearch) readSeries(ctx context.Context, parts []scan.Part, matchers []series.Matcher) error {
	const mostSeries = 1 << 16 // Remembering series only saves work, and is not charged.
	onSeries := func(labels []series.Label) (err error) {
		for i := 0; i < len(labels) && err == nil; i++ {
			if s.label == "" {
				err = s.note(ctx, labels[i].Name)
			} else if labels[i].Name == s.label {
				err = s.note(ctx, labels[i].Value)
			}
		}
		return err
	}
	var seen *series.Selection
	return s.each(ctx, parts, func(ctx context.Context, b *scan.SampleBlock) error {
		if seen == nil || seen.Series() > mostSeries {
			seen = series.NewSelection(matchers, onSeries)
			seen.WithoutSamples = true
		}
		return addBlock(ctx, seen, b)
	})
}

// readLists goes by the blocks' dictionaries. Those of a block that may have rows which don't count say only what it could add.
// Such blocks are read in growing waves, since the first few mostly leave the others nothing to add.
func (s *labelSearch) readLists(ctx context.Context, parts []scan.Part) error {
	for wave := 1; len(parts) > 0; wave *= 4 {
		var doubtful []scan.Part
		s.slot.Release()
		err := s.scanner.ListLabels(ctx, &s.job, parts, s.label, func(p scan.Part, list []string) error {
			defer s.slot.Release()
			if err := s.slot.Acquire(ctx); err != nil {
				return err
			}
			if p.Within == scan.Times(p.Block) && len(p.Snapshot.DeletesFor(p.Block)) == 0 {
				for _, text := range list {
					if err := s.note(ctx, text); err != nil {
						return err
					}
				}
			} else if slices.ContainsFunc(list, s.wants) {
				doubtful = append(doubtful, p)
			}
			return nil
		})
		if err != nil {
			return err
		}
		first := min(wave-1, len(doubtful))
		if err := s.readSeries(ctx, doubtful[:first], nil); err != nil {
			return err
		}
		parts = doubtful[first:]
	}
	return nil
}
