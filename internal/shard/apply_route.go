package shard

import "slices"

// accepts holds the invariant behind exactly-once: at any moment at most one
// shard accepts a key, and that shard has every receipt remembered for it.
func (c *Catalog) accepts(id DatasetID, d *Dataset, key Key) bool {
	if c.layout.Owner(id, key, d.Route.To) != c.shard {
		return false
	}
	if !d.Route.Changing() {
		return true
	}
	giver := c.layout.Owner(id, key, d.Route.From)
	return giver == c.shard || contains(d.opened.all(), giver)
}

func (r *Configure) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	// Comparing versions keeps a delayed copy from undoing a later change.
	if !c.isHome(r.Dataset) || r.Settings.Version != d.Settings.Version+1 {
		return void(Stale)
	}
	if d.Settings.Dropping {
		return void(Busy)
	}
	if r.Settings.Dropping && !d.Exists {
		return void(Stale)
	}
	if r.Width != d.Route.To {
		if d.Route.Changing() {
			return void(Busy)
		}
		d.Route = Route{d.Route.Change + 1, d.Route.To, r.Width}
		d.opened.set(nil)
		// Queries must read a new shard before it can take a batch.
		d.Span = max(d.Span, c.layout.Span(r.Width))
	}
	d.Exists, d.Settings = true, r.Settings
	return c.commit(r.Dataset, d)
}

func (r *Adopt) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if r.Route.Change < d.Route.Change {
		return void(Stale)
	}
	// A change begins only when the one before has finished, so hearing of a
	// later one, or of this one's end, makes the list of givers needless.
	if r.Route.Change > d.Route.Change || !r.Route.Changing() {
		d.Route = r.Route
		d.opened.set(nil)
	}
	var v Verdict
	if r.Settings.Version > d.Settings.Version {
		// A shard that had left the read set has missed the drop's delete.
		if r.Settings.LastDrop > d.Settings.Version && len(d.Blocks) == 0 {
			c.setExpiry(d, Expiry{})
			d.forgetFields()
			c.dropAllTombstones(d)
		}
		// During a drop they are still to be handed over, and its delete takes them.
		if r.Settings.LastDrop > d.Settings.Version && !r.Settings.Dropping {
			d.sources = nil
		}
		v.Emptied = c.takeSettings(d, r.Settings)
	}
	c.commit(r.Dataset, d)
	return v
}

// awaited reports whether the receipts are still to come. Once a shard accepts
// the keys its own table is the newer one, and a late copy must not touch it.
func (r *Open) awaited(d *Dataset) bool {
	return r.Route.Change > d.Route.Change ||
		r.Route.Change == d.Route.Change && d.Route.Changing() && !contains(d.opened.all(), r.Giver)
}

func (r *Open) apply(c *Catalog) Verdict {
	awaited := r.awaited(c.lookup(r.Dataset))
	v := r.Adopt.apply(c)
	if awaited && r.Last {
		d := c.datasets[r.Dataset]
		i, _ := slices.BinarySearch(d.opened.all(), r.Giver)
		d.opened.set(slices.Insert(slices.Clone(d.opened.all()), i, r.Giver))
	}
	return v
}

func (r *Converge) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if !c.isHome(r.Dataset) || r.Version != d.Settings.Version || !d.Converging() {
		return void(Stale)
	}
	d.Converged, d.Route.From = r.Version, d.Route.To
	d.opened.set(nil)
	return c.commit(r.Dataset, d)
}

func (r *Narrow) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if !c.isHome(r.Dataset) || r.Change != d.Route.Change || d.Route.Changing() ||
		r.Span < c.layout.Span(d.Route.To) || r.Span >= d.Span {
		return void(Stale)
	}
	if r.Version != 0 && (r.Version != d.Settings.Version || d.Settings.Dropping) {
		return void(Stale)
	}
	d.Span = r.Span
	if len(r.Fields) > 0 {
		d.keepsFields = true
		d.addFields(r.Fields)
	}
	return c.commit(r.Dataset, d)
}

func (r *Drop) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	inUse := d.Route.To != 1 || len(d.Blocks) > 0
	if !d.Exists || r.Version != d.Settings.Version || d.Converging() || inUse && !d.Settings.Dropping {
		return void(Stale)
	}
	if d.Settings.Dropping {
		// The new version voids whatever was decided for the dropped dataset, such as a change of width.
		fresh := d.Settings.AfterDrop()
		fresh.Version++
		d.Settings, d.Converged = fresh, fresh.Version
	}
	if inUse {
		return c.commit(r.Dataset, d)
	}
	// Versions, change numbers and keys stay, so that whatever is still in
	// flight cannot be mistaken for part of a new dataset of the same name.
	d.Exists, d.Span = false, 1
	d.forgetFields()
	return c.commit(r.Dataset, d)
}

func (r *Enlist) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if d.Listed {
		return void(Stale)
	}
	d.Listed = true
	return c.commit(r.Dataset, d)
}
