package query

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// answeredTexts remembers which queries this node has lately served. Two that share a place forget each other.
// An entry is a key, with the minute of its last answer in place of its lowest 16 bits.
type answeredTexts [1 << 16]atomic.Uint64

// repeatsWithin is the most minutes between two runs of a query that repeats.
const repeatsWithin = 15

func thisMinute() uint16 { return uint16(time.Now().Unix() / 60) }

func (a *answeredTexts) note(k textKey) { a[k>>48].Store(uint64(k)>>16<<16 | uint64(thisMinute())) }

func (a *answeredTexts) priority(k textKey) admit.Priority {
	if entry := a[k>>48].Load(); entry>>16 == uint64(k)>>16 && thisMinute()-uint16(entry) <= repeatsWithin {
		return admit.Repeating
	}
	return admit.New
}

// encode gives each entry its age in place of its minute, since nodes' clocks may differ.
func (a *answeredTexts) encode() (data []byte) {
	now := thisMinute()
	for i := range a {
		if entry := a[i].Load(); entry != 0 && now-uint16(entry) <= repeatsWithin {
			data = binary.LittleEndian.AppendUint64(data, entry>>16<<16|uint64(now-uint16(entry)))
		}
	}
	return data
}

// merge takes in what another node has encoded. Of two that share a place, it keeps the later.
func (a *answeredTexts) merge(data []byte) {
	for ; len(data) >= 8; data = data[8:] {
		theirs, now := binary.LittleEndian.Uint64(data), thisMinute()
		place, age := &a[theirs>>48], uint16(theirs)
		if own := place.Load(); own == 0 || age < now-uint16(own) {
			place.CompareAndSwap(own, theirs>>16<<16|uint64(now-age))
		}
	}
}

// shareTimeout is the longest that a silent node holds up a handover for shareAnswered.
const shareTimeout = 500 * time.Millisecond

// shareAnswered has this node and others tell each other which queries repeat. It goes with each handover, after which
// clients and shards move: a node that took their panels for new queries would refuse them with the next crowd.
func (n *Node) shareAnswered(ctx context.Context) (wait func()) {
	var calls sync.WaitGroup
	members, own := *n.members.Load(), n.answered.encode()
	for _, i := range rand.Perm(len(members))[:min(len(members), manyNodes)] {
		if members[i].Name == n.name {
			continue
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, shareTimeout+n.peers.ExtraTimeout)
			defer cancel()
			if theirs, err := n.pool.Call(ctx, members[i].Addr, methodAnswered, own); err == nil {
				n.answered.merge(theirs)
			}
		})
	}
	return calls.Wait
}

func (n *Node) handleAnswered(_ context.Context, body []byte) ([]byte, error) {
	own := n.answered.encode()
	n.answered.merge(body)
	return own, nil
}
