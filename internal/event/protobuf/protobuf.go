// Package protobuf splits messages into fields. It is protowire with shortcuts for short tags and lengths.
package protobuf

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// Tag is a field's number and type. No field's is zero.
type Tag uint64

// Number is the field's.
func (t Tag) Number() protowire.Number { return protowire.Number(t >> 3) }

// Type is how the field is encoded.
func (t Tag) Type() protowire.Type { return protowire.Type(t & 7) }

// Short takes data whose first byte is the tag of a field with a length. It returns where the content
// begins and ends, if the length has one or two bytes. Otherwise, or if it is cut short, end is past len(data).
func Short(data []byte) (start, end int) {
	if len(data) > 1 && data[1] < 0x80 {
		return 2, 2 + int(data[1])
	}
	if len(data) > 2 && data[2] < 0x80 {
		return 3, 3 + int(data[1]&0x7f) + int(data[2])<<7
	}
	return 0, math.MaxInt
}

// SkipRun passes over the Short fields with this tag that data begins with.
func SkipRun(data []byte, tag byte) (rest []byte) {
	at := 0 // Each step waits for the last, and an index is quicker to move than a slice.
	for at < len(data)-1 && data[at] == tag {
		end := 2 + int(data[at+1])
		if end >= 2+0x80 {
			_, end = Short(data[at:])
		}
		if end > len(data)-at {
			break
		}
		at += end
	}
	return data[at:]
}

// Next reads a message's first field, whose value is a number or else content. The tag is zero if it is malformed.
func Next(data []byte) (tag Tag, number uint64, content, rest []byte) {
	if len(data) > 1 && data[0] < 0x80 && data[0] >= 1<<3 {
		switch tag := Tag(data[0]); {
		case tag.Type() == protowire.BytesType:
			if start, end := Short(data); end <= len(data) {
				return tag, 0, data[start:end], data[end:]
			}
		case tag.Type() == protowire.Fixed64Type && len(data) > 8:
			return tag, binary.LittleEndian.Uint64(data[1:]), nil, data[9:]
		}
	}
	field, kind, at := protowire.ConsumeTag(data)
	if at < 0 {
		return 0, 0, nil, nil
	}
	var n int
	switch kind {
	case protowire.VarintType:
		number, n = protowire.ConsumeVarint(data[at:])
	case protowire.Fixed64Type:
		number, n = protowire.ConsumeFixed64(data[at:])
	case protowire.BytesType:
		content, n = protowire.ConsumeBytes(data[at:])
	default:
		n = protowire.ConsumeFieldValue(field, kind, data[at:])
	}
	if n < 0 {
		return 0, 0, nil, nil
	}
	return Tag(protowire.EncodeTag(field, kind)), number, content, data[at+n:]
}

// ShortPair reads a message that is just the fields 1 and 2, both Short, as most names and values are.
func ShortPair(data []byte) (first, second []byte, ok bool) {
	if len(data) > 1 && data[0] == 1<<3|2 && data[1] < 0x80 {
		if at := 2 + int(data[1]); at < len(data) && data[at] == 2<<3|2 {
			start, end := Short(data[at:])
			return data[2:at], data[at+start:], end == len(data)-at
		}
	}
	return nil, nil, false
}
