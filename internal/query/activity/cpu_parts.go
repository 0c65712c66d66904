package activity

import (
	"maps"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// A Part is a tenant's processor time on the node of one name. Other nodes keep copies, so that it
// outlasts that node and its disk. It only grows, so a copy may come late or twice.
type Part struct {
	// Life is when the node began to count Used. Earlier is what it had counted on earlier disks.
	Life          int64
	Earlier, Used time.Duration
}

// Total is that of all of the node's disks.
func (p Part) Total() time.Duration { return p.Earlier + p.Used }

func (p Part) merged(q Part) Part {
	if p.Life < q.Life {
		p, q = q, p
	}
	if p.Life > q.Life {
		q = Part{Earlier: q.Total()}
	}
	return Part{p.Life, max(p.Earlier, q.Earlier), max(p.Used, q.Used)}
}

// Parts are by tenant and node.
type Parts map[shard.TenantID]map[string]Part

// Merge reports whether any part grew.
func (all Parts) Merge(others Parts) (grew bool) {
	for tenant, byNode := range others {
		if all[tenant] == nil {
			all[tenant] = map[string]Part{}
		}
		for node, other := range byNode {
			old := all[tenant][node]
			all[tenant][node] = old.merged(other)
			grew = grew || all[tenant][node] != old
		}
	}
	return grew
}

// Keep takes copies from another node.
func (c *CPU) Keep(parts Parts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsaved = c.copies.Merge(parts) || c.unsaved
	for node, now := range parts[lifeKey] {
		for _, byNode := range c.copies {
			if old, ok := byNode[node]; ok && old.Life < now.Life {
				byNode[node], c.unsaved = old.merged(now), true
			}
		}
	}
}

// PartsOf returns all that this node, which is named self, knows of a tenant.
func (c *CPU) PartsOf(self string, tenant shard.TenantID) Parts {
	c.mu.Lock()
	defer c.mu.Unlock()
	parts := Parts{tenant: {self: c.own(tenant)}}
	parts.Merge(Parts{tenant: c.copies[tenant]})
	return parts
}

// AllParts is PartsOf every tenant. The part under lifeKey only tells the node's life.
func (c *CPU) AllParts(self string) Parts {
	c.mu.Lock()
	defer c.mu.Unlock()
	parts := Parts{}
	for tenant := range c.used {
		parts[tenant] = map[string]Part{self: c.own(tenant)}
	}
	parts[lifeKey] = map[string]Part{self: {Life: c.own(lifeKey).Life}}
	parts.Merge(c.copies)
	return parts
}

// Omit leaves out what some nodes know themselves, which is all but their earlier disks' time.
func (all Parts) Omit(nodes map[string]bool) {
	for _, byNode := range all {
		maps.DeleteFunc(byNode, func(node string, p Part) bool { return nodes[node] && p.Earlier == 0 })
	}
}

func (c *CPU) own(tenant shard.TenantID) Part {
	return Part{Life: int64(c.used[lifeKey]), Used: c.used[tenant]}
}
