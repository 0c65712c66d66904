package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfForgottenFields(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{7, "d"}
	home := h.layout.Home(id)
	save := func(want Outcome, since logtypes.Position, names ...string) logtypes.Position {
		r := &Data{Dataset: id, Batches: make([]Batch, 1), KeyWindow: time.Hour, FieldsSince: since}
		r.Block = Upload{Blob: BlobID{EraOf(h.now), [12]byte{byte(h.last)}}, Rows: 1, Bytes: 1, HeaderBytes: 1}
		for _, name := range names {
			r.Fields = append(r.Fields, Field{name, Number})
		}
		return h.add(home, want, r).FieldsSince
	}
	before := save(Applied, 0, "back", "found", "gone", "other")
	h.add(home, Applied, &ForgetFields{Dataset: id, Names: []string{"back", "found", "gone", "unknown"}})
	forget := &ForgetFields{Dataset: id, Names: []string{"back", "gone", "other"}, Doubted: h.last}

	// No batch can bring a name in unlisted while it is in doubt.
	save(StaleFields, before)
	since := save(Applied, 0, "back")
	h.add(home, Applied, &Mark{})
	h.pinState("doubted-fields", home)
	h.add(home, Applied, forget)
	save(Applied, since)
	h.add(home, Applied, &ForgetFields{Dataset: id, Names: []string{"back"}})
	h.add(home, Stale, forget)
	if got := fmt.Sprint(h.machines[home].catalog.Dataset(id).Fields); got != "[{back 2} {found 2} {other 2}]" {
		t.Errorf("the fields are %s", got)
	}
	h.add(home, Applied, &Collected{KeepRetired: true})
	fixture.Lines(t, "doubted-fields.history", h.lines)
}
