package main

import (
	"fmt"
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
