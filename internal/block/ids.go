package block

import (
	"encoding/binary"
	"encoding/hex"
)

const (
	uuidChars   = 36
	uuidBytes   = 16
	maxIDBytes  = 32
	maxIDPrefix = 32
)

// idShape describes strings that are one prefix followed by a UUID or by a
// multiple of eight hex digits, in lower case. The zero shape is any string.
type idShape struct {
	prefix string
	// bytes is the length of a packed id.
	bytes int
	uuid  bool
}

// chars is the length of an id spelled out.
func (s idShape) chars() int {
	if s.uuid {
		return len(s.prefix) + uuidChars
	}
	return len(s.prefix) + 2*s.bytes
}

// uuidCode stands for a UUID. A lower code is a quarter of an id's bytes.
const uuidCode = maxIDBytes/4 + 1

// code is the shape without its prefix.
func (s idShape) code() int {
	if s.uuid {
		return uuidCode
	}
	return s.bytes / 4
}

func shapeOfCode(code int) idShape {
	if code == uuidCode {
		return idShape{bytes: uuidBytes, uuid: true}
	}
	return idShape{bytes: 4 * code}
}

// shapeOf guesses a column's shape from one string, and shares its memory.
func shapeOf(id []byte) idShape {
	var packed [uuidBytes]byte
	if n := len(id) - uuidChars; n >= 0 && n <= maxIDPrefix && packUUID(packed[:], id[n:]) {
		return idShape{prefix: viewString(id[:n]), bytes: uuidBytes, uuid: true}
	}
	n := 0
	for ; n < maxIDBytes && len(id) >= 8; n += 4 {
		if _, bad := packHex(binary.LittleEndian.Uint64(id[len(id)-8:])); bad != 0 {
			break
		}
		id = id[:len(id)-8]
	}
	if n == 0 || len(id) > maxIDPrefix {
		return idShape{}
	}
	return idShape{prefix: viewString(id), bytes: n}
}

// pack fills dst from id, if id has this shape.
func (s idShape) pack(dst, id []byte) bool {
	if len(id) != s.chars() || string(id[:len(s.prefix)]) != s.prefix {
		return false
	}
	id = id[len(s.prefix):]
	if s.uuid {
		return packUUID(dst, id)
	}
	return packDigits(dst, id)
}

// packDigits packs a multiple of eight hex digits, if that is what they are.
func packDigits(dst, digits []byte) bool {
	done := packHexVectors(dst, digits)
	dst, digits = dst[done/2:], digits[done:]
	for ; len(digits) >= 8; dst, digits = dst[4:], digits[8:] {
		v, bad := packHex(binary.LittleEndian.Uint64(digits))
		if bad != 0 {
			return false
		}
		binary.LittleEndian.PutUint32(dst, v)
	}
	return true
}

func packUUID(dst, id []byte) bool {
	if id[8] != '-' || id[13] != '-' || id[18] != '-' || id[23] != '-' {
		return false
	}
	le := binary.LittleEndian
	a, badA := packHex(le.Uint64(id))
	b, badB := packHex(uint64(le.Uint32(id[9:])) | uint64(le.Uint32(id[14:]))<<32)
	c, badC := packHex(uint64(le.Uint32(id[19:])) | uint64(le.Uint32(id[24:]))<<32)
	d, badD := packHex(le.Uint64(id[28:]))
	le.PutUint64(dst, uint64(a)|uint64(b)<<32)
	le.PutUint64(dst[8:], uint64(c)|uint64(d)<<32)
	return badA|badB|badC|badD == 0
}

// packHex turns eight characters into four bytes. It checks them by spelling
// the result out again: bad is zero only if that gives the same characters.
func packHex(chars uint64) (packed uint32, bad uint64) {
	const ones = 0x0101010101010101
	digits := (chars&(15*ones) + 9*(chars>>6&ones)) & (15 * ones)
	bad = (digits + '0'*ones + ('a'-'0'-10)*((digits+6*ones)>>4&ones)) ^ chars
	v := (digits<<4 | digits>>8) & 0x00ff00ff00ff00ff
	v = (v | v>>8) & 0x0000ffff0000ffff
	return uint32(v | v>>16), bad
}

// spell appends the string that packed stands for.
func (s idShape) spell(dst, packed []byte) []byte {
	dst = append(dst, s.prefix...)
	if s.uuid {
		for _, n := range [...]int{4, 2, 2, 2} {
			dst = append(hex.AppendEncode(dst, packed[:n]), '-')
			packed = packed[n:]
		}
	}
	return hex.AppendEncode(dst, packed)
}
