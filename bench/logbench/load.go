package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// trimEvery is how many positions a log grows by between trims, and how many it keeps.
const trimEvery = 200

var record = make([]byte, recordBytes)

// unevenShard draws a shard by Zipf's law with exponent 1.
func (b *bench) unevenShard() logtypes.Shard {
	return logtypes.Shard(min(b.Shards, int(math.Pow(float64(b.Shards+1), rand.Float64()))) - 1)
}

// appendUneven returns when the record was acknowledged. It also trims now and then, as retention would.
func (b *bench) appendUneven(caller int) (time.Time, error) {
	client, shard := b.clients[caller%len(b.clients)], b.unevenShard()
	a, err := client.Append(b.ctx, shard, record)
	acknowledged := time.Now()
	if err == nil && a.Position%trimEvery == 0 {
		err = client.Trim(b.ctx, shard, a.Position-trimEvery)
	}
	return acknowledged, err
}

// inParallel runs do(0) to do(n-1) at once.
func inParallel(n int, do func(i int) error) error {
	var group errgroup.Group
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

func (b *bench) appendToAll() error {
	return inParallel(b.Shards, func(i int) error {
		_, err := b.clients[i%len(b.clients)].Append(b.ctx, logtypes.Shard(i), record)
		return err
	})
}

func (b *bench) peak() error {
	var appends atomic.Int64
	end := time.Now().Add(b.duration)
	c, err := b.costOf(func() error {
		return inParallel(b.callers, func(caller int) (err error) {
			for now := time.Now(); now.Before(end) && err == nil; appends.Add(1) {
				now, err = b.appendUneven(caller)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	fmt.Println("peak:     ", c.of(int(appends.Load())))
	if b.rate == 0 {
		b.rate = float64(appends.Load()) / c.elapsed.Seconds() / 2
	}
	return nil
}

// latency is open-loop: a wait runs from when the append was due.
func (b *bench) latency() error {
	if b.rate == 0 {
		return errors.New("needs -rate, or the peak part first")
	}
	fsyncs, err := b.bareFsyncs()
	if err != nil {
		return err
	}
	waits := make([]time.Duration, int(b.rate*b.duration.Seconds()))
	start := time.Now().Add(50 * time.Millisecond)
	dueAt := func(i int) time.Time { return start.Add(time.Duration(float64(i) / b.rate * float64(time.Second))) }
	due := make(chan int, len(waits))
	go func() {
		defer close(due)
		for i := range waits {
			time.Sleep(time.Until(dueAt(i)))
			due <- i
		}
	}()
	c, err := b.costOf(func() error {
		return inParallel(4*b.callers, func(caller int) error {
			for i := range due {
				acknowledged, err := b.appendUneven(caller)
				if err != nil {
					return err
				}
				waits[i] = acknowledged.Sub(dueAt(i))
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	fmt.Println("latency:  ", c.of(len(waits)))
	p99, fsync := quantile(waits, 0.99), quantile(fsyncs, 0.5)
	fmt.Printf("           p50 %v, p99 %v, p99.9 %v, slowest %v; a bare fsync p50 %v, p99 %v; so p99 is %.1f median fsyncs\n",
		quantile(waits, 0.5), p99, quantile(waits, 0.999), quantile(waits, 1), fsync, quantile(fsyncs, 0.99), float64(p99)/float64(fsync))
	return nil
}

// bareFsyncs times appending a record to a file and syncing it, with the nodes at rest.
func (b *bench) bareFsyncs() (times []time.Duration, err error) {
	time.Sleep(time.Second)
	f, err := os.CreateTemp(b.Dir, "fsync")
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for len(times) < 500 && err == nil {
		start := time.Now()
		_, err = f.Write(record)
		if err == nil {
			err = f.Sync()
		}
		times = append(times, time.Since(start))
	}
	return times, err
}

func quantile(times []time.Duration, q float64) time.Duration {
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))].Round(time.Microsecond)
}

// committed asks about half the logs at once, as a query of the widest dataset does.
func (b *bench) committed() error {
	var waits []time.Duration
	width := (b.Shards + 1) / 2
	c, err := b.costOf(func() (err error) {
		for len(waits) < 100 && err == nil {
			start := time.Now()
			err = inParallel(width, func(i int) error {
				_, err := b.clients[0].Committed(b.ctx, logtypes.Shard(i))
				return err
			})
			waits = append(waits, time.Since(start))
		}
		return err
	})
	if err == nil {
		fmt.Println("committed:", c.of(width*len(waits)))
		fmt.Printf("           %d logs at once: p50 %v, slowest %v\n", width, quantile(waits, 0.5), quantile(waits, 1))
	}
	return err
}

func (b *bench) idle() error {
	time.Sleep(2 * time.Second)
	c, err := b.costOf(func() error { time.Sleep(b.duration); return nil })
	if err == nil {
		fmt.Printf("idle:      busiest node %.1f%% of a core, largest %d MB\n", 100*c.busiestCPU.Seconds()/c.elapsed.Seconds(), c.largestBytes>>20)
	}
	return err
}

// replay fills one log with two million records and reads them back.
func (b *bench) replay() error {
	const records = 2_000_000
	client, shard := b.clients[0], logtypes.Shard(b.Shards-1)
	after, err := client.Committed(b.ctx, shard)
	if err != nil {
		return err
	}
	if err := inParallel(1000, func(int) (err error) {
		for i := 0; i < records/1000 && err == nil; i++ {
			_, err = client.Append(b.ctx, shard, record)
		}
		return err
	}); err != nil {
		return err
	}
	c, err := b.costOf(func() error {
		for read := 0; read < records; {
			page, err := client.Read(b.ctx, shard, after, 1<<20)
			if err != nil {
				return err
			}
			after, read = page.Through, read+len(page.Entries)
		}
		return nil
	})
	if err == nil {
		fmt.Println("replay:   ", c.of(records))
	}
	return err
}
