package core

import (
	"cmp"
	"slices"
	"time"
)

// A round of the read index needs only a majority, and waking a node costs far more than its answer.
// So a sequencer is thrifty: it asks just enough followers, those that have lately answered first.
// If they are late it hedges, by asking all. Who is asked has no part in safety.
//
// There is no timer, which would cost a wake-up too. The node hedges at its next input,
// and so is thrifty only while it has many.

const (
	hedgeAfter = 2 * time.Millisecond
	// minThriftyRounds is how many rounds this tick and the last must have had.
	minThriftyRounds = 3
)

type thrift struct {
	// rounds counts those of this tick, and of the last. A hedge starts the count again.
	rounds [2]int
	// unhedged has the rounds in which some follower was not asked, oldest first.
	unhedged []thriftyRound
	chosen   []*follower // scratch
}

type thriftyRound struct {
	seq   *sequencer
	round uint64
	at    time.Duration // by the steady clock
}

func (t *thrift) tick() { t.rounds = [2]int{0, t.rounds[0]} }

// beginRound asks for round s.asked to be confirmed.
func (s *sequencer) beginRound() {
	n, t := s.node, &s.node.thrift
	t.rounds[0]++
	t.chosen = t.chosen[:0]
	for _, f := range s.followers {
		if f.peer.alive && f.counts() && s.latest.voters.has(f.peer) {
			t.chosen = append(t.chosen, f)
		}
	}
	needed := s.latest.voters.majority() - 1
	if t.rounds[0]+t.rounds[1] <= minThriftyRounds || len(t.chosen) <= needed || !s.latest.voters.has(n.self) {
		s.askToConfirm()
		return
	}
	slices.SortStableFunc(t.chosen, func(a, b *follower) int { return cmp.Compare(b.peer.confirmedInTime, a.peer.confirmedInTime) })
	for _, f := range t.chosen[:needed] {
		s.send(f.peer, message{kind: msgConfirm, serial: s.asked})
	}
	n.readClocks()
	t.unhedged = append(t.unhedged, thriftyRound{s, s.asked, n.clocks.steady})
}

// awaits reports whether a request is waiting that this round would answer.
func (s *sequencer) awaits(round uint64) bool {
	return len(s.readRequests) > 0 && s.readRequests[0].round <= round
}

func (n *Node) hedgeRounds() {
	t, done := &n.thrift, 0
	for _, r := range t.unhedged {
		if r.seq.awaits(r.round) { // One that has resigned has no requests.
			n.readClocks()
			if n.clocks.steady-r.at < hedgeAfter {
				break
			}
			r.seq.askToConfirm()
			t.rounds = [2]int{}
		}
		done++
	}
	t.unhedged = dropFront(t.unhedged, done)
}
