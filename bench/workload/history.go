package workload

import "time"

// HistoryPeriod is how long a compactor gathers the events of a tenant of the median size.
const HistoryPeriod = 40 * time.Second

// A History is the past of one tenant at its full rate, as one batch from each
// producer in each HistoryPeriod. Like all events here, it is a function of its seed.
type History struct {
	Seed    uint64
	Rate    float64 `json:",omitempty"` // events a second; by default those of the median tenant
	End     time.Time
	Periods int
}

// Tenant returns the tenant whose history it is. At the median 5,370 events a second, 14 days are 6.5 billion rows.
func (h History) Tenant() *Tenant {
	t := Tenants(h.Seed, GroupRate)[GroupTenants/2]
	if h.Rate > 0 {
		t.resize(h.Rate)
	}
	return t
}

// StartOf returns when a period begins, counted from the oldest.
func (h History) StartOf(period int) time.Time {
	return h.End.Add(time.Duration(period)*HistoryPeriod - h.Span())
}

// Span is the time that it covers.
func (h History) Span() time.Duration { return time.Duration(h.Periods) * HistoryPeriod }

// LastSeq is the highest Seq of its batches.
func (h History) LastSeq() uint32 { return uint32(h.Periods * Producers) }

// Batches returns the batches of one period, counted from the oldest. t must be h.Tenant().
func (h History) Batches(t *Tenant, period int) []Batch {
	start := h.StartOf(period)
	batches := make([]Batch, Producers)
	for producer := range batches {
		batches[producer] = Batch{
			Tenant: t, Seq: uint32(period*Producers + producer + 1), Producer: producer,
			Rows:  int(t.Rate * HistoryPeriod.Seconds() / Producers),
			Start: start.UnixMilli(), End: start.Add(HistoryPeriod).UnixMilli(),
		}
	}
	return batches
}
