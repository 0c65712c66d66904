package shard

import (
	"strconv"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// AbortKey gives a key a receipt and adds no events, so that no batch is saved under that key afterwards. It is for
// the items of a shipper's request that are refused while others are saved. Its key is judged as a Data record's is.
//
// A request that is refused whole must leave its key free. So without a Selection there is no
// receipt, and only the tries that arrived by Date.Latest are void, since those may have passed the quotas already.
//
// Outcomes: Applied, WrongShard, KeyConflict.
type AbortKey struct {
	Dataset DatasetID
	Key     Key
	// Selection becomes the receipt's Content, with idempotency.SelectionTail.
	Selection uint64
	Date      idempotency.Date
	KeyWindow time.Duration
	Witnessed logtypes.Time
	// Times are those of the request's events, if they are saved under other keys. Once the receipt
	// is forgotten, a batch with such a time needs a lookup. They need cluster version 4.
	Times TimeRanges
}

// NoteSelection is that of a key which only notes something about a batch. Each try that
// notes it starts its window anew, so that it lasts as long as that try's receipt. It is of cluster version 3.
const NoteSelection = idempotency.WholeSelectionTag<<32 | 1

func (r *AbortKey) apply(c *Catalog) Verdict {
	c.reportDependencies(r.Dataset, Dependencies{Uses: ClaimName{Key: r.Key}})
	return Verdict{}
}

func (r *AbortKey) code(c *codec.Codec) {
	r.Dataset.code(c)
	c.Raw(r.Key[:])
	codec.Number(c, &r.Selection)
	r.Date.Code(c)
	codec.Signed(c, &r.KeyWindow)
	c.Require(r.KeyWindow > 0)
	c.Sections(witnessedSection(&r.Witnessed), codec.Optional(tagEventTimes, len(r.Times) > 0, r.Times.code))
}

// keysOf returns a Data record that has the keys of one that leaves receipts, and otherwise nil.
func keysOf(record Record) *Data {
	switch r := record.(type) {
	case *Data:
		if r.Replaces == nil {
			return r
		}
	case *AbortKey:
		if r.Selection == 0 {
			return nil
		}
		batch := Batch{Key: r.Key, Keyed: true, Content: r.Selection, Tail: idempotency.SelectionTail, Date: r.Date}
		return &Data{Dataset: r.Dataset, Batches: []Batch{batch}, KeyWindow: r.KeyWindow}
	}
	return nil
}

func (m *Machine) abortKey(r *AbortKey) Verdict {
	if keys := keysOf(r); keys != nil {
		v := m.judgeKeys(m.catalog.lookup(r.Dataset), keys)
		if r.Selection == NoteSelection && v.Outcome == KeyConflict && v.Conflicts[0].Clash == Duplicate {
			if first, _ := m.memory(r.Dataset).batches.Find(r.Key); first.Kept < r.Date.WindowStart(m.catalog.Time) {
				v = Verdict{}
			}
		}
		if v.Outcome == Applied {
			m.addReceipts(r)
			for _, times := range r.Times {
				m.memory(r.Dataset).forgotten.remember(times, r.Date.WindowStart(m.catalog.Time), r.KeyWindow)
			}
		}
		return v
	}
	// This need not move with the key. A try that follows its key to another shard is checked against the quotas again.
	if !m.catalog.accepts(r.Dataset, m.catalog.lookup(r.Dataset), r.Key) {
		return void(WrongShard)
	}
	m.calls.RecordRefusal(m.now(), refusalName(r.Dataset, r.Key), r.Date)
	return Verdict{}
}

func refusalName(id DatasetID, key Key) Key {
	return KeyOf(strconv.FormatUint(uint64(id.Tenant), 10) + " refused " + string(key[:]) + " " + id.Name)
}

// refusedSince returns the batches whose requests were refused whole after these tries had arrived.
func (m *Machine) refusedSince(r *Data) (out []Conflict) {
	if m.calls.Len() == 0 {
		return nil
	}
	for i, b := range r.Batches {
		if b.Keyed && m.calls.WasRefused(refusalName(r.Dataset, b.Key), b.Date) {
			out = append(out, Conflict{Batch: uint32(i), Clash: Outlived})
		}
	}
	return out
}
