package shard

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

const hashEvery = 4 << 10

// codec encodes or decodes, so that each layout is written down once. When
// encoding it only reads through its pointers, which may be shared.
type codec struct {
	decoding bool
	in       wire.Reader
	out      []byte
	// hasher, if set, takes what is encoded whenever out has grown large.
	hasher *xxh3.Hasher
	// deferred, if set, takes the long lists in place of out: see Machine.Freeze.
	deferred *[]deferredList
	// unknownSection says that decoding failed at a section that this build lacks.
	unknownSection bool
}

func decoder(b []byte) codec { return codec{decoding: true, in: *wire.NewReader(b)} }

func (c *codec) done() error {
	if c.unknownSection {
		return ErrTooNew
	}
	return c.in.Done()
}

func encode(dst []byte, code func(*codec)) []byte {
	c := codec{out: dst}
	code(&c)
	return c.out
}

// digest is that of the encoding, which it never holds whole. A log node serves
// nothing else meanwhile, and memory for megabytes took longer than the rest.
func digest(code func(*codec)) Digest {
	c := codec{hasher: xxh3.New()}
	code(&c)
	_, _ = c.hasher.Write(c.out) // never fails
	return c.hasher.Sum128().Bytes()
}

func decode(b []byte, code func(*codec)) error {
	c := decoder(b)
	code(&c)
	return c.done()
}

// require makes decoding fail unless ok.
func (c *codec) require(ok bool) {
	if c.decoding && !ok {
		c.in.Fail()
	}
}

func number[T ~uint8 | ~uint32 | ~uint64](c *codec, p *T) {
	if !c.decoding {
		c.out = wire.AppendUvarint(c.out, *p)
		return
	}
	v := c.in.Uvarint()
	*p = T(v)
	c.require(uint64(*p) == v)
}

func signed[T ~int64](c *codec, p *T) {
	if c.decoding {
		*p = T(c.in.Varint())
	} else {
		c.out = wire.AppendVarint(c.out, *p)
	}
}

func (c *codec) flag(p *bool) {
	if c.decoding {
		*p = c.in.Bool()
	} else {
		c.out = wire.AppendBool(c.out, *p)
	}
}

func (c *codec) raw(b []byte) {
	if c.decoding {
		copy(b, c.in.Raw(len(b)))
	} else {
		c.out = append(c.out, b...)
	}
}

func (c *codec) bytes(p *[]byte) {
	if c.decoding {
		*p = slices.Clone(c.in.Bytes())
	} else {
		c.out = wire.AppendBytes(c.out, *p)
	}
}

func (c *codec) text(p *string) {
	if c.decoding {
		*p = sharedText(c.in.Text())
	} else {
		c.out = wire.AppendString(c.out, *p)
	}
}

// count codes the length of a list whose items take at least a byte each.
func (c *codec) count(n int) int {
	if c.decoding {
		return c.in.Count(1)
	}
	c.out = wire.AppendUvarint(c.out, n)
	return n
}

func list[T any](c *codec, p *[]T, each func(*codec, *T)) {
	if n := c.count(len(*p)); c.decoding {
		*p = nil
		if n > 0 {
			*p = make([]T, n)
		}
	}
	for i := range *p {
		each(c, &(*p)[i])
		if c.hasher != nil && len(c.out) >= hashEvery {
			_, _ = c.hasher.Write(c.out)
			c.out = c.out[:0]
		}
	}
}

// table codes a map in the order of its keys, so that equal maps give equal bytes.
func table[K comparable, V any](c *codec, p *map[K]V, compare func(a, b K) int, each func(*codec, *K, *V)) {
	n := c.count(len(*p))
	if !c.decoding {
		for _, k := range slices.SortedFunc(maps.Keys(*p), compare) {
			v := (*p)[k]
			each(c, &k, &v)
		}
		return
	}
	if n > 0 {
		*p = make(map[K]V, n)
	}
	for range n {
		var k K
		var v V
		each(c, &k, &v)
		(*p)[k] = v
	}
}

// pointee returns what p points to, making it when decoding.
func pointee[T any](c *codec, p **T) *T {
	if c.decoding {
		*p = new(T)
	}
	return *p
}
