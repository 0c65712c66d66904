package alert

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// An evaluation that changes nothing leaves no trace in the log. So if all of a shard's evaluators
// restart together, the log can't say how long its rules went without an answer. Each node therefore
// keeps a file with the last time at which it knew each shard's rules to be evaluated, by any node.
//
// The file decides no alert's state, and is not synced. If it is old, a rule is called unknown
// once too often. If it is missing, a gap goes unreported, though "for" still starts again.

const (
	coverageFile      = "alerts-evaluated.json"
	saveCoverageEvery = time.Second
	maxCoverageBytes  = 16 << 20
)

// coverage has times of the log's clock.
type coverage map[logtypes.Shard]logtypes.Time

// loadCoverage returns nothing if the file is missing or damaged.
func loadCoverage(dir disk.Dir) coverage {
	f, err := dir.Open(coverageFile)
	if err != nil {
		return nil
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size > maxCoverageBytes {
		return nil
	}
	text := make([]byte, size)
	_, _ = f.ReadAt(text, 0) // what is missing fails to parse
	var saved coverage
	if json.Unmarshal(text, &saved) != nil {
		return nil
	}
	return saved
}

// save overwrites the file in place. Replacing it would have the file system flush it each time.
func (c coverage) save(f disk.File, lastSize int) (size int, err error) {
	text, _ := json.Marshal(c) // numbers always encode
	for len(text) < lastSize {
		text = append(text, ' ')
	}
	_, err = f.WriteAt(text, 0)
	return len(text), err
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
				current[d.shard] = d.coveredAt
			}
			d.mu.Unlock()
		}
		if maps.Equal(current, saved) {
			continue
		}
		var err error
		if f == nil {
			f, err = e.cfg.Dir.Create(coverageFile)
		}
		if err == nil {
			size, err = current.save(f, size)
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
