package dataset

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// wantSample sends one of a user's, and checks whether it is saved or left out.
func (s *story) wantSample(user string, at time.Time, isSaved bool) {
	s.t.Helper()
	var series block.SeriesBuilder
	series.Begin()
	must(0, series.Label([]byte("who"), []byte(user), nil))
	series.Add(block.Samples{Times: []int64{at.UnixMilli()}, Values: []float64{1}})
	data := must(series.Encode(block.Fast))
	header, key := must(block.ReadHeader(data)), shard.KeyOf(fmt.Sprint(time.Now()))
	_, err := s.Save(s.t.Context(), id, must(s.Route(s.t.Context(), id, key)), writer.Block{
		Bytes: data, Fields: shard.FieldsOf(header), Batches: []shard.Batch{{Key: key}},
		Upload: shard.Upload{Rows: 1, Series: 1, MinTime: logtypes.TimeOf(at), MaxTime: logtypes.TimeOf(at)},
	})
	if _, isLeftOut := errors.AsType[*writer.RemovedSamples](err); isLeftOut == isSaved || isSaved && err != nil {
		s.t.Errorf("%s's sample of %v got %v, want it saved: %v", user, at, err, isSaved)
	}
	time.Sleep(time.Second)
}

// ONC1.
func TestARepeatByPositionsBarsTheSamplesThatItTakes(t *testing.T) {
	for _, width := range []shard.Width{1, 4} {
		eachRollback(t, func(s *story, goBack func(cut)) {
			old := time.Now().Add(-time.Hour)
			s.widen(width)
			s.wantSample("ann", old, true)
			backup := s.now()
			n := s.do("delete of ann", 1)
			goBack(backup)
			s.endReplays()
			s.wantSample("ann", old.Add(time.Minute), true)
			must(0, s.repeatByPositions(n))
			s.wantSample("ann", old, false)
			s.wantSample("bob", old, true)
			s.wantSample("ann", old.Add(time.Minute), true)
		})
	}
}
