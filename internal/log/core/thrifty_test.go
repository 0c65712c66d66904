package core

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

func TestABusySequencerAsksOnlyAMajorityUntilThatIsLate(t *testing.T) {
	for _, names := range [][]string{{"b", "c"}, {"b", "c", "d", "e"}} {
		a := newAlone(t, logtest.NewChain)
		s, session := a.replicas[1].seq, NewSession(a)
		var all voters
		for _, name := range names {
			p := a.peer(placement.IDOf(name))
			p.alive, s.addFollower(p).flags = true, flagRecovered
			all = append(all, p)
		}
		s.latest.voters = slices.Concat(s.latest.voters, all)
		quick, slow := all[len(all)/2:], all[:len(all)/2]
		wantAsked := func(want voters) {
			t.Helper()
			for i, p := range all {
				if asked := len(p.out) > 0; asked != want.has(p) {
					t.Fatalf("asking %s of %v is %v", names[i], names, asked)
				}
				p.out = nil
			}
		}
		read := func(wanted voters) {
			t.Helper()
			a.must(a.Serve(session, (&protocol.Request{Op: protocol.OpCommitted}).Append(nil)))
			s.serveClients()
			a.hedgeRounds()
			wantAsked(wanted)
		}
		confirm := func(from voters) {
			t.Helper()
			for i, p := range from {
				if waits := s.awaits(s.asked); waits != (i < len(all)/2) {
					t.Fatalf("after %d confirmations of %v, waiting is %v", i, names, waits)
				}
				a.frames++
				s.receive(p, &message{kind: msgConfirmed, serial: s.asked})
				s.serveClients()
			}
			if s.awaits(s.asked) {
				t.Fatal("a majority was not enough")
			}
		}
		for range 2 {
			for range minThriftyRounds {
				read(all)
				confirm(slices.Concat(quick, slow))
			}
			read(quick)
			confirm(quick)
			read(quick)
			a.now++
			a.hedgeRounds()
			wantAsked(all)
			confirm(slow)
			quick, slow = slow, quick
		}
	}
}
