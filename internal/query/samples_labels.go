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
	// unpaid is the memory that has not been charged yet.
	unpaid int
}

// Labels returns the values that a label has in the series that a selector matches, sorted. For the empty label it returns their labels' names.
func (r *SampleReader) Labels(ctx context.Context, s series.Selector, label string) ([]string, error) {
	search := &labelSearch{SampleReader: r, label: label, found: map[string]bool{}}
	var err error
	if len(s.Matchers) > 0 {
		err = search.readSeries(ctx, r.partsOf(&s), s.Matchers)
	} else {
		err = search.readLists(ctx, r.partsOf(&s))
	}
	return slices.Sorted(maps.Keys(search.found)), err
}

func (s *labelSearch) note(text string) {
	const bytesPerEntry = 64
	if !s.found[text] {
		s.found[strings.Clone(text)], s.unpaid = true, s.unpaid+len(text)+bytesPerEntry
	}
}

func (s *labelSearch) pay() error {
	bytes := s.unpaid
	if bytes == 0 {
		return nil
	}
	s.unpaid = 0
	return s.Charge(int64(bytes))
}

func (s *labelSearch) readSeries(ctx context.Context, parts []scan.Part, matchers []series.Matcher) error {
	const mostSeries = 1 << 16 // Remembering series only saves work, and is not charged.
	onSeries := func(labels []series.Label) {
		for _, l := range labels {
			if s.label == "" {
				s.note(l.Name)
			} else if l.Name == s.label {
				s.note(l.Value)
			}
		}
	}
	var seen *series.Selection
	return s.each(ctx, parts, func(ctx context.Context, b *scan.SampleBlock) error {
		if seen == nil || seen.Series() > mostSeries {
			seen = series.NewSelection(matchers, onSeries)
			seen.WithoutSamples = true
		}
		if err := addBlock(ctx, seen, b); err != nil {
			return err
		}
		return s.pay()
	})
}

// readLists goes by the blocks' dictionaries. Those of a block that may have rows which don't count say only what it could add.
// Such blocks are read in growing waves, since the first few mostly leave the others nothing to add.
func (s *labelSearch) readLists(ctx context.Context, parts []scan.Part) error {
	for wave := 1; len(parts) > 0; wave *= 4 {
		var doubtful []scan.Part
		s.slot.Release()
		err := s.scanner.ListLabels(ctx, &s.job, parts, s.label, func(p scan.Part, list []string) error {
			if p.Within == scan.Times(p.Block) && len(p.Snapshot.DeletesFor(p.Block)) == 0 {
				for _, text := range list {
					s.note(text)
				}
			} else if slices.ContainsFunc(list, func(text string) bool { return !s.found[text] }) {
				doubtful = append(doubtful, p)
			}
			return s.pay()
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
