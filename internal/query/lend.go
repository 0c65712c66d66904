package query

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// BeginLongWork gives work that is no query, such as an export, the memory and
// the turns at the processors that a long scan of the tenant would have. Call end once.
func (n *Node) BeginLongWork(tenant Tenant) (memory *budget.Account, cpu *sched.Job, end func()) {
	memory = n.memory.Open(admit.Tenant(tenant.ID), admit.New, cmp.Or(tenant.Limits.Get(quota.QueryMemoryBytes), n.queryMemory))
	cpu = n.cpu.Begin(admit.Tenant(tenant.ID), admit.New)
	cpu.MarkLong()
	return memory, cpu, func() {
		memory.Close()
		n.chargeCPU(tenant.ID, cpu.End())
	}
}
