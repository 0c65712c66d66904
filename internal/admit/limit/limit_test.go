package limit

import "testing"

// The windows that senders' timeouts close are tested on ingest nodes, in their package.
func TestTimeoutsOnAStarvedNodeHalveATenantsQueries(t *testing.T) {
	var l Limiter[int]
	admitted := func(tenant, offered int) (tickets []Ticket) {
		for range offered {
			if ticket, ok := l.Enter(t.Context(), tenant, 3); ok {
				tickets = append(tickets, ticket)
			}
		}
		return tickets
	}
	first := admitted(1, 20)
	first[0].Leave(Starved)
	for _, ticket := range first[1:15] {
		ticket.Leave(Failed)
	}
	if own, other := len(admitted(1, 20)), len(admitted(2, 20)); own != 5 || other != 20 {
		t.Errorf("%d more of its queries got in, and %d of another tenant's", own, other)
	}
}

func BenchmarkARequestWithNoWindow(b *testing.B) {
	var l Limiter[int]
	b.ReportAllocs()
	for b.Loop() {
		ticket, _ := l.Enter(b.Context(), 1, 1)
		ticket.Leave(Served)
	}
}
