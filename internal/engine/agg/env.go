package agg

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Env is what the states of one partial result have in common: their plan, their
// account of memory, their first error, and what they note while they are encoded or finished.
type Env struct {
	Plan         *sql.Plan
	Dictionaries *dict.BySlot
	// Hurry takes the shortcuts that are meant for large results on small ones too.
	Hurry bool
	// GroupKeys numbers the groups. It is nil if the plan has no keys.
	GroupKeys *Interner

	// Meter, if set, has the context of the present call.
	Meter *sql.Meter
	// Err is the first error. From then on the states may hold only part of what was being added.
	Err error

	// State is everything that budget, which may be nil, is charged for.
	State   interface{ Size() int }
	Budget  Budget
	Charged int
	// Built is the bytes of long strings since the last charge, and Output those that the result holds.
	Built, Output int

	bags      []*exact.Bags    // of the exact percentiles
	Lookups   []*dict.IDLookup // of the latest encoding
	Shortcuts Shortcuts
	Unproven  Unproven
}

const (
	// ChargeUnit is the step in which memory is charged, so that most small
	// blocks cost no call to a budget that other threads share.
	ChargeUnit = 16 << 10
	// maxPartialBytes keeps every offset and id within 32 bits.
	maxPartialBytes = 1<<32 - 1<<29
)

// NoteBuilt is charge for a caller that has just produced a long string, and calls for each.
func (e *Env) NoteBuilt(bytes, scratch int) error {
	const chargeEvery = 1 << 20
	e.Built += bytes
	if e.Built >= chargeEvery {
		e.Built = 0
		e.Charge(e.Output + scratch)
	}
	return e.Err
}

// Charge brings the budget up to date with the state plus extra bytes of
// scratch space, and reports whether work may go on.
func (e *Env) Charge(extra int) bool {
	used := e.State.Size()
	size := (used + used/2 + extra + ChargeUnit - 1) / ChargeUnit * ChargeUnit
	if size != e.Charged && e.Budget != nil {
		e.Fail(e.Budget.Grow(int64(size - e.Charged)))
	}
	e.Charged = size
	if used > maxPartialBytes {
		e.Fail(ErrStateTooLarge)
	}
	return e.Err == nil
}

// Fail keeps an error, which may be nil, unless there has been one already.
func (e *Env) Fail(err error) {
	if e.Err == nil {
		e.Err = err
	}
}

// Budget is charged for the memory that a partial has in use, and half as much
// again for the spare room of slices that grow by doubling. A running scan also
// has scratch space, of at most some tens of megabytes.
type Budget interface {
	// Grow charges n bytes, or returns them if n is negative. They count as
	// charged even after an error, which the partial passes on unchanged.
	Grow(n int64) error
}

// Shortcuts is a set of the ways in which a partial has been spared work.
type Shortcuts uint8

// The shortcuts, which ShortcutNames has in the same order.
const (
	// SkippedPages says that a top N was found without merging all cached groups.
	SkippedPages Shortcuts = 1 << iota
	// CandidatesOnly says that groups were left out of an encoding.
	CandidatesOnly
	// Windows says that a percentile's numbers were.
	Windows
	// Numbers says that distinct values were written in the reader's numbers.
	Numbers
)

// ShortcutNames has a name for each bit of Shortcuts, from the lowest.
var ShortcutNames = []string{"pages", "candidates", "windows", "numbers"}

// ErrStateTooLarge means that a partial has outgrown what it may hold whatever its
// budget: its offsets, or the groups that its pass allows. Smaller passes may fit.
var ErrStateTooLarge = errors.New("the query's groups or values are too many to hold in one place")
