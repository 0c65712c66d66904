package shard

import (
	"fmt"
	"reflect"
	"testing"
)

// There are more copies than slots, and each is decoded again after its last reader has changed it.
func TestEachCopyOfADeleteDecodesToItsOwnRecord(t *testing.T) {
	for i := range 3 * len(decodedDeletes) {
		want := &Delete{
			Dataset: DatasetID{Tenant: 1, Name: "events"}, Where: fmt.Sprint("k = ", i), KeyWindow: 1, Origin: 7,
			Meaning: Meaning{Dialect: 1, Resolved: map[string]string{"events.k": "k"}},
		}
		for range 3 {
			got, err := Decode(Encode(want))
			if err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v, want %+v: %v", got, want, err)
			}
			got.(*Delete).Origin++
		}
	}
}
