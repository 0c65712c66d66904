package shard

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

func TestATailKnowsEveryKindOfRecord(t *testing.T) {
	for _, info := range kinds[:128] {
		if info.blank == nil {
			continue
		}
		if _, err := new(Arrivals).follow(wrapped(info.blank()).(Record), logtypes.Entry{}); err != nil {
			t.Error(err)
		}
	}
}
