package shard

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// TJ3. Every history of three searches, each for some of two datasets, and with any result.
func TestABlockStaysClearedJustIfEverySearchThatConcernsItClearedIt(t *testing.T) {
	ids := []DatasetID{{Tenant: 1, Name: "a"}, {Tenant: 1, Name: "b"}}
	blobs := []BlobID{BlobID{Era: 1}.OwnedBy(OwnerOf(ids[0])), BlobID{Era: 2}.OwnedBy(OwnerOf(ids[1])), {Era: 3}}
	const choices = 3 * 8
	for history := range choices * choices * choices {
		m := NewMachine(Layout{Shards: 1}, 0)
		m.spare(&Spare{Now: 1, IsSetback: true, ByDataset: true})
		var concerned, taken [3]bool
		for at, rest := logtypes.Position(1), history; at <= 3; at, rest = at+1, rest/choices {
			datasets, result, r := 1+rest%choices/8, rest%8, &Cleared{}
			for i, b := range blobs {
				concerns := i == len(ids) || datasets>>i&1 != 0
				if concerns && i < len(ids) {
					put(&r.Through, ids[i], at)
				}
				isClear := result>>i&1 != 0
				if isClear {
					r.Blobs = append(r.Blobs, b)
				}
				concerned[i], taken[i] = concerned[i] || concerns, taken[i] || concerns && !isClear
			}
			m.noteCleared(r)
			for i, b := range blobs {
				if concerned[i] && m.sparing.searches().Takes(b) != taken[i] {
					t.Fatalf("in history %d, after search %d, blob %d should be taken: %v", history, at, i, taken[i])
				}
			}
		}
	}
}

func TestTheClearedBlocksOfManyDatasetsFitInASnapshot(t *testing.T) {
	m := NewMachine(Layout{Shards: 1}, 0)
	m.spare(&Spare{Now: 1, IsSetback: true, ByDataset: true})
	for _, name := range []string{"a", "b"} {
		id := DatasetID{Tenant: 1, Name: name}
		r := &Cleared{Through: map[DatasetID]logtypes.Position{id: 1}}
		for era := range Era(MaxCleared) {
			r.Blobs = append(r.Blobs, BlobID{Era: era}.OwnedBy(OwnerOf(id)))
		}
		m.noteCleared(r)
	}
	restored := NewMachine(Layout{Shards: 1}, 0)
	if err := restored.Restore(m.Snapshot(nil)); err != nil || !slices.Equal(restored.sparing.cleared.Blobs, m.sparing.cleared.Blobs) {
		t.Errorf("%d cleared blocks were not restored: %v", len(m.sparing.cleared.Blobs), err)
	}
}
