//go:build linux

package nemesis

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// readyAfterHealing is how long a node may stay degraded once a fault has ended.
const readyAfterHealing = 30 * time.Second

// A hostFault makes one host half alive. Healing it reports whether it took effect.
type hostFault struct {
	name    string
	inject  func(c *Hosts, victim *host) (heal func() (bit bool, err error), err error)
	cutsOff bool
}

const joinFault = "join"

func hostFaults() []hostFault {
	faults := []hostFault{{name: "hung-disk", inject: (*Hosts).hangDisk}, {name: "cut-off", inject: (*Hosts).cutOff, cutsOff: true}}
	for _, role := range rolesWithRPC {
		rpc := portsOf(role, func(m Member) string { return m.RPC })
		faults = append(faults,
			hostFault{name: role + "-rpc-in", inject: blockInward(rpc, fromOtherHosts)},
			hostFault{name: role + "-rpc-out", inject: blockOutward(rpc)},
			hostFault{name: role + "-rpc-deaf", inject: blockInward(rpc, "")})
	}
	for _, role := range Roles {
		http := portsOf(role, func(m Member) string { return m.HTTP })
		faults = append(faults,
			hostFault{name: role + "-http-in", inject: blockInward(http, fromOtherHosts)},
			hostFault{name: role + "-http-out", inject: blockOutward(http)})
	}
	front := portsOf("query", func(m Member) string { return net.JoinHostPort(m.Host, frontPort) })
	return append(faults,
		hostFault{name: "postgres-in", inject: blockInward(portsOf("query", func(m Member) string { return m.Postgres }), fromOtherHosts)},
		hostFault{name: "front-in", inject: blockInward(front, fromOtherHosts)},
		hostFault{name: "webhook-out", inject: (*Hosts).blockWebhooks},
		hostFault{name: joinFault, inject: (*Hosts).join})
}

// HostFaults lists the kinds of fault for a cluster of hosts.
func HostFaults() (names []string) {
	for _, f := range hostFaults() {
		names = append(names, f.name)
	}
	return names
}

func (c *Hosts) hangDisk(victim *host) (func() (bool, error), error) {
	thaw := func() (bool, error) { return true, runAll(exec.Command("fsfreeze", "--unfreeze", victim.disk)) }
	return thaw, runAll(exec.Command("fsfreeze", "--freeze", victim.disk))
}

func (c *Hosts) cutOff(victim *host) (func() (bool, error), error) {
	return victim.drop("input", fromOtherHosts)
}

// A portKind returns one kind of port of a member, or "" if it has none.
type portKind func(Member) string

func portsOf(role string, address func(Member) string) portKind {
	return func(m Member) string {
		if m.Role != role {
			return ""
		}
		return address(m)
	}
}

// toPorts returns an nftables match for the packets to those ports, on the hosts that are picked.
func (c *Hosts) toPorts(kind portKind, pick func(host string) bool) string {
	var ports []string
	for _, m := range c.Nodes {
		if address := kind(m); address != "" && pick(m.Host) {
			ports = append(ports, strings.Replace(address, ":", " . ", 1))
		}
	}
	return "ip daddr . tcp dport { " + strings.Join(ports, ", ") + " }"
}

const fromOtherHosts = "iifname eth0"

// blockInward drops what comes to one of the victim's ports, while the connections that it makes still work.
func blockInward(kind portKind, from string) func(*Hosts, *host) (func() (bool, error), error) {
	return func(c *Hosts, victim *host) (func() (bool, error), error) {
		return victim.drop("input", from+" "+c.toPorts(kind, func(host string) bool { return host == victim.address }))
	}
}

// blockOutward drops what the victim sends to that port of the other hosts, while they can still call it.
func blockOutward(kind portKind) func(*Hosts, *host) (func() (bool, error), error) {
	return func(c *Hosts, victim *host) (func() (bool, error), error) {
		return victim.drop("output", c.toPorts(kind, func(host string) bool { return host != victim.address }))
	}
}

// blockWebhooks spares the replies to clients, which come from the cluster's own ports.
func (c *Hosts) blockWebhooks(victim *host) (func() (bool, error), error) {
	return victim.drop("output", "ip daddr "+ClientAddress+" tcp sport != 7400-7499")
}

// drop adds a rule to the firewall of the host's own network namespace.
func (h *host) drop(hook, match string) (heal func() (bool, error), err error) {
	heal = func() (bool, error) {
		rules, err := h.command("nft", "list", "table", "ip", "fault").Output()
		bit := !strings.Contains(string(rules), "counter packets 0 ")
		return bit, errors.Join(err, runAll(h.command("nft", "delete", "table", "ip", "fault")))
	}
	add := h.command("nft", "--file", "-")
	add.Stdin = strings.NewReader(fmt.Sprintf("table ip fault {\nchain c {\ntype filter hook %s priority 0;\n%s counter drop\n}\n}\n", hook, match))
	return heal, runAll(add)
}

// join starts one more host, from a copy of an older one's cluster file.
func (c *Hosts) join(older *host) (func() (bool, error), error) {
	h, err := c.newHost()
	if err != nil {
		return nil, err
	}
	file, err := os.ReadFile(older.clusterFile())
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(h.clusterFile(), file, 0o600); err != nil {
		return nil, err
	}
	joined := func() (bool, error) {
		now, err := LoadTopology(h.clusterFile())
		if err != nil {
			return false, err
		}
		grown := len(now.Nodes) > len(c.Nodes)
		c.Nodes = now.Nodes
		return grown, nil
	}
	return joined, c.start(h, "--join", strings.Join(Roles[:], ","), "--dir", h.disk)
}

// A HostSchedule says which faults to inject, one at a time. The seed picks their victims.
type HostSchedule struct {
	Seed  int
	Kinds []string // empty for all
	// Hold is how long a fault lasts, and Rest how long the cluster is left alone before it.
	Hold, Rest time.Duration
	Timeout    time.Duration
	// AwaitService is called after each healing, and returns once clients are served through these fronts.
	AwaitService func([]Front) error
	Record       *history.Recorder
	Progress     io.Writer
}

// Run injects the schedule's faults.
func (c *Hosts) Run(s HostSchedule) error {
	all := hostFaults()
	var chosen []hostFault
	for _, name := range s.Kinds {
		i := slices.Index(HostFaults(), name)
		if i < 0 {
			return fmt.Errorf("there is no fault %q", name)
		}
		chosen = append(chosen, all[i])
	}
	if len(chosen) == 0 {
		chosen = all
	}
	rng := rand.New(rand.NewPCG(uint64(s.Seed), 0))
	for _, f := range chosen {
		time.Sleep(s.Rest)
		if err := c.episode(s, f, oneOf(rng, c.hosts...)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Hosts) episode(s HostSchedule, f hostFault, victim *host) error {
	// A sound cluster hides these faults from its clients, and a join from the first moment on.
	info := &history.FaultInfo{Kind: f.name, Masked: true, Minority: &history.Minority{Harmless: f.name == joinFault, CutsOff: f.cutsOff}}
	op := &history.Op{Kind: history.Fault, Message: victim.address, Fault: info}
	op.Sent = s.Record.Now()
	heal, err := f.inject(c, victim)
	if err != nil {
		return err
	}
	fmt.Fprintf(s.Progress, "%v %s %s\n", op.Sent, f.name, victim.address)
	end := time.Now().Add(s.Hold)
	time.Sleep(min(s.Hold, history.ServedAfter))
	if !info.Minority.Harmless {
		info.Minority.Shunned = c.shunnedUntil(end, victim)
	}
	time.Sleep(time.Until(end))
	op.Returned = s.Record.Now()
	info.Bit, err = heal()
	if err != nil {
		return err
	}
	// No call goes to some ports, such as a compactor's from another host. The rule was in force all the same.
	info.Bit = info.Bit || strings.Contains(f.name, "-http-")

	stuck := awaitEach(time.Now().Add(readyAfterHealing), c.Nodes, func() {}, func(m Member) error {
		_, err := c.get(m, "/readyz")
		return err
	})
	if stuck == nil {
		stuck = errors.Join(c.AwaitRepair(s.Timeout), s.AwaitService(c.Fronts()))
	}
	info.Repaired = s.Record.Now()
	s.Record.Add(op)
	if stuck != nil {
		s.Record.Lapse(history.Recovers, "after %s was healed at %v: %v", f.name, op.Returned, stuck)
		return ErrStuck
	}
	return nil
}

// shunnedUntil probes the victim as load balancers would, and returns the protocols for which they would have left it throughout.
// One for HTTP goes by the front's /readyz. One for PostgreSQL goes by the query node's, and by whether its port takes connections.
func (c *Hosts) shunnedUntil(end time.Time, victim *host) []history.Route {
	const probeTimeout = time.Second
	ready := func(m Member) bool {
		_, err := c.callWithin(probeTimeout, m, "GET", "/readyz", nil)
		return err == nil
	}
	query := c.Nodes[slices.IndexFunc(c.Nodes, func(m Member) bool { return m.Role == "query" && m.Host == victim.address })]
	var takesHTTP, takesPostgres bool
	for ; time.Until(end) > 2*probeTimeout; time.Sleep(250 * time.Millisecond) {
		takesHTTP = takesHTTP || ready(Member{HTTP: net.JoinHostPort(victim.address, frontPort)})
		if conn, err := net.DialTimeout("tcp", query.Postgres, probeTimeout); err == nil {
			conn.Close()
			takesPostgres = takesPostgres || ready(query)
		}
	}
	var shunned []history.Route
	if !takesHTTP {
		shunned = append(shunned, history.Route{Node: victim.address})
	}
	if !takesPostgres {
		shunned = append(shunned, history.Route{Node: victim.address, Postgres: true})
	}
	return shunned
}
