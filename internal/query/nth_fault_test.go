package query

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

// countdown fails the Nth of the calls that a node makes, in a query or in the upkeep of its views.
type countdown struct{ left, struck atomic.Int64 }

func (c *countdown) fail(err error) error {
	if c.left.Add(-1) != 0 {
		return nil
	}
	c.struck.Add(1)
	return err
}

// testsOwn marks the calls that the test makes as ingest and compactor, which must not fail.
type testsOwn struct{}

type markedTB struct {
	testing.TB
	ctx context.Context
}

func (m markedTB) Context() context.Context { return m.ctx }

// Views, saved slices and the lists of hidden rows are all made by work that can fail halfway. Whichever
// charge, read or call fails, an answer is an error or exact, and so is each one after it.
// SHARDLOG_VIEW_SEEDS runs more seeds, and longer.
func TestWhicheverCallFailsAnswersAreExactOrRefused(t *testing.T) {
	seeds, _ := strconv.Atoi(os.Getenv("SHARDLOG_VIEW_SEEDS"))
	faults := map[string]func(*stage, *countdown){
		"too large": func(s *stage, c *countdown) {
			s.nodes[0].memory.SetHook(func() error { return c.fail(budget.ErrTooLarge) })
		},
		"busy": func(s *stage, c *countdown) {
			s.nodes[0].memory.SetHook(func() error { return c.fail(budget.ErrBusy) })
		},
		"reads and calls": func(s *stage, c *countdown) {
			unlessOwn := func(ctx context.Context, err error) error {
				if ctx.Value(testsOwn{}) != nil {
					return nil
				}
				return c.fail(err)
			}
			s.blobs.SetHook(func(ctx context.Context, _ blobtest.Op, _ string) error { return unlessOwn(ctx, blob.ErrUnavailable) })
			s.log.SetHook(func(ctx context.Context, _ logtest.Call) error { return unlessOwn(ctx, log.ErrUnavailable) })
		},
	}
	for name, inject := range faults {
		for seed := range uint64(max(seeds, 1)) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				s, c := newSavedHistory(t, overAllHistory(stageQueries[:2])...).stage, new(countdown)
				s.rng = rand.New(rand.NewPCG(seed, 2))
				s.TB = markedTB{t, context.WithValue(t.Context(), testsOwn{}, true)}
				inject(s, c)
				s.addMoreHistory()
				for n := range int64(24 + 100*min(seeds, 3)) {
					s.failNth(t, c, 1+n%48)
				}
				t.Log(c.struck.Load(), "faults struck")
				for e, name := range tally.Names {
					t.Log(name, s.count(tally.Event(e)))
				}
				if c.struck.Load() == 0 || s.count(tally.AuditMismatch) > 0 {
					t.Errorf("%d faults struck, and %d audits failed", c.struck.Load(), s.count(tally.AuditMismatch))
				}
			})
		}
	}
}

// failNth changes the dataset, and asks all queries twice. The nth call from the change on fails.
func (s *stage) failNth(t *testing.T, c *countdown, n int64) {
	c.left.Store(n)
	s.change()
	s.delete()
	if s.rng.IntN(6) == 0 { // They are built again, from slices where there are any.
		s.loseViews()
	}
	var texts []string
	for i, query := range stageQueries {
		texts = append(texts, fmt.Sprintf(query, []string{"true", "time > now() - interval '20 seconds'"}[i/2%2]))
	}
	answers := map[string][]string{}
	for range 2 {
		for _, text := range texts {
			if a, err := s.nodes[0].Query(t.Context(), tenant, Request{SQL: text}); err == nil {
				answers[text] = append(answers[text], fmt.Sprint(a.Rows, a.Warnings))
			}
		}
	}
	c.left.Store(0)
	for _, text := range texts {
		var want string
		s.eventually("a plain scan answers", func() bool { // It may share a read that has failed.
			a, err := s.try(Request{SQL: text, NoResultCache: true})
			if err == nil {
				want = fmt.Sprint(a.Rows, a.Warnings)
			}
			return err == nil
		})
		for _, got := range answers[text] {
			if got != want {
				t.Fatalf("with call %d failing, %s\n got %.400s\nwant %.400s", n, text, got, want)
			}
		}
	}
}
