package httpserver

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// Without TLS nothing says who listens on a port. While a node is down, any user of its machine
// can take the port and collect the tokens that are sent there. So whoever has the cluster file
// first has the listener prove, on each new connection, that it knows the cluster's secret and is
// the node that was meant. The name keeps an impostor from passing the question to a live node.

const (
	// ProofPath is where a node serves ServeProof.
	ProofPath   = "/v1/node/proof"
	proofHeader = "Shardlog-Proof"
	dialTimeout = 2 * time.Second
)

func proofOf(secret, node, nonce string) string {
	// A stranger may ask for any proof, so the key is one that is used for nothing else.
	key := sha256.Sum256([]byte("proof of an HTTP port\x00" + secret))
	mac := hmac.New(sha256.New, key[:])
	fmt.Fprintf(mac, "%q %q", node, nonce)
	return hex.EncodeToString(mac.Sum(nil))
}

// ServeProof proves to callers that the listener is the named node of the cluster with this secret.
func ServeProof(secret, node string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Del("Connection") // however crowded the node is: the real request comes next
		w.Header().Set(proofHeader, proofOf(secret, node, r.URL.Query().Get("nonce")))
		w.WriteHeader(http.StatusNoContent)
	}
}

// addresseeKey is for the name of the node that a request is meant for, which the file may not list.
type addresseeKey struct{}

// WithAddressee tells DialNodes which node the request of ctx is meant for.
func WithAddressee(ctx context.Context, node string) context.Context {
	return context.WithValue(ctx, addresseeKey{}, node)
}

// DialNodes returns an http.Transport's DialContext for the cluster's nodes. Without TLS it
// returns only connections on which the node has proved itself. Its errors are those of a dial,
// since no request has been sent.
func DialNodes(file *cluster.File) func(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	if file.TLSDir != "" {
		return dialer.DialContext
	}
	return redialing(func(ctx context.Context, network, address string) (net.Conn, error) {
		name, named := ctx.Value(addresseeKey{}).(string)
		if i := slices.IndexFunc(file.Nodes, func(n cluster.Node) bool { return n.HTTP == address && !n.Retired }); !named && i >= 0 {
			name = file.Nodes[i].Name
		}
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if err := demandProof(conn, file.Secret, name); err != nil {
			conn.Close()
			return nil, &net.OpError{Op: "dial", Net: network, Addr: conn.RemoteAddr(), Err: err}
		}
		return conn, nil
	})
}

var errHungUp = errors.New("is stopping, or keeps stalling")

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// redialing dials again if the node proves itself and then hangs up. It does that to a connection
// that may have waited through a stall (see arrival.go), and would serve a new one.
func redialing(dial dialFunc) dialFunc {
	const maxDials, pause = 5, 20 * time.Millisecond
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		for dials := 1; ; dials++ {
			conn, err := dial(ctx, network, address)
			if !errors.Is(err, errHungUp) || dials == maxDials || !beat.Sleep(ctx, pause<<dials) {
				return conn, err
			}
		}
	}
}

// ClientOf returns an HTTP client that dials with DialNodes, or nil for a cluster with TLS, which needs none.
func ClientOf(file *cluster.File) *http.Client {
	if file.TLSDir != "" {
		return nil
	}
	return &http.Client{Transport: &http.Transport{DialContext: DialNodes(file), MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute}}
}

func demandProof(conn net.Conn, secret, node string) error {
	nonce := rand.Text()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	if _, err := fmt.Fprintf(conn, "GET %s?nonce=%s HTTP/1.1\r\nHost: shardlog\r\n\r\n", ProofPath, nonce); err != nil {
		return err
	}
	reply, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxHeaderBytes)), nil)
	if err != nil {
		return err
	}
	if reply.StatusCode != http.StatusNoContent || !hmac.Equal([]byte(reply.Header.Get(proofHeader)), []byte(proofOf(secret, node, nonce))) {
		return fmt.Errorf("what listens there is not this cluster's %s, or is an older build, so it was sent no token", node)
	}
	if reply.Close {
		return fmt.Errorf("%s %w", node, errHungUp)
	}
	return conn.SetDeadline(time.Time{})
}
