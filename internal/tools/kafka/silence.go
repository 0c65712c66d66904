package kafka

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// A broker is silent once it has owed an answer for silentAfter, and until it gives one or has not been tried for silenceLasts.
const silentAfter, silenceLasts = 2 * time.Second, 2 * kafkaTimeout

var errSilent = errors.New("the broker has stopped answering")

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// silences are learned from the client that keeps asking about the topic, and spare the one that fetches. That would wait
// out timeout after timeout for metadata from a silent broker, but passes at once over one that it can't connect to.
type silences struct {
	mu sync.Mutex
	// owing is by address.
	owing map[string]unanswered
}

type unanswered struct{ first, last time.Time }

// newSilences returns the options of the client that learns, and of those that are spared.
func newSilences(connection []kgo.Opt) (learning, spared []kgo.Opt, err error) {
	plain, err := kgo.NewClient(connection...)
	if err != nil {
		return nil, nil, err
	}
	defer plain.Close()
	s, dial := &silences{owing: map[string]unanswered{}}, plain.OptValue(kgo.Dialer).(dialer)
	with := func(d dialer, more ...kgo.Opt) []kgo.Opt {
		return append(append(more, connection...), kgo.DialTLSConfig(nil), kgo.Dialer(d)) // dial does the TLS
	}
	learn := func(ctx context.Context, network, address string) (net.Conn, error) {
		s.tried(address)
		conn, err := dial(ctx, network, address)
		if errors.Is(err, syscall.ECONNREFUSED) {
			s.answered(address)
		}
		return conn, err
	}
	spare := func(ctx context.Context, network, address string) (net.Conn, error) {
		if s.has(address) {
			return nil, &net.OpError{Op: "dial", Net: network, Err: errSilent}
		}
		return dial(ctx, network, address)
	}
	return with(learn, kgo.WithHooks(s)), with(spare), nil
}

func addressOf(b kgo.BrokerMetadata) string {
	return net.JoinHostPort(b.Host, strconv.Itoa(int(b.Port)))
}

// OnBrokerWrite is a hook of kgo's.
func (s *silences) OnBrokerWrite(b kgo.BrokerMetadata, _ int16, _ int, _, _ time.Duration, _ error) {
	s.tried(addressOf(b))
}

// OnBrokerRead is a hook of kgo's.
func (s *silences) OnBrokerRead(b kgo.BrokerMetadata, _ int16, _ int, _, _ time.Duration, err error) {
	if err == nil {
		s.answered(addressOf(b))
	}
}

func (s *silences) tried(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	tries := s.owing[address]
	if time.Since(tries.last) > silenceLasts {
		tries.first = time.Now()
	}
	s.owing[address] = unanswered{tries.first, time.Now()}
}

func (s *silences) answered(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.owing, address)
}

func (s *silences) has(address string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	tries := s.owing[address]
	return time.Since(tries.first) > silentAfter && time.Since(tries.last) < silenceLasts
}
