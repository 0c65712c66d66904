package shard

import "github.com/lanternwatch/shardlog/internal/base/codec"

// MaxOrigin bounds an origin's bytes. It is a header, and proxies allow 8 KiB for one.
const MaxOrigin = 6000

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
