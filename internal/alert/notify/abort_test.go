package notify

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
)

// TEA23. A connection that is closed in order goes on sending what was written to it.
func TestAConnectionThatIsGivenUpIsAborted(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	policy, err := NewPolicy(Loopback, func() []string { return nil })
	must(err)
	sending, err := policy.dial(t.Context(), "tcp", listener.Addr().String())
	must(err)
	receiving, err := listener.Accept()
	must(err)
	defer receiving.Close()
	must(sending.Close())
	if _, err := io.ReadAll(receiving); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it ended with %v", err)
	}
}
