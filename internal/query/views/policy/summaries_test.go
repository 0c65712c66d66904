package policy

import (
	"testing"
	"time"
)

func TestCreditPaysOnlyIfNewQueriesReadEachEventOftenEnough(t *testing.T) {
	const rate, recent, hour = 100_000, 90 * 100_000, 3600 * 100_000
	for _, c := range []struct {
		name  string
		rows  int64
		every time.Duration
		pays  bool
	}{
		{"an hour's panel each minute", hour, time.Minute, true},
		{"an hour's panel every two minutes", hour, 2 * time.Minute, false},
		{"five minutes every ten seconds", 300 * rate, 10 * time.Second, false},
		{"a week every two hours", 168 * hour, 2 * time.Hour, true},
	} {
		var credit Credit
		now := time.Unix(1e9, 0)
		for range 200 {
			credit, now = credit.Earn(c.rows, recent, now), now.Add(c.every)
		}
		if credit.Pays(now) != c.pays || credit.Pays(now.Add(mostCredit)) {
			t.Errorf("%s: the credit lasts for %v", c.name, credit.until.Sub(now))
		}
	}
}
