package workload

import (
	"fmt"
	"time"
)

// RuleBucket is how often a real rule has a new alert, as long as events come.
const RuleBucket = 15 * time.Second

// RealRules returns the queries of rules that the cluster evaluates itself. Each has a row, and so an
// alert, for every RuleBucket of the last five minutes. So it is known when each change is due.
func (t *Tenant) RealRules(rules int) (queries []Query) {
	rng := t.Rand("real rules")
	for kind := t.Rank; len(queries) < rules; kind++ {
		q := measure(rng, kind)
		if q.Top == 0 {
			q.Tenant, q.Window, q.UpToNow, q.Bucket = t, 5*time.Minute, true, RuleBucket
			queries = append(queries, q)
		}
	}
	return queries
}

// Crowd returns the dashboards of 30 people who come to look at an incident, within 10 s.
// Each person has a filter that nobody else has, and that most events pass. The nth crowd's are new again.
func (t *Tenant) Crowd(nth int) []Dashboard {
	return t.crowd("crowd", func(person int) Condition {
		return Condition{Field: Duration, Op: AtLeast, Value: Code(1000*(person+1) + nth)}
	})
}

// ScopedCrowd is a Crowd in which half of the people each look at one of the busiest services, and the others each at a host.
func (t *Tenant) ScopedCrowd(nth int) []Dashboard {
	purpose := fmt.Sprint("scoped crowd ", nth)
	hosts := t.Rand(purpose + " hosts").Perm(len(Host.choices))
	return t.crowd(purpose, func(person int) Condition {
		if person%2 == 0 {
			return Condition{Field: Service, Op: Equal, Value: Code(person / 2)}
		}
		return Condition{Field: Host, Op: Equal, Value: Code(hosts[person])}
	})
}

func (t *Tenant) crowd(purpose string, filterOf func(person int) Condition) (boards []Dashboard) {
	const people, panels, period = 30, 15, 10 * time.Second
	rng := t.Rand(purpose)
	for person := range people {
		board := Dashboard{Period: period, Phase: period * time.Duration(person) / people}
		span := oneOf(rng, 15*time.Minute, 30*time.Minute, time.Hour)
		for range panels {
			q := measure(rng, rng.Int())
			q.Where = []Condition{filterOf(person)}
			if q.Top == 0 {
				q.Bucket, q.By = time.Minute, oneOf(rng, Service, Region, Status, Level)
			}
			board.Panels = append(board.Panels, Panel{q, span})
		}
		boards = append(boards, board)
	}
	return boards
}
