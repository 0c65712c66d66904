package retention

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
)

// surveyedStore lists and reads its objects whatever their condition, as a lone first fragment allows, unless they are out of reach.
type surveyedStore struct {
	blob.Store
	condition atomic.Int64
}

func (s *surveyedStore) Survey(_ context.Context, _ string, names []string) ([]blob.Condition, error) {
	return slices.Repeat([]blob.Condition{blob.Condition(s.condition.Load())}, len(names)), nil
}

func (s *surveyedStore) List(ctx context.Context, prefix, after string, limit int) (blob.Listing, error) {
	if blob.Condition(s.condition.Load()) == blob.Unreachable {
		return blob.Listing{Incomplete: true, Partial: true}, nil
	}
	return s.Store.List(ctx, prefix, after, limit)
}

func TestTheAuditCountsLostAndUnreachableBlocksApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newOneShard(t, nil)
		s.mustSave(10, 0)
		store := &surveyedStore{Store: s.store}
		s.config.Blobs = store
		n := New(s.config, slog.New(slog.DiscardHandler), nil)
		var running sync.WaitGroup
		running.Go(func() { _ = n.Run(t.Context()) })
		t.Cleanup(running.Wait)
		for condition, want := range [][2]int{blob.Unreachable: {0, 1}, blob.Readable: {0, 0}, blob.Lost: {1, 0}, blob.Deleted: {1, 0}} {
			store.condition.Store(int64(condition))
			time.Sleep(time.Minute)
			_, total := n.missing.snapshot()
			if got := [2]int{total.blocks, total.unreachable}; got != want || (n.missingProblem() != nil) != (want[0] > 0) {
				t.Errorf("%v: %v missing and unreachable, want %v: %v", blob.Condition(condition), got, want, n.missingProblem())
			}
			if err := n.missingProblem(); err != nil && !strings.Contains(err.Error(), "from 1970-01-01T00:00:00Z to 1970-01-01T00:00:00Z") { // AUD3
				t.Errorf("the block's times are not in: %v", err)
			}
		}
	})
}
