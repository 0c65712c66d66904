package passes

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// The first range is this fraction of all hashes. It is narrow so that it fits, and
	// tells how wide the others can be.
	firstRangeDivisor = 64
	// targetFullness leaves room for ranges that hold more than their share.
	targetFullness = 0.8
	// Up to safeFullness, a width that has worked is not narrowed.
	safeFullness = 0.95
	// maxRanges is the most ranges that are worth a scan each. It refuses at once
	// what would otherwise run until its timeout.
	maxRanges = 512
	// maxFailures is how many ranges may prove too wide, beyond one for each that was done.
	maxFailures = 24
	// unknownFullness says nothing of how wide the next range should be.
	unknownFullness = 0
)

// errNarrower asks cover to try again with the halves of a range.
var errNarrower = errors.New("the range is too wide")

// rangeWork does all the work for a range of hashes, or none of it if it returns errNarrower.
type rangeWork func(ctx context.Context, hashes sql.HashRange) (fullness float64, err error)

// ranges hands out disjoint ranges until they cover all hashes.
type ranges struct {
	// next is the first hash that no range has had, and width that of the range to start there.
	next, width uint64
	// halves are those of the ranges that proved too wide.
	halves []sql.HashRange
	// measured is set once a range has been done. Until then only one is tried at a time.
	measured       bool
	done, failures int
	// covered counts the hashes that are done.
	covered uint64
	// coldTime and coldCovered are what the first round took and did.
	coldTime    time.Duration
	coldCovered uint64
}

// attempt is a range that is being worked on.
type attempt struct {
	hashes sql.HashRange
	// isHalf marks a range that may hold some huge group, and so says nothing of the others.
	isHalf   bool
	fullness float64
	err      error
}

func (r *ranges) take() (a attempt, ok bool) {
	if n := len(r.halves); n > 0 {
		a, r.halves = attempt{hashes: r.halves[n-1], isHalf: true}, r.halves[:n-1]
		return a, true
	}
	left := sql.AllHashes.To - r.next
	if left == 0 {
		return a, false
	}
	// Equal ranges need no more passes than a narrow one at the end would, and are less full.
	count := (left + r.width - 1) / r.width
	a.hashes = sql.HashRange{From: r.next, To: r.next + (left+count-1)/count}
	r.next = a.hashes.To
	return a, true
}

// resolve takes in how an attempt went. It returns an error if there is no going on.
func (r *ranges) resolve(a attempt) error {
	width := a.hashes.Width()
	switch {
	case errors.Is(a.err, errNarrower):
		r.failures++
		if width < 2 || r.failures > maxFailures+r.done {
			return ErrTooLarge
		}
		middle := a.hashes.From + width/2
		r.halves = append(r.halves, sql.HashRange{From: middle, To: a.hashes.To}, sql.HashRange{From: a.hashes.From, To: middle})
		if !a.isHalf {
			r.width = min(r.width, width/2)
		}
		return nil
	case a.err != nil:
		return a.err
	}
	r.done++
	r.covered += width
	first := !r.measured
	r.measured = true
	// Every pass holds some memory whatever its range, so one that is far from full
	// makes ranges seem narrower than they could be.
	telling := a.fullness > 0.5
	if a.fullness == unknownFullness || a.isHalf && !(first && telling) {
		return nil
	}
	r.width = width
	if a.fullness < targetFullness || a.fullness > safeFullness {
		r.width = uint64(max(min(float64(width)*targetFullness/a.fullness, float64(sql.AllHashes.To)), 1))
	}
	if telling && (sql.AllHashes.To-r.next)/r.width > maxRanges {
		return ErrTooLarge
	}
	return nil
}

// isHopeless reports whether the hashes that are not yet done would take over twice the time that is left.
// A node's first pass fetches the blocks and hashes every row, which can be half of all the work. So it
// waits for a few rounds, and goes by the speed since the first if that is better.
func (r *ranges) isHopeless(concurrency int, elapsed, left time.Duration) bool {
	if r.done <= concurrency+1 {
		r.coldTime, r.coldCovered = elapsed, r.covered
	}
	if r.done < 2*concurrency+2 || r.failures > r.done/2 {
		return false
	}
	perHash := min(elapsed.Seconds()/float64(r.covered), (elapsed-r.coldTime).Seconds()/float64(r.covered-r.coldCovered))
	return float64(sql.AllHashes.To-r.covered)*perHash > 2*left.Seconds()
}

// cover has work done once for every hash, in ranges that fit in memory. It returns
// when no call is under way any more.
func cover(ctx context.Context, concurrency int, work rangeWork) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	todo := ranges{width: sql.AllHashes.To / firstRangeDivisor}
	finished, began := make(chan attempt), time.Now()
	for running := 0; ; running-- {
		for ctx.Err() == nil && running < concurrency && (running == 0 || todo.measured) {
			a, ok := todo.take()
			if !ok {
				break
			}
			running++
			go func() {
				a.err = guard.Run(func() (err error) {
					a.fullness, err = work(ctx, a.hashes)
					return err
				})
				finished <- a
			}()
		}
		if running == 0 {
			return context.Cause(ctx)
		}
		if err := todo.resolve(<-finished); err != nil {
			cancel(err)
		}
		if todo.isHopeless(concurrency, time.Since(began), timeLeft(ctx)) {
			cancel(errTooSlow)
		}
	}
}
