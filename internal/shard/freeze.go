package shard

// Nearly all of a large state is lists of receipts and of blocks. A record may shorten
// such a list, add to its end or replace it, but never changes an item. So a copy of the
// slice is a snapshot, and can be encoded by another goroutine while the machine goes on.

// A deferredList is a list that has been left out of an encoding, at an offset.
type deferredList struct {
	at   int
	code func(*codec)
}

// immutableList is list for one whose items never change.
func immutableList[T any](c *codec, p *[]T, each func(*codec, *T)) {
	if c.deferred == nil {
		list(c, p, each)
		return
	}
	items := *p
	*c.deferred = append(*c.deferred, deferredList{len(c.out), func(c *codec) { list(c, &items, each) }})
}

// perReceipt, perBlock and perField are about the bytes that each takes in a snapshot.
const perReceipt, perBlock, perField = 72, 56, 16

// SnapshotBytes estimates the size of a snapshot, without reading the long lists.
// A log node keeps room on its disk by it, so it must count whatever tenants can pile up.
func (m *Machine) SnapshotBytes() int {
	bytes := m.listBytes()
	for _, d := range m.catalog.datasets {
		bytes += int(d.unerasedBytes(1)) + perField*len(d.Fields)
	}
	for _, t := range m.tenants {
		bytes += int(t.ruleBytes)
		for name, d := range t.dashboards {
			bytes += len(name) + len(d.Document)
		}
	}
	return bytes
}

// listBytes estimates the size of the lists that Freeze does not copy.
func (m *Machine) listBytes() (bytes int) {
	for _, mem := range m.memories {
		bytes += perReceipt * (len(mem.batches.receipts) + len(mem.deletes.receipts))
	}
	for _, d := range m.catalog.datasets {
		bytes += perBlock * len(d.Blocks)
	}
	return bytes
}

// Freeze returns a function that appends what Snapshot would now. It may be called at any time, from any goroutine.
func (m *Machine) Freeze() func(dst []byte) []byte {
	var deferred []deferredList
	rest := codec{deferred: &deferred}
	m.code(&rest)
	estimate := m.listBytes() + len(rest.out)
	return func(dst []byte) []byte {
		c, from := codec{out: append(make([]byte, 0, len(dst)+estimate), dst...)}, 0
		for _, l := range deferred {
			c.out, from = append(c.out, rest.out[from:l.at]...), l.at
			l.code(&c)
		}
		return append(c.out, rest.out[from:]...)
	}
}

// InspectLater is [log.SlowInspector]. The one answer that grows with a shard's receipts is a backup's.
func (m *Machine) InspectLater(question []byte) func() []byte { return m.inspectLater(question, 1<<20) }

func (m *Machine) inspectLater(question []byte, largeBytes int) func() []byte {
	isForSnapshot := len(question) == 2 && question[0] == formatVersion && kind(question[1]) == kindAskSnapshot
	if !isForSnapshot || m.reconciliation.Unreconciled || m.listBytes() < largeBytes {
		return nil
	}
	appendSnapshot := m.abridged(maxBackupBytes).Freeze()
	return func() []byte { return encode(nil, (&AskSnapshot{Snapshot: appendSnapshot(nil)}).reply) }
}
