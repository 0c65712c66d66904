package engine

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
)

// This file writes the block that has a row for each of a Table's classes.

var spareBuilders pool.Of[block.Builder]

// EncodeKeys returns the block of the classes, of which there must be some.
func (table *Table) EncodeKeys() ([]byte, error) {
	b := spareBuilders.Get()
	defer spareBuilders.Put(b)
	defer b.Reset()
	classes := table.used()
	times, codes := slices.Repeat([]int64{table.Start}, len(classes)), make([]uint32, len(classes))
	for n := table.node; n.parent != nil; n = n.parent {
		if n.coder == nil {
			continue
		}
		for row, class := range classes {
			classes[row], codes[row] = uint32(n.pairs[class]>>32), uint32(n.pairs[class])
		}
		if err := n.coder.write(b, times, codes); err != nil {
			return nil, err
		}
	}
	for _, t := range times {
		b.EndRow(t)
	}
	return b.Encode(block.Fast)
}

// write gives each row what its code stands for.
func (c *keyCoder) write(b *block.Builder, times []int64, codes []uint32) error {
	switch {
	case c.width != 0:
		for row, code := range codes {
			times[row] = c.values[code].Nanos()
		}
	case c.group != nil:
		writers := make([]keyWriter, len(c.group.members))
		for i, m := range c.group.members {
			if err := writers[i].begin(b, m.keyCoder); err != nil {
				return err
			}
		}
		for row, code := range codes {
			c.group.eachValue(code, func(member int, code uint32) { writers[member].add(uint32(row), code) })
		}
	default:
		var w keyWriter
		if err := w.begin(b, c); err != nil {
			return err
		}
		for row, code := range codes {
			w.add(uint32(row), code)
		}
	}
	return nil
}

// A keyWriter adds one key's values to its field.
type keyWriter struct {
	field  *block.Field
	values []value.Value
	// firstUses has, by code, one more than its first place among the field's strings.
	firstUses []int
}

func (w *keyWriter) begin(b *block.Builder, c *keyCoder) (err error) {
	w.values, w.firstUses = c.values, make([]int, len(c.values))
	w.field, err = b.Field([]byte(c.Field))
	return err
}

func (w *keyWriter) add(row, code uint32) {
	if first := w.firstUses[code]; first > 0 {
		w.field.RepeatText(row, first-1)
		return
	}
	switch v := w.values[code]; v.Kind() {
	case value.KindBool:
		w.field.AddBool(row, v.Bool())
	case value.KindInt:
		w.field.AddInt(row, v.Int())
	case value.KindFloat:
		w.field.AddFloat(row, v.Float())
	case value.KindString:
		w.field.AddText(row, []byte(v.Str()))
		w.firstUses[code] = w.field.Texts()
	}
}
