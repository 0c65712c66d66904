package certs

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/isolate"
)

func issue(t *testing.T, dir string, machines map[string][]string, now time.Time, want ...string) {
	t.Helper()
	if got, err := Issue(dir, machines, now); err != nil || !slices.Equal(got, want) {
		t.Fatalf("issued %v, %v; want %v", got, err, want)
	}
}

func load(t *testing.T, dir, machine string) *Identity {
	t.Helper()
	id, err := Load(dir, machine)
	if err != nil {
		t.Fatal(err)
	}
	return id
}

// shake returns what either end held against the other.
func shake(client *tls.Config, name string, server *tls.Config) error {
	near, far := net.Pipe()
	client.ServerName = name
	served := make(chan error)
	go func() {
		far.SetDeadline(time.Now().Add(time.Minute))
		err := tls.Server(far, server).Handshake()
		far.Close()
		served <- err
	}()
	// A pipe has no buffer, so a refusal must not wait to be read.
	buffered, feed := io.Pipe()
	go func() { io.Copy(feed, near); feed.Close() }()
	err := tls.Client(readingFrom{near, buffered}, client).Handshake()
	go io.Copy(io.Discard, buffered)
	return errors.Join(err, <-served)
}

type readingFrom struct {
	net.Conn
	from io.Reader
}

func (r readingFrom) Read(p []byte) (int, error) { return r.from.Read(p) }

func TestOnlyTheClustersMachinesArePeers(t *testing.T) {
	ours, theirs := t.TempDir(), t.TempDir()
	issue(t, ours, map[string][]string{"a": {"10.0.0.1"}, "b": nil}, time.Now(), "a", "b")
	issue(t, theirs, map[string][]string{"a": nil, "events.example": nil}, time.Now(), "a", "events.example")
	for _, ext := range []string{".crt", ".key"} {
		if err := os.Rename(filepath.Join(theirs, "events.example"+ext), filepath.Join(ours, publicName+ext)); err != nil {
			t.Fatal(err)
		}
	}
	a, b, stranger := load(t, ours, "a"), load(t, ours, "b"), load(t, theirs, "a")
	for name, c := range map[string]struct {
		err  error
		fine bool
	}{
		"a peer":                      {shake(b.Peer(), "a", a.Peer()), true},
		"by its other name":           {shake(b.Peer(), "10.0.0.1", a.Peer()), true},
		"the wrong machine":           {shake(a.Peer(), "a", b.Peer()), false},
		"another cluster's server":    {shake(b.Peer(), "a", stranger.Peer()), false},
		"another cluster's caller":    {shake(&tls.Config{RootCAs: a.authority, Certificates: stranger.served}, "a", a.Peer()), false},
		"a caller without a name":     {shake(&tls.Config{RootCAs: a.authority}, "a", a.Peer()), false},
		"the same, on a public port":  {shake(&tls.Config{RootCAs: a.authority}, "a", a.Public()), true},
		"under the public name there": {shake(&tls.Config{RootCAs: stranger.authority}, "events.example", a.Public()), true},
	} {
		if (c.err == nil) != c.fine {
			t.Errorf("%s: %v", name, c.err)
		}
	}
}

func TestIssueReplacesOnlyWhatItMust(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	issue(t, dir, map[string][]string{"a": {"lb"}}, now.Add(-machineLife-day), "a")
	if _, err := Load(dir, "a"); err == nil {
		t.Error("an expired certificate was loaded")
	}
	issue(t, dir, map[string][]string{"a": nil, "b": nil}, now, "a", "b")
	issue(t, dir, map[string][]string{"a": {"lb"}, "b": nil}, now)
	issue(t, dir, map[string][]string{"a": nil, "b": {"lb"}}, now, "b")
	os.Remove(filepath.Join(dir, "ca.key"))
	if _, err := Issue(dir, map[string][]string{"c": nil}, now); err == nil {
		t.Error("a second authority was founded")
	}
	load(t, dir, "a")
}

func TestThePublicCertificateWinsForAllButTheMachinesOwnName(t *testing.T) {
	ours, theirs := t.TempDir(), t.TempDir()
	issue(t, ours, map[string][]string{"a": {"lb.example", "inside"}}, time.Now(), "a")
	issue(t, theirs, map[string][]string{"lb.example": {"a"}}, time.Now(), "lb.example")
	outside := load(t, theirs, "lb.example")
	for _, ext := range []string{".crt", ".key"} {
		if err := os.Rename(filepath.Join(theirs, "lb.example"+ext), filepath.Join(ours, publicName+ext)); err != nil {
			t.Fatal(err)
		}
	}
	a := load(t, ours, "a")
	for name, signer := range map[string]*Identity{"lb.example": outside, "a": a, "inside": a} {
		if err := shake(&tls.Config{RootCAs: signer.authority}, name, a.HTTP()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAJoinedHostsCertificateIsRenewedToo(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	issue(t, dir, map[string][]string{"a": nil, "joined": nil}, now, "a", "joined")
	issue(t, dir, map[string][]string{"a": nil}, now.Add(machineLife-10*day), "a", "joined")
}

func TestAReplacedCertificateIsNoPeer(t *testing.T) {
	isolate.ExpectFailure(t, "KN26", isolate.Limits{}, func(t *testing.T) {
		dir, machines := t.TempDir(), map[string][]string{"a": nil, "b": nil}
		issue(t, dir, machines, time.Now(), "a", "b")
		stolen := load(t, dir, "b")
		if err := errors.Join(os.Remove(filepath.Join(dir, "b.crt")), os.Remove(filepath.Join(dir, "b.key"))); err != nil {
			t.Fatal(err)
		}
		issue(t, dir, machines, time.Now(), "b")
		if shake(stolen.Peer(), "a", load(t, dir, "a").Peer()) == nil {
			t.Error("the stolen certificate is still accepted")
		}
	})
}
