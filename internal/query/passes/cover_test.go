package passes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// coverWith covers hashes whose state comes to so many memories, and one of which, if
// it is not zero, fits only in a range of a few thousand.
func coverWith(t *testing.T, memories float64, huge uint64) (calls int, err error) {
	var mu sync.Mutex
	var done []sql.HashRange
	err = cover(t.Context(), 5, func(_ context.Context, r sql.HashRange) (float64, error) {
		mu.Lock()
		defer mu.Unlock()
		calls++
		fullness := 0.02 + memories*float64(r.Width())/float64(sql.AllHashes.To)
		if fullness > 1 || huge > 0 && r.From <= huge && huge < r.To && r.Width() > 4096 {
			return 0, errNarrower
		}
		done = append(done, r)
		return fullness, nil
	})
	slices.SortFunc(done, func(a, b sql.HashRange) int { return cmp.Compare(a.From, b.From) })
	next := uint64(0)
	for _, r := range done {
		if r.From != next && err == nil {
			t.Errorf("after %d came %v", next, r)
		}
		next = r.To
	}
	if next != sql.AllHashes.To && err == nil {
		t.Errorf("it stopped at %d", next)
	}
	return calls, err
}

func TestEveryHashIsCoveredOnceInFewPasses(t *testing.T) {
	for _, memories := range []float64{0, 1.1, 3, 30, 300} {
		for huge, extra := range map[uint64]int{0: 0, 1: 45, 3 << 30: 45} {
			calls, err := coverWith(t, memories, huge)
			if most := int(1.5*memories) + 8 + extra; err != nil || calls > most {
				t.Errorf("%v memories, with a huge group at %d, took %d passes: %v", memories, huge, calls, err)
			}
		}
	}
}

func TestWhatWouldTakeTooManyPassesIsRefusedEarly(t *testing.T) {
	for _, memories := range []float64{1000, 1e12} {
		if calls, err := coverWith(t, memories, 0); !errors.Is(err, ErrTooLarge) || calls > 30 {
			t.Errorf("%v memories took %d passes: %v", memories, calls, err)
		}
	}
}

func TestWhatCannotFinishInTimeIsRefusedEarly(t *testing.T) {
	for timeout, want := range map[time.Duration]error{30 * time.Second: errTooSlow, 2 * time.Minute: nil} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			began := time.Now()
			err := cover(ctx, 4, func(_ context.Context, r sql.HashRange) (float64, error) {
				time.Sleep(2 * time.Second)
				if fullness := 100 * float64(r.Width()) / float64(sql.AllHashes.To); fullness <= 1 {
					return fullness, nil
				}
				return 0, errNarrower
			})
			if took := time.Since(began); !errors.Is(err, want) || want != nil && took > timeout/2 {
				t.Errorf("with a timeout of %v it gave %v after %v", timeout, err, took)
			}
		})
	}
}

// CI16. The first pass on each node fetches and hashes every row, and the others find that done.
func TestASlowFirstRoundIsNoReasonToGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var calls atomic.Int32
		err := cover(ctx, 1, func(_ context.Context, r sql.HashRange) (float64, error) {
			if calls.Add(1) == 1 {
				time.Sleep(70 * time.Second)
			}
			time.Sleep(time.Second)
			return 20 * float64(r.Width()) / float64(sql.AllHashes.To), nil
		})
		if err != nil {
			t.Errorf("it gave up after %d passes: %v", calls.Load(), err)
		}
	})
}
