package idempotency

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

func TestATableWithABrokenIndexIsNoticed(t *testing.T) {
	var table Table
	table.Add(Receipt{Key: Key{1}})
	table.Add(Receipt{Key: Key{2}})
	sound := codec.Digest(table.CodeSummary)
	delete(table.index, Key{1})
	if codec.Digest(table.CodeSummary) == sound || table.IsIndexed() {
		t.Error("a lost key does not show")
	}
	table.index[Key{1}] = 1
	defer func() {
		if recover() == nil {
			t.Error("a key got another's receipt")
		}
	}()
	table.Find(Key{1})
}
