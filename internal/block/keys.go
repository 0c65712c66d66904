package block

import (
	"cmp"
	"slices"
)

// Keys are chosen by trial: a sample is written in each order, and its size compared. A field by which
// the others fall into runs is what tells kinds of event apart, and so mostly what queries filter on too.

const (
	maxKeys, maxCandidates = 3, 8
	// A key must save one part in leastSaving.
	leastSaving = 100
	// minKeyRepeats is how often, on average, the sample must have each of a candidate's strings.
	minKeyRepeats = 16
	// sampleTextBytes bounds the time that a trial takes.
	sampleTextBytes = 2 << 20
)

// ChooseKeys returns the keys to cluster such rows by, or none. filtered has the fields that queries are known to
// compare with strings, the commonest first. The first of those that can be a key leads, even if it saves nothing.
// It takes about as long as merging ten times sampleRows.
func ChooseKeys(inputs []MergeInput, sampleRows int, filtered []string) (keys []string, err error) {
	sample, err := sampleOf(inputs, sampleRows)
	if sample == nil {
		return nil, err
	}
	candidates := keyCandidates(sample)
	sizeBy := func(keys ...string) int64 {
		m, failure := NewMerge([]MergeInput{{Block: sample}})
		var out []*Block
		if failure == nil {
			defer m.Release()
			m.Layout = Layout{Keys: keys, MinRows: sample.Rows}
			out, failure = m.Write(nil, MaxRows, Small)
		}
		err = cmp.Or(err, failure)
		if failure != nil {
			return 0
		}
		return out[0].Bytes
	}
	if at := slices.IndexFunc(filtered, func(field string) bool { return slices.Contains(candidates, field) }); at >= 0 {
		keys = []string{filtered[at]}
	}
	candidates = slices.DeleteFunc(candidates, func(field string) bool { return slices.Contains(keys, field) })
	candidates = candidates[:min(len(candidates), maxCandidates)]
	for size := sizeBy(keys...); len(keys) < maxKeys && err == nil; {
		// One with more strings must be clearly better, since a coarser key's rows can't be found among its runs.
		best, least, before := "", size-size/leastSaving, size
		candidates = slices.DeleteFunc(candidates, func(field string) bool {
			n := sizeBy(append(slices.Clip(keys), field)...)
			if n < least {
				best, size, least = field, n, n-(before-n)/4
			}
			return n >= before
		})
		if best == "" {
			break
		}
		keys, candidates = append(keys, best), slices.DeleteFunc(candidates, func(field string) bool { return field == best })
	}
	return keys, err
}

// sampleOf returns rows from the middle of the inputs' times, which are as dense in time as the rest. It returns nil if there are none.
func sampleOf(inputs []MergeInput, rows int) (*Block, error) {
	m, err := NewMerge(inputs)
	if err != nil {
		return nil, err
	}
	defer m.Release()
	var textBytes int64
	for _, in := range inputs {
		textBytes += int64(in.Block.largestProse)
	}
	rows = min(rows, len(m.times), max(rows/4, int(sampleTextBytes*int64(m.total)/(textBytes+1))))
	from := (len(m.times) - rows) / 2
	m.times, m.origins = m.times[from:][:rows], m.origins[from:][:rows] // which only a zero Layout allows
	out, err := m.Write(nil, MaxRows, Fast)
	if len(out) == 0 {
		return nil, err
	}
	return out[0], nil
}

// keyCandidates lists the fields that have one of a few strings in most rows, those with the fewest first.
func keyCandidates(sample *Block) (fields []string) {
	var columns []ColumnInfo
	for i := range sample.NumColumns() {
		c := sample.Info(i)
		if c.Kind == String && c.Count >= sample.Rows*3/4 && c.Entries > 1 && c.Entries <= min(c.Count/minKeyRepeats, maxKeyValues) {
			columns = append(columns, c)
		}
	}
	slices.SortStableFunc(columns, func(a, b ColumnInfo) int { return cmp.Compare(a.Entries, b.Entries) })
	for _, c := range columns {
		fields = append(fields, string([]byte(c.Name))) // not to keep the sample's header
	}
	return fields
}
