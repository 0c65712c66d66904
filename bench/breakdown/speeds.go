package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/workload"
)

type speedsCommand struct {
	devices
	Out     string `required:"" type:"existingdir" help:"This machine's folder of records."`
	Listen  string `required:"" placeholder:"ADDRESS" help:"Where to take another machine's bytes."`
	Peer    string `required:"" placeholder:"ADDRESS" help:"The next machine's --listen. The machines form a ring, so that each sends as much as it receives."`
	StartAt int64  `required:"" placeholder:"UNIX" help:"When all machines begin. They take 20 s, and 1 GB of disk."`
}

// speeds is what a machine can do with all of its cores at work, while all others do the same.
type speeds struct {
	Multiplies   float64 // a second on each core, in a chain in which each multiply and add takes four cycles
	Decompressed float64 // standard events a second on each core
	Copied       float64 // bytes of memory a second
	Written      float64 // bytes a second, with an fsync for each 8 MiB
	Syncs        float64 // small writes a second, one after another
	Sent         float64 // bytes a second
	CPUPerByte   float64 // seconds of the whole machine, to send one byte and receive one
	RoundTrips   float64 // a second on each connection, of 200 bytes each way
	CPUPerTrip   float64 // likewise for both ends
}

const (
	// Each measurement has a slot of its own, which keeps the machines in step.
	slot, measureFor       = 2500 * time.Millisecond, 2 * time.Second
	tripBytes, chunkBytes  = 200, 128 << 10
	modeEcho, modeDiscard  = 'e', 'd'
	syncBytes, mostWritten = 8 << 20, 1 << 30
)

// A step does some work, and returns how much.
type step func() (int, error)

func (c *speedsCommand) Run(ctx context.Context) error {
	kernel, err := newKernel(c.devices)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	go servePeer(listener)
	file, err := os.CreateTemp(c.Disk, "speeds")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()

	var s speeds
	cores, next := runtime.GOMAXPROCS(0), time.Unix(c.StartAt, 0)
	for _, m := range []struct {
		workers int
		each    bool // the rate is one worker's
		newStep func() (step, error)
		rate    *float64
	}{
		{cores, true, multiply, &s.Multiplies},
		{cores, true, decompress, &s.Decompressed},
		{cores, false, copyMemory, &s.Copied},
		{1, false, writeAndSync(file, syncBytes, syncBytes), &s.Written},
		{1, false, writeAndSync(file, 4096, 1), &s.Syncs},
		{cores, true, c.talk(modeEcho), &s.RoundTrips},
		{2, false, c.talk(modeDiscard), &s.Sent},
	} {
		if !cluster.Sleep(ctx.Done(), next) {
			return ctx.Err()
		}
		next = next.Add(slot)
		rate, before, after, err := measure(kernel, m.workers, m.newStep)
		if err != nil {
			return err
		}
		*m.rate = rate
		if m.each {
			*m.rate /= float64(m.workers)
		}
		// A machine may receive more or less than it sends, so bytes are counted at its interface.
		busy, bytes := after.working()-before.working(), max(1, after.Sent-before.Sent+after.Received-before.Received)/2
		switch m.rate {
		case &s.Sent:
			s.CPUPerByte = busy / bytes
		case &s.RoundTrips:
			s.CPUPerTrip = busy / (rate * measureFor.Seconds())
		}
	}
	cluster.Sleep(ctx.Done(), next.Add(slot)) // A slower machine may still be sending here.
	text, err := json.Marshal(s)
	return errors.Join(err, os.WriteFile(filepath.Join(c.Out, speedsFile), text, 0o644))
}

// measure returns all workers' work a second, and the machine's counters around it.
func measure(kernel *kernel, workers int, newStep func() (step, error)) (rate float64, before, after machine, err error) {
	steps := make([]step, workers)
	var group errgroup.Group
	for i := range steps {
		group.Go(func() (err error) { steps[i], err = newStep(); return err })
	}
	if err := group.Wait(); err != nil {
		return 0, before, after, err
	}
	before, beforeErr := kernel.machine()
	began := time.Now()
	var done atomic.Int64
	for _, step := range steps {
		group.Go(func() error {
			for time.Since(began) < measureFor {
				n, err := step()
				if err != nil {
					return err
				}
				done.Add(int64(n))
			}
			return nil
		})
	}
	err = group.Wait()
	after, afterErr := kernel.machine()
	work := float64(max(1, done.Load()))
	return work / time.Since(began).Seconds(), before, after, errors.Join(err, beforeErr, afterErr)
}

func multiply() (step, error) {
	kept := uint64(3)
	return func() (int, error) {
		const n = 1 << 20
		x, factor := kept, kept|1
		for range n {
			x = x*factor + 1
		}
		kept = x
		return n, nil
	}, nil
}

func decompress() (step, error) {
	const rows, batches = 1000, 32
	tenant, now := workload.Tenants(1, workload.GroupRate)[0], time.Now().UnixMilli()
	var encoder workload.Encoder
	bodies := make([][]byte, batches)
	for i := range bodies {
		bodies[i], _ = encoder.Encode(nil, &workload.Batch{Tenant: tenant, Seq: uint32(i), Rows: rows, Start: now, End: now + 1000})
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	var text []byte
	return func() (_ int, err error) {
		for _, body := range bodies {
			text, err = decoder.DecodeAll(body, text[:0])
			if err != nil {
				return 0, err
			}
		}
		return rows * batches, nil
	}, err
}

func copyMemory() (step, error) {
	const size = 32 << 20
	from, to := make([]byte, size), make([]byte, size)
	copy(from, to) // Both get their pages before the clock starts.
	copy(to, from)
	return func() (int, error) { return copy(to, from), nil }, nil
}

// writeAndSync's steps each write so many bytes, and count as so much work.
func writeAndSync(file *os.File, size, work int) func() (step, error) {
	return func() (step, error) {
		data, offset := make([]byte, size), int64(0)
		_, err := rand.Read(data)
		return func() (int, error) {
			_, err := file.WriteAt(data, offset%mostWritten)
			offset += int64(size)
			return work, errors.Join(err, file.Sync())
		}, err
	}
}

// talk's connections last as long as the process.
func (c *speedsCommand) talk(mode byte) func() (step, error) {
	return func() (step, error) {
		conn, err := net.DialTimeout("tcp", c.Peer, 5*time.Second)
		if err != nil {
			return nil, err
		}
		data := make([]byte, chunkBytes)
		_, err = conn.Write([]byte{mode})
		err = errors.Join(err, conn.SetDeadline(time.Now().Add(5*slot)))
		if mode == modeDiscard {
			return func() (int, error) { return conn.Write(data) }, err
		}
		return func() (int, error) {
			if _, err := conn.Write(data[:tripBytes]); err != nil {
				return 0, err
			}
			_, err := io.ReadFull(conn, data[:tripBytes])
			return 1, err
		}, err
	}
}

func servePeer(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			data := make([]byte, chunkBytes)
			_, err := conn.Read(data[:1])
			for mode := data[0]; err == nil; {
				var n int
				n, err = conn.Read(data)
				if err == nil && mode == modeEcho {
					_, err = conn.Write(data[:n])
				}
			}
		}()
	}
}
