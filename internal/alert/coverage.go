package alert

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// An evaluation that changes nothing leaves no trace in the log. So if all of a shard's evaluators
// restart together, the log can't say how long its rules went without an answer. Each node therefore
// keeps a file with the last time at which it knew each shard's rules to be evaluated, by any node.
//
// That time says nothing of a rule whose evaluations were failing. Such rules are listed with it, here and in heartbeats.
// Otherwise each change of evaluator would start their two periods again, and frequent ones would keep them from ever becoming unknown.
//
// The file is synced only after a start and when it grows. If it is old, a rule is called unknown once too often.
// If it is missing, a rule with a window is evaluated for the longest gap that no ingest node would have reported, and "for" starts again.

const (
	coverageFile      = "alerts-evaluated.json"
	saveCoverageEvery = time.Second
	minCoverageBytes  = 4 << 10
	maxFileBytes      = 64 << 20
)

// coverage has times of the log's clock.
type coverage map[logtypes.Shard]shardCoverage

type shardCoverage struct {
	At         logtypes.Time
	Unanswered unanswered `json:",omitempty"`
	Uptime     uptime     `json:",omitzero"`
}

// UnmarshalJSON also reads the bare time that earlier builds wrote.
func (c *shardCoverage) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, &c.At) == nil {
		return nil
	}
	type plain shardCoverage
	return json.Unmarshal(text, (*plain)(c))
}

// unanswered has the rules that their evaluator had no current answer for, and that were not yet unknown, each
// with the time from which its two periods count. It is replaced, never changed.
type unanswered map[string]logtypes.Time

func unansweredKey(id rules.ID) string { return fmt.Sprint(uint64(id.Tenant), "/", id.Name) }

// listUnanswered needs d.mu, and a term. While more of the rules are still to be read, it leaves the list as it is.
func (d *directory) listUnanswered(more bool) (list unanswered) {
	if more {
		return d.unanswered
	}
	peers, now := d.peerStatusLocked(), d.evaluator.clock.now()
	for id, r := range d.term.runners {
		r.mu.Lock()
		// An answer from before another node stood in does not make up for the failures that that one saw.
		stillListed := r.answered.Before(peers.covered) && peers.unanswered[unansweredKey(id)] != 0
		// An evaluation that hangs has not failed yet.
		behind := r.schedule != nil && time.Since(r.answered) > sinceDue(id, r.schedule.every, now)
		if r.schedule.runs() && r.rule.Error == "" && (r.latest == nil || r.problem != "" || stillListed || behind) {
			if list == nil {
				list = unanswered{}
			}
			list[unansweredKey(id)] = now.Add(-time.Since(r.lastAnswered(peers)))
		}
		r.mu.Unlock()
	}
	return list
}

// coveredFor returns the last time at which another evaluator is taken to have had an answer for a rule, or zero.
// For one that is not listed, that is when it was last due, which every node can work out.
func (p peerStatus) coveredFor(id rules.ID, every time.Duration, c clock) time.Time {
	if since, listed := p.unanswered[unansweredKey(id)]; listed {
		return c.monotonic(since)
	}
	if p.covered.IsZero() {
		return p.covered
	}
	return p.covered.Add(-sinceDue(id, every, c.now().Add(-time.Since(p.covered))))
}

// sinceDue returns how far into one of a rule's periods a time is.
func sinceDue(id rules.ID, every time.Duration, at logtypes.Time) time.Duration {
	return time.Duration((uint64(at) - phaseOf(id, uint64(every))) % uint64(every))
}

// loadJSON returns nothing if the file is missing or damaged.
func loadJSON[T any](dir disk.Dir, name string) (nothing T) {
	f, err := dir.Open(name)
	if err != nil {
		return nothing
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size > maxFileBytes {
		return nothing
	}
	text := make([]byte, size)
	_, _ = f.ReadAt(text, 0) // what is missing fails to parse
	var saved T
	if json.Unmarshal(text, &saved) != nil {
		return nothing
	}
	return saved
}

// replaceFile returns the new file, open. A power cut leaves either it or the old one whole.
func replaceFile(dir disk.Dir, name string, text []byte) (disk.File, error) {
	f, err := dir.Create(name + ".new")
	if err != nil {
		return nil, err
	}
	_, err = f.WriteAt(text, 0)
	err = cmp.Or(err, f.Sync())
	if err == nil {
		err = cmp.Or(dir.Rename(name+".new", name), dir.Sync())
	}
	if err != nil {
		return nil, cmp.Or(err, f.Close())
	}
	return f, nil
}

// padded fills a text up with white space.
func padded(text []byte, size int) []byte {
	return append(text, bytes.Repeat([]byte{' '}, size-len(text))...)
}

// keepCoverage keeps the file current until ctx ends. A node without rules never writes it.
func (e *Evaluator) keepCoverage(ctx context.Context) {
	var f disk.File
	var saved coverage
	var size int
	var failure error
	for beat.Sleep(ctx, saveCoverageEvery) {
		current := coverage{}
		for _, d := range e.followed() {
			d.mu.Lock()
			if d.coveredAt != 0 {
				current[d.shard] = shardCoverage{d.coveredAt, d.unanswered, d.uptime}
			}
			d.mu.Unlock()
		}
		if len(current)+len(saved) == 0 || reflect.DeepEqual(current, saved) {
			continue
		}
		// Replacing the file has the file system flush it. But one that is overwritten must keep its length, or a power cut leaves zeros at its end.
		var err error
		if text := encode(current); f != nil && len(text) <= size {
			_, err = f.WriteAt(padded(text, size), 0)
		} else {
			if f != nil {
				_ = f.Close() // it is not synced anyway
			}
			size = max(2*len(text), minCoverageBytes)
			f, err = replaceFile(e.cfg.Dir, coverageFile, padded(text, size))
		}
		if err != nil && failure == nil {
			e.logger.Warn("cannot note when alert rules were last evaluated", "error", err)
		}
		saved, failure = current, err
	}
	if f != nil {
		_ = f.Close() // it is not synced anyway
	}
}
