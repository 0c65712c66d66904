package launch

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/node"
	"github.com/lanternwatch/shardlog/internal/pressure"
)

const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 3 * time.Second
	// A node that lived this long was not in a crash loop.
	stableAfter = 2 * time.Second
	stopGrace   = 4 * time.Second
	// A log file past this size is set aside, which is looked into every rotateEvery.
	maxLogBytes = 64 << 20
	rotateEvery = 5 * time.Second
)

// process is one node under supervision.
type process struct {
	node    cluster.Node
	command []string
	logPath string
	// peers is how many nodes of its role run here, itself included.
	peers int
	// meek is set if they are a crowd for each storage node here.
	meek bool
	// inCrowd is isCrowd of all the nodes here.
	inCrowd bool
	pid     atomic.Int64
	// exits counts how often it has ended.
	exits atomic.Int64
}

// supervisor runs nodes as child processes and restarts those that die.
type supervisor struct {
	processes []*process
	restart   bool
	log       *slog.Logger
	// restarted is signalled when some pid has changed.
	restarted chan struct{}
	// groups are the nodes that use storage, and then the ones that are storage. They stop in that order.
	groups []*group
}

type group struct {
	stores bool
	// Its nodes get SIGTERM when running ends, and SIGINT when alive does.
	running, alive   context.Context
	leave, interrupt context.CancelFunc
	watchers         sync.WaitGroup
}

// supervise starts the nodes. Their output goes to files in logDir.
func supervise(nodes []cluster.Node, clusterPath, logDir string, extraArgs []string, restart bool, log *slog.Logger) (*supervisor, error) {
	for _, n := range nodes {
		if err := node.CheckVersion(n); err != nil {
			return nil, err
		}
	}
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(logDir, 0o700); err != nil {
		return nil, err
	}
	s := &supervisor{restart: restart, log: log, restarted: make(chan struct{}, 1)}
	var storage, users []*process
	counts := map[cluster.Role]int{}
	for _, n := range nodes {
		counts[n.Role]++
	}
	for _, n := range nodes {
		p := &process{
			peers:   counts[n.Role],
			meek:    !n.Role.Stores() && counts[n.Role] > crowd*max(1, counts[cluster.Log]+counts[cluster.Blob]),
			inCrowd: isCrowd(len(nodes)),
			node:    n,
			command: append([]string{binary, string(n.Role), "--cluster", clusterPath, "--node", n.Name}, extraArgs...),
			logPath: filepath.Join(logDir, n.Name+".log"),
		}
		s.processes = append(s.processes, p)
		if n.Role.Stores() {
			storage = append(storage, p)
		} else {
			users = append(users, p)
		}
	}
	for _, group := range [][]*process{storage, users} {
		if err := s.startGroup(group); err != nil {
			s.stop()
			return nil, err
		}
	}
	return s, nil
}

func (s *supervisor) startGroup(processes []*process) error {
	g := new(group)
	g.alive, g.interrupt = context.WithCancel(context.Background())
	g.running, g.leave = context.WithCancel(g.alive)
	s.groups = slices.Insert(s.groups, 0, g)
	for _, p := range processes {
		g.stores = p.node.Role.Stores()
		cmd, err := p.start(g.alive)
		if err != nil {
			return fmt.Errorf("start %s: %w", p.node.Name, err)
		}
		g.watchers.Go(func() { s.watch(g, p, cmd) })
	}
	g.watchers.Go(func() {
		for beat.Sleep(g.running, rotateEvery) {
			for _, p := range processes {
				rotateLog(p.logPath, maxLogBytes)
			}
		}
	})
	return nil
}

// starved reports whether a node runs here, and is kept from answering only by a want of processors.
func (s *supervisor) starved(m cluster.Member) bool {
	i := slices.IndexFunc(s.processes, func(p *process) bool { return p.node.Name == m.Name })
	return i >= 0 && pressure.Starved(int(s.processes[i].pid.Load()))
}

// stop ends every node, paused ones too, and waits for them.
func (s *supervisor) stop() {
	for _, g := range s.groups {
		g.interrupt()
		g.watchers.Wait()
	}
}

// leave is stop, but the nodes first hand their work over to other hosts, until ctx ends.
func (s *supervisor) leave(ctx context.Context) {
	for _, g := range s.groups {
		ctx, cancel := context.WithTimeout(ctx, node.LongestStop(g.stores))
		context.AfterFunc(ctx, g.interrupt)
		g.leave()
		g.watchers.Wait()
		cancel()
	}
}

// wakeWith signals a process, even one that is paused.
func wakeWith(p *os.Process, signal os.Signal) error {
	err := p.Signal(signal)
	_ = p.Signal(syscall.SIGCONT) // fails only if it has gone already
	return err
}

// rotateLog keeps the last limit bytes of a longer log as its .old, and empties it. The node
// has the file open for appending, so it can't be renamed. Lines written meanwhile may be
// lost, and so is the copy if the disk is full, when emptying the log matters most.
func rotateLog(path string, limit int64) {
	log, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer log.Close()
	if info, err := log.Stat(); err != nil || info.Size() <= limit {
		return
	}
	if old, err := os.OpenFile(path+".old", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		_, _ = log.Seek(-limit, io.SeekEnd)
		_, _ = io.CopyN(old, log, limit)
		_ = old.Close()
	}
	_ = log.Truncate(0) // tried again at the next look
}

func (p *process) start(ctx context.Context) (*exec.Cmd, error) {
	out, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd := exec.CommandContext(ctx, p.command[0], p.command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = out, out, append(os.Environ(), shareCores(p.peers)...)
	cmd.SysProcAttr = childAttributes()
	cmd.WaitDelay = stopGrace
	cmd.Cancel = func() error { return wakeWith(cmd.Process, os.Interrupt) }
	if err := startWithSlack(cmd, p.timerSlack()); err != nil {
		return nil, err
	}
	p.pid.Store(int64(cmd.Process.Pid))
	if p.meek {
		giveWay(cmd.Process.Pid, meekNice)
	} else if p.inCrowd && !p.node.Role.Stores() {
		giveWay(cmd.Process.Pid, crowdNice)
	}
	return cmd, nil
}

// watch acts only on a node's exit, so a paused node is left alone.
func (s *supervisor) watch(g *group, p *process, cmd *exec.Cmd) {
	ctx, delay := g.running, minRestartDelay
	for {
		began, process := time.Now(), cmd.Process
		unhook := context.AfterFunc(ctx, func() {
			if g.alive.Err() == nil {
				_ = wakeWith(process, syscall.SIGTERM)
			}
		})
		_ = cmd.Wait() // ProcessState says the same
		unhook()
		p.exits.Add(1)
		if ctx.Err() != nil {
			return
		}
		s.log.Warn("node ended", "node", p.node.Name, "how", cmd.ProcessState.String(), "log", p.logPath)
		if !s.restart {
			return
		}
		if time.Since(began) > stableAfter {
			delay = minRestartDelay
		}
		for cmd = nil; cmd == nil; delay = min(2*delay, maxRestartDelay) {
			if !beat.Sleep(ctx, delay) {
				return
			}
			cmd = s.tryRestart(g.alive, p)
		}
		select {
		case s.restarted <- struct{}{}:
		default:
		}
	}
}

func (s *supervisor) tryRestart(ctx context.Context, p *process) *exec.Cmd {
	if conn, err := net.DialTimeout("tcp", p.node.HTTP, time.Second); err == nil {
		conn.Close()
		return nil // someone ran the node's command by hand
	}
	cmd, err := p.start(ctx)
	if err != nil && ctx.Err() == nil {
		s.log.Error("cannot restart node", "node", p.node.Name, "error", err)
	}
	return cmd
}
