package shard

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

// maxPins bounds the readers that one shard waits for.
const maxPins = 4096

func (*Mark) apply(c *Catalog) Verdict { return Verdict{Digest: codec.Digest(c.code)} }

func (r *Checkpoint) apply(c *Catalog) Verdict {
	if n := len(c.Checkpoints); n > 0 && r.At <= c.Checkpoints[n-1].At || !c.keepsFiles(r) {
		return void(Stale)
	}
	c.replaceFiles(r)
	kept := *r
	kept.ListVersion, kept.Files = 0, nil
	c.Checkpoints = append(c.Checkpoints, kept)
	return Verdict{}
}

func (c *Catalog) findPin(reader string) (int, bool) {
	return slices.BinarySearchFunc(c.Pins, reader, func(h Hold, reader string) int { return cmp.Compare(h.Reader, reader) })
}

func (r *Pin) apply(c *Catalog) Verdict {
	hold := Hold{Pin{r.Reader, min(max(r.Position, c.Floor), c.Position)}, c.Position, c.Time}
	switch i, ok := c.findPin(r.Reader); {
	case ok:
		c.Pins = slices.Clone(c.Pins)
		c.Pins[i] = hold
	case len(c.Pins) < maxPins:
		c.Pins = slices.Insert(slices.Clone(c.Pins), i, hold)
	default:
		return void(Busy)
	}
	return Verdict{}
}

func (r *Evict) apply(c *Catalog) Verdict {
	i, ok := c.findPin(r.Reader)
	if !ok || c.Pins[i].Renewed > r.Renewed {
		return void(Stale)
	}
	c.Pins = slices.Delete(slices.Clone(c.Pins), i, i+1)
	return Verdict{}
}

func (r *Release) apply(c *Catalog) Verdict {
	c.Floor, c.Released = c.Reachable(), c.Time
	c.dropOldAnnouncements()
	c.dropOldSlices()
	for _, d := range c.datasets {
		c.postponeErasure(d)
	}
	c.OpenEra = max(c.OpenEra, EraOf(c.Time.Add(-r.Grace)))
	for len(c.Checkpoints) > 0 && c.Checkpoints[0].At < c.Floor {
		c.Garbage = append(c.Garbage, Garbage{c.Checkpoints[0].Blob, c.Floor})
		c.Checkpoints = c.Checkpoints[1:]
	}
	return Verdict{}
}

func (r *Collected) apply(c *Catalog) Verdict {
	if r.Through > c.Floor {
		return void(Stale)
	}
	c.Garbage = without(c.Garbage, func(g Garbage) bool { return g.Removed <= r.Through })
	for id, d := range c.datasets {
		if !r.KeepRetired && !slices.Contains(r.Except, id) {
			c.dropRetired(id, d, r.Through)
		}
		d.hidden.set(without(d.hidden.all(), func(h hiddenBlock) bool { return h.at <= r.Through }))
	}
	if r.AfterDrop {
		c.hastenText()
	}
	return Verdict{}
}
