package logserver

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logclient"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// hoard keeps every record in its state, as a shard keeps the deletes that are pending. All are removals.
type hoard struct{ kept []byte }

func (*hoard) Check([]byte) error              { return nil }
func (*hoard) Inspect([]byte) ([]byte, error)  { return nil, nil }
func (*hoard) Purpose([]byte) logtypes.Purpose { return logtypes.Removes }
func (h *hoard) Snapshot(dst []byte) []byte    { return append(dst, h.kept...) }
func (h *hoard) SnapshotBytes() int            { return len(h.kept) }

func (h *hoard) Apply(_ logtypes.Position, _ logtypes.Time, record []byte) ([]byte, error) {
	h.kept = append(h.kept, record...)
	return nil, nil
}

func (h *hoard) Freeze() func([]byte) []byte { return (&hoard{h.kept}).Snapshot }

func (h *hoard) Restore(snapshot []byte) error {
	h.kept = slices.Clone(snapshot)
	return nil
}

func TestAFullLogTakesRemovalsAfterItsStateGrew(t *testing.T) {
	t.Parallel()
	isolate.ExpectFailure(t, "CN2", isolate.Limits{Time: 14 * time.Second}, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(err)
		dir, logger := keepsReserve{disk.NewFake(rand.New(rand.NewPCG(1, 1)))}, slog.New(slog.NewTextHandler(t.Output(), nil))
		credentials := rpc.Config{Cluster: "test", Secret: "the test cluster's secret"}
		cluster := log.Cluster{Shards: 1, Replicas: 1, Founders: []log.Member{{Name: "a", Addr: listener.Addr().String(), Host: "a"}}}
		must(Format(dir, cluster, "a"))
		server, err := New(Config{ // not in a hurry, so no rewrite measures the state while it grows
			Name: "a", Cluster: cluster, RPC: credentials, Listener: listener, Dir: dir,
			Machine: func(logtypes.Shard) log.Machine { return new(hoard) },
		}, logger, prometheus.NewRegistry())
		must(err)
		running.Go(func() { _ = server.Run(ctx) })
		client := logclient.New(logclient.Config{Cluster: cluster, RPC: credentials}, logger, nil)
		defer client.Close()

		// The state grows to 8 MiB, which is more than the reserve of an empty log.
		for range 16 {
			_, err = client.Append(ctx, 0, make([]byte, 512<<10))
			must(err)
		}
		time.Sleep(time.Second + 2*freeSpaceEvery) // time for the node to size its reserve
		last, err := client.Append(ctx, 0, []byte{1})
		must(err)

		dir.SetCapacity(dir.Used())
		must(client.Trim(ctx, 0, last.Position))
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			attempt, done := context.WithTimeout(ctx, 2*time.Second)
			_, err := client.Append(attempt, 0, []byte{1})
			done()
			if err != nil {
				t.Fatalf("a removal was not taken after the trim: %v; the node says %+v", err, server.Status())
			}
		}
	})
}
