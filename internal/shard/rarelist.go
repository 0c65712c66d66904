package shard

import "github.com/lanternwatch/shardlog/internal/base/codec"

// A rareList is a slice that takes one word while it is empty. A shard keeps each dataset for
// ever, so that is the form for a list which few of them have. A copy is a snapshot, as a slice's is.
type rareList[T any] struct{ items *[]T }

func (l rareList[T]) all() []T {
	if l.items == nil {
		return nil
	}
	return *l.items
}

func (l *rareList[T]) set(items []T) {
	l.items = nil
	if len(items) > 0 {
		l.items = new(items)
	}
}

// code lays the list out as codeSlice does a slice.
func (l *rareList[T]) code(c *codec.Codec, codeSlice func(*codec.Codec, *[]T)) {
	items := l.all()
	codeSlice(c, &items)
	if c.Decoding() {
		l.set(items)
	}
}

// codeEach is code for a codec.List.
func (l *rareList[T]) codeEach(c *codec.Codec, codeItem func(*codec.Codec, *T)) {
	l.code(c, func(c *codec.Codec, items *[]T) { codec.List(c, items, codeItem) })
}
