// Package protobuf splits messages into fields. It is protowire with shortcuts for tags and lengths of one byte.
package protobuf

import "google.golang.org/protobuf/encoding/protowire"

// Tag is a field's number and type. No field's is zero.
type Tag uint64

// Number is the field's.
func (t Tag) Number() protowire.Number { return protowire.Number(t >> 3) }

// Type is how the field is encoded.
func (t Tag) Type() protowire.Type { return protowire.Type(t & 7) }

// Varint returns the number that data begins with, which must not be empty, and its length, or a negative one.
func Varint(data []byte) (uint64, int) {
	if data[0] < 0x80 {
		return uint64(data[0]), 1
	}
	return protowire.ConsumeVarint(data)
}

// Next reads a message's first field, whose value is a number or else content. The tag is zero if it is malformed.
func Next(data []byte) (tag Tag, number uint64, content, rest []byte) {
	if len(data) > 1 && data[0] < 0x80 && data[0] >= 1<<3 && Tag(data[0]).Type() == protowire.BytesType {
		if length, n := Varint(data[1:]); n > 0 && length <= uint64(len(data)-1-n) {
			end := 1 + n + int(length)
			return Tag(data[0]), 0, data[1+n : end], data[end:]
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

// ShortPair reads a message that is just the fields 1 and 2, each of fewer than 128 bytes, as most names and values are.
func ShortPair(data []byte) (first, second []byte, ok bool) {
	if len(data) > 1 && data[0] == 1<<3|2 {
		if at := 2 + int(data[1]); at+1 < len(data) && data[at] == 2<<3|2 && data[1]|data[at+1] < 0x80 {
			return data[2:at], data[at+2:], at+2+int(data[at+1]) == len(data)
		}
	}
	return nil, nil, false
}
