package blobclient

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc/rpctest"
)

const fakeNodes = 9

// clientOfFakes returns a client of nodes that have every object, and that call wait before each answer.
func clientOfFakes(t *testing.T, wait func(ctx context.Context, node int)) *Client {
	var network rpctest.Network
	cfg := Config{RPC: network.Config(), Replicas: 3, ReadOn: func(logtypes.Shard) string { return "blob-0" }}
	for i := range fakeNodes {
		name := fmt.Sprint("blob-", i)
		cfg.Members = append(cfg.Members, blob.Member{Name: name, Host: name, Addr: name})
		server := network.Serve(t, name)
		server.Handle(protocol.MethodPut, func(ctx context.Context, request []byte) ([]byte, error) {
			wait(ctx, i)
			copies, err := protocol.DecodePuts(request)
			return make(protocol.Results, len(copies)).Encode(), err
		})
		server.Handle(protocol.MethodGet, func(ctx context.Context, request []byte) ([]byte, error) {
			wait(ctx, i)
			get, err := protocol.DecodeGet(request)
			return bytes.Join(protocol.GetReply{Outcome: protocol.Found, Size: 1, Span: checksum.Seal(get.Name, []byte("x"))}.Encode(), nil), err
		})
		server.Handle(protocol.MethodGetAll, func(ctx context.Context, _ []byte) ([]byte, error) {
			wait(ctx, i)
			return nil, blob.ErrUnavailable
		})
	}
	c, err := New(cfg, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func objectName(i int) string { return fmt.Sprintf("s/1/%021x%03x", i, i*37%4096) }

// timedRead reads the i-th object, and returns how long that took.
func timedRead(t *testing.T, c *Client, i int) time.Duration {
	began := time.Now()
	if _, err := c.Get(t.Context(), objectName(i), 0, 1); err != nil {
		t.Error(err)
	}
	return time.Since(began)
}

// All replies share one network, which the reads keep 80% busy. A reply that is on its way can't be called back.
func TestReadsComeBackAfterAStallOfAFullNetwork(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const gap, cost, stall, reads = 5 * time.Millisecond, 4 * time.Millisecond, 2 * time.Second, 4000
		var (
			mu      sync.Mutex
			freeAt  = time.Now().Add(stall)
			calls   atomic.Int64
			readers sync.WaitGroup
		)
		c := clientOfFakes(t, func(ctx context.Context, _ int) {
			calls.Add(1)
			mu.Lock()
			wait := max(time.Until(freeAt), 0) + cost
			freeAt = time.Now().Add(wait)
			mu.Unlock()
			beat.Sleep(ctx, wait)
		})
		for i := range reads {
			readers.Go(func() { timedRead(t, c, i) })
			time.Sleep(gap)
		}
		if took := timedRead(t, c, reads); took > 10*cost {
			t.Errorf("%v after the stall a read still takes %v", reads*gap-stall, took)
		}
		readers.Wait()
		if n := calls.Load(); n > reads*115/100 {
			t.Errorf("%d reads made %d calls", reads, n)
		}
	})
}

func TestFarMoreReadsThanTheBudgetGetPastAHungNode(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := clientOfFakes(t, func(ctx context.Context, node int) {
			if node == 0 {
				<-ctx.Done()
			}
			time.Sleep(time.Millisecond)
		})
		var readers sync.WaitGroup
		for i := range 4 * mostHedges * fakeNodes {
			readers.Go(func() {
				if took := timedRead(t, c, i); took > time.Second {
					t.Errorf("a read took %v", took)
				}
			})
		}
		readers.Wait()
		if !c.avoids("blob-0") {
			t.Error("the hung node is still asked first")
		}
	})
}

// The objects of a call that is given up are read again one by one.
func TestBulkReadsAreSeldomGivenUpWhenAllAreSlow(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const reads, delay = 2000, time.Second
		c := clientOfFakes(t, func(ctx context.Context, _ int) { beat.Sleep(ctx, delay) })
		var (
			givenUp atomic.Int64
			readers sync.WaitGroup
		)
		for i := range reads {
			readers.Go(func() {
				began := time.Now()
				c.GetAll(t.Context(), []blob.Sized{{Name: objectName(i), Size: 1}})
				if time.Since(began) < delay {
					givenUp.Add(1)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		readers.Wait()
		if n := givenUp.Load(); n > reads/6 {
			t.Errorf("%d of %d were given up", n, reads)
		}
	})
}

func TestNoNodeIsLeftWhileAllAreSlow(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		c := clientOfFakes(t, func(ctx context.Context, _ int) {
			beat.Sleep(ctx, time.Duration(300+calls.Add(1)*7919%1000)*time.Millisecond)
		})
		var readers sync.WaitGroup
		for i := range 5000 {
			readers.Go(func() { timedRead(t, c, i) })
			time.Sleep(5 * time.Millisecond)
		}
		for i := range fakeNodes {
			if name := fmt.Sprint("blob-", i); c.avoids(name) {
				t.Errorf("%s is avoided, though it is no slower than the others", name)
			}
		}
		readers.Wait()
	})
}

func TestBlocksStayWithTheirReaderWhileAllNodesAreLate(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const settling, puts = 200, 1000
		var calls atomic.Int64
		c := clientOfFakes(t, func(ctx context.Context, _ int) {
			beat.Sleep(ctx, time.Duration(50+calls.Add(1)*7919%450)*time.Millisecond)
		})
		var writers sync.WaitGroup
		elsewhere := 0
		for i := range puts {
			name := fmt.Sprintf("s/1/%021x%03x", i, c.Advise(0))
			if i >= settling && !slices.Contains(c.HostsOf(name), "blob-0") {
				elsewhere++
			}
			writers.Go(func() {
				if err := c.Put(t.Context(), name, []byte("x")); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		writers.Wait()
		if elsewhere > 0 {
			t.Errorf("%d of %d blocks have no copy on their reader's host", elsewhere, puts-settling)
		}
	})
}
