package shard

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfSamples(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "metrics"}
	home, fresh, merged := h.layout.Home(id), h.upload(1, 0, 0), h.upload(2, 0, 0)
	fresh.Series, fresh.Keys = 1, block.AllKeys
	merged.Series, merged.Keys, merged.Level = 1, block.KeyRange{From: 1 << 31, To: 3<<30 - 1}, 0xa1
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: fresh, KeyWindow: window})
	h.add(home, Applied, &Compaction{Dataset: id, Stamp: h.machines[home].catalog.Position, Inputs: []BlockID{1}, Outputs: []Upload{merged}})
	h.add(home, Applied, &Mark{})
	h.pinState("samples", home)
	fixture.Lines(t, "samples.history", h.lines)

	d := h.machines[home].catalog.Dataset(id)
	if excerpt, err := DecodeExcerpt(d.AppendExcerpt(nil)); err != nil || excerpt.Blocks[0].Upload != merged {
		t.Errorf("an excerpt has %+v: %v", excerpt.Blocks, err)
	}
}

func TestHasSamplesGoesByTheLiveBlocksInAndOutOfZones(t *testing.T) {
	for _, at := range []int{0, zoneBlocks + 1, 2*zoneBlocks + 3} {
		var d Dataset
		for i := range 2*zoneBlocks + 5 {
			d.Blocks = append(d.Blocks, &Block{ID: BlockID(i + 1)})
		}
		d.Blocks[at].Series = 1
		d.indexBlocks()
		had := d.HasSamples()
		d.Blocks = without(d.Blocks, isSamples)
		if !had || d.HasSamples() {
			t.Errorf("with block %d of samples: %v, and without it: %v", at, had, d.HasSamples())
		}
	}
}
