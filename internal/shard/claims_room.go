package shard

import "github.com/lanternwatch/shardlog/internal/base/codec"

// Claims have an eighth of a log node's memory to themselves, so they take no room from keys. Nothing
// is refused when that is full: a dataset forgets its oldest claims, as far as its records say.

const (
	// claimedBytes is about what a claimed event takes on each replica.
	claimedBytes = 64
	// maxClaimRoom keeps a dataset's claims to 64 MiB of a snapshot.
	maxClaimRoom = 4 << 20
)

// claimLoad is the weight of some datasets' claims, and how many of them have any.
type claimLoad struct{ weight, datasets int64 }

func (l *claimLoad) add(t *heldClaims) {
	if t.weight() > 0 {
		l.weight, l.datasets = l.weight+int64(t.weight()), l.datasets+1
	}
}

// claimRoom leaves a quarter of what is free to datasets that have yet to come. Busy ones so tend to equal
// shares. An idle one keeps what it has for the window, so each may have a part of its share whatever is free,
// until all are half over their bound.
func (l *Ledger) claimRoom(own int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	bound, others, datasets := l.bound/4/claimedBytes, -own, int64(1)
	for _, e := range l.shards {
		others, datasets = others+e.claims.weight, datasets+e.claims.datasets
	}
	if others > bound*3/2 {
		return 0
	}
	return max((bound-others)*3/4, bound/datasets/4)
}

// AskClaimRoom asks a dataset's home for its Claim.Room.
type AskClaimRoom struct {
	Dataset DatasetID

	Room uint64
}

func (q *AskClaimRoom) ask(c *codec.Codec)   { q.Dataset.code(c) }
func (q *AskClaimRoom) reply(c *codec.Codec) { codec.Number(c, &q.Room) }

func (q *AskClaimRoom) answer(m *Machine) {
	q.Room = maxClaimRoom
	if m.entry == nil || m.entry.ledger.bound == 0 {
		return
	}
	var own claimLoad
	if mem := m.memories[q.Dataset]; mem != nil {
		own.add(&mem.claims)
	}
	m.recount()
	q.Room = min(q.Room, uint64(m.entry.ledger.claimRoom(own.weight)))
}
