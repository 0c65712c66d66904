package blockcache

import "context"

// Bytes returns some of the blob. Callers that want the same at once share one fetch. The tag stands for the range, and
// the bytes stay cached briefly, or until Derive has made something of them under that tag.
func (b *Block) Bytes(ctx context.Context, from Getter, tag Tag, offset, length int64) ([]byte, error) {
	kept, err := b.load(ctx, key{tag, kindPage}, bulk, timeoutOf(from, length), func() (any, int, error) {
		data, err := b.fetch(ctx, from, offset, length)
		return data, cap(data), err
	})
	data, _ := kept.([]byte)
	return data, err
}

// Derive returns the value under a tag. If there is none, it keeps what work makes, which is of so many bytes.
// Callers that come meanwhile wait for the same, so work may wait only if none of them holds a processor.
func (b *Block) Derive(ctx context.Context, tag Tag, work func() (value any, bytes int, err error)) (any, error) {
	defer b.forget(key{tag, kindPage})
	return b.load(ctx, key{tag, kindDerived}, bulk, 0, work)
}
