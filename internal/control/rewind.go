package control

import (
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Rewind takes a state from ForNewCluster, whose clocks were ahead, back to the true time.
//
// Tokens and groups keep the running time that they have left. Those that have only a date may have been given it by the wrong
// clocks, so they end now, and Rewind names them. The shards' purges must go back too: see IsLostDrop.
func (m *Machine) Rewind(now logtypes.Time) (ended []string) {
	rewound := func(e End, name string) End {
		if e.RunsOut != 0 {
			e.Expires = min(e.Expires, now.Add(e.RunsOut-m.Running.Total))
		} else if e.Expires > now {
			e.Expires, ended = now, append(ended, name)
		}
		return e
	}
	for hash, t := range m.Tokens {
		t.Created, t.End = min(t.Created, now), rewound(t.End, fmt.Sprintf("tenant %s: token %s %q", t.Tenant, t.ID, t.Name))
		m.Tokens[hash] = t
	}
	for tenant, groups := range m.Groups {
		for name, g := range groups {
			g.End = rewound(g.End, fmt.Sprintf("tenant %s: group %q", tenant, name))
			groups[name] = g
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
	slices.Sort(ended)
	return ended
}
