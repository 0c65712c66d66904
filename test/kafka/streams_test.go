package kafka

import (
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/lanternwatch/shardlog/test/harness"
)

// A keptPort outlasts the brokers that listen on it, so that no other test can take it between two of them.
type keptPort struct {
	net.Listener
	accepted chan net.Conn
}

func keepPort(t *testing.T) *keptPort {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	p := &keptPort{listener, make(chan net.Conn)}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			select {
			case p.accepted <- conn:
			case <-t.Context().Done():
				conn.Close()
			}
		}
	}()
	return p
}

// A tenancy is one broker's use of a keptPort.
type tenancy struct {
	*keptPort
	ended  chan struct{}
	closed atomic.Bool
}

func (l *tenancy) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.ended:
		return nil, net.ErrClosed
	}
}

func (l *tenancy) Close() error {
	if !l.closed.Swap(true) {
		close(l.ended)
	}
	return nil
}

func (p *keptPort) broker(dir string) []kfake.Opt {
	return []kfake.Opt{kfake.NumBrokers(1), kfake.DataDir(dir), kfake.ListenFn(func(string, string) (net.Listener, error) {
		return &tenancy{keptPort: p, ended: make(chan struct{})}, nil
	})}
}

// OUT4 and KN20. Kafka goes back to a copy of its disks, and grows past the saved offset in the same epoch.
func restoredKafka(feederStays, aborts bool) func(*testing.T, *harness.Cluster) {
	return func(t *testing.T, c *harness.Cluster) {
		port, disks, saved := keepPort(t), t.TempDir(), filepath.Join(t.TempDir(), "copy")
		s := newSetup(t, c, 1, port.broker(disks)...)
		s.produce(0, numbered(0, 5)...)
		s.broker.Close()
		s.must(os.CopyFS(saved, os.DirFS(disks)))
		s.startBroker(1, port.broker(disks)...)
		s.produce(0, numbered(5, 10)...)
		feeder := s.feed("--session-timeout", "2m")
		s.awaitRows(countAndSum, "[[10 45]]")
		if feederStays {
			feeder.Signal(syscall.SIGSTOP)
		} else {
			stopCleanly(feeder)
		}

		s.broker.Close()
		s.startBroker(1, port.broker(saved)...)
		if aborts {
			s.produce(0, numbered(50, 52)...)
			s.producer = s.connect(kgo.TransactionalID("aborted"), kgo.TransactionTimeout(2*harness.Patience))
			s.must(s.producer.BeginTransaction())
			s.produce(0, numbered(60, 65)...)
			s.must(s.producer.EndTransaction(t.Context(), kgo.TryAbort))
			s.producer = s.connect()
		}
		s.produce(0, numbered(100, 108)...)
		if feederStays {
			feeder.Signal(syscall.SIGCONT)
		} else {
			feeder = s.feed("--group", "second")
		}
		fails(feeder, "Kafka has lost messages")
		s.awaitRows(countAndSum, "[[10 45]]")
		s.feed("--accept-gap", "--group", "another").Says("WARN.*offset 9 has")
		s.awaitRows("SELECT count(*) FROM d WHERE n >= 105", "[[3]]")
	}
}

// OUT9. Kafka 3.6 and 3.7 cancel a read from tiered storage once the fetch's wait has passed.
func testSlowReads(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.produce(0, numbered(0, 10)...)
	s.broker.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		s.broker.KeepControl()
		wait := time.Duration(request.(*kmsg.FetchRequest).MaxWaitMillis) * time.Millisecond
		if wait >= 300*time.Millisecond {
			return nil, nil, false
		}
		s.broker.SleepControl(func() { time.Sleep(wait) })
		return request.ResponseKind(), nil, true
	})
	s.feed().Says("WARN.*gives none")
	s.awaitRows(countAndSum, "[[10 45]]")
}

// KN40
func testOutageAtTheStart(t *testing.T, c *harness.Cluster) {
	port, disks := keepPort(t), t.TempDir()
	s := newSetup(t, c, 1, port.broker(disks)...)
	s.produce(0, numbered(0, 10)...)
	s.broker.Close()
	feeder := c.Run(t, s.token, "kafka", "d", "--brokers", port.Addr().String(), "--topic", topic)
	feeder.Says("WARN.*waiting to start")
	s.startBroker(1, port.broker(disks)...)
	s.awaitRows(countAndSum, "[[10 45]]")
}

func testLastSavedMessageCompactedAway(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.must(s.broker.DeleteTopic(topic))
	s.must(s.broker.CreateTopic(topic, 1, map[string]string{"cleanup.policy": "compact"}))
	s.producer = s.connect()
	put := func(key string, n int) {
		s.must(s.producer.ProduceSync(t.Context(), kgo.KeyStringRecord(key, numbered(n, n+1)[0])).FirstErr())
	}
	put("kept", 1)
	put("replaced", 2)
	feeder := s.feed()
	s.awaitRows(countAndSum, "[[2 3]]")
	stopCleanly(feeder)
	put("replaced", 4)
	put("last", 8)
	s.broker.Compact()
	s.feed()
	s.awaitRows(countAndSum, "[[4 15]]")
	s.feed("--source", "anew") // which shows that the message is gone
	s.awaitRows(countAndSum, "[[7 28]]")
}
