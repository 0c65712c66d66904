package pool

import (
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"
)

type scratch struct{ users [8]int }

func TestTheLastItemPutIsTakenFirst(t *testing.T) {
	var p Of[scratch]
	a, b := p.Get(), p.Get()
	p.Put(a)
	p.age()
	p.Put(b)
	if first, second, third := p.Get(), p.Get(), p.Get(); first != b || second == b || third == a || third == b {
		t.Errorf("put %p and %p, and got %p, %p and %p", a, b, first, second, third)
	}
}

func TestUnusedItemsAreFreed(t *testing.T) {
	var p Of[scratch]
	for range 3 {
		item := p.Get()
		if item.users[0] != 0 {
			t.Fatal("a freed item came back")
		}
		item.users[0] = 1
		p.Put(item)
		for watched := weak.Make(item); watched.Value() != nil; {
			runtime.GC()
		}
	}
}

func TestAnItemHasOneUser(t *testing.T) {
	var p Of[scratch]
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			for i := range 2000 {
				item := p.Get()
				item.users[0]++
				if i%500 == 0 {
					runtime.GC()
				}
				item.users[0]--
				if item.users[0] != 0 {
					t.Error("an item is shared")
				}
				p.Put(item)
			}
		})
	}
	users.Wait()
}

func TestNobodyWaitsForAUserThatHasLostItsProcessor(t *testing.T) {
	var p Of[scratch]
	p.mu.Lock()
	defer p.mu.Unlock()
	used := make(chan struct{})
	go func() {
		p.Put(p.Get())
		close(used)
	}()
	select {
	case <-used:
	case <-time.After(time.Minute):
		t.Fatal("it waits for the lock")
	}
}
