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

	"github.com/lanternwatch/shardlog/internal/base/socket"
	"github.com/lanternwatch/shardlog/internal/base/version"
)

// The handshake is three frames:
//
//	server: protocol, server nonce
//	client: client nonce, proof, request
//	server: 1, proof   or   0, reason
//
// The request is four lines: the service, the node that the caller wants, Config.Versions and
// Config.Settings. Each proof covers the side that gives it, the cluster, the request
// and both nonces, so it can't be replayed or reflected. The server proves nothing
// to a caller that has not proved itself.
const (
	protocolFamily    = "shardlog-rpc/"
	nonceBytes        = 16
	maxHandshakeBytes = 512
	// callService is the service name that selects multiplexed calls.
	callService = ""
)

// protocol's version covers only the handshake and the frames. The cluster version covers what they carry.
const protocol = protocolFamily + "8"

// versionsFormat has a version.Range's Oldest, Floor and Latest.
const versionsFormat = "%d %d %d"

var errOtherVersion = errors.New("the two builds can't work together")

// errMismatch is a refusal by a node of this cluster, which only an operator can end.
var errMismatch = errors.New("correct the cluster file, or what the address leads to")

// The first byte of the server's verdict.
const (
	verdictRefused byte = iota
	verdictAdmitted
	verdictMismatch
	verdictOtherVersion
)

// Address names a node together with its host:port. A connection to it is made only if that very
// node answers. Hosts share port numbers, so a stale DNS entry or a reused IP address
// could otherwise make one disk count as two copies.
func Address(name, hostPort string) string { return name + "@" + hostPort }

// splitAddress returns no name for a bare host:port, at which any node of the cluster will do.
func splitAddress(addr string) (name, hostPort string) {
	if name, hostPort, named := strings.Cut(addr, "@"); named {
		return name, hostPort
	}
	return "", addr
}

func (c Config) proof(side, request string, serverNonce, clientNonce []byte) []byte {
	mac := hmac.New(sha256.New, []byte(c.Secret))
	fmt.Fprintf(mac, "%s %s %q %q %x %x", protocol, side, c.Cluster, request, serverNonce, clientNonce)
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
	name, hostPort := splitAddress(addr)
	nc, err := cfg.Dial(ctx, hostPort)
	if err != nil {
		return nil, unreachable(addr, err)
	}
	limitUnsent(nc)
	nc = socket.Wrap(nc)
	if cfg.TLS != nil {
		tc := cfg.TLS.Clone()
		if tc.ServerName == "" {
			tc.ServerName, _, _ = net.SplitHostPort(hostPort)
		}
		nc = tls.Client(&corkedConn{Conn: nc}, tc)
	}
	c := newConn(nc)
	stop := context.AfterFunc(ctx, func() { nc.Close() })
	spoken := cfg.Versions()
	err = c.greet(cfg, strings.Join([]string{service, name, fmt.Sprintf(versionsFormat, spoken.Oldest, spoken.Floor, spoken.Latest), cfg.Settings}, "\n"))
	if !stop() {
		err = ErrNoHandshake
	}
	if (errors.Is(err, errMismatch) || errors.Is(err, errOtherVersion)) && cfg.Mismatch != nil {
		cfg.Mismatch(fmt.Errorf("%s: %w", addr, err))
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

func (c *Conn) greet(cfg Config, request string) error {
	challenge, err := c.recv(nil, maxHandshakeBytes)
	if err != nil {
		return err
	}
	theirs, err := readChallenge(challenge)
	if err != nil {
		return err
	}
	ours := newNonce()
	if err := c.Send(ours, cfg.proof("client", request, theirs, ours), []byte(request)); err != nil {
		return err
	}
	verdict, err := c.recv(nil, maxHandshakeBytes)
	switch {
	case err != nil:
		return err
	case len(verdict) > 0 && verdict[0] == verdictRefused:
		return fmt.Errorf("%w: %q", ErrRefused, verdict[1:])
	case len(verdict) > 0 && verdict[0] == verdictMismatch:
		return fmt.Errorf("%w: %q: %w", ErrRefused, verdict[1:], errMismatch)
	case len(verdict) > 0 && verdict[0] == verdictOtherVersion:
		return fmt.Errorf("%w: %w: %q", ErrRefused, errOtherVersion, verdict[1:])
	case len(verdict) == 0 || !hmac.Equal(verdict[1:], cfg.proof("server", request, theirs, ours)):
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
		return nil, fmt.Errorf("%w: %w: the peer speaks %q and this node %q: run one build on every node", ErrRefused, errOtherVersion, spoken, protocol)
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
	refuse := func(verdict byte, reason string) (string, error) {
		c.Send([]byte{verdict}, []byte(reason))
		return "", fmt.Errorf("%w: %s", ErrRefused, reason)
	}
	if len(hello) < nonceBytes+sha256.Size {
		return refuse(verdictRefused, "malformed greeting")
	}
	theirs, proof := hello[:nonceBytes], hello[nonceBytes:nonceBytes+sha256.Size]
	request := string(hello[nonceBytes+sha256.Size:])
	service, rest, _ := strings.Cut(request, "\n")
	name, rest, _ := strings.Cut(rest, "\n")
	versions, settings, _ := strings.Cut(rest, "\n")
	var spoken version.Range
	_, _ = fmt.Sscanf(versions, versionsFormat, &spoken.Oldest, &spoken.Floor, &spoken.Latest) // what is left zero is refused
	otherVersion := cfg.Versions().CheckPeer(spoken)
	switch {
	case !hmac.Equal(proof, cfg.proof("client", request, ours, theirs)):
		return refuse(verdictRefused, "wrong cluster or secret")
	case name != "" && name != cfg.Name:
		return refuse(verdictMismatch, fmt.Sprintf("the address of %s leads to %s", name, cfg.Name))
	case settings != cfg.Settings:
		return refuse(verdictMismatch, fmt.Sprintf("%s has %s, and the caller %s", cfg.Name, cfg.Settings, settings))
	case otherVersion != nil:
		return refuse(verdictOtherVersion, otherVersion.Error())
	case !offers(service):
		return refuse(verdictRefused, "no such service")
	}
	return service, c.Send([]byte{verdictAdmitted}, cfg.proof("server", request, ours, theirs))
}

// ErrNoHandshake means that a host took a connection, and its process was too busy to answer, or is paused.
var ErrNoHandshake = errors.New("no handshake in time")
