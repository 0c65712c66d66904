package shard

import (
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Forgo gives a key a receipt and adds no events, so that no batch is saved under that key afterwards. It is for
// the items of a shipper's request that are refused while others are saved. Its key is judged as a Data record's is.
//
// A request that is refused whole must leave its key free. So without a Selection there is no
// receipt, and only the tries that arrived by Date.Latest are void, since those may have passed the quotas already.
//
// Outcomes: Applied, WrongShard, KeyConflict.
type Forgo struct {
	Dataset DatasetID
	Key     Key
	// Selection becomes the receipt's Content, with SelectionTail.
	Selection uint64
	Date      logtypes.Date
	KeyWindow time.Duration
	Witnessed logtypes.Time
}

func (*Forgo) apply(*Catalog) Verdict { return Verdict{} }

func (r *Forgo) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Raw(r.Key[:])
	codec.Number(c, &r.Selection)
	codeDate(c, &r.Date)
	codec.Signed(c, &r.KeyWindow)
	c.Require(r.KeyWindow > 0)
	c.Sections(witnessedSection(&r.Witnessed))
}

// keysOf returns a Data record that has the keys of one that leaves receipts, and otherwise nil.
func keysOf(record Record) *Data {
	switch r := record.(type) {
	case *Data:
		return r
	case *Forgo:
		if r.Selection == 0 {
			return nil
		}
		batch := Batch{Key: r.Key, Keyed: true, Content: r.Selection, Tail: SelectionTail, Date: r.Date}
		return &Data{Dataset: r.Dataset, Batches: []Batch{batch}, KeyWindow: r.KeyWindow}
	}
	return nil
}

func (m *Machine) forgo(r *Forgo) Verdict {
	if keys := keysOf(r); keys != nil {
		return m.data(keys, r)
	}
	// This need not move with the key. A try that follows its key to another shard is checked against the quotas again.
	if !m.catalog.accepts(r.Dataset, m.catalog.lookup(r.Dataset), r.Key) {
		return void(WrongShard)
	}
	name := refusalName(r.Dataset, r.Key)
	if last := m.calls[name].arrived; r.Date.Latest > last || r.Date.Precedes(last) {
		m.putCall(name, callMemory{until: r.Date.Latest.Add(r.Date.Life), arrived: r.Date.Latest})
	}
	return Verdict{}
}

func refusalName(id DatasetID, key Key) Key {
	return KeyOf(fmt.Sprintf("%d refused %s %s", id.Tenant, key[:], id.Name))
}

// refusedSince returns the batches whose requests were refused whole after these tries had arrived.
func (m *Machine) refusedSince(r *Data) (out []Conflict) {
	if len(m.calls) == 0 {
		return nil
	}
	for i, b := range r.Batches {
		if !b.Keyed || b.Date.Earliest == 0 {
			continue
		}
		if refused := m.calls[refusalName(r.Dataset, b.Key)].arrived; b.Date.Earliest <= refused && !b.Date.Precedes(refused) {
			out = append(out, Conflict{Batch: uint32(i), Clash: Outlived})
		}
	}
	return out
}
