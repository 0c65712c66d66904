package alert

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/stall"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/shard"
)

var simIngestNodes = []place.Node{{Name: "ingest-1", Host: "1", Addr: "ingest-1"}, {Name: "ingest-2", Host: "2", Addr: "ingest-2"}}

func (c *simCluster) ingestPeers(cfg *Config, hasAny bool) *Peers {
	if !hasAny {
		return nil
	}
	return NewPeers(cfg.Peers.pool, simIngestNodes)
}

// A simIntake has two ingest nodes, and a sender that tries each second to save an event for the host "a".
type simIntake struct {
	*simCluster
	stalls  [2]stall.Tracker[shard.DatasetID]
	ingest  [2]atomic.Pointer[simNode]
	failing [2]atomic.Bool
	ranked  []*simNode
}

func (c *simIntake) startIngest(i int) {
	c.ingest[i].Store(c.start(simIngestNodes[i].Name, func(cfg *Config) {
		cfg.Watchdogs, cfg.Queries, cfg.Dir = c.ingestPeers(cfg, true), nil, nil
		cfg.TakesWrites, cfg.Stalls = func() error { return nil }, c.stalls[i].Statuses
	}))
}

func addIntake(cluster *simCluster) *simIntake {
	c := &simIntake{simCluster: cluster}
	c.startIngest(0)
	c.startIngest(1)
	for _, m := range c.members {
		c.nodes[m.Name].destroy()
		c.start(m.Name, func(cfg *Config) { cfg.IngestNodes = c.ingestPeers(cfg, true) })
	}
	return c
}

// withIntake runs a test once a rule over the last 5 s fires. After any failure the sender is slow: it takes 8 s to come back.
func withIntake(t *testing.T, test func(c *simIntake)) {
	withCluster(t, 2, 1, func(cluster *simCluster) {
		c := addIntake(cluster)
		events, ranked := c.addWindowedRule(5*time.Second, time.Second)
		tenant, _ := c.view.Tenant("t")
		c.running.Go(func() {
			for failedAt := (time.Time{}); beat.Sleep(c.t.Context(), time.Second); {
				isSaved := false
				for i := range c.ingest {
					if !c.ingest[i].Load().isCut.Load() {
						c.stalls[i].Note(shard.DatasetID{Tenant: tenant.ID, Name: "d"}, time.Now(), !c.failing[i].Load())
						isSaved = isSaved || !c.failing[i].Load()
					}
				}
				if !isSaved {
					failedAt = time.Now()
				} else if time.Since(failedAt) > 8*time.Second {
					events.save("a", 0)
				}
			}
		})
		c.ranked = ranked
		c.wantOpen(5*time.Second, "a")
		test(c)
	})
}

func (c *simIntake) stopIngest() {
	c.ingest[0].Load().destroy()
	c.ingest[1].Load().destroy()
}

func (c *simIntake) failStorageFor(outage time.Duration) {
	for _, isFailing := range []bool{true, false} {
		c.failing[0].Store(isFailing)
		c.failing[1].Store(isFailing)
		time.Sleep(map[bool]time.Duration{true: outage}[isFailing])
	}
}

// USR2.
func TestNoAlertResolvesBecauseTheClusterTookNoWrites(t *testing.T) {
	const outage = 15 * time.Second
	for name, fault := range map[string]func(c *simIntake){
		"ingest nodes": func(c *simIntake) {
			c.stopIngest()
			time.Sleep(outage)
			c.startIngest(0)
		},
		"all nodes": func(c *simIntake) {
			c.stopIngest()
			c.ranked[0].destroy()
			c.ranked[1].destroy()
			time.Sleep(outage)
			c.startIngest(0)
			c.restart(c.ranked[0])
		},
		"a takeover just afterwards": func(c *simIntake) {
			c.stopIngest()
			c.ranked[1].destroy()
			time.Sleep(outage)
			c.startIngest(0)
			c.start(c.ranked[1].cfg.Name, func(cfg *Config) { cfg.IngestNodes = c.ingestPeers(cfg, true) })
			time.Sleep(3 * time.Second)
			c.ranked[0].destroy()
		},
		"storage": func(c *simIntake) { c.failStorageFor(outage) },
		"storage, and then all nodes": func(c *simIntake) { // VAL3
			c.failStorageFor(outage)
			c.stopIngest()
			c.ranked[0].destroy()
			c.ranked[1].destroy()
			c.startIngest(0)
			c.restart(c.ranked[0])
		},
		"storage, and then a move to a new node": func(c *simIntake) {
			c.ranked[1].destroy()
			c.failStorageFor(outage)
			time.Sleep(time.Second)
			c.start(c.ranked[1].cfg.Name, func(cfg *Config) { cfg.IngestNodes = c.ingestPeers(cfg, true) })
			time.Sleep(3 * time.Second)
			c.ranked[0].destroy()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withIntake(t, func(c *simIntake) {
				fault(c)
				time.Sleep(outage + 5*time.Second)
				c.audience.wantHooked(c.t, "firing a, unknown, known")
			})
		})
	}
}

// USR2. As long again as the first two failures were apart would end just as the third is due, before any round has heard of that.
func TestAHoldLastsFromOneOfASendersTriesToTheNext(t *testing.T) {
	const backoff = 4 * time.Second
	in, id := new(intake), shard.DatasetID{Name: "d"}
	for at := time.Duration(0); at < time.Minute; at += intakeEvery {
		seen := at - max(0, at-intakeEvery).Truncate(backoff)
		status := stall.Status[shard.DatasetID]{Key: id, Stalled: new(at), Seen: &seen}
		now := logtypes.Time(time.Hour + at)
		in.takeIn(now, []intakeReply{{RanFor: time.Hour, Datasets: []stall.Status[shard.DatasetID]{status}}})
		if at > backoff && in.stalls[id].holdsUntil() <= now.Add(intakeEvery) {
			t.Fatalf("the hold ends after %v", at)
		}
	}
}

// VAL6. The outage comes at each point of the rule's period. Events within half a window still fire, and the rule stays known.
func TestNoRuleIsEvaluatedAsOfAnOutage(t *testing.T) {
	const window, outage = 30 * time.Second, 12 * time.Second
	for start := window; start < window+window/2; start += 3 * time.Second {
		withCluster(t, 1, 1, func(cluster *simCluster) {
			c := addIntake(cluster)
			events, _ := c.addWindowedRule(window, window)
			time.Sleep(start)
			events.save("a", window/2)
			c.stopIngest()
			began := time.Now()
			time.Sleep(outage)
			c.startIngest(0)
			time.Sleep(2 * window)
			c.audience.wantHooked(c.t, "firing a, resolved a")
			events.mu.Lock()
			defer events.mu.Unlock()
			for _, now := range events.nows {
				if into := now.Sub(began); into > intakeLasts && into < 2*outage-intakeLasts { // its start is noticed that late at most
					c.t.Errorf("with an outage at %v, the rule was evaluated as of %v into it", start, into)
				}
			}
		})
	}
}

func TestRulesGoOnWhileAnyIngestNodeSavesWrites(t *testing.T) {
	withIntake(t, func(c *simIntake) {
		c.failing[0].Store(true)
		time.Sleep(time.Minute)
		c.failing[0].Store(false)
		for i := range c.ingest {
			c.ingest[i].Load().destroy()
			time.Sleep(20 * time.Second)
			c.startIngest(i)
			time.Sleep(2 * time.Second)
		}
		c.ranked[0].destroy()
		c.restart(c.ranked[0])
		time.Sleep(time.Minute)
		c.audience.wantHooked(c.t, "firing a")
	})
}

func TestRulesWaitAMinuteAtMost(t *testing.T) {
	withIntake(t, func(c *simIntake) {
		c.stopIngest()
		time.Sleep(5 * time.Minute)
		c.startIngest(0)
		c.wantOpen(maxHold-2*time.Second, "a unknown")
		c.wantOpen(5*time.Second, "a")
	})
}

func TestARuleThatReadsNoClockWaitsForNoSender(t *testing.T) {
	o := outage{0, 100 * 1e9}
	for text, waits := range map[string]bool{
		"SELECT known FROM d": false, "SELECT 1 FROM d HAVING max(time) < NOW() - interval '1m'": true, "SELECT 1 FROM d WHERE time > current_date": true,
	} {
		s := &schedule{sql: text}
		if s.heldBy(o, o.Until) == nil || waits != (s.heldBy(o, o.Until.Add(10*time.Second)) != nil) {
			t.Errorf("%s is not held as it should be", text)
		}
	}
}
