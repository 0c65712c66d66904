package logserver

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logclient"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// keepsReserve makes the reserve take room on a fake disk, which counts only the files that have names.
type keepsReserve struct{ *disk.Fake }

func (d keepsReserve) Remove(name string) error {
	if name == reserveName {
		return nil
	}
	return d.Fake.Remove(name)
}

// triagedChain takes records of one byte for removals.
type triagedChain struct{ logtest.Chain }

func (*triagedChain) Purpose(record []byte) logtypes.Purpose {
	if len(record) == 1 {
		return logtypes.Removes
	}
	return logtypes.Adds
}

func TestALogIsFreedAfterAnotherProgramTookTheLastByte(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	await := func(what string, done func() bool) {
		t.Helper()
		for ; !done(); time.Sleep(20 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal("gave up waiting until", what)
			}
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	dir, logger := keepsReserve{disk.NewFake(rand.New(rand.NewPCG(1, 1)))}, slog.New(slog.DiscardHandler)
	credentials := rpc.Config{Cluster: "test", Secret: "the test cluster's secret"}
	cluster := log.Cluster{Shards: 1, Replicas: 1, Founders: []log.Member{{Name: "a", Addr: listener.Addr().String(), Host: "a"}}}
	must(Format(dir, cluster, "a"))
	server, err := New(Config{
		Name: "a", Cluster: cluster, RPC: credentials, Listener: listener, Dir: dir, Hurry: true,
		Machine: func(logtypes.Shard) log.Machine { return new(triagedChain) },
	}, logger, prometheus.NewRegistry())
	must(err)
	running.Go(func() { _ = server.Run(ctx) })
	client := logclient.New(logclient.Config{Cluster: cluster, RPC: credentials}, logger, nil)
	defer client.Close()
	const bulk = 2 << 20
	for _, bytes := range []int{bulk, 2, 2} { // the small ones wait behind all that is written for the first
		_, err = client.Append(ctx, 0, make([]byte, bytes))
		must(err)
	}

	dir.SetCapacity(dir.Used())
	await("the node says that its disk is full", func() bool { return server.Problem() != nil })
	removal, err := client.Append(ctx, 0, []byte{1})
	must(err)
	must(client.Trim(ctx, 0, removal.Position))
	await("the room is free", func() bool { return server.Status().DiskBytes < bulk/2 && !server.Status().Rewriting })
}
