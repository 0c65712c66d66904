package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Records are judged by these bounds, so they can't change without new kinds of record.
const (
	// MaxSummarySets bounds a dataset's sets, and MaxSetBytes the text of each.
	MaxSummarySets, MaxSetBytes = 8, 32 << 10
	// maxWishes bounds a dataset's wishes, of which the longest unused goes first. maxWishBytes bounds the text of each.
	maxWishes, maxWishBytes = 128, 1 << 10
	// WishLasts is how long a wish counts after its last use.
	WishLasts = 14 * 24 * time.Hour
)

// wishRenewal is how often a wish that is in use is written again.
const wishRenewal = 6 * time.Hour

// A SummarySet is some tables that are kept together, in each of its summaries. It never
// changes, so more tables make another set, and history is read for those alone.
type SummarySet struct {
	// ID is the position of its record.
	ID logtypes.Position
	// Spec is the tables, as package summary encodes them, and Fields are the stored fields that they are made from.
	Spec   string
	Fields []string
	// Learned is set if they were chosen from the data, and not from wishes.
	Learned bool
	// Added is set by the shard, as is ID.
	Added logtypes.Time
}

func (s *SummarySet) code(c *codec.Codec) {
	codec.Number(c, &s.ID)
	c.Text(&s.Spec)
	codec.List(c, &s.Fields, (*codec.Codec).Text)
	c.Flag(&s.Learned)
	codec.Signed(c, &s.Added)
}

func specBytes(spec string, fields []string) int {
	bytes := len(spec)
	for _, name := range fields {
		bytes += 1 + len(name)
	}
	return bytes
}

// Bytes is the size of its text, which MaxSetBytes bounds.
func (s *SummarySet) Bytes() int { return specBytes(s.Spec, s.Fields) }

// SummarySet returns the set with that ID, or nil.
func (d *Dataset) SummarySet(id logtypes.Position) *SummarySet {
	if i := slices.IndexFunc(d.SummarySets, func(set *SummarySet) bool { return set.ID == id }); i >= 0 {
		return d.SummarySets[i]
	}
	return nil
}

// AddSummarySet adds a set, unless another has been added since Seen, which is where its writer saw the dataset.
//
// Outcomes: Applied, Stale, OverQuota.
type AddSummarySet struct {
	Dataset DatasetID
	Seen    logtypes.Position
	Set     SummarySet
}

func (r *AddSummarySet) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.Number(c, &r.Seen)
	r.Set.code(c)
}

func (r *AddSummarySet) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	// What was learned before names were forgotten, by an erasure or a drop, must not bring one back.
	isOutdated := r.Seen < d.fieldsSince || len(d.doubtedFields.all()) > 0 && r.Set.hasAny(d.doubtedFields.all())
	switch {
	case len(d.Blocks) == 0 || isOutdated || slices.ContainsFunc(d.SummarySets, func(set *SummarySet) bool { return set.ID > r.Seen }):
		return void(Stale)
	case len(d.SummarySets) >= MaxSummarySets || r.Set.Bytes() > MaxSetBytes:
		return void(OverQuota)
	}
	added := r.Set
	added.ID, added.Added = c.Position, c.Time
	d.SummarySets = append(slices.Clip(d.SummarySets), &added)
	return c.commit(r.Dataset, d)
}

func (s *SummarySet) hasAny(ascending []string) bool { return namesAny(s.Fields, ascending) }

func namesAny(fields, ascending []string) bool {
	return slices.ContainsFunc(fields, func(name string) bool { return contains(ascending, name) })
}

func (c *Catalog) dropSummarySets(d *Dataset, drop func(*SummarySet) bool) {
	d.SummarySets = without(d.SummarySets, drop)
	if len(d.SummarySets) == 0 {
		d.SummarySets = nil
	}
	c.dropSummaries(d, func(s *Summary) bool { return d.SummarySet(s.Set) == nil })
}

// forgetSummarized takes the names of some fields, ascending, out of the sets and the wishes.
func (c *Catalog) forgetSummarized(d *Dataset, names []string) {
	c.dropSummarySets(d, func(set *SummarySet) bool { return set.hasAny(names) })
	d.wishes.set(without(d.Wishes(), func(w Wish) bool { return namesAny(w.Fields, names) }))
}

// A Wish is a table that a query could have been answered from. Compactors decide whether to keep one.
type Wish struct {
	// Spec and Fields are as in SummarySet.
	Spec   string
	Fields []string
	// Made and Used are the times of its first and its latest record, and are set by the shard.
	Made, Used logtypes.Time
}

func (w *Wish) code(c *codec.Codec) {
	c.Text(&w.Spec)
	codec.List(c, &w.Fields, (*codec.Codec).Text)
	codec.Signed(c, &w.Made)
	codec.Signed(c, &w.Used)
}

// Wishes returns the dataset's, the longest unused first.
func (d *Dataset) Wishes() []Wish { return d.wishes.all() }

func (d *Dataset) findWish(spec string) int {
	return slices.IndexFunc(d.Wishes(), func(w Wish) bool { return w.Spec == spec })
}

// WasWishedSince reports whether a wish has a record of some time or later.
func (d *Dataset) WasWishedSince(spec string, since logtypes.Time) bool {
	i := d.findWish(spec)
	return i >= 0 && d.Wishes()[i].Used >= since
}

// NeedsWish reports whether a WishTable is worth writing. It is not for a dataset that is too small for summaries,
// nor for a wish that was written lately. Only a cluster at version 4 has sets, so it is false before that.
func (d *Dataset) NeedsWish(spec string, now logtypes.Time) bool {
	if len(d.SummarySets) == 0 || len(spec) > maxWishBytes/2 {
		return false
	}
	if i := d.findWish(spec); i >= 0 {
		return now >= d.Wishes()[i].Used.Add(wishRenewal)
	}
	// More wishes in use than there is room for would push each other out for ever.
	return len(d.Wishes()) < maxWishes || now >= d.Wishes()[0].Used.Add(2*wishRenewal)
}

// WishTable says that a table is in use, or would be.
//
// Outcomes: Applied, Stale, OverQuota.
type WishTable struct {
	Dataset DatasetID
	Wish    Wish
}

func (r *WishTable) code(c *codec.Codec) {
	r.Dataset.code(c)
	r.Wish.code(c)
}

func (r *WishTable) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	switch {
	case len(d.SummarySets) == 0:
		return void(Stale)
	case specBytes(r.Wish.Spec, r.Wish.Fields) > maxWishBytes:
		return void(OverQuota)
	}
	wish := r.Wish
	wish.Made, wish.Used = c.Time, c.Time
	if i := d.findWish(wish.Spec); i >= 0 {
		wish.Made = d.Wishes()[i].Made
	}
	kept := without(d.Wishes(), func(w Wish) bool { return w.Spec == wish.Spec || w.Used.Add(WishLasts) <= c.Time })
	d.wishes.set(append(slices.Clip(kept[max(len(kept)+1-maxWishes, 0):]), wish))
	return c.commit(r.Dataset, d)
}
