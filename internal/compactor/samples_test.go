package compactor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A sampleStore is one shard with a dataset of samples.
type sampleStore struct {
	*testing.T
	*writer.Client
	store *blobtest.Store
	id    shard.DatasetID
	// start is the time of the first sample, in milliseconds.
	start int64
}

func (s *sampleStore) must(_ any, err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// save sends each user's samples of some seconds, and counts those that are refused.
func (s *sampleStore) save(seconds []int64, users ...string) (refused int) {
	s.Helper()
	var series block.SeriesBuilder
	for _, user := range users {
		series.Begin()
		s.must(nil, series.Label([]byte("who"), []byte(user), nil))
		for _, second := range seconds {
			series.Add(block.Samples{Times: []int64{s.start + 1000*second}, Values: []float64{7}})
		}
	}
	data, err := series.Encode(block.Fast)
	s.must(nil, err)
	b, err := block.Open(data)
	s.must(nil, err)
	_, err = s.Save(s.Context(), s.id, 0, writer.Block{Bytes: data, Upload: shard.UploadOf(b), Fields: shard.FieldsOf(b.Header), Batches: make([]shard.Batch, 1)})
	if removed, isRefused := errors.AsType[*writer.RemovedSamples](err); isRefused {
		return removed.Rows.Count()
	}
	s.must(nil, err)
	return 0
}

func (s *sampleStore) listed() *shard.Dataset {
	q := shard.AskBlocks{Dataset: s.id, First: shard.AllTimes.First, Last: shard.AllTimes.Last}
	s.must(shard.Ask(s.Context(), s.Client.Log, 0, &q))
	return &q.Found
}

func (s *sampleStore) strip() {
	s.must(s.StripTombstones(s.Context(), s.id, 0, s.listed().Tombstones(), time.Hour))
}

func (s *sampleStore) configure(change func(*shard.Settings)) {
	settings := s.listed().Settings
	settings.Version++
	change(&settings)
	s.must(s.Append(s.Context(), 0, &shard.Configure{Dataset: s.id, Settings: settings, Width: 1}))
}

func (s *sampleStore) expire() {
	s.configure(func(to *shard.Settings) { to.Retention = time.Hour })
	s.must(s.Append(s.Context(), 0, &shard.Expire{Dataset: s.id}))
	s.configure(func(to *shard.Settings) { to.Retention = 0 })
}

func (s *sampleStore) merge() {
	ctx, stop := context.WithCancel(s.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	n := New(Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: s.Client.Log, Blobs: s.store, Layout: s.Layout, Hurry: true}, slog.New(slog.DiscardHandler), nil)
	running.Go(func() { n.Run(ctx) })
	time.Sleep(time.Minute)
}

// FLT3 and WRI9. Only what the delete took is refused, wherever its rows have gone.
func TestOnlyDeletedSamplesAreLeftOut(t *testing.T) {
	const secret = "ada@example.com"
	for name, c := range map[string]struct {
		covers     shard.Interval
		then       func(*sampleStore)
		isStripped bool
	}{
		"hidden":            {then: func(*sampleStore) {}},
		"merged":            {then: (*sampleStore).merge, isStripped: true},
		"removed":           {covers: shard.Interval{From: 0, To: shard.Always.To}, then: func(*sampleStore) {}},
		"removed, stripped": {covers: shard.Interval{From: 0, To: shard.Always.To}, then: (*sampleStore).strip, isStripped: true},
		"expired":           {then: (*sampleStore).expire},
		"expired, stripped": {then: func(s *sampleStore) { s.expire(); s.strip() }, isStripped: true},
		"without its condition": {isStripped: true, then: func(s *sampleStore) {
			s.merge()
			s.configure(func(to *shard.Settings) { to.EraseWithin = shard.MinEraseWithin })
			time.Sleep(shard.MinEraseWithin)
			s.must(s.Append(s.Context(), 0, &shard.EndTombstones{Dataset: s.id}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				layout := shard.Layout{Shards: 1}
				logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
				s := &sampleStore{T: t, store: blobtest.NewStore(), id: shard.DatasetID{Tenant: 1, Name: "d"}, start: time.Now().Add(-24 * time.Hour).UnixMilli()}
				s.Client = writer.New(writer.Config{Log: logs, Blobs: s.store, Layout: layout, KeyWindow: time.Hour})
				for second := range int64(4) {
					s.save([]int64{10 * second, 10*second + 2}, secret, "bob")
				}
				where, bobs := fmt.Sprintf("who IN ('%s', 'cy')", secret), 0
				if c.covers != (shard.Interval{}) {
					where, bobs = "true", 2
				}
				s.must(s.Append(t.Context(), 0, &shard.Delete{Dataset: s.id, Where: where, Covers: c.covers, KeyWindow: time.Hour, Meaning: shard.Meaning{Dialect: 5}, Protects: true}))
				c.then(s)

				tombstones := s.listed().Tombstones()
				if c.isStripped && len(tombstones) == 0 {
					t.Fatal("there is no tombstone")
				}
				for _, tombstone := range tombstones {
					data, err := s.store.Get(t.Context(), tombstone.Blob.Name(0), 0, blob.ToEnd)
					if err != nil || tombstone.IsWhole() == c.isStripped || bytes.Contains(data, []byte(secret)) == c.isStripped {
						t.Errorf("%+v has the wrong contents: %v", tombstone, err)
					}
				}
				if refused := s.save([]int64{0, 1, 32}, secret, "bob", "cy"); refused != 2+bobs {
					t.Errorf("%d samples were refused, want %d", refused, 2+bobs)
				}
				if refused := s.save([]int64{1, 31}, secret, "bob", "cy"); refused != 0 {
					t.Errorf("%d samples that were never sent were refused", refused)
				}
			})
		})
	}
}
