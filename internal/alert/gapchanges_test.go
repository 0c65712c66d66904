package alert

import (
	"context"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const gapsEvery = 20 * time.Second

// clausesFor has the end of a rule's query, by whether the rule is about absence.
var clausesFor = map[bool]string{true: " HAVING count(*) = 0"}

// forEachGap sets a rule's events up, and then delays an evaluation, at several points of the rule's period.
func forEachGap(t *testing.T, clauses, want string, setUp func(*simCluster, *simEvents)) {
	t.Helper()
	for start := gapsEvery; start < gapsEvery+gapsEvery/2; start += 3 * time.Second {
		withCluster(t, 1, 1, func(c *simCluster) {
			events, _ := c.addWindowedRuleWith(clauses, gapsEvery, gapsEvery)
			setUp(c, events)
			time.Sleep(start)
			events.failFor(13 * time.Second)
			time.Sleep(2 * gapsEvery)
			c.audience.wantHooked(c.t, want)
		})
	}
}

func (e *simEvents) failFor(length time.Duration) {
	e.isFailing.Store(true)
	time.Sleep(length)
	e.isFailing.Store(false)
}

// makeDataset makes the dataset that a windowed rule reads, and returns a function that records a delete from it.
func (c *simCluster) makeDataset() (recordDelete func()) {
	tenant, _ := c.view.Tenant("t")
	id := shard.DatasetID{Tenant: tenant.ID, Name: "d"}
	record := func(r shard.Record) {
		appended, err := c.log.Append(context.Background(), c.layout.Home(id), shard.Encode(r))
		if v, _ := shard.DecodeVerdict(appended.Verdict); err != nil || v.Outcome != shard.Applied {
			c.t.Errorf("%T got %v: %v", r, v.Outcome, err)
		}
	}
	record(&shard.Configure{Dataset: id, Settings: shard.Settings{Version: 1, Requested: 1}, Width: 1})
	return func() {
		record(&shard.Delete{Dataset: id, Where: "old", Key: shard.KeyOf(time.Now().String()), KeyWindow: time.Hour, Meaning: shard.Meaning{Dialect: 1}})
	}
}

// LST2 and LST3. A sender writes a row each second and then deletes the older one, so that there always is one.
func TestAGapsEvaluationDoesNotMissRowsThatWereDeletedSince(t *testing.T) {
	for isAbsence, want := range map[bool]string{false: "firing a", true: "unknown, known"} {
		for _, endsAtNow := range []bool{false, true} {
			forEachGap(t, clausesFor[isAbsence], want, func(c *simCluster, events *simEvents) {
				recordDelete := c.makeDataset()
				c.running.Go(func() {
					for running := true; running; running = beat.Sleep(c.t.Context(), 700*time.Millisecond) {
						recordDelete()
						events.mu.Lock()
						events.saved = []simEvent{{time.Now().Add(-500 * time.Millisecond), "a"}}
						events.isAbsence, events.endsAtNow = isAbsence, endsAtNow
						events.mu.Unlock()
					}
				})
			})
		}
	}
}

// LST4.
func TestAGapsEvaluationDoesNotMissAnEventThatIsDatedAhead(t *testing.T) {
	for isAbsence, want := range map[bool]string{false: "firing a", true: "unknown, known"} {
		forEachGap(t, clausesFor[isAbsence], want, func(_ *simCluster, events *simEvents) {
			events.save("a", -time.Hour)
			events.mu.Lock()
			defer events.mu.Unlock()
			events.isAbsence = isAbsence
		})
	}
}

// GAP1. A host's row is in the answer only because the rows that outweighed it were deleted, after they had left every window.
func TestAGapsEvaluationFiresNothingThatRemovedRowsKeptQuiet(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		withCluster(t, 1, 1, func(c *simCluster) {
			events, _ := c.addWindowedRuleWith(" GROUP BY host HAVING bool_and(failed)", gapsEvery, gapsEvery)
			recordDelete := c.makeDataset()
			recordDelete()
			time.Sleep(gapsEvery)
			events.isFailing.Store(true)
			events.save("a", gapsEvery/2)
			time.Sleep(gapsEvery)
			want := "firing a, resolved a"
			if isDeleted {
				recordDelete()
				want = "unknown, known"
			}
			events.isFailing.Store(false)
			time.Sleep(2 * gapsEvery)
			c.audience.wantHooked(c.t, want)
		})
	}
}

// A delete casts no doubt on what a gap has, if more rows could not have kept the rule quiet.
func TestAGapsEventsFireBesideDeletes(t *testing.T) {
	const seconds = 70
	for _, endsAtNow := range []bool{false, true} {
		withCluster(t, 1, 1, func(c *simCluster) {
			events, _ := c.addWindowedRule(gapsEvery, gapsEvery)
			events.mu.Lock()
			events.endsAtNow = endsAtNow
			events.mu.Unlock()
			recordDelete := c.makeDataset()
			recordDelete()
			c.running.Go(func() {
				for beat.Sleep(c.t.Context(), time.Second) {
					recordDelete()
				}
			})
			c.running.Go(func() { time.Sleep(gapsEvery); events.failFor(20 * time.Second) })
			events.saveEach(seconds, gapsEvery/2)
			time.Sleep(gapsEvery)
			if fired, unknown := c.audience.countHooked("firing"), c.audience.countHooked("unknown"); fired != seconds || unknown > 0 {
				c.t.Errorf("with an end (%v), %d of %d events fired, with %d unknown", endsAtNow, fired, seconds, unknown)
			}
		})
	}
}

// The window with later events only checks a gap's answer. A count over it must begin no alert.
func TestNoAlertBeginsFromMoreThanAWindow(t *testing.T) {
	forEachGap(t, "", "", func(c *simCluster, events *simEvents) {
		events.mu.Lock()
		defer events.mu.Unlock()
		events.above = int(gapsEvery/time.Second) + 1
		c.running.Go(func() {
			for beat.Sleep(c.t.Context(), time.Second) {
				events.save("a", 0)
			}
		})
	})
}
