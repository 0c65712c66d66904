package sql

import (
	"cmp"
	"context"
	"io"
	"strings"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/pressure"
)

// Work is counted in units of about a nanosecond.
const (
	// pauseEvery is the work between two looks at the context.
	pauseEvery = 1 << 19
	// NodeWork is that of one operator or call, and byteWork that of each byte that a call reads or writes.
	NodeWork, byteWork = 16, 4
	// maxHeldBytes bounds the strings that one evaluation has built and not yet used.
	// A process with little memory allows less, down to leastHeldBytes.
	maxHeldBytes, leastHeldBytes = 16 << 20, 2 << 20
	// Functions such as lpad can make gigabytes of garbage a second. A result of longResultBytes waits for room in the heap.
	longResultBytes = 16 << 10
	// A function that takes apart arguments of longArgumentBytes waits for scratchPerByte times as much memory.
	longArgumentBytes, scratchPerByte = 128 << 10, 8
	// maxPlanningWork bounds the planning of a query, which each node that it reaches repeats.
	maxPlanningWork = 1 << 29
)

// heldLimit is maxHeldBytes for this process, in which dozens of evaluations may hold as much.
var heldLimit = sync.OnceValue(func() int { return int(min(pressure.MemoryLimit()/64, maxHeldBytes)) })

// Pauser is a context that shares a processor. Pause is its Err for a caller that has
// just done about a millisecond of work, and is where it may make that caller wait.
type Pauser interface {
	Pause() error
}

// WorkLimiter is a context that is told of a meter's work, and can end it with an error.
type WorkLimiter interface {
	CountWork(units int) error
}

// Pause returns the context's error, after any wait that a Pauser imposes.
func Pause(ctx context.Context) error {
	if p, ok := ctx.(Pauser); ok {
		return p.Pause()
	}
	return ctx.Err()
}

// Meter counts the work of evaluating and planning, so that a single row or constant
// can be cancelled and takes turns like any other work. It never changes a value:
// once it has an error, every value is void, and TooLarge is raised to make sure.
//
// It belongs to one goroutine. A nil Meter counts nothing.
type Meter struct {
	ctx  context.Context
	work int // since the last pause
	// spent is the work before that, and limit, if set, the most that it may come to.
	spent, limit int64
	// held is the bytes of arguments that wait for the calls that they belong to.
	held int
	// unbounded lifts maxHeldBytes, for a delete, which can't be refused any more.
	unbounded bool
	err       error
	// reserveMemory, if set, is charged for what planning takes.
	reserveMemory func(bytes int64) error
}

// NewMeter returns a meter that stops when ctx ends.
func NewMeter(ctx context.Context) *Meter { return &Meter{ctx: ctx} }

// Reset makes m a new meter. One for a delete has no bound on memory.
func (m *Meter) Reset(ctx context.Context, forDelete bool) {
	*m = Meter{ctx: ctx, unbounded: forDelete}
}

// NewPlanningMeter is NewMeter for parsing and planning. reserve is called before
// planning takes more memory, and its error ends the planning.
func NewPlanningMeter(ctx context.Context, reserve func(bytes int64) error) *Meter {
	return &Meter{ctx: ctx, reserveMemory: reserve, limit: maxPlanningWork}
}

// ForDelete gives a planning meter another limit on work, and lifts the bound on what an evaluation holds.
func (m *Meter) ForDelete(limit int64) { m.limit, m.unbounded = limit, true }

// Reserve charges a planning meter for memory. Any other takes no charge.
func (m *Meter) Reserve(bytes int64) error {
	if m == nil || m.reserveMemory == nil {
		return nil
	}
	return m.reserveMemory(bytes)
}

// Pause is Pause on the meter's context.
func (m *Meter) Pause() error { return Pause(m.ctx) }

// Eval is Expr.Eval under the meter. Check Err before using the value.
func (m *Meter) Eval(e *Expr, row []value.Value, w *Warnings) value.Value { return e.eval(row, w, m) }

// Err returns why the meter has stopped, or nil.
func (m *Meter) Err() error {
	if m == nil {
		return nil
	}
	return m.err
}

// Spend counts work, and reports whether it may be done.
func (m *Meter) Spend(work int) bool {
	if m == nil {
		return true
	}
	m.work += work
	return m.work < pauseEvery || m.pause()
}

func (m *Meter) pause() bool {
	if m.err == nil {
		m.spent += int64(m.work)
		m.err = Pause(m.ctx)
	}
	if limiter, ok := m.ctx.(WorkLimiter); ok && m.err == nil {
		m.err = limiter.CountWork(m.work)
	}
	if m.err == nil && m.limit > 0 && m.spent > m.limit {
		m.err = Errorf("the constants take too long to work out: give their values instead")
	}
	if m.err != nil {
		m.work = pauseEvery // so that every later Spend comes here
		return false
	}
	m.work = 0
	return true
}

// read charges for going through a value. It returns the value, or NULL once the meter has stopped.
func (m *Meter) read(v value.Value, w *Warnings) value.Value {
	if m.Spend(byteWork * len(v.Str())) {
		return v
	}
	*w |= TooLarge
	return value.Null
}

// hold counts the bytes of an argument's value until release, and reports whether there
// is room for them. Fields and constants take no memory of their own.
func (m *Meter) hold(arg *Expr, bytes int) bool {
	if m == nil || arg.Op == OpSlot || arg.Op == OpConst || m.unbounded {
		return true
	}
	m.held += bytes
	return m.held <= max(leastHeldBytes, 2*bytes) || m.held <= heldLimit()
}

// awaitScratch waits for the memory to take arguments apart. It fails once the meter has stopped.
func (m *Meter) awaitScratch(argumentBytes int) (done func(), ok bool) {
	done, err := pressure.Scratch(m.ctx, int64(argumentBytes)*scratchPerByte)
	if err != nil {
		m.err, m.work = cmp.Or(m.err, err), pauseEvery
	}
	return done, err == nil
}

func (m *Meter) holding() int {
	if m == nil {
		return 0
	}
	return m.held
}

func (m *Meter) release(to int) {
	if m != nil {
		m.held = to
	}
}

// Runes returns a reader of s that charges work for each character, and ends early once the meter has stopped.
func (m *Meter) Runes(s string, work int) io.RuneReader {
	return &meteredRunes{strings.NewReader(s), m, work}
}

type meteredRunes struct {
	text  *strings.Reader
	meter *Meter
	work  int
}

func (r *meteredRunes) ReadRune() (rune, int, error) {
	if !r.meter.Spend(r.work) {
		return 0, 0, io.EOF
	}
	return r.text.ReadRune()
}
