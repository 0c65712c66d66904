package notify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

const resolveTimeout = 5 * time.Second

// Loopback allows every port of this machine's loopback addresses.
var Loopback = []string{"127.0.0.0/8", "::1"}

// Policy says which addresses nodes may call for a tenant. Without one, a rule could reach
// whatever the nodes can: a cloud's metadata service, or the cluster itself.
type Policy struct {
	allowed []allowance
	// own lists the cluster's own ports, as host:port. They are never allowed.
	own    func() []string
	lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// allowance has a host name or a range, and a port or zero for any.
type allowance struct {
	host   string
	prefix netip.Prefix
	port   uint16
}

var hostName = regexp.MustCompile(`^[a-z0-9_]([a-z0-9_.-]*[a-z0-9_])?$`)

// NewPolicy takes entries such as hooks.example.com, 10.0.0.7:9093, 10.0.0.0/8:443 and
// [fd00::/8]:443.
func NewPolicy(entries []string, own func() []string) (*Policy, error) {
	p := &Policy{own: own, lookup: net.DefaultResolver.LookupNetIP}
	for _, entry := range entries {
		a, ok := parseAllowance(strings.TrimSpace(entry))
		if !ok {
			return nil, fmt.Errorf("--notify-allow: %q is not a host or a CIDR range, with or without a port", entry)
		}
		p.allowed = append(p.allowed, a)
	}
	return p, nil
}

func parseAllowance(entry string) (a allowance, ok bool) {
	host, port, err := net.SplitHostPort(entry)
	if err != nil {
		host = strings.Trim(entry, "[]")
	} else {
		a.port, ok = parsePort(port)
		if !ok {
			return a, false
		}
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		a.prefix = netip.PrefixFrom(ip.Unmap(), ip.Unmap().BitLen())
		return a, true
	}
	a.prefix, err = netip.ParsePrefix(host)
	if err == nil {
		return a, true
	}
	a.host = canonicalHost(host)
	return a, hostName.MatchString(a.host)
}

func parsePort(text string) (uint16, bool) {
	port, err := strconv.ParseUint(text, 10, 16)
	return uint16(port), err == nil && port > 0
}

func canonicalHost(host string) string { return strings.ToLower(strings.TrimSuffix(host, ".")) }

var (
	errNotAllowed = errors.New("the operator has not allowed this address: see --notify-allow")
	errOwnPort    = errors.New("this is one of the cluster's own ports")
)

// Check refuses a URL that a rule may not name. Its errors are fit for the client.
func (p *Policy) Check(ctx context.Context, rawURL string) error {
	u, err := url.Parse(rawURL)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return apierr.New(apierr.BadRequest, `a target's "url" must be an http or https URL`)
	}
	port, ok := parsePort(cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme]))
	if !ok {
		return apierr.New(apierr.BadRequest, "%.200q has no valid port", u.Host)
	}
	_, err = p.resolve(ctx, u.Hostname(), port)
	if errors.Is(err, errNotAllowed) || errors.Is(err, errOwnPort) {
		return apierr.New(apierr.BadRequest, "cannot notify %.200s: %v", u.Host, err)
	}
	// A name that the operator has listed may be out of the DNS for the moment.
	return nil
}

// resolve returns the addresses of a host that may be called. It never returns none.
func (p *Policy) resolve(ctx context.Context, host string, port uint16) ([]netip.Addr, error) {
	allows := func(matches func(allowance) bool) bool {
		return slices.ContainsFunc(p.allowed, func(a allowance) bool { return (a.port == 0 || a.port == port) && matches(a) })
	}
	named := allows(func(a allowance) bool { return a.host != "" && a.host == canonicalHost(host) })
	if !named && !allows(func(a allowance) bool { return a.prefix.IsValid() }) {
		return nil, errNotAllowed
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	addrs, err := p.addresses(ctx, host)
	switch {
	case err != nil && named:
		return nil, err
	case err != nil:
		return nil, errNotAllowed
	}
	addrs = slices.DeleteFunc(addrs, func(ip netip.Addr) bool {
		// Dialling the unspecified address reaches this machine.
		return ip.IsUnspecified() || !named && !allows(func(a allowance) bool { return a.prefix.Contains(ip) })
	})
	if len(addrs) == 0 {
		return nil, errNotAllowed
	}
	return addrs, p.refuseOwn(ctx, addrs, port)
}

func (p *Policy) addresses(ctx context.Context, host string) ([]netip.Addr, error) {
	addrs, err := p.lookup(ctx, "ip", host)
	for i := range addrs {
		addrs[i] = addrs[i].Unmap()
	}
	return addrs, err
}

// refuseOwn fails if any of the addresses may lead to a port of the cluster.
func (p *Policy) refuseOwn(ctx context.Context, addrs []netip.Addr, port uint16) error {
	for _, own := range p.own() {
		host, ownPort, _ := net.SplitHostPort(own)
		if ownPort != strconv.Itoa(int(port)) {
			continue
		}
		ownAddrs, err := p.addresses(ctx, cmp.Or(host, "0.0.0.0"))
		if dnsErr, ok := errors.AsType[*net.DNSError](err); err != nil && !(ok && dnsErr.IsNotFound) {
			return fmt.Errorf("cannot tell whether this is one of the cluster's own ports: %w", err)
		}
		// A port on this machine may be open on more of its addresses than the one that is listed.
		bothLocal := slices.ContainsFunc(ownAddrs, isLocal) && slices.ContainsFunc(addrs, isLocal)
		if bothLocal || slices.ContainsFunc(addrs, func(ip netip.Addr) bool { return slices.Contains(ownAddrs, ip) }) {
			return errOwnPort
		}
	}
	return nil
}

func isLocal(ip netip.Addr) bool {
	if ip.IsLoopback() || ip.IsUnspecified() {
		return true
	}
	interfaces, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(interfaces, func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && network.IP.Equal(ip.AsSlice())
	})
}

// dial connects to the very addresses that it checked, so a name whose records change
// after a rule was accepted gains nothing.
func (p *Policy) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, portText, err := net.SplitHostPort(address)
	port, ok := parsePort(portText)
	if err != nil || !ok {
		return nil, errNotAllowed
	}
	addrs, err := p.resolve(ctx, host, port)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: max(time.Second, 10*time.Second/time.Duration(len(addrs)))}
	var conn net.Conn
	for _, ip := range addrs {
		conn, err = dialer.DialContext(ctx, network, netip.AddrPortFrom(ip, port).String())
		if err == nil {
			// Or else the kernel would go on sending a try that was given up, and it could arrive after its alert's end.
			_ = conn.(*net.TCPConn).SetLinger(0) // which fails only if the connection has
			break
		}
	}
	return conn, err
}
