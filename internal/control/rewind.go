package control

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
)

// Rewind takes a state from ForNewCluster, whose clocks were ahead, back to the true time. The backup shows elsewhere that those clocks had reached a time.
//
// What they dated keeps what was left of its life by them. The shards' purges must go back too: see IsLostDrop.
func (m *Machine) Rewind(now, reached logtypes.Time) {
	reachedSince := make([]logtypes.Time, len(m.Audit)) // a leap before an entry says nothing of the clocks that dated it
	for i, e := range slices.Backward(m.Audit) {
		reached = max(reached, e.Time)
		reachedSince[i] = reached
	}
	for _, t := range m.Tokens {
		reached = max(reached, t.Created)
	}
	if reached <= now {
		return
	}
	shift := func(t, from logtypes.Time) logtypes.Time {
		if t <= now {
			return t
		}
		return max(t-(from-now), 1) // zero is no end
	}
	right := m.endsSetBy(now)
	for tenant := range m.Tenants {
		creations, isWhole := m.creationsAfter(now, tenant, reachedSince)
		shiftEnd := func(end logtypes.Time) logtypes.Time {
			i := slices.IndexFunc(creations, func(c creation) bool { return c.earliestEnd <= end && end <= c.latestEnd })
			switch {
			case right[end] || i < 0 && isWhole:
				return end
			case i < 0:
				return shift(end, reached)
			}
			return shift(end, creations[i].reached)
		}
		for hash := range m.tokensBy[tenant] {
			t, from := m.Tokens[hash], reached
			if i := slices.IndexFunc(creations, func(c creation) bool { return c.id == t.ID }); i >= 0 {
				from = creations[i].reached
			}
			t.Created, t.Expires = shift(t.Created, from), shiftEnd(t.Expires)
			m.Tokens[hash] = t
		}
		for name, g := range m.Groups[tenant] {
			g.Expires = shiftEnd(g.Expires)
			m.Groups[tenant][name] = g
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

// creation is that of a token by clocks that were ahead.
type creation struct {
	id string
	// These bound the end that its own lifetime gave it, and are zero if it has none.
	earliestEnd, latestEnd logtypes.Time
	// reached is the latest time that clocks have shown since.
	reached logtypes.Time
}

// creationsAfter returns a tenant's that the audit log dates after a time. If they are all, any other end was set by right clocks.
func (m *Machine) creationsAfter(now logtypes.Time, tenant string, reachedSince []logtypes.Time) (creations []creation, isWhole bool) {
	unlisted := map[string]Token{}
	for _, t := range m.tokensOf(tenant) {
		unlisted[t.ID] = t
	}
	for i, e := range m.Audit {
		if e.Subject != tenant || e.Action != createTokenAction || e.Time <= now {
			continue
		}
		id, lifetime := parseCreation(e.Detail)
		c := creation{id: id, reached: reachedSince[i]}
		if t, lives := unlisted[id]; lives && lifetime > 0 {
			c.earliestEnd, c.latestEnd = t.Created.Add(lifetime), t.Created.Add(lifetime)
		} else if lifetime > 0 { // an entry may be dated a little later than its token was
			c.earliestEnd, c.latestEnd = e.Time.Add(lifetime-clock.MaxLife), e.Time.Add(lifetime)
		}
		creations = append(creations, c)
		delete(unlisted, id)
	}
	for _, t := range unlisted {
		if t.Created > now {
			return creations, false
		}
	}
	entries := EntriesOf(tenant, m.Audit) // a tenant's oldest are the first to go
	return creations, len(entries) > 0 && entries[0].Time <= now
}

var quotedText = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// parseCreation reads the detail of a createTokenAction: see describe.
func parseCreation(detail string) (id string, lifetime time.Duration) {
	for field := range strings.FieldsSeq(quotedText.ReplaceAllString(detail, "")) {
		switch name, value, _ := strings.Cut(field, "="); name {
		case "id":
			id = value
		case "expires_in":
			lifetime, _ = time.ParseDuration(value) // a Duration has printed it
		}
	}
	return id, lifetime
}

// WithStamp returns a snapshot that shows its log's stamps to have reached a time, for Reached.
func WithStamp(snapshot []byte, stamp logtypes.Time) ([]byte, error) {
	m := NewMachine()
	if err := m.Restore(snapshot); err != nil {
		return nil, err
	}
	m.CallsForgotten = max(m.CallsForgotten, stamp) // it is a stamp that every build reads, and ForNewCluster drops
	return m.Snapshot(nil), nil
}

// Reached returns a time that the clocks of a backup's cluster had reached.
func (m *Machine) Reached() logtypes.Time { return max(m.Witnessed, m.CallsForgotten) }
