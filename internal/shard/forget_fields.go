package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// ForgetFields takes names that only deleted events had out of a dataset's Fields. It takes two records,
// since a batch does not list the fields that its writer has seen listed.
//
// The first, without Doubted, puts the names in doubt and has writers list all their fields again. A batch
// that lists one lifts its doubt. The writer then looks for them in the blocks from before that record.
// The second forgets those that it has not found, if they are still in doubt.
//
// Outcomes: Applied, Stale.
type ForgetFields struct {
	Dataset DatasetID
	Names   []string // ascending
	// Doubted is the position of the first record.
	Doubted logtypes.Position
}

func (r *ForgetFields) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.List(c, &r.Names, (*codec.Codec).Text)
	codec.Number(c, &r.Doubted)
	c.Require(slices.IsSorted(r.Names))
}

func (r *ForgetFields) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	switch {
	case d.fieldsSince == 0 || r.Doubted != 0 && r.Doubted != d.fieldsSince:
		return void(Stale)
	case r.Doubted == 0:
		// A late copy must not bring back a name that has been forgotten.
		d.doubtedFields.set(without(r.Names, func(name string) bool { return d.FieldTypes(name)&^Unlisted == 0 }))
		d.fieldsSince = c.Position
	default:
		forgotten := without(r.Names, func(name string) bool { return !contains(d.doubtedFields.all(), name) })
		d.Fields = without(d.Fields, func(f Field) bool { return contains(forgotten, f.Name) })
		c.forgetSummarized(d, forgotten)
		d.nameBytes = nameBytes(d.Fields)
		d.doubtedFields.set(nil)
		c.noteTextDropped()
	}
	return c.commit(r.Dataset, d)
}

// liftDoubts is for the sorted fields of a new block.
func (d *Dataset) liftDoubts(fields []Field) {
	d.doubtedFields.set(without(d.doubtedFields.all(), func(name string) bool {
		_, listed := slices.BinarySearchFunc(fields, name, compareField)
		return listed
	}))
}

func (d *Dataset) doubtedFieldsSection() codec.Section {
	return codec.Optional(tagDoubtedFields, len(d.doubtedFields.all()) > 0, func(c *codec.Codec) { d.doubtedFields.codeEach(c, (*codec.Codec).Text) })
}
