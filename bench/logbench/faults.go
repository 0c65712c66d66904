package main

import (
	"fmt"
	"sync"
	"time"
)

// recovery times a fault until every log has taken an append that was sent after it.
func (b *bench) recovery(name string, fault func() error) error {
	start := time.Now()
	if err := fault(); err != nil {
		return err
	}
	if err := b.appendToAll(); err != nil {
		return err
	}
	fmt.Printf("%-10s all logs took appends again in %.2f s\n", name+":", time.Since(start).Seconds())
	return nil
}

func (b *bench) kill() error {
	n := b.cluster.Nodes[0]
	if err := b.recovery("kill", func() error { n.Kill(); return nil }); err != nil {
		return err
	}
	return n.Start()
}

func (b *bench) pause() error {
	n := b.cluster.Nodes[len(b.cluster.Nodes)-1]
	if err := b.recovery("pause", n.Pause); err != nil {
		return err
	}
	return n.Resume()
}

// restart kills every node at once, and starts them again.
func (b *bench) restart() error {
	return b.recovery("restart", func() error {
		b.cluster.Close()
		return inParallel(len(b.cluster.Nodes), func(i int) error { return b.cluster.Nodes[i].Start() })
	})
}

// starve lets one node run for only a fifth of every 250 ms, and shows the waits for appends in each second.
func (b *bench) starve() error {
	const stopped, running, rate = 200 * time.Millisecond, 50 * time.Millisecond, 1000
	n, start := b.cluster.Nodes[0], time.Now()
	waits := make([][]time.Duration, b.duration/time.Second)
	var mu sync.Mutex
	var calls sync.WaitGroup
	calls.Go(func() {
		for time.Since(start) < b.duration {
			_ = n.Pause() // if it has died, the next part says so
			time.Sleep(stopped)
			_ = n.Resume()
			time.Sleep(running)
		}
	})
	for i := range rate * len(waits) {
		due := start.Add(time.Duration(i) * time.Second / rate)
		time.Sleep(time.Until(due))
		calls.Go(func() {
			acknowledged, _ := b.appendUneven(i) // it fails only once the benchmark has run out of time
			mu.Lock()
			defer mu.Unlock()
			waits[i/rate] = append(waits[i/rate], acknowledged.Sub(due))
		})
	}
	calls.Wait()
	fmt.Print("starve:    p99 in each second, in ms:")
	for _, second := range waits {
		fmt.Print(" ", quantile(second, 0.99).Milliseconds())
	}
	fmt.Println()
	return b.ctx.Err()
}
