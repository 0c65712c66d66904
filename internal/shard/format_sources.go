package shard

import (
	"bytes"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

func (o *Offsets) code(c *codec.Codec) {
	codec.Number(c, &o.From)
	codec.Number(c, &o.To)
	c.Text(&o.Metadata)
	c.Flag(&o.Continues)
	codec.Number(c, &o.Follows)
	c.Flag(&o.Expires)
	c.Flag(&o.Starts)
	codec.Number(c, &o.LastDrop)
	c.Require(o.From <= o.To && len(o.Metadata) <= MaxSourceMetadata)
}

// Append encodes the offsets for another node.
func (o *Offsets) Append(dst []byte) []byte { return codec.Encode(dst, o.code) }

// DecodeOffsets reads what Append wrote.
func DecodeOffsets(b []byte) (*Offsets, error) {
	o := new(Offsets)
	return o, codec.Decode(b, o.code)
}

// nullable codes a pointer that may be nil.
func nullable[T any](c *codec.Codec, p **T, code func(*T, *codec.Codec)) {
	present := *p != nil
	c.Flag(&present)
	if present {
		code(codec.Pointee(c, p), c)
	}
}

func hasOffsets(b Batch) bool { return b.Source != nil }

func (r *Data) codeOffsets(c *codec.Codec) {
	for i := range r.Batches {
		b := &r.Batches[i]
		nullable(c, &b.Source, (*Offsets).code)
		c.Require(b.Source == nil || !b.Keyed && b.Source.From < b.Source.To)
	}
}

// triesSection must follow the batches' offsets.
func triesSection(batches []Batch) codec.Section {
	isDated := func(b Batch) bool { return b.Source != nil && b.Source.Opened != 0 }
	return codec.Optional(tagIncarnation, slices.ContainsFunc(batches, isDated), func(c *codec.Codec) {
		for i := range batches {
			if o := batches[i].Source; o != nil {
				codec.Signed(c, &o.Opened)
				codec.Signed(c, &o.After)
			}
		}
	})
}

// incarnationsSection must follow the sources.
func incarnationsSection(sources *[]*Source) codec.Section {
	return codec.Optional(tagIncarnation, slices.ContainsFunc(*sources, func(s *Source) bool { return s.After != 0 }), func(c *codec.Codec) {
		for _, s := range *sources {
			codec.Signed(c, &s.After)
		}
	})
}

func (s *Source) code(c *codec.Codec) {
	c.Raw(s.Key[:])
	codec.Number(c, &s.First)
	codec.List(c, &s.Segments, func(c *codec.Codec, segment *Segment) {
		codec.Number(c, &segment.Change)
		codec.Number(c, &segment.Shard)
		codec.Number(c, &segment.Position)
		codec.Number(c, &segment.Next)
		c.Text(&segment.Metadata)
	})
	codec.Signed(c, &s.Started)
	codec.Signed(c, &s.Active)
	c.Flag(&s.Expires)
	c.Require(len(s.Segments) > 0)
}

func codeSources(c *codec.Codec, sources *[]*Source) {
	codec.List(c, sources, func(c *codec.Codec, s **Source) { codec.Pointee(c, s).code(c) })
}

// sourceSections decode into a table that the dataset keeps only if they are there.
func (d *Dataset) sourceSections() []codec.Section {
	t := d.sourceTable()
	keep := func() { d.sources = t }
	return []codec.Section{
		t.section().WhenDecoded(keep), t.ends.section().WhenDecoded(keep),
		incarnationsSection(&t.byKey), patchworksSection(&t.byKey), sharpSection(&t.byKey),
	}
}

func (t *sourceTable) section() codec.Section {
	return codec.Optional(tagSources, len(t.byKey) > 0 || t.dropped != 0, func(c *codec.Codec) {
		codeSources(c, &t.byKey)
		codec.Signed(c, &t.dropped)
		c.Require(!c.Decoding() || slices.IsSortedFunc(t.byKey, func(a, b *Source) int { return bytes.Compare(a.Key[:], b.Key[:]) }))
	})
}

func (r *Advance) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Raw(r.Batch.Key[:])
	r.Batch.Date.Code(c)
	codec.Pointee(c, &r.Batch.Source).code(c)
	c.Sections(triesSection([]Batch{r.Batch}))
}

func (r *TakeSources) code(c *codec.Codec) {
	r.codeFixed(c)
	codec.Number(c, &r.Giver)
	codeSources(c, &r.Sources)
	c.Require(r.Route.Changing())
	c.Sections(codec.ByTag(append(r.Settings.sections(), incarnationsSection(&r.Sources), r.Ends.section(), patchworksSection(&r.Sources), sharpSection(&r.Sources)))...)
}

func (r *ForgetSource) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Raw(r.Key[:])
	codec.Number(c, &r.Change)
	c.Sections(append(callSections(&r.Call), codec.FlagSection(tagSourceEnds, &r.Ends))...)
}

func (r *ExpireSources) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Sections(witnessedSection(&r.Witnessed), codec.FlagSection(tagOnlyOutlines, &r.OnlyOutlines))
}

func (r *ReconcileSources) code(c *codec.Codec) {
	codec.Number(c, &r.Round)
	r.Dataset.code(c)
	codeSources(c, &r.Put)
	codec.List(c, &r.Remove, func(c *codec.Codec, key *Key) { c.Raw(key[:]) })
	c.Sections(incarnationsSection(&r.Put), patchworksSection(&r.Put), sharpSection(&r.Put))
}

func (q *AskSource) ask(c *codec.Codec) {
	q.Dataset.code(c)
	c.Raw(q.Key[:])
}

func (q *AskSource) reply(c *codec.Codec) {
	c.Flag(&q.Accepts)
	nullable(c, &q.Source, (*Source).code)
	codec.Signed(c, &q.Ended)
	q.Metadata.code(c)
	var found []*Source
	if q.Source != nil {
		found = append(found, q.Source)
	}
	c.Sections(codec.ByTag(append(q.Metadata.Settings.sections(), patchworksSection(&found), originSection(&q.Origin)))...)
}

func (q *AskSources) ask(c *codec.Codec) {
	q.Dataset.code(c)
	c.Raw(q.Cursor[:])
}

func (q *AskSources) reply(c *codec.Codec) {
	q.Route.code(c)
	codeSources(c, &q.Sources)
	c.Raw(q.Next[:])
	c.Sections(incarnationsSection(&q.Sources), q.Ends.section(), patchworksSection(&q.Sources), sharpSection(&q.Sources))
}
