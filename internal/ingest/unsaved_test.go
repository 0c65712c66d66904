package ingest

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// SJ3. A client takes that as leave to change the key, so any other batch might count twice.
func TestOnlyAnOutdatedBatchIsCalledUnsaved(t *testing.T) {
	for clash := range shard.Outdated + 1 {
		if _, err := answerConflict(shard.Conflict{Clash: clash}, new(batch)); err != nil && apierr.From(err).Unsaved != (clash == shard.Outdated) {
			t.Errorf("clash %d is answered %#v", clash, err)
		}
	}
}
