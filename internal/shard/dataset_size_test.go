package shard

import (
	"reflect"
	"testing"
)

// S13. Every node that replays a shard keeps one for each dataset that has ever lain there, and partitions_used is sized by that.
func TestADroppedDatasetsEntryStaysSmall(t *testing.T) {
	const most = 512 // a size class of Go's, and the largest without a header
	if size := reflect.TypeFor[Dataset]().Size(); size > most {
		t.Errorf("it takes %d bytes: put what few datasets have behind a pointer", size)
	}
}
