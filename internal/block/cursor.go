package block

import (
	"encoding/binary"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/crc32c"
)

func checksum(data []byte) uint32 { return crc32c.Checksum(data) }

// cursor reads untrusted bytes. After the first failure it returns zeros, so
// callers read straight through and check once.
type cursor struct {
	data    []byte
	at      int
	failure string
}

func (c *cursor) fail(why string) {
	if c.failure == "" {
		c.failure = why
	}
	c.at = len(c.data)
}

func (c *cursor) failed() bool { return c.failure != "" }

func (c *cursor) take(n int) []byte {
	if n > len(c.data)-c.at {
		c.fail("cut short")
		return nil
	}
	c.at += n
	return c.data[c.at-n : c.at]
}

func (c *cursor) byte() byte {
	if c.at == len(c.data) {
		c.fail("cut short")
		return 0
	}
	c.at++
	return c.data[c.at-1]
}

func (c *cursor) uint32() uint32 {
	if b := c.take(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

func (c *cursor) uvarint() uint64 {
	if c.at < len(c.data) && c.data[c.at] < 0x80 {
		c.at++
		return uint64(c.data[c.at-1])
	}
	v, n := binary.Uvarint(c.data[c.at:])
	if n <= 0 {
		c.fail("bad varint")
		return 0
	}
	c.at += n
	return v
}

func (c *cursor) varint() int64 {
	v := c.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// count reads a number that is at most limit.
func (c *cursor) count(limit int) int {
	if c.at < len(c.data) && int(c.data[c.at]) <= min(limit, 0x7f) {
		c.at++
		return int(c.data[c.at-1])
	}
	v := c.uvarint()
	if v > uint64(limit) {
		c.fail("size out of range")
		return 0
	}
	return int(v)
}

// name reads what appendName wrote.
func (c *cursor) name() []byte { return c.take(c.count(MaxNameBytes)) }

func appendName(dst, name []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(name))), name...)
}

// resize returns a slice of length n with any contents, reusing s if it can.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
