// Package codec states a binary layout once, as a function that both encodes and decodes it.
package codec

import (
	"errors"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// ErrTooNew means that a later build wrote this. Skipping it could give a wrong
// answer, so the reader must stop until it is upgraded.
var ErrTooNew = errors.New("written in a newer format: upgrade this node")

const hashEvery = 4 << 10

// Codec encodes or decodes, so that each layout is written down once. When
// encoding it only reads through its pointers, which may be shared.
type Codec struct {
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

// Decoder returns a codec that reads b. Unlike with Decode, it can stay on the stack.
func Decoder(b []byte) Codec { return Codec{decoding: true, in: *wire.NewReader(b)} }

// Decoding reports whether c writes through the pointers that it is given.
func (c *Codec) Decoding() bool { return c.decoding }

// Failed reports whether decoding has failed so far.
func (c *Codec) Failed() bool { return c.in.Err() != nil }

// More reports whether bytes are left to decode.
func (c *Codec) More() bool { return c.in.Len() > 0 }

// Done returns an error unless all of the input was decoded.
func (c *Codec) Done() error {
	if c.unknownSection {
		return ErrTooNew
	}
	return c.in.Done()
}

func Encode(dst []byte, code func(*Codec)) []byte {
	c := Codec{out: dst}
	code(&c)
	return c.out
}

// Digest is that of the encoding, which it never holds whole. A log node serves
// nothing else meanwhile, and memory for megabytes took longer than the rest.
func Digest(code func(*Codec)) [16]byte {
	c := Codec{hasher: xxh3.New()}
	code(&c)
	_, _ = c.hasher.Write(c.out) // never fails
	return c.hasher.Sum128().Bytes()
}

func Decode(b []byte, code func(*Codec)) error {
	c := Decoder(b)
	code(&c)
	return c.Done()
}

// Require makes decoding fail unless ok.
func (c *Codec) Require(ok bool) {
	if c.decoding && !ok {
		c.in.Fail()
	}
}

func Number[T ~uint8 | ~uint32 | ~uint64](c *Codec, p *T) {
	if !c.decoding {
		c.out = wire.AppendUvarint(c.out, *p)
		return
	}
	v := c.in.Uvarint()
	*p = T(v)
	c.Require(uint64(*p) == v)
}

func Signed[T ~int64](c *Codec, p *T) {
	if c.decoding {
		*p = T(c.in.Varint())
	} else {
		c.out = wire.AppendVarint(c.out, *p)
	}
}

func (c *Codec) Flag(p *bool) {
	if c.decoding {
		*p = c.in.Bool()
	} else {
		c.out = wire.AppendBool(c.out, *p)
	}
}

func (c *Codec) Raw(b []byte) {
	if c.decoding {
		copy(b, c.in.Raw(len(b)))
	} else {
		c.out = append(c.out, b...)
	}
}

func (c *Codec) Bytes(p *[]byte) {
	if c.decoding {
		*p = slices.Clone(c.in.Bytes())
	} else {
		c.out = wire.AppendBytes(c.out, *p)
	}
}

func (c *Codec) Text(p *string) {
	if c.decoding {
		*p = sharedText(c.in.Text())
	} else {
		c.out = wire.AppendString(c.out, *p)
	}
}

// Count codes the length of a list whose items take at least a byte each.
func (c *Codec) Count(n int) int {
	if c.decoding {
		return c.in.Count(1)
	}
	c.out = wire.AppendUvarint(c.out, n)
	return n
}

func List[T any](c *Codec, p *[]T, each func(*Codec, *T)) {
	if n := c.Count(len(*p)); c.decoding {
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

// Table codes a map in the order of its keys, so that equal maps give equal bytes.
func Table[K comparable, V any](c *Codec, p *map[K]V, compare func(a, b K) int, each func(*Codec, *K, *V)) {
	n := c.Count(len(*p))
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

// Pointee returns what p points to, making it when decoding.
func Pointee[T any](c *Codec, p **T) *T {
	if c.decoding {
		*p = new(T)
	}
	return *p
}
