package shard

import "github.com/lanternwatch/shardlog/internal/base/codec"

// MaxOrigin bounds an origin's bytes. It is a header, and proxies allow 8 KiB for one.
const MaxOrigin = 6000

// LostOrigin is given in place of the origin of a replacement that the home lost, and that a recovery finished.
const LostOrigin = "lost"

// An origin is what the sender of a replacement said that it is made of, as metadata does for a source.
// The home takes it from the record that swaps the events, so no state has the one without the other.
type origin struct {
	text       string
	generation uint64
}

func newOrigin(text string, generation uint64) *origin {
	if text == "" {
		return nil
	}
	return &origin{text, generation}
}

// under returns the text if its replacement is in force. A recovery can put another in its place.
func (o *origin) under(s Settings) string {
	if o == nil || o.generation != s.Generation || o.generation < s.LastDrop || s.Dropping {
		return ""
	}
	return o.text
}

// originOf returns the text of the origin in force, which may be LostOrigin or empty.
func (m *Machine) originOf(d *Dataset) string {
	s := d.Settings
	if text := d.origin.under(s); text != "" || s.Table == (TableNote{}) || s.Generation < s.LastDrop || s.Dropping {
		return text
	}
	if first := s.Table.Value().Call.First; first == 0 || m.wasLost(first) { // A recovery may have taken the call out.
		return LostOrigin
	}
	return ""
}

func (d *Dataset) originSection() codec.Section {
	return codec.Optional(tagOrigin, d.origin != nil, func(c *codec.Codec) {
		o := codec.Pointee(c, &d.origin)
		c.Text(&o.text)
		codec.Number(c, &o.generation)
	})
}

func originSection(text *string) codec.Section {
	return codec.Optional(tagOrigin, *text != "", func(c *codec.Codec) {
		c.Text(text)
		c.Require(len(*text) <= MaxOrigin)
	})
}
