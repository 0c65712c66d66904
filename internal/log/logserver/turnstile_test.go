package logserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

func TestClientsPassTheTurnstileInOrderAndHearFromTheNodeMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate turnstile
		gate.enter(nil)
		clients, passed := []*client{{out: newOutbox()}, {out: newOutbox()}}, make(chan *client, 2)
		for _, c := range clients {
			go func() {
				gate.enter(c)
				passed <- c
			}()
			time.Sleep(reassureEvery / 2)
		}
		gate.reassure()
		gate.reassure()
		if first, second := clients[0].out.frames, clients[1].out.frames; len(first) != 1 || len(second) != 0 {
			t.Fatalf("the clients got %d and %d frames", len(first), len(second))
		}
		if replies, err := protocol.ParseReplies(nil, clients[0].out.frames[0]); err != nil || len(replies) != 1 || replies[0].ID != 0 {
			t.Errorf("that is no reply to a ping: %+v, %v", replies, err)
		}
		for _, c := range clients {
			if len(passed) > 0 {
				t.Fatal("two are inside")
			}
			gate.leave()
			synctest.Wait()
			if <-passed != c {
				t.Error("they passed out of order")
			}
		}
	})
}

// HLF5. The frame at the head waits for a disk that hangs, while the node's ticks go on.
func TestClientsAreNotReassuredWhileTheTurnstileStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate turnstile
		gate.enter(nil)
		last := &client{out: newOutbox()}
		for _, c := range []*client{{out: newOutbox()}, last} {
			go gate.enter(c)
			synctest.Wait()
		}
		time.Sleep(stuckAfter + time.Millisecond)
		gate.reassure()
		if len(last.out.frames) > 0 {
			t.Error("a client was told to go on waiting behind a frame that is stuck")
		}
		gate.leave()
		gate.reassure()
		if len(last.out.frames) == 0 {
			t.Error("it was not told once the queue had moved")
		}
		gate.leave()
	})
}
