package cluster

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"
)

// EnterOwnNetwork runs this program again in an empty network namespace, unless it is in one. It needs Linux.
func EnterOwnNetwork() error {
	if links, err := net.Interfaces(); err != nil || len(links) == 1 && links[0].Flags&net.FlagUp == 0 {
		return err
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	return syscall.Exec(unshare, append([]string{unshare, "--net", "--map-root-user"}, os.Args...), os.Environ())
}

// A partition keeps hosts on two sides, each a network namespace, and routes between them through this
// process's own. So packets between the sides can be dropped, while clients still reach both, and no relay adds work.
type partition struct {
	// A side lasts as long as its holder, which ends when its input is closed.
	holders [2]*exec.Cmd
	inputs  [2]io.Closer
}

// Loopback addresses are routed like any others, so that the hosts keep theirs, and need no TLS.
const routeLoopback = `ip link set lo up; ip addr del 127.0.0.1/8 dev lo; echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet; `

// newPartition must come after EnterOwnNetwork.
func newPartition() (*partition, error) {
	p := new(partition)
	if err := shell(nil, `test -z "$(ip link show up)"; `+routeLoopback+`ip addr add 127.0.0.1/32 dev lo`); err != nil {
		return nil, err
	}
	for side := range p.holders {
		if err := p.open(side); err != nil {
			return nil, err
		}
	}
	return p, p.forward(1)
}

func (p *partition) open(side int) error {
	holder := exec.Command("unshare", "--net", "sh", "-c", "echo; exec cat")
	p.holders[side] = holder
	p.inputs[side], _ = holder.StdinPipe() // Start fails too if these do
	output, _ := holder.StdoutPipe()
	if err := holder.Start(); err != nil {
		return err
	}
	if _, err := bufio.NewReader(output).ReadByte(); err != nil {
		return fmt.Errorf("making a network namespace: %w", err)
	}
	err := shell(nil, `ip link add side%d type veth peer name out netns %d; ip addr add 10.0.%[1]d.1/30 dev side%[1]d; ip link set side%[1]d up`, side, holder.Process.Pid)
	if err != nil {
		return err
	}
	return shell(p.enter(side), routeLoopback+`ip addr add 10.0.%d.2/30 dev out; ip link set out up; ip route add default via 10.0.%[1]d.1`, side)
}

// enter returns what to put before a command, so that it runs on a side.
func (p *partition) enter(side int) []string {
	return []string{"nsenter", "--net", "--target", strconv.Itoa(p.holders[side].Process.Pid)}
}

// place gives a side a host's address, and returns a command like cmd that runs there.
func (p *partition) place(side int, host string, cmd *exec.Cmd) (*exec.Cmd, error) {
	if err := shell(nil, `ip route replace %s via 10.0.%d.2`, host, side); err != nil {
		return nil, err
	}
	args := append(p.enter(side), cmd.Args...)
	return exec.Command(args[0], args[1:]...), shell(p.enter(side), `ip addr replace %s/32 dev lo`, host)
}

func (*partition) forward(on int) error {
	return shell(nil, `echo %d > /proc/sys/net/ipv4/ip_forward`, on)
}

func shell(prefix []string, script string, values ...any) error {
	args := append(prefix, "sh", "-ec", fmt.Sprintf(script, values...))
	if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, out)
	}
	return nil
}
