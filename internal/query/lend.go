package query

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/query/admit/budget"
	"github.com/lanternwatch/shardlog/internal/query/admit/sched"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// BeginLongWork gives work that is no query, such as an export, the memory and
// the turns at the processors that a long scan of the tenant would have. Call end once.
func (n *Node) BeginLongWork(tenant Tenant) (memory *budget.Account, cpu *sched.Job, end func()) {
	memory = n.memory.Open(budget.Tenant(tenant.ID), cmp.Or(tenant.Limits.Get(quota.QueryMemoryBytes), n.queryMemory))
	cpu = n.cpu.Begin(sched.Tenant(tenant.ID))
	cpu.MarkLong()
	return memory, cpu, func() {
		memory.Close()
		n.chargeCPU(tenant.ID, cpu.End())
	}
}
