package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	codingNodes = 10
	// A busy stream's blocks are of about this size.
	codedObjects, codedBytes = 200, 4 << 20
	// coldIn is how long the objects stay copies, which must be enough to put and to read them.
	coldIn = 20 * time.Second
)

// codingRun follows objects from copies to 6+3, and through the loss of three nodes.
type codingRun struct {
	*cluster
	names []string
	// content has each object's bytes, from its index on.
	content []byte
	running []*process
}

func coding(c *cluster, _ options) error {
	r := &codingRun{cluster: c, content: make([]byte, codedBytes+codedObjects), running: c.nodes}
	random := rand.NewChaCha8([32]byte{byte(rand.Int()), byte(rand.Int())})
	_, _ = random.Read(r.content) // it never fails
	coldAt := time.Now().Add(coldIn)
	for i := range codedObjects {
		id := shard.BlobID{Era: shard.Era(coldAt.Add(-time.Hour).Unix())}
		_, _ = random.Read(id.Unique[:])
		r.names = append(r.names, id.Name(1))
		if err := c.client.Put(context.Background(), r.names[i], r.content[i:][:codedBytes]); err != nil {
			return err
		}
	}
	if _, err := c.await(codedObjects); err != nil {
		return err
	}
	if err := r.readAllWays("copies"); err != nil {
		return err
	}
	if time.Now().After(coldAt) {
		return errors.New("coding began before the copies had been read")
	}
	time.Sleep(time.Until(coldAt))
	if err := errors.Join(r.awaitFragments("coding"), r.readAllWays("coded")); err != nil {
		return err
	}

	lost := c.nodes[:3]
	for _, p := range lost {
		p.kill()
	}
	r.running = c.nodes[len(lost):]
	if err := r.readAllWays("three nodes silent"); err != nil {
		return err
	}
	for _, p := range lost {
		if err := errors.Join(os.RemoveAll(p.spec.Dir), p.start()); err != nil {
			return err
		}
	}
	r.running = c.nodes
	return r.awaitFragments("rebuilding three nodes")
}

// cpu returns what the running nodes and the client have used.
func (r *codingRun) cpu() time.Duration {
	sum := ownCPU()
	for _, p := range r.running {
		report, _ := p.report() // await finds a node that has died
		sum += report.CPU
	}
	return sum
}

func (r *codingRun) diskBytes() (sum int64) {
	_ = filepath.Walk(r.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // or else it has just been removed
			sum += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return sum
}

// awaitFragments asks seldom, since the reports would otherwise be much of what is measured.
func (r *codingRun) awaitFragments(what string) error {
	began, before := time.Now(), r.cpu()
	_, err := r.awaitParts(9*codedObjects, time.Second)
	fmt.Printf("%s: %.2f ns of CPU for each byte of the objects, in %.0f s\n", what, float64(r.cpu()-before)/(codedObjects*codedBytes), time.Since(began).Seconds())
	return err
}

func (r *codingRun) readAllWays(state string) error {
	fmt.Printf("%s: %.3f bytes of disk for each\n", state, float64(r.diskBytes())/(codedObjects*codedBytes))
	return errors.Join(r.read("first 64 KiB", 1, 64<<10), r.read("64 KiB", 25, 64<<10), r.read("whole", 2, codedBytes))
}

// read goes through the objects, one read at a time, and checks the bytes.
func (r *codingRun) read(what string, passes, length int) error {
	var waits []time.Duration
	before := r.cpu()
	for range passes {
		for i, name := range r.names {
			offset, began := rand.IntN(codedBytes-length+1), time.Now()
			data, err := r.client.Get(context.Background(), name, int64(offset), int64(length))
			waits = append(waits, time.Since(began))
			if err != nil || !bytes.Equal(data, r.content[i+offset:][:length]) {
				return fmt.Errorf("a wrong read of %s: %v", name, err)
			}
		}
	}
	each := (r.cpu() - before) / time.Duration(len(waits))
	slices.Sort(waits)
	fmt.Printf("  %s: %d µs of CPU, wait p50 %d µs, p99 %d\n", what, each.Microseconds(), waits[len(waits)/2].Microseconds(), waits[len(waits)*99/100].Microseconds())
	return nil
}
