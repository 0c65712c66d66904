package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/blob"
)

var ctx = context.Background()

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// newNames returns names of the shape that blocks have.
func newNames(count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprintf("s/%05x/%08x/%x", i%64, i/100_000, randomBytes(12))
	}
	return names
}

// each runs do for 0 to count-1, so many at once.
func each(count, atOnce int, do func(i int) error) error {
	var workers errgroup.Group
	workers.SetLimit(atOnce)
	for i := range count {
		workers.Go(func() error { return do(i) })
	}
	return workers.Wait()
}

// large times the same bytes twice: as plain fsynced files, and as puts until
// the last copy is durable.
func large(c *cluster, o options) error {
	const size, count, atOnce = 32 << 20, 24, 4
	data, megabytes := randomBytes(size), float64(copies*count*size)/1e6
	for range o.rounds {
		bare, began := filepath.Join(c.dir, "bare"), time.Now()
		err := errors.Join(os.Mkdir(bare, 0o700), each(copies*count, copies*atOnce, func(i int) error {
			f, err := os.Create(filepath.Join(bare, fmt.Sprint(i)))
			if err != nil {
				return err
			}
			_, err = f.Write(data)
			return errors.Join(err, f.Sync(), f.Close())
		}))
		diskRate := megabytes / time.Since(began).Seconds()
		if err := errors.Join(err, os.RemoveAll(bare)); err != nil {
			return err
		}
		time.Sleep(time.Second) // for the file system to finish freeing

		names, began := newNames(count), time.Now()
		if err := each(count, atOnce, func(i int) error { return c.client.Put(ctx, names[i], data) }); err != nil {
			return err
		}
		after, err := c.await(count)
		putRate := megabytes / time.Since(began).Seconds()
		if err := errors.Join(err, c.check(names[0], data), c.empty(names)); err != nil {
			return err
		}
		time.Sleep(time.Second)
		fmt.Printf("large puts: %.0f MB/s over all copies; bare disk %.0f MB/s; %.0f%%; %d copies by repair so far\n",
			putRate, diskRate, 100*putRate/diskRate, after.Repaired)
	}
	return nil
}

func (c *cluster) check(name string, want []byte) error {
	got, err := c.client.Get(ctx, name, 0, blob.ToEnd)
	if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("%s came back with other bytes", name)
	}
	return err
}

func (c *cluster) empty(names []string) error {
	if err := c.client.Delete(ctx, names); err != nil {
		return err
	}
	_, err := c.await(0)
	return err
}

// small offers 30 KB puts at fixed rates. How many share an fsync depends on
// the rate, so the cost of one does too.
func small(c *cluster, o options) error {
	for _, perSecond := range []int{1500, 5000} {
		for range o.rounds {
			if err := smallRound(c, perSecond, int(o.duration.Seconds()*float64(perSecond))); err != nil {
				return err
			}
		}
	}
	return nil
}

func smallRound(c *cluster, perSecond, count int) error {
	data, names, waits := randomBytes(30_000), newNames(count), make([]time.Duration, count)
	before, err := c.await(0)
	if err != nil {
		return err
	}
	var puts errgroup.Group
	puts.SetLimit(4096)
	began, clientBefore := time.Now(), ownCPU()
	for i, name := range names {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(due))
		puts.Go(func() error {
			defer func() { waits[i] = time.Since(due) }()
			return c.client.Put(ctx, name, data)
		})
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	took, clientCPU := time.Since(began), ownCPU()-clientBefore
	afterPuts, putErr := c.await(count)
	getErr := each(count, 32, func(i int) error { return c.check(names[i], data) })
	afterGets, err := c.await(count)
	if err := errors.Join(putErr, getErr, err, c.empty(names)); err != nil {
		return err
	}
	time.Sleep(2 * time.Second) // for the segments to be removed
	afterDeletes, err := c.await(0)
	slices.Sort(waits)
	n, micros := float64(count), func(d time.Duration) float64 { return d.Seconds() * 1e6 / float64(count) }
	fmt.Printf("30 KB puts at %.0f/s: %.0f per node CPU-second, %.1f per fsync, p50 %.1f ms, p99 %.1f ms; "+
		"CPU µs each: client's put %.0f, nodes' get %.0f, nodes' delete %.0f\n",
		n/took.Seconds(), n/(afterPuts.CPU-before.CPU).Seconds(), copies*n/float64(afterPuts.Fsyncs-before.Fsyncs),
		waits[count/2].Seconds()*1e3, waits[count*99/100].Seconds()*1e3,
		micros(clientCPU), micros(afterGets.CPU-afterPuts.CPU), micros(afterDeletes.CPU-afterGets.CPU))
	return err
}

// million measures what depends on the number of objects, so it keeps them tiny.
// The page cache stays warm: dropping it takes root.
func million(c *cluster, o options) error {
	data, names := randomBytes(200), newNames(o.objects)
	idle, err := c.await(0)
	began := time.Now()
	if err := errors.Join(err, each(len(names), 1024, func(i int) error { return c.client.Put(ctx, names[i], data) })); err != nil {
		return err
	}
	full, err := c.await(len(names))
	if err != nil {
		return err
	}
	perCopy := func(r report) int64 { return (r.Resident - idle.Resident) / r.Objects }
	fmt.Printf("%d objects put at %.0f/s: %d resident bytes per copy, beyond %d MB per idle node\n",
		len(names), float64(len(names))/time.Since(began).Seconds(), perCopy(full), idle.Resident/copies>>20)
	for round := range o.rounds + 1 {
		p, wipe := c.nodes[round%copies], round == o.rounds
		p.kill()
		if wipe {
			err = os.RemoveAll(p.spec.Dir)
		}
		began := time.Now()
		if err := errors.Join(err, p.start()); err != nil {
			return err
		}
		_, openErr := p.report()
		serving := time.Since(began)
		after, err := c.await(len(names))
		if err := errors.Join(openErr, err, c.check(names[round], data)); err != nil {
			return err
		}
		fmt.Printf("restart after kill -9 (wiped: %v): serving in %.1f s, ready in %.1f s; %d resident bytes per copy\n",
			wipe, serving.Seconds(), time.Since(began).Seconds(), perCopy(after))
	}
	return nil
}
