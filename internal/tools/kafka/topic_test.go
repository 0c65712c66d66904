package kafka

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A mutedListener's connections lose their replies while muted is set.
type mutedListener struct {
	net.Listener
	muted *atomic.Bool
}

type mutedConn struct {
	net.Conn
	muted *atomic.Bool
}

func (l mutedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return mutedConn{conn, l.muted}, err
}

func (c mutedConn) Write(reply []byte) (int, error) {
	if c.muted.Load() {
		return len(reply), nil
	}
	return c.Conn.Write(reply)
}

// ALR1.
func TestASilentBrokerHoldsUpOnlyItsOwnPartitions(t *testing.T) {
	const brokers = 3
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var last *atomic.Bool
	cluster, err := kfake.NewCluster(kfake.NumBrokers(brokers), kfake.SeedTopics(brokers, "t"), kfake.ListenFn(func(network, address string) (net.Listener, error) {
		listener, err := net.Listen(network, address)
		last = new(atomic.Bool)
		return mutedListener{listener, last}, err
	}))
	must(err)
	defer cluster.Close()
	for n := range int32(brokers) {
		must(cluster.MoveTopicPartition("t", n, n))
	}
	asked := &topic{name: "t"}
	learning, spared, err := newSilences([]kgo.Opt{kgo.SeedBrokers(cluster.ListenAddrs()...)})
	must(err)
	asked.kafka, err = kgo.NewClient(learning...)
	must(err)
	defer asked.kafka.Close()
	for range 2 * brokers { // each gets its turn to be asked for metadata
		ctx, cancel := context.WithTimeout(t.Context(), kafkaTimeout)
		defer cancel()
		b, err := asked.look(ctx)
		must(err)
		go func() { _, _ = b.of(ctx, brokers-1) }() // it gets no answer
		_, err = b.of(ctx, 0)
		must(err)
		must(ctx.Err())
		last.Store(true)
	}

	fetching, err := kgo.NewClient(spared...)
	must(err)
	defer fetching.Close()
	time.Sleep(silentAfter)
	// One try, since retries would go on for as long as a silence lasts.
	if _, err := fetching.Broker(brokers-1).Request(t.Context(), kmsg.NewPtrMetadataRequest()); !errors.Is(err, errSilent) {
		t.Errorf("the client that fetches got %v of the silent broker", err)
	}
}
