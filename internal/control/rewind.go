package control

import (
	"fmt"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Rewind takes a state from ForNewCluster, whose clocks were ahead, back to the true time. The backup shows elsewhere that those clocks had reached a time.
//
// What they dated keeps what was left of its life by them. The shards' purges must go back too: see IsLostDrop.
func (m *Machine) Rewind(now, reached logtypes.Time) {
	for _, e := range m.Audit {
		reached = max(reached, e.Time)
	}
	for _, t := range m.Tokens {
		reached = max(reached, t.Created)
	}
	if reached <= now {
		return
	}
	shift := func(t logtypes.Time) logtypes.Time {
		if t <= now {
			return t
		}
		return max(t-(reached-now), 1) // zero is no end
	}
	right := m.endsSetBy(now)
	for hash, t := range m.Tokens {
		t.Created = shift(t.Created)
		if !right[t.Expires] {
			t.Expires = shift(t.Expires)
		}
		m.Tokens[hash] = t
	}
	for _, groups := range m.Groups {
		for name, g := range groups {
			if !right[g.Expires] {
				g.Expires = shift(g.Expires)
				groups[name] = g
			}
		}
	}
	for i, e := range m.Audit {
		m.Audit[i].Time = min(e.Time, now) // no earlier, or an old purge might pass for this tenant's
	}
	for name, c := range m.Calls { // Until stays, so they are only remembered for longer
		for _, t := range []*logtypes.Time{&c.Arrived, &c.Keyless.Arrived, &c.Change.At, &c.Change.Concurrent.Arrived} {
			*t = min(*t, now)
		}
		m.Calls[name] = c
	}
}

// endsSetBy returns the ends that tokens and groups are known to have had by a time. Later ones may have inherited them.
func (m *Machine) endsSetBy(by logtypes.Time) map[logtypes.Time]bool {
	ends := map[logtypes.Time]bool{}
	for _, t := range m.Tokens {
		if t.Created <= by {
			ends[t.Expires] = true
		}
	}
	for tenant, groups := range m.Groups {
		entries := EntriesOf(tenant, m.Audit)
		for name, g := range groups {
			var put logtypes.Time
			prefix := fmt.Sprintf(groupDetail, name)
			for _, e := range entries {
				if e.Action == putGroupAction && strings.HasPrefix(e.Detail, prefix) {
					put = max(put, e.Time)
				}
			}
			if put != 0 && put <= by {
				ends[g.Expires] = true
			}
		}
	}
	return ends
}
