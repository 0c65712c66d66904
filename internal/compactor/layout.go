package compactor

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// chosenKeys has the keys by which each dataset's blocks are clustered. Any choice gives the same answers, so it is not stored.
type chosenKeys struct {
	mu    sync.Mutex
	all   map[shard.DatasetID]keyChoice
	swept time.Time
}

type keyChoice struct {
	keys  []string
	until time.Time
}

// get reports whether the caller is to choose anew. Others meanwhile go on with the last keys, if there are any.
func (c *chosenKeys) get(id shard.DatasetID, now time.Time, life time.Duration) (keys []string, choose bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	choice := c.all[id]
	if now.Sub(c.swept) > life {
		maps.DeleteFunc(c.all, func(_ shard.DatasetID, other keyChoice) bool { return now.After(other.until.Add(life)) })
		c.swept = now
	}
	choose = now.After(choice.until)
	if choose && choice.keys != nil {
		c.all[id] = keyChoice{choice.keys, now.Add(life)}
	}
	return choice.keys, choose
}

func (c *chosenKeys) put(id shard.DatasetID, keys []string, until time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all[id] = keyChoice{keys, until}
}

// layoutOf returns a function that gives the layout of a job's outputs. That one computes, and this one may wait.
func (t *task) layoutOf(ctx context.Context, j plan.Job, inputs []block.MergeInput, rows int) func() (block.Layout, error) {
	layout := block.Layout{MinRows: t.policy.ClusterRows}
	if j.Kind == plan.Regroup {
		layout.Buckets = block.Buckets{Field: j.By, Bits: t.policy.Regroup.BucketBits(uint64(rows))}
	}
	var choose bool
	if rows >= layout.MinRows && rows <= t.partRows() || j.Kind == plan.Regroup {
		layout.Keys, choose = t.keys.get(t.dataset, time.Now(), t.policy.KeysLife)
	}
	var filtered []string
	if choose && t.cfg.Helpers != nil {
		filtered = t.cfg.Helpers.Filtered(ctx, t.dataset, t.cfg.Layout.Home(t.dataset))
	}
	return func() (_ block.Layout, err error) {
		if choose {
			layout.Keys, err = block.ChooseKeys(inputs, layout.MinRows, filtered)
		}
		if choose && err == nil {
			t.keys.put(t.dataset, layout.Keys, time.Now().Add(t.policy.KeysLife))
		}
		return layout, err
	}
}
