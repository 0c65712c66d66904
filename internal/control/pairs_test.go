package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

// dropPair is two tries of a tenant's drop, each held before one of its calls to the log.
type dropPair struct {
	key string
	// made is when the tenant is made: "before" the tries, "between" their holding and the repeat's answer, or "never".
	made string
	// fault, if set, fails the call at which the repeat is held, "before" or "after" its effect.
	fault string
	// gap is the time between the tries' arrivals.
	gap   time.Duration
	steps [2]int
}

// heldDrop is one of those tries. Only its own goroutine uses steps and fault.
type heldDrop struct {
	steps  int
	fault  string
	wake   chan struct{}
	result chan error
}

type heldDropKey struct{}

func holdDrops(ctx context.Context, call logtest.Call) error {
	try, ok := ctx.Value(heldDropKey{}).(*heldDrop)
	if !ok {
		return nil
	}
	if !call.Done {
		try.steps--
	}
	if try.steps != -1 {
		return nil
	}
	<-try.wake
	if try.fault == "before" || try.fault == "after" && call.Done {
		return log.ErrUnavailable
	}
	return nil
}

// Once a try has been answered, whether it succeeded or found no tenant, no earlier one may drop the next tenant of that name.
func TestNoTryOfATenantsDropStrikesAfterAnotherWasAnswered(t *testing.T) {
	for _, key := range []string{"", "k"} {
		for _, made := range []string{"before", "between", "never"} {
			for _, fault := range []string{"", "before", "after"} {
				for _, gap := range []time.Duration{0, 3 * time.Second} {
					dropPair{key: key, made: made, fault: fault, gap: gap}.runAll(t)
				}
			}
		}
	}
}

func (p dropPair) runAll(t *testing.T) {
	for !t.Failed() {
		var held [2]bool
		simtime.Test(t, func(t *testing.T) { held = p.run(t) })
		switch {
		case held[1]:
			p.steps[1]++
		case held[0]:
			p.steps = [2]int{p.steps[0] + 1, 0}
		default:
			return
		}
	}
}

// run reports whether each try was held at all.
func (p dropPair) run(t *testing.T) (held [2]bool) {
	ctx, logs := t.Context(), newLog()
	logs.SetHook(holdDrops)
	a := datingAdmin(t, logs, 0)
	put := func(key string) Tenant {
		tenant, err := a.PutTenant(clocktest.Arrive(ctx, key), "acme", nil)
		wantCode(t, err, "")
		return tenant
	}
	if p.made == "before" {
		put("before")
		time.Sleep(2 * idempotency.RepeatAfter)
	}
	var tries [2]*heldDrop
	for i, fault := range []string{"", p.fault} {
		try, node := &heldDrop{p.steps[i], fault, make(chan struct{}), make(chan error, 1)}, datingAdmin(t, logs, 0)
		arrived := context.WithValue(clocktest.Arrive(ctx, p.key), heldDropKey{}, try)
		go func() { try.result <- node.DropTenant(arrived, "acme") }()
		tries[i] = try
		time.Sleep(p.gap)
		synctest.Wait()
	}
	if p.made == "between" {
		put("between")
	}
	close(tries[1].wake)
	answer := <-tries[1].result
	for n := 0; apierr.Is(answer, apierr.Unavailable) && n < 2; n++ {
		answer = a.DropTenant(clocktest.Arrive(ctx, p.key), "acme")
	}
	if answer != nil && !apierr.Is(answer, apierr.NotFound) {
		t.Errorf("%+v: the repeat got %v", p, answer)
	}
	next := put("later")
	close(tries[0].wake)
	first := <-tries[0].result
	wantCode(t, a.view.Sync(ctx), "")
	if now, _ := a.view.Tenant("acme"); now != next {
		t.Errorf("%+v: after the answer (%v), the first try (%v) dropped the next tenant", p, answer, first)
	}
	return [2]bool{tries[0].steps < 0, tries[1].steps < 0}
}
