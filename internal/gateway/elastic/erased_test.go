package elastic

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// KN8. The document's claim has lost its room, and all of this happens within its key window.
func TestAnErasedDocumentStaysDeletedAfterMoreIDsThanThereIsRoomFor(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, node := crowdedFleet(t)
		f.deleteWhere(node, "id = 1")
		f.erase(hasID(1))
		if _, err := f.try(node, node, documents(1)); f.stored()[1] > 0 {
			t.Errorf("the deleted document is back, and its resend got %v", err)
		}
	})
}

// KN8. A delete whose times cover a whole block removes it unread, so no marks are kept.
func TestADocumentOfADeletedBlockStaysDeletedAfterMoreIDsThanThereIsRoomFor(t *testing.T) {
	isolate.ExpectFailure(t, "KN8", isolate.Limits{}, func(t *testing.T) {
		simtime.Test(t, func(t *testing.T) {
			f, node := crowdedFleet(t)
			f.deleteWhere(node, "time < '2100-01-01T00:00:00Z'")
			if _, err := f.try(node, node, documents(1)); f.stored()[1] > 0 {
				t.Errorf("the deleted document is back, and its resend got %v", err)
			}
		})
	})
}
