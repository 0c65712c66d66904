package quota

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

func TestEveryLimitIsDocumented(t *testing.T) {
	for file, form := range map[string]string{"operations/quotas.md": "| `%s` |", "reference/openapi.yaml": " %s: {"} {
		text, err := os.ReadFile("../../docs/" + file)
		if err != nil {
			t.Fatal(err)
		}
		for l := range All() {
			if !strings.Contains(string(text), fmt.Sprintf(form, l)) {
				t.Errorf("%s lacks %s", file, l)
			}
		}
	}
}

func TestChangesKeepTheirStoredForm(t *testing.T) {
	const stored = `{"events_per_second":7,"concurrent_queries":0,"query_memory_bytes":9}`
	var change Change
	if err := json.Unmarshal([]byte(stored), &change); err != nil {
		t.Fatal(err)
	}
	if again, _ := json.Marshal(change); string(again) != stored {
		t.Errorf("the change is written as %s", again)
	}
	limits := change.ApplyTo(Limits{ConcurrentQueries: 3, Datasets: 2})
	if text, _ := json.Marshal(limits); string(text) != `{"events_per_second":7,"query_memory_bytes":9,"datasets":2}` {
		t.Errorf("the limits are written as %s", text)
	}
	if err := limits.Check(Datasets, 3); limits.Check(Datasets, 2) != nil || !apierr.Is(err, apierr.QuotaExceeded) || !strings.Contains(err.Error(), "limit datasets") {
		t.Errorf("a third dataset: %v", err)
	}
	if json.Unmarshal([]byte(`{"dataset": 1}`), &change) == nil {
		t.Error("a misspelt limit was taken")
	}
}

// fleet is nodes that report to each other every 100 ms, unless one of the two is cut off.
type fleet struct {
	nodes  []*Rates
	cutOff map[int]bool
	now    time.Time
	steps  int
}

func newFleet(nodes int, limits Limits) *fleet {
	f := &fleet{cutOff: map[int]bool{}, now: time.Unix(1e9, 0)}
	for range nodes {
		f.nodes = append(f.nodes, NewRates(func(Tenant) Limits { return limits }))
	}
	return f
}

// offer has each node asked for its amount every 10 ms, and returns what was granted.
func (f *fleet) offer(l Limit, d time.Duration, amounts ...int64) (granted []int64, total int64) {
	granted = make([]int64, len(amounts))
	for range d / (10 * time.Millisecond) {
		f.now = f.now.Add(10 * time.Millisecond)
		for i, amount := range amounts {
			if f.nodes[i].Take(1, l, amount, f.now) == nil {
				granted[i] += amount
				total += amount
			}
		}
		f.steps++
		if f.steps%10 == 0 {
			f.report()
		}
	}
	return granted, total
}

func (f *fleet) report() {
	for i, from := range f.nodes {
		report, silent := from.Drain(f.now), map[string]bool{}
		for j, to := range f.nodes {
			if i != j && (f.cutOff[i] || f.cutOff[j]) {
				silent[fmt.Sprint(j)] = true
			} else if i != j {
				to.Hear(fmt.Sprint(i), report, f.now)
			}
		}
		from.SetPeers(len(f.nodes)-1, silent)
	}
}

func TestRatesHoldAcrossNodes(t *testing.T) {
	const limit = 10_000
	for name, amounts := range map[string][]int64{
		"just under, at one node": {99, 0, 0, 0},
		"just under, spread":      {60, 20, 10, 9},
		"twice over":              {50, 50, 50, 50},
		"a flood at every node":   {2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000},
		"a flood and a trickle":   {5000, 1},
	} {
		f, offered := newFleet(len(amounts), Limits{EventsPerSecond: limit}), int64(0)
		for _, amount := range amounts {
			offered += 1000 * amount
		}
		for window := range 3 {
			_, total := f.offer(EventsPerSecond, 10*time.Second, amounts...)
			if offered <= 10*limit && total != offered || total < 5*limit || total > 20*limit {
				t.Errorf("%s: %d of %d granted in window %d", name, total, offered, window)
			}
		}
	}
}

func TestACutOffNodeKeepsItsShare(t *testing.T) {
	f := newFleet(4, Limits{EventsPerSecond: 10_000})
	f.offer(EventsPerSecond, 20*time.Second, 50, 50, 50, 50)
	f.cutOff[0] = true
	f.offer(EventsPerSecond, time.Minute, 50, 50, 50, 50)
	granted, total := f.offer(EventsPerSecond, 10*time.Second, 200, 200, 200, 200)
	if granted[0] < 12_500 || granted[0] > 50_000 || total < 80_000 || total > 120_000 {
		t.Errorf("granted %v", granted)
	}
}

func TestABurstMayGoToAnyNodes(t *testing.T) {
	f := newFleet(2, Limits{DeletesPerSecond: 5, DeletesAtOnce: 250})
	_, first := f.offer(DeletesPerSecond, 2*time.Second, 1, 0)
	_, second := f.offer(DeletesPerSecond, 500*time.Millisecond, 0, 1)
	_, later := f.offer(DeletesPerSecond, 10*time.Second, 1, 1)
	if first != 200 || second != 50 || later < 25 || later > 100 {
		t.Errorf("granted %d, %d and %d", first, second, later)
	}
}
