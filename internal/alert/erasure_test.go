package alert

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestLabelsAreErasedHalfwayThroughEraseWithin(t *testing.T) {
	minutes := func(n int) logtypes.Time { return logtypes.Time(1e18).Add(time.Duration(n) * time.Minute) }
	deletes := []shard.AskDeleteTimes{
		{Times: []logtypes.Time{minutes(0), minutes(20), minutes(30)}, EraseWithin: time.Hour},
		{Times: []logtypes.Time{minutes(10)}, EraseWithin: 24 * time.Hour},
	}
	if _, due := (erasure{}).next(deletes, minutes(29), defaultErasure); due {
		t.Error("it is due early")
	}
	// The delete of this very minute may not have reached every shard, and so is left for the next time.
	first, due := erasure{}.next(deletes, minutes(30), defaultErasure)
	if !due || first.deletes != minutes(20) || first.within != time.Hour || first.giveUp != minutes(42) {
		t.Errorf("got %+v, %v", first, due)
	}
	if _, due := first.next(deletes, minutes(59), defaultErasure); due {
		t.Error("it is due again early")
	}
	second, due := first.next(deletes, minutes(60), defaultErasure)
	if _, again := second.next(deletes, minutes(10000), defaultErasure); !due || again {
		t.Errorf("the last delete is due: %v, and then again: %v", due, again)
	}

	// Deletes that the trail has dropped may have come at any time since the last that was dealt with.
	flood := []shard.AskDeleteTimes{{Times: []logtypes.Time{minutes(48)}, Truncated: true, EraseWithin: time.Hour}}
	if _, due := first.next(flood, minutes(50), defaultErasure); !due {
		t.Error("a flood of deletes puts erasure off")
	}
}

// onlyHosts answers every query with some hosts.
type onlyHosts []string

func (onlyHosts) Describe(context.Context, query.Tenant, string) (*query.Description, error) {
	return new(query.Description), nil
}

func (hosts onlyHosts) Query(context.Context, query.Tenant, query.Request) (*query.Answer, error) {
	answer := &query.Answer{Columns: []query.Column{{Name: "host"}}}
	for _, host := range hosts {
		answer.Rows = append(answer.Rows, []value.Value{value.String(host)})
	}
	return answer, nil
}

// ALR7. The first search has found b just before its delete, and ends long after that.
func TestADeleteDuringASearchReachesAPausedRulesAlerts(t *testing.T) {
	withAudience(t, func(r heardRule) {
		e := r.directory.evaluator
		e.erasureTiming = defaultErasure
		r.answer("a", "b")
		r.put(`{"sql": "SELECT host FROM d", "every": "1s", "for": "0s", "paused": true}`, everyKind...)
		times := []logtypes.Time{e.clock.now(), e.clock.now().Add(31 * time.Minute)}
		for i, remaining := range []onlyHosts{{"b"}, {}} {
			time.Sleep(35 * time.Minute)
			e.cfg.Queries = remaining
			deletes := []shard.AskDeleteTimes{{Dataset: shard.DatasetID{Name: "d"}, Times: times[:i+1], EraseWithin: time.Hour}}
			_, err := r.eraseHistory(r.ctx, deletes, &labelSearch{evaluator: e})
			if alerts := r.converged().Alerts; err != nil || len(alerts) != len(remaining) {
				r.t.Fatalf("got %+v, %v, want %v", alerts, err, remaining)
			}
		}
	})
}

// failing gives each query an error. Its datasets have no fields, or can't be described.
type failing struct{ query, describe error }

func (f failing) Describe(context.Context, query.Tenant, string) (*query.Description, error) {
	return new(query.Description), f.describe
}

func (f failing) Query(context.Context, query.Tenant, query.Request) (*query.Answer, error) {
	return nil, f.query
}

// eraseAfterADelete tries an erasure when it is due, and again when its time to search is over.
func (r heardRule) eraseAfterADelete(queries Queries) (finished bool) {
	return r.tryErasureAfter(queries, 5, 3, 1)
}

// tryErasureAfter deletes, and tries an erasure after each of some waits. It is due after 5 minutes, and must be done after 7.
func (r heardRule) tryErasureAfter(queries Queries, waits ...time.Duration) (finished bool) {
	e := r.directory.evaluator
	e.erasureTiming, e.cfg.Queries = defaultErasure, queries
	deletes := []shard.AskDeleteTimes{{Dataset: shard.DatasetID{Name: "d"}, Times: []logtypes.Time{e.clock.now()}, EraseWithin: 10 * time.Minute}}
	for _, minutes := range waits {
		time.Sleep(minutes * time.Minute)
		done, _ := r.eraseHistory(r.ctx, deletes, &labelSearch{evaluator: e})
		finished = finished || done
	}
	return finished
}

// FXB7.
func TestErasureNeedsNoAnswer(t *testing.T) {
	down := apierr.New(apierr.Unavailable, "down")
	for name, test := range map[string]struct {
		queries    Queries
		open, ends string
	}{
		"overflow":  {failing{query: apierr.New(apierr.NumericOverflow, "overflow")}, "", "resolved a events_deleted, resolved b events_deleted"},
		"timeout":   {failing{query: context.DeadlineExceeded}, "", "resolved a events_deleted, resolved b events_deleted"},
		"same rows": {onlyHosts{"b", "b"}, "b", "resolved a"},
		"outage":    {failing{down, down}, "unknown", "unknown, resolved a unverified, resolved b unverified"},
	} {
		t.Run(name, func(t *testing.T) {
			withAudience(t, func(r heardRule) {
				r.answer("a", "b")
				r.put(`{"sql": "SELECT host FROM d", "every": "1s", "for": "0s", "paused": true}`, everyKind...)
				if !r.eraseAfterADelete(test.queries) {
					r.t.Error("the erasure has not finished")
				}
				r.wantOpen(test.open)
				r.audience.wantHooked(r.t, "firing a, firing b, "+test.ends)
			})
		})
	}
}

// FXB7. The ends push the change to unknown out of the history, and one sender tells PagerDuty of it and of them.
func TestARuleStaysUnknownThroughAnErasure(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.put(`{"sql": "SELECT host FROM d", "every": "1s", "for": "0s"}`, everyKind...)
		var hosts []string
		for i := range 110 {
			hosts = append(hosts, fmt.Sprintf("h%03d", i))
		}
		r.answer(hosts...)
		r.audience.beforePagerDuty(func(string) int { return http.StatusBadGateway })
		r.fail()
		r.eraseAfterADelete(failing{query: apierr.New(apierr.NotFound, "dropped")})
		r.audience.beforePagerDuty(nil)
		r.wantOpen("unknown")
		r.answer()
		r.wantOpen("")
	})
}

const unnestedHosts = `{"sql": "SELECT host FROM d, unnest(hosts) AS host", "every": "1s", "for": "0s"}`

// noLookupTable fails each query. No field has a label.
var noLookupTable = failing{query: apierr.New(apierr.NotFound, "no lookup table")}

// fireAndFail has a fire under the first definition, and the rule become unknown under the last.
func (r heardRule) fireAndFail(first string, later ...string) {
	r.put(first, everyKind...)
	r.answer("a")
	for _, definition := range later {
		r.put(definition, everyKind...)
	}
	r.fail()
}

// PRB5.
func TestALabelThatWasNotSoughtEndsItsAlertOnlyAtTheDeadlineOrADrop(t *testing.T) {
	dropped := apierr.New(apierr.NotFound, "dropped")
	for _, definition := range []string{
		unnestedHosts,
		`{"sql": "SELECT string_agg(name, ',') AS host FROM d", "every": "1s", "for": "0s"}`,
		`{"sql": "SELECT concat(name, absent) AS host FROM d", "every": "1s", "for": "0s"}`,
	} {
		withAudience(t, func(r heardRule) {
			r.fireAndFail(definition)
			if r.tryErasureAfter(noLookupTable, 5, 1) {
				r.t.Error("the erasure has finished early")
			}
			r.wantOpen("a unknown")
			r.tryErasureAfter(failing{dropped, dropped}, 5)
			r.wantOpen("unknown")
			r.audience.wantHooked(r.t, "firing a, unknown, resolved a events_deleted")
		})
		withAudience(t, func(r heardRule) {
			r.fireAndFail(definition)
			if !r.eraseAfterADelete(noLookupTable) {
				r.t.Error("the erasure has not finished")
			}
			r.wantOpen("unknown")
			if q := (rules.AskRule{ID: r.id, Limit: 100}); r.read(r.ctx, &q) != nil || strings.Contains(fmt.Sprint(q.Rule, q.Changes), labelsOf("a")) {
				r.t.Errorf("the log has %+v", q.Changes)
			}
			r.answer("a")
			r.wantOpen("a")
			r.audience.wantHooked(r.t, "firing a, unknown, resolved a unverified, known, firing a")
		})
	}
}

// PRB5. Two of the rule's periods are longer than erase_within.
func TestARuleWithNoAnswerAtTheDeadlineBecomesUnknownBeforeItsAlertsEnd(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.put(`{"sql": "SELECT string_agg(name, ',') AS host FROM d", "every": "1d", "for": "0s"}`, everyKind...)
		r.answer("a")
		r.eraseAfterADelete(noLookupTable)
		r.audience.wantHooked(r.t, "firing a, unknown, resolved a unverified")
	})
}

// PRB5. The delete left the events of a.
func TestAnUntracedLabelOfAnEarlierQueryIsNotTakenForDeleted(t *testing.T) {
	for earlier, reason := range map[string]string{"string_agg(name, ',')": "unverified", "name": "events_deleted"} {
		for _, later := range []string{"SELECT count(*) FROM d", "SELECT host FROM d"} {
			withAudience(t, func(r heardRule) {
				first := Definition{SQL: "SELECT " + earlier + " AS host FROM d", Every: "1s", For: "0s"}
				next := Definition{SQL: later, Every: "1s", For: "0s"}
				next.FormerLabels = first.formerLabels(next, []rules.Alert{{Labels: labelsOf("a")}})
				r.fireAndFail(string(encode(first)), string(encode(next)))
				r.eraseAfterADelete(noLookupTable)
				r.audience.wantHooked(r.t, "firing a, unknown, resolved a "+reason)
			})
		}
	}
}

// tooManyTags has the field tags in each dataset, and can unnest only those of small.
type tooManyTags struct{}

func (tooManyTags) Describe(context.Context, query.Tenant, string) (*query.Description, error) {
	description := new(query.Description)
	description.Fields = []query.Field{{Name: "tags"}}
	return description, nil
}

func (tooManyTags) Query(_ context.Context, _ query.Tenant, r query.Request) (*query.Answer, error) {
	if strings.Contains(r.SQL, "unnest") && !strings.Contains(r.SQL, `FROM "small"`) {
		return nil, apierr.New(apierr.QueryTooLarge, "too many")
	}
	return new(query.Answer), nil
}

// RIP2.
func TestAnotherDatasetsSearchDoesNotStandForOneThatFailed(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.answer("a")
		r.put(`{"sql": "SELECT host FROM d JOIN small ON true, unnest(d.tags) t(host)", "every": "1s", "for": "0s", "paused": true}`, everyKind...)
		r.eraseAfterADelete(tooManyTags{})
		r.audience.wantHooked(r.t, "firing a, unknown, resolved a unverified")
	})
}
