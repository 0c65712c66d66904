package notify

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
)

func testPolicy(t *testing.T, names map[string]string, entries ...string) *Policy {
	p, err := NewPolicy(entries, func() []string { return []string{"127.0.0.1:7401", "node.internal:7402", ":7400", ""} })
	if err != nil {
		t.Fatal(err)
	}
	p.lookup = func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if name, known := names[host]; known {
			host = name
		}
		ip, err := netip.ParseAddr(host)
		if err != nil {
			return nil, &net.DNSError{IsNotFound: true}
		}
		return []netip.Addr{ip}, nil
	}
	return p
}

func TestPolicy(t *testing.T) {
	names := map[string]string{"localhost": "127.0.0.1", "node.internal": "10.0.0.5", "inside": "10.1.1.1", "metadata": "169.254.169.254"}
	p := testPolicy(t, names, "127.0.0.0/8", "10.0.0.0/8", "Hooks.example.com:443", "192.0.2.1:9093", "[fd00::/8]:80", "0.0.0.0/32")
	for url, allowed := range map[string]bool{
		"http://127.0.0.1:9000/x": true, "http://localhost:9000": true, "http://inside": true, "https://hooks.example.com./a": true,
		"http://192.0.2.1:9093": true, "http://[fd00::1]": true, "http://10.0.0.6:7402": true,

		"http://hooks.example.com": false, "http://192.0.2.1": false, "http://metadata": false, "http://169.254.169.254": false,
		"http://[::ffff:169.254.169.254]": false, "http://nowhere": false, "http://0.0.0.0:9000": false, "http://127.0.0.1@metadata": false,
		"ftp://127.0.0.1": false, "file:///etc/passwd": false, "127.0.0.1:9000": false, "http://127.0.0.1:0": false, "": false,
		// The cluster's own ports, however they are written.
		"http://127.0.0.1:7401": false, "http://localhost:7401": false, "http://127.0.0.1:07401": false, "http://[::ffff:127.0.0.1]:7401": false,
		"http://127.0.0.9:7400": false, "http://10.0.0.5:7402": false,
	} {
		if err := p.Check(t.Context(), url); (err == nil) != allowed {
			t.Errorf("%q: got %v", url, err)
		}
	}
	if testPolicy(t, names).Check(t.Context(), "http://127.0.0.1:9000") == nil {
		t.Error("something is allowed by default")
	}
	for _, entry := range []string{"", "*", "http://a", "a:b", "10.0.0.0/33", "a:0"} {
		if _, err := NewPolicy([]string{entry}, nil); err == nil {
			t.Errorf("%q was taken", entry)
		}
	}
}

func TestANameIsCheckedAgainAtEachConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	names := map[string]string{"rebound": "10.1.1.1"}
	p := testPolicy(t, names, "10.0.0.0/8")
	if err := p.Check(t.Context(), "http://rebound:"+port); err != nil {
		t.Fatal(err)
	}
	names["rebound"] = "127.0.0.1"
	if _, err := p.dial(t.Context(), "tcp", "rebound:"+port); !errors.Is(err, errNotAllowed) {
		t.Errorf("got %v", err)
	}
}
