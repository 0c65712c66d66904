// Package certs makes and loads a cluster's certificates. They live in one folder:
//
//	ca.crt, ca.key          the cluster's own authority; only Issue reads the key
//	MACHINE.crt, .key       one machine's identity, as a server and as a peer
//	public.crt, public.key  optional, from any authority, for the names that it covers
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const authorityName, publicName = "ca", "public"

// CAPath returns the file that a client of the cluster must trust.
func CAPath(dir string) string { return filepath.Join(dir, authorityName+".crt") }

// Identity is one machine's certificates. A nil Identity stands for a cluster
// without TLS, and its configs are nil.
type Identity struct {
	authority *x509.CertPool
	// served starts with the machine's own certificate.
	served  []tls.Certificate
	machine string
}

// Load reads a machine's identity, and refuses one that its peers would.
func Load(dir, machine string) (*Identity, error) {
	trust, err := Trust(dir)
	if err != nil {
		return nil, err
	}
	id := &Identity{authority: trust.RootCAs, machine: machine}
	own, err := loadPair(dir, machine)
	if err == nil {
		_, err = own.Leaf.Verify(x509.VerifyOptions{Roots: id.authority, DNSName: machine})
	}
	if err != nil {
		return nil, fmt.Errorf("the certificate of %s ('shardlog certs' makes one): %w", machine, err)
	}
	id.served = append(id.served, own)
	if _, err := os.Stat(filepath.Join(dir, publicName+".crt")); !errors.Is(err, fs.ErrNotExist) {
		public, err := loadPair(dir, publicName)
		if err != nil {
			return nil, fmt.Errorf("the public certificate: %w", err)
		}
		id.served = append(id.served, public)
	}
	return id, nil
}

// Trust is for a client of the cluster that has no certificate of its own.
func Trust(dir string) (*tls.Config, error) {
	pem, err := os.ReadFile(CAPath(dir))
	if err != nil {
		return nil, fmt.Errorf("%w: copy it from where 'shardlog certs' was run", err)
	}
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM(pem)
	return &tls.Config{RootCAs: authority}, nil
}

func loadPair(dir, name string) (tls.Certificate, error) {
	return tls.LoadX509KeyPair(filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key"))
}

// Peer is for both ends of a connection between nodes. Each demands the other's certificate.
func (id *Identity) Peer() *tls.Config {
	if id == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: id.served[:1],
		RootCAs: id.authority, ClientCAs: id.authority, ClientAuth: tls.RequireAndVerifyClientCert,
		// Small first records help browsers. Here they would only be more system calls.
		DynamicRecordSizingDisabled: true,
	}
}

// Public is for the ports whose callers prove themselves with a token.
func (id *Identity) Public() *tls.Config {
	if id == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: id.served, GetCertificate: id.preferPublic}
}

// preferPublic picks the public certificate for every name that it covers, even one that
// the machine's has too. The exceptions are the names by which the cluster's own nodes and
// commands call the machine, since they trust only its authority. With nil, the first that fits is used.
func (id *Identity) preferPublic(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	public := &id.served[len(id.served)-1]
	if hello.ServerName == "" || strings.EqualFold(hello.ServerName, id.machine) || hello.SupportsCertificate(public) != nil {
		return nil, nil
	}
	return public, nil
}

// HTTP is Public with HTTP/2, which gRPC needs.
func (id *Identity) HTTP() *tls.Config {
	if id == nil {
		return nil
	}
	config := id.Public()
	config.NextProtos = []string{"h2", "http/1.1"}
	return config
}

// Expiry returns when the first of the certificates runs out.
func (id *Identity) Expiry() time.Time {
	first := id.served[0].Leaf.NotAfter
	for _, c := range id.served {
		if c.Leaf.NotAfter.Before(first) {
			first = c.Leaf.NotAfter
		}
	}
	return first
}
