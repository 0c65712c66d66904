package cluster

import (
	"fmt"
	"net"
	"path/filepath"
)

// Network says how a cluster's traffic is protected.
type Network struct {
	// TLSDir is the folder of certificates, taken from the cluster file's own
	// folder. With it every port speaks TLS, and nodes demand each other's certificates.
	TLSDir string `json:"tls_dir,omitempty"`
	// InsecureNetwork lets a cluster without TLS listen beyond loopback.
	InsecureNetwork bool `json:"insecure_network,omitempty"`
}

// DefaultTLSDir is where certificates go unless the file says otherwise.
const DefaultTLSDir = "tls"

// CertsDir resolves TLSDir for the cluster file at path. It is empty without TLS.
func (n Network) CertsDir(path string) string {
	if n.TLSDir == "" || filepath.IsAbs(n.TLSDir) {
		return n.TLSDir
	}
	return filepath.Join(filepath.Dir(path), n.TLSDir)
}

// URL returns the URL of an HTTP address.
func (n Network) URL(addr string) string {
	if n.TLSDir != "" {
		return "https://" + addr
	}
	return "http://" + addr
}

// URLsOf returns the URLs of a role's nodes that are not retired.
func (f *File) URLsOf(role Role) (urls []string) {
	for _, n := range f.Nodes {
		if n.Role == role && !n.Retired {
			urls = append(urls, f.URL(n.HTTP))
		}
	}
	return urls
}

// MayListen refuses an address that would put tokens and events on a network in the clear.
func (n Network) MayListen(addr string) error {
	if n.TLSDir != "" || n.InsecureNetwork {
		return nil
	}
	if tcp, err := net.ResolveTCPAddr("tcp", addr); err != nil || !tcp.IP.IsLoopback() {
		return fmt.Errorf("%s is not on loopback and there is no TLS, so anyone on the network could read tokens and events: "+
			"turn TLS on (--tls for up and plan, or 'shardlog certs'), or accept that with --insecure-network", addr)
	}
	return nil
}

// MayRun is MayListen for every address of the nodes.
func (n Network) MayRun(nodes ...Node) error {
	for _, node := range nodes {
		for _, addr := range node.Addresses() {
			if *addr == "" {
				continue
			}
			if err := n.MayListen(*addr); err != nil {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
		}
	}
	return nil
}

// Machine is the name by which the member's machine is reached, and that of its certificate.
func (m Member) Machine() string { return hostOf(m.HTTP) }

func hostOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	return host
}

// Machines returns the names that each machine's certificate must cover.
func (f *File) Machines(also ...string) map[string][]string {
	machines := map[string][]string{}
	for _, n := range f.Nodes {
		if n.Retired {
			continue
		}
		names, known := machines[n.Machine()]
		if !known {
			names = append(names, also...)
		}
		for _, addr := range append(n.Addresses(), &n.RPC) {
			if host := hostOf(*addr); host != "" && !net.ParseIP(host).IsUnspecified() {
				names = append(names, host)
			}
		}
		machines[n.Machine()] = names
	}
	return machines
}
