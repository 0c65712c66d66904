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
