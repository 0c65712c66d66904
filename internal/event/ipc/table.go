package ipc

import "encoding/binary"

var le = binary.LittleEndian

// table is a FlatBuffers table. Offsets only ever add, as ints, so they cannot
// form a cycle, and one that is out of range panics: see Malformed.
type table struct {
	buf []byte
	at  int
}

func rootTable(buf []byte) table { return table{buf, int(le.Uint32(buf))} }

// field returns where a field lies, or 0 if it is absent.
func (t table) field(slot int) int {
	if t.buf == nil {
		return 0
	}
	vtable := t.buf[t.at-int(int32(le.Uint32(t.buf[t.at:]))):]
	if 4+2*slot >= int(le.Uint16(vtable)) {
		return 0
	}
	if offset := int(le.Uint16(vtable[4+2*slot:])); offset != 0 {
		return t.at + offset
	}
	return 0
}

// int reads a signed scalar of the given size in bytes.
func (t table) int(slot, size int, absent int64) int64 {
	at := t.field(slot)
	if at == 0 {
		return absent
	}
	return signed(t.buf[at : at+size])
}

func (t table) follow(at int) table { return table{t.buf, at + int(le.Uint32(t.buf[at:]))} }

// table returns the zero table, which has no fields, if the field is absent.
func (t table) table(slot int) table {
	if at := t.field(slot); at != 0 {
		return t.follow(at)
	}
	return table{}
}

// vector returns the bytes of a vector's elements, and where they start.
func (t table) vector(slot, size int) (elements []byte, at int) {
	v := t.table(slot)
	if v.buf == nil {
		return nil, 0
	}
	return cut(t.buf, v.at+4, size*int(le.Uint32(t.buf[v.at:]))), v.at + 4
}

// cut returns a slice that cannot be stretched past its end.
func cut(b []byte, at, n int) []byte { return b[at : at+n : at+n] }

func signed(b []byte) int64 {
	switch len(b) {
	case 1:
		return int64(int8(b[0]))
	case 2:
		return int64(int16(le.Uint16(b)))
	case 4:
		return int64(int32(le.Uint32(b)))
	}
	return int64(le.Uint64(b))
}
