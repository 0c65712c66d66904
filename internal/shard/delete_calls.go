package shard

import "github.com/lanternwatch/shardlog/internal/idempotency"

// DropCall is the call of a drop's own delete, in every shard.
func DropCall(date idempotency.Date, id DatasetID) Call {
	call := NewCall(date, id.Tenant, "drop", id.Name, "", "")
	call.Independent = true
	return call
}

// RefusedCall is the call to note when a delete is refused. One with a key
// overtakes only the earlier tries under that key, which stays free for later ones.
func (r *Delete) RefusedCall() Call {
	call := r.Call
	if call.Independent {
		call.Target = KeyOf(string(call.Target[:]) + string(r.Key[:]))
	}
	return call
}

// isSuperseded reports whether a delete was held up until a repeat of it had been refused, or
// its dataset had been dropped or replaced. Whatever it would find now came after that.
func (m *Machine) isSuperseded(r *Delete) bool {
	refused := m.calls.LastArrival(&r.Call, r.RefusedCall().Target)
	return r.DropVersion == 0 && (r.Call.IsOvertaken(refused) || m.predatesDrop(r.Dataset, &r.Call) || m.predatesReplacement(r.Dataset, &r.Call))
}

func (r *Delete) isKeyless() bool { return r.Call.Earliest != 0 && !r.Call.Independent }

func (m *Machine) mayBeRepeated(r *Delete) bool {
	return r.isKeyless() && m.calls.MayPrecedeKeylessDelete(&r.Call, m.growth(r.Dataset))
}

// rememberKeyless follows a delete that has been applied, and returns the span that it must reach.
func (m *Machine) rememberKeyless(r *Delete, span uint32) uint32 {
	if !r.isKeyless() {
		return span
	}
	m.calls.RecordKeylessDelete(m.now(), &r.Call, m.growth(r.Dataset))
	if r.Origin != 0 {
		return span
	}
	// An earlier try may yet reach shards that have left the dataset since. They may
	// join it again, so this one must go there too, and overtake it. Its
	// own copies then go as far, so that span must be remembered for its life too.
	reach := max(span, m.calls.Reach(m.now(), r.Call.Target))
	if reach > 1 && (reach == span || r.RenewsSpan) {
		m.calls.RecordReach(m.now(), r.Call.Target, reach)
	}
	return reach
}

// growth rises whenever this shard takes events of a dataset, or the dataset may have spread to other shards.
func (m *Machine) growth(id DatasetID) uint64 {
	d := m.catalog.lookup(id)
	return d.RowsIngested + d.Route.Change
}
