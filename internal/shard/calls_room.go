package shard

import "github.com/lanternwatch/shardlog/internal/base/codec"

// A shard remembers calls without their tenants, and must not refuse those that free room. So the ledger does not refuse
// calls. It tells writers how crowded they are, and writers then lower every tenant's rate, which slows only the busy ones.

// Crowding is how many times over a log node's remembered calls have filled their part of its memory.
type Crowding uint64

const (
	// callBytes is about what an entry of idempotency.Calls takes on each replica.
	callBytes = 130
	// callsShare is the part of a ledger's bound, and so twice the part of the node's budget, that calls may take unhindered.
	callsShare = 16
)

func (l *Ledger) crowding() Crowding {
	l.mu.Lock()
	defer l.mu.Unlock()
	var calls int64
	for _, e := range l.shards {
		calls += e.calls.Load()
	}
	return Crowding(calls * callBytes / max(l.bound/callsShare, 1))
}

// AskCrowding asks how crowded the calls are on the log node that answers for a shard. It needs cluster version 4.
type AskCrowding struct {
	Crowding Crowding
}

func (*AskCrowding) ask(*codec.Codec)       {}
func (q *AskCrowding) reply(c *codec.Codec) { codec.Number(c, &q.Crowding) }

func (q *AskCrowding) answer(m *Machine) {
	if m.entry != nil && m.entry.ledger.bound > 0 {
		q.Crowding = m.entry.ledger.crowding()
	}
}
