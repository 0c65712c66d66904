package rpc

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
)

// The handshake is three frames:
//
//	server: protocol, server nonce
//	client: client nonce, proof, service name
//	server: 1, proof   or   0, reason
//
// Each proof covers the side that gives it, the cluster, the service and both
// nonces, so it can't be replayed or reflected. The server proves nothing to a
// caller that has not proved itself.
const (
	protocolFamily    = "shardlog-rpc/"
	nonceBytes        = 16
	maxHandshakeBytes = 512
	// callService is the service name that selects multiplexed calls.
	callService = ""
)

// protocol's version covers everything that nodes say to each other, and all that they store for
// each other to read. Raise it whenever a node of the build before could misread a message, a record
// or a block, or read a query or a delete otherwise: the two builds then make no connection at all.
// It is a variable only so that test/upgrade can link a build that has another.
var protocol = "shardlog-rpc/3"

// Protocol is the same in any two builds that can run together.
func Protocol() string { return protocol }

var errOtherVersion = errors.New("run one build on every node")

func (c Config) proof(side, service string, serverNonce, clientNonce []byte) []byte {
	mac := hmac.New(sha256.New, []byte(c.Secret))
	fmt.Fprintf(mac, "%s %s %q %q %x %x", protocol, side, c.Cluster, service, serverNonce, clientNonce)
	return mac.Sum(nil)
}

func newNonce() []byte {
	b := make([]byte, nonceBytes)
	rand.Read(b)
	return b
}

// Dial connects to the function that the server at addr registered with
// HandleConn. The context bounds only the connecting.
func Dial(ctx context.Context, cfg Config, addr, service string) (*Conn, error) {
	cfg = cfg.withDefaults()
	ctx, cancel := context.WithTimeout(ctx, cfg.DeadAfter)
	defer cancel()
	nc, err := cfg.Dial(ctx, addr)
	if err != nil {
		return nil, unreachable(addr, err)
	}
	limitUnsent(nc)
	if cfg.TLS != nil {
		tc := cfg.TLS.Clone()
		if tc.ServerName == "" {
			tc.ServerName, _, _ = net.SplitHostPort(addr)
		}
		nc = tls.Client(nc, tc)
	}
	c := newConn(nc)
	stop := context.AfterFunc(ctx, func() { nc.Close() })
	err = c.greet(cfg, service)
	if !stop() {
		err = errors.New("no handshake in time")
	}
	if errors.Is(err, errOtherVersion) && cfg.OtherVersion != nil {
		cfg.OtherVersion(addr)
	}
	if err != nil {
		nc.Close()
		return nil, unreachable(addr, err)
	}
	return c, nil
}

// unreachable hides a timeout's identity: callers read DeadlineExceeded as
// their own deadline, not the dialler's.
func unreachable(addr string, cause error) error {
	if errors.Is(cause, context.DeadlineExceeded) || errors.Is(cause, context.Canceled) {
		cause = errors.New(cause.Error())
	}
	return fmt.Errorf("%w: %s: %w", ErrUnreachable, addr, cause)
}

func (c *Conn) greet(cfg Config, service string) error {
	challenge, err := c.recv(nil, maxHandshakeBytes)
	if err != nil {
		return err
	}
	theirs, err := readChallenge(challenge)
	if err != nil {
		return err
	}
	ours := newNonce()
	if err := c.Send(ours, cfg.proof("client", service, theirs, ours), []byte(service)); err != nil {
		return err
	}
	verdict, err := c.recv(nil, maxHandshakeBytes)
	switch {
	case err != nil:
		return err
	case len(verdict) > 0 && verdict[0] == 0:
		return fmt.Errorf("%w: %q", ErrRefused, verdict[1:])
	case len(verdict) == 0 || !hmac.Equal(verdict[1:], cfg.proof("server", service, theirs, ours)):
		return fmt.Errorf("%w: the server is not of this cluster", ErrRefused)
	}
	return nil
}

// readChallenge returns the nonce of a server that speaks this build's protocol.
func readChallenge(challenge []byte) (nonce []byte, err error) {
	split := max(len(challenge)-nonceBytes, 0)
	spoken := string(challenge[:split])
	switch {
	case spoken == protocol:
		return challenge[split:], nil
	case strings.HasPrefix(spoken, protocolFamily):
		return nil, fmt.Errorf("%w: the peer's build speaks %q and this one %q: %w", ErrRefused, spoken, protocol, errOtherVersion)
	default:
		return nil, fmt.Errorf("%w: the peer does not speak %s", ErrRefused, protocol)
	}
}

// admit is the server's half. It returns the service that the caller wants.
func (c *Conn) admit(cfg Config, offers func(service string) bool) (string, error) {
	c.nc.SetDeadline(time.Now().Add(cfg.DeadAfter))
	defer c.nc.SetDeadline(time.Time{})
	ours := newNonce()
	if err := c.Send([]byte(protocol), ours); err != nil {
		return "", err
	}
	hello, err := c.recv(nil, maxHandshakeBytes)
	if err != nil {
		return "", err
	}
	refuse := func(reason string) (string, error) {
		c.Send([]byte{0}, []byte(reason))
		return "", fmt.Errorf("%w: %s", ErrRefused, reason)
	}
	if len(hello) < nonceBytes+sha256.Size {
		return refuse("malformed greeting")
	}
	theirs, proof := hello[:nonceBytes], hello[nonceBytes:nonceBytes+sha256.Size]
	service := string(hello[nonceBytes+sha256.Size:])
	if !hmac.Equal(proof, cfg.proof("client", service, ours, theirs)) {
		return refuse("wrong cluster or secret")
	}
	if !offers(service) {
		return refuse("no such service")
	}
	return service, c.Send([]byte{1}, cfg.proof("server", service, ours, theirs))
}
