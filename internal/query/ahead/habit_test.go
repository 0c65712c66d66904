package ahead

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestTheNextRunOfASlidingQueryIsForeseen(t *testing.T) {
	statement, err := sql.Parse("SELECT count(*) FROM d WHERE time > now() - interval '5 minutes' AND time <= now()")
	if err != nil {
		t.Fatal(err)
	}
	start := time.Unix(1.8e9, 0)
	at := func(seconds time.Duration) (*sql.Plan, time.Time) {
		now := start.Add(seconds * time.Second)
		plan, err := statement.Bind(now.UnixNano())
		if err != nil {
			t.Fatal(err)
		}
		return plan, now
	}
	var r rhythm
	r.observe(at(0))
	r.observe(at(60))
	r.observe(at(60)) // a second try
	for _, c := range []struct {
		now, next   time.Duration
		soon, alive bool
	}{{70, 120, false, true}, {119, 120, true, true}, {130, 180, false, true}, {215, 240, false, false}} {
		want, _ := at(c.next)
		_, now := at(c.now)
		if got, _, _ := r.next(now); got.Range != want.Range || keyOf(want) != keyOf(r.plan) || r.soon(now, time.Second) != c.soon || r.alive(now) != c.alive {
			t.Errorf("after %d s: %v, want %v; soon %v, alive %v", c.now, got.Range, want.Range, r.soon(now, time.Second), r.alive(now))
		}
	}
}
