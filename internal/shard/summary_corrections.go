package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// One user's rows are in nearly every summary, and rewriting them all for each delete would cost
// more than making them did. So a compactor saves the removed rows beside each, for readers to subtract.
// It does that ahead for a delete that was announced, and the correction then takes effect with the delete.

// MaxRemovals bounds a summary's Removed.
const MaxRemovals = 8

// A Removal is a block of rows that a summary's tables count, and that deletes hide. It has only the fields of the summary's set.
type Removal struct {
	Blob        BlobID
	Bytes, Rows uint32
}

func (r *Removal) code(c *codec.Codec) {
	codec.Number(c, &r.Rows)
	if r.Rows > 0 {
		codeBlob(c, &r.Blob)
		codec.Number(c, &r.Bytes)
	}
}

// RemovedRows counts the rows of Removed.
func (s *Summary) RemovedRows() (rows uint64) {
	for _, r := range s.Removed {
		rows += uint64(r.Rows)
	}
	return rows
}

// A Correction gives a summary the rows that some deletes hide.
type Correction struct {
	// Removal has no rows if the deletes hide none. Otherwise it also has the rows
	// of all but the first Kept of the summary's Removed, and takes their place.
	Removal Removal
	Kept    uint8
}

func (x *Correction) code(c *codec.Codec) {
	x.Removal.code(c)
	codec.Number(c, &x.Kept)
	c.Require(x.Kept < MaxRemovals)
}

// corrected returns s with a correction for the deletes up to a position.
func (s *Summary) corrected(x *Correction, through logtypes.Position) *Summary {
	next := *s
	next.Through, next.Ahead = through, nil
	if x.Removal.Rows > 0 {
		next.Removed = append(slices.Clip(s.Removed[:x.Kept]), x.Removal)
	}
	if len(next.Removed) == 0 {
		next.Position = through
	}
	return &next
}

// AwaitsCorrection reports whether a delete has been announced, and s is yet to be corrected ahead for it.
func (d *Dataset) AwaitsCorrection(s *Summary) bool { return d.Announcement != nil && s.Ahead == nil }

// CorrectSummaries corrects summaries for the deletes up to Through, which is where its writer saw
// the dataset. If Announced is set, it corrects them ahead for the delete that was announced there.
//
// Outcomes: Applied, Stale, EraClosed.
type CorrectSummaries struct {
	Dataset            DatasetID
	Through, Announced logtypes.Position
	Summaries          []CorrectedSummary
}

// CorrectedSummary is the result for one summary.
type CorrectedSummary struct {
	// Blob and From are the summary's Blob and Through. If it has another Through by now, it stays as it is.
	Blob BlobID
	From logtypes.Position
	Correction
}

func (r *CorrectSummaries) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Through)
	codec.Number(c, &r.Announced)
	codec.List(c, &r.Summaries, func(c *codec.Codec, s *CorrectedSummary) {
		codeBlob(c, &s.Blob)
		codec.Number(c, &s.From)
		s.Correction.code(c)
		c.Require(s.From <= r.Through)
	})
}

// Blobs returns those that the record would add.
func (r *CorrectSummaries) Blobs() (blobs []BlobID) {
	for _, s := range r.Summaries {
		if s.Removal.Rows > 0 {
			blobs = append(blobs, s.Removal.Blob)
		}
	}
	return blobs
}

func (r *CorrectSummaries) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if r.Through >= c.Position || r.Announced != 0 && (d.Announcement == nil || d.Announcement.Position != r.Announced) {
		return void(Stale)
	}
	results := make(map[BlobID]*CorrectedSummary, len(r.Summaries))
	for i := range r.Summaries {
		results[r.Summaries[i].Blob] = &r.Summaries[i]
	}
	taken := map[*CorrectedSummary]bool{}
	c.changeSummaries(d, func(s *Summary) *Summary {
		result, isBehind := results[s.Blob], len(d.DeletesAfter(s)) > 0
		switch {
		case result == nil || result.From != s.Through || int(result.Kept) > len(s.Removed):
			return s
		case r.Announced == 0 && isBehind && s.Through < r.Through:
			taken[result] = true
			return s.corrected(&result.Correction, r.Through)
		case r.Announced != 0 && !isBehind && s.Ahead == nil:
			taken[result] = true
			next, ahead := *s, result.Correction
			next.Ahead = &ahead
			return &next
		}
		return s
	})
	if len(taken) == 0 {
		return void(Stale)
	}
	for i := range r.Summaries {
		if result := &r.Summaries[i]; !taken[result] && result.Removal.Rows > 0 {
			c.Garbage = append(c.Garbage, Garbage{result.Removal.Blob, c.Position})
		}
	}
	return c.commit(r.Dataset, d)
}

// correctSummariesFor follows a delete. A correction ahead holds only if its own delete is the very next.
func (c *Catalog) correctSummariesFor(d *Dataset, p *Predicate) {
	switch {
	case p.Before != 0: // Readers correct a summary by a delete's condition alone.
		c.dropSummaries(d, func(*Summary) bool { return true })
	case p.Announced == 0:
		c.dropCorrectionsAhead(d)
	default:
		c.changeSummaries(d, func(s *Summary) *Summary {
			if s.Ahead == nil {
				return s
			}
			return s.corrected(s.Ahead, p.Position)
		})
	}
}

func (c *Catalog) dropCorrectionsAhead(d *Dataset) {
	c.changeSummaries(d, func(s *Summary) *Summary {
		if s.Ahead == nil {
			return s
		}
		next := *s
		next.Ahead = nil
		return &next
	})
}
