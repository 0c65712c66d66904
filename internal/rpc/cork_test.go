package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func configWithTLS() Config {
	certs := httptest.NewTLSServer(nil)
	certs.Close()
	cfg := testConfig
	cfg.TLS = &tls.Config{Certificates: certs.TLS.Certificates, RootCAs: x509.NewCertPool()}
	cfg.TLS.RootCAs.AddCert(certs.Certificate())
	return cfg
}

type countedWrites struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedWrites) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestAFrameOverTLSTakesFewWrites(t *testing.T) {
	cfg, writes := configWithTLS(), new(atomic.Int64)
	cfg.TLS.DynamicRecordSizingDisabled = true // as between nodes
	f := serve(t, cfg)
	f.HandleConn("echo", func(_ context.Context, c *Conn) {
		for frame, err := c.Recv(); err == nil; frame, err = c.RecvInto(frame) {
			c.Send(frame)
		}
	})
	cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return countedWrites{nc, writes}, err
	}
	c, err := Dial(t.Context(), cfg, f.addr, "echo")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{0, 1, copyBytes + 1, recordBytes - 1, recordBytes, recordBytes + 1, 2 * recordBytes, chunkBytes, 3 << 20} {
		frame := make([]byte, size)
		random.Read(frame)
		writes.Store(0)
		if err := c.Send(frame[:size/3], frame[size/3:]); err != nil {
			t.Fatal(err)
		}
		if got, err := c.Recv(); err != nil || !bytes.Equal(got, frame) {
			t.Fatalf("%d bytes came back as %d: %v", size, len(got), err)
		}
		if most := int64(1 + size/corkBytes); writes.Load() > most {
			t.Errorf("%d bytes took %d writes, want %d", size, writes.Load(), most)
		}
	}
}
