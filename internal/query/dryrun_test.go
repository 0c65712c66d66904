package query

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

var dryRunTransport = rpc.Config{Cluster: "test", Secret: "secret"}

// stallingNode takes connections once awake is closed. Its count is the whole seconds that it was given.
func stallingNode(t *testing.T, awake <-chan struct{}) Member {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := rpc.NewServer(dryRunTransport, slog.New(slog.DiscardHandler))
	server.Handle(methodPing, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	server.Handle(methodDryRun, func(_ context.Context, body []byte) ([]byte, error) {
		var d DryRun
		if err := json.Unmarshal(body, &d); err != nil {
			return nil, err
		}
		return json.Marshal(dryRunReply{Matches: Matches{Matched: int64(d.Timeout.Seconds())}})
	})
	var serving sync.WaitGroup
	serving.Go(func() {
		defer l.Close()
		select {
		case <-awake:
			_ = server.Serve(t.Context(), l)
		case <-t.Context().Done():
		}
	})
	t.Cleanup(serving.Wait)
	return Member{Addr: l.Addr().String()}
}

func TestADryRunSpendsItsCallersTime(t *testing.T) {
	t.Parallel()
	never, late := make(chan struct{}), make(chan struct{})
	pool := rpc.NewPool(dryRunTransport)
	defer pool.Close()
	run := func(timeout time.Duration, members ...Member) (Matches, error) {
		ctx, cancel := WithTimeout(t.Context(), timeout, 0)
		defer cancel()
		return NewDryRunner(pool, members).DryRun(ctx, DryRun{})
	}
	silent, stalled := stallingNode(t, never), stallingNode(t, late)

	time.AfterFunc(6*time.Second, func() { close(late) }) // The pool gives up on a handshake sooner.
	if got, err := run(5*time.Minute, silent, stalled); err != nil || got.Matched < 60 || got.Matched >= 299 {
		t.Errorf("after a stall of every node, one was given %d s of 300: %v", got.Matched, err)
	}
	if _, err := run(50*time.Millisecond, silent); !apierr.Is(err, apierr.Timeout) {
		t.Errorf("out of time, got %v", err)
	}
	if _, err := run(5*time.Minute, Member{Addr: "127.0.0.1:0"}); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("with no node running, got %v", err)
	}
}
