// Package node makes one process of a cluster: it builds a role from the
// cluster file, gives it the log, the blob store and the control state, and
// serves its HTTP port.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/api"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/flight"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/pressure"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/signin"
)

// shutdownGrace is how long calls under way get to finish when a node is stopped.
const shutdownGrace = 2 * time.Second

// Config names the node to run.
type Config struct {
	ClusterPath string
	Name        string
	Role        cluster.Role
	// MemoryBytes is the process's budget. Zero means a share of the machine.
	MemoryBytes int64
	// InsecureNetwork is as if the cluster file said so.
	InsecureNetwork bool
	// NotifyAllow lists where alert rules may send their changes, as notify.NewPolicy takes it.
	NotifyAllow []string
	// Site overrides the cluster file's.
	Site cluster.Site
	// Fronts are the cluster's own addresses that the cluster file does not list.
	Fronts []string
	// ClockOffset moves the wall clock that the role sees, to test skew.
	ClockOffset time.Duration
	// Handover, if set, has the node hand its work over when it is stopped, unless or until Handover has ended too.
	Handover context.Context
}

// node is a process while it is put together.
type node struct {
	file      *cluster.File
	filePath  string
	reloader  cluster.Reloader
	self      cluster.Node
	dir       disk.Dir
	diskWatch disk.Watch
	folder    *folderSettings
	tls       *certs.Identity // nil without TLS
	dial      rpc.DialFunc
	memory    int64
	// now is the wall clock, which may be wrong. Roles that need the time go by clock.
	now     func() time.Time
	clock   *clock.Clock
	logger  *slog.Logger
	metrics *prometheus.Registry
	log     log.Log
	view    *control.View
	// gauge is run by the roles that give way to the storage nodes, and reads zero in the others.
	gauge pressure.Gauge
	// anyHistory is log for the recovery itself, which goes on when a log's history changes.
	anyHistory log.Log
	// setLogImpaired is logclient.Client.SetImpaired.
	setLogImpaired func(bool)
	// stop ends the node's run, as a signal does.
	stop context.CancelCauseFunc
	// notifyPolicy says where alerts may go.
	notifyPolicy *notify.Policy
	site         cluster.Site
	otherBuilds  otherBuilds

	// What the role's parts add.
	api   api.Config
	tasks []func(context.Context) error
	// checks fail while the node is starting or catching up.
	checks []func() error
	// problems report what keeps a running node from doing all of its job.
	problems []func() error
	// dependencies are those of the problems that may make it impaired: see impaired.go.
	dependencies []func() error
	// fenceWarning is set once a role that writes has connected to the blob store.
	fenceWarning func() string
	watchers     control.Watchers
	closers      []func()
	// handovers pass work on before a planned stop: see leave.go.
	handovers []func(context.Context)
	lameDuck  httpserver.LameDuck
	// warming is a query node's, and slow is as slow.go has it.
	warming  func() bool
	slow     atomic.Bool
	impaired atomic.Bool
	// robbed says that stolen time is all that makes it slow, and wasRobbed that it was so the last time. relieved is as relief.go has it.
	robbed, wasRobbed, relieved atomic.Bool
	machine                     machineWatch
	// ceiling counts an ingest node's requests, and is otherwise nil.
	ceiling *memory.Ceiling
	// seenLogs belongs to askWitnesses, whose calls do not overlap.
	seenLogs []logtypes.Shard
}

// Run runs a node until ctx ends or a part of it fails.
func Run(ctx context.Context, cfg Config, logger *slog.Logger) error {
	logger = logger.With("node", cfg.Name)
	takePlace(cfg.Role)
	limitMalloc()
	threads := runtime.GOMAXPROCS(0) // which each run changes
	for {
		run, stop := context.WithCancelCause(ctx)
		err := runOnce(run, stop, cfg, logger)
		stop(nil)
		cause := context.Cause(run)
		if errors.Is(cause, errOutdated) {
			return cause
		}
		if err != nil || ctx.Err() != nil || !errors.Is(cause, errHistoryChanged) {
			return err
		}
		logger.Warn("starting afresh", "cause", cause)
		runtime.GOMAXPROCS(threads)
	}
}

// errHistoryChanged has a node built again from nothing. Any of its caches may
// hold what was derived from records that the log no longer has.
var errHistoryChanged = errors.New("an operator has accepted the loss of its latest records")

func runOnce(ctx context.Context, stop context.CancelCauseFunc, cfg Config, logger *slog.Logger) error {
	n, err := load(cfg, logger)
	if err != nil {
		return err
	}
	n.stop = stop
	takePlaceInFleet(n.self.Role, len(n.file.Machines()))
	defer func() {
		for i := len(n.closers) - 1; i >= 0; i-- {
			n.closers[i]()
		}
	}()
	if err := n.secure(cfg); err != nil {
		return err
	}
	if err := n.openDir(); err != nil {
		return err
	}
	if err := n.checkSettings(); err != nil {
		return err
	}
	n.api.Nodes = operator.NewNodes(n.tls.Peer()).Of(n.file)
	n.api.Nodes.Cluster = n.file.Lineage()
	// This comes before listening, so that nodes which start together refuse each other at once, and don't wait.
	var histories map[logtypes.Shard]uint64
	if !n.self.Role.Stores() {
		histories = n.api.Nodes.Histories(ctx, n.file, n.self.Name)
	}
	listener, err := net.Listen("tcp", n.self.HTTP)
	if err != nil {
		return err
	}
	defer listener.Close()
	port := listener.(*net.TCPListener)
	if n.self.Role == cluster.Ingest {
		var stopCoalescing func()
		listener, stopCoalescing, err = httpserver.NewCoalescingListener(port, n.tls.HTTP())
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, stopCoalescing)
	} else {
		listener = httpserver.NewListener(listener, n.tls.HTTP())
	}
	n.recordFlight()
	n.meterZones()
	n.connectLog()
	if len(histories) > 0 {
		n.api.Witness.Raise(histories)
	}
	n.notifyPolicy, err = notify.NewPolicy(slices.Concat(n.file.NotifyAllow, cfg.NotifyAllow), n.ownAddresses(cfg.Fronts))
	n.site = cfg.Site.Or(n.file.Site)
	if err := cmp.Or(err, n.site.Check()); err != nil {
		return err
	}
	if n.site.OIDC.Issuer != "" {
		n.api.SignIn = signin.New(n.site.OIDC, signin.Secrets{Client: os.Getenv("SHARDLOG_OIDC_CLIENT_SECRET"), Cluster: n.file.Secret}, n.clock.Estimate)
	}
	if err := roles[n.self.Role](n); err != nil {
		return err
	}
	n.logger.Info("started", "http", n.self.HTTP, "memory_mib", n.memory>>20)
	return n.serve(ctx, cfg.Handover, listener, port)
}

func load(cfg Config, logger *slog.Logger) (*node, error) {
	file, err := cluster.Load(cfg.ClusterPath)
	if err != nil {
		return nil, err
	}
	self, err := file.Node(cfg.Name)
	if err != nil {
		return nil, err
	}
	if self.Role != cfg.Role {
		return nil, fmt.Errorf("%s has the role %s, and not %s", self.Name, self.Role, cfg.Role)
	}
	n := &node{
		file: file, filePath: cfg.ClusterPath, self: self, logger: logger, metrics: prometheus.NewRegistry(),
		memory: cmp.Or(cfg.MemoryBytes, file.MemoryShare(self, machineMemory())),
		now:    func() time.Time { return time.Now().Add(cfg.ClockOffset) },
	}
	if n.memory < minBudgetBytes {
		return nil, fmt.Errorf("a node needs at least %d MiB of memory", minBudgetBytes>>20)
	}
	limitMemory(n.memory)
	n.metrics.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "shardlog_memory_budget_bytes", Help: "The memory that this process keeps to.",
	}).Set(float64(n.memory))
	build := version.Current()
	promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "shardlog_build_info", Help: "Always 1. The labels say which build this process runs.",
		ConstLabels: prometheus.Labels{"version": build.Version, "revision": build.Revision, "goversion": build.GoVersion},
	}).Set(1)
	return n, nil
}

// secure loads the machine's certificates, or else checks that the node may do without.
func (n *node) secure(cfg Config) (err error) {
	n.file.InsecureNetwork = n.file.InsecureNetwork || cfg.InsecureNetwork
	dir := n.file.CertsDir(cfg.ClusterPath)
	if dir == "" {
		return n.file.MayRun(n.self)
	}
	n.tls, err = certs.Load(dir, n.self.Machine())
	if err != nil {
		return err
	}
	promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "shardlog_certificate_expiry_timestamp_seconds", Help: "When the first certificate that this process has loaded runs out.",
	}).Set(float64(n.tls.Expiry().Unix()))
	return nil
}

func (n *node) recordFlight() {
	recorder := flight.New(n.logger)
	n.tasks = append(n.tasks, recorder.Run)
	n.api.Flight = recorder.Samples
	promauto.With(n.metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "shardlog_stalls_total", Help: "Times that this process did not run for half a second or more.",
	}, func() float64 { return float64(recorder.Stalls()) })
}

// openDir also locks the folder, since two processes on one would ruin it.
func (n *node) openDir() (err error) {
	if err := CheckRestoreFinished(n.self.Dir); err != nil {
		return err
	}
	n.dir, err = disk.OpenDir(n.self.Dir)
	if err != nil {
		return err
	}
	n.dir = n.diskWatch.Wrap(n.dir)
	lock, err := os.Open(n.self.Dir)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, func() { lock.Close() })
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another process is using %s: %w", n.self.Dir, err)
	}
	return nil
}

func (n *node) ready() error {
	if n.lameDuck.Stopping() {
		return httpserver.ErrStopping
	}
	return firstError(n.checks)
}

func (n *node) problem() error { return firstError(n.problems) }

func firstError(checks []func() error) error {
	for _, check := range checks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// serve stops the HTTP port before the role, so that calls under way can finish.
func (n *node) serve(ctx, handover context.Context, listener net.Listener, port *net.TCPListener) error {
	n.api.Cluster, n.api.Role, n.api.View, n.api.Ready = n.file, n.self.Role, n.view, n.ready
	n.api.Log = n.log
	n.api.Problem, n.api.ClusterPath = n.problem, n.filePath
	n.reportOtherBuilds()
	n.api.MemoryBytes, n.api.LimitsWithin = n.memory, n.limitsWithinBudget
	n.api.Name = n.self.Name
	n.lameDuck.Cordon, n.api.Cordon = n.cordon, n.lameDuck.Cordoned
	n.view.BorrowFrom(!n.self.Role.Stores(), func(ctx context.Context, after logtypes.Position) []control.Copy {
		return n.api.Nodes.ControlCopies(ctx, n.lenders(), n.file.AdminToken, after)
	})
	calls := api.NewHandler(n.api, n.logger, n.metrics)
	server := httpserver.New(n.lameDuck.Wrap(calls), n.memory, n.ceiling, n.logger)
	shutDoor := httpserver.SetDoor(server, calls.Door, &n.lameDuck)

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	parts, running := errgroup.WithContext(running)
	for _, task := range n.tasks {
		parts.Go(func() error {
			if err := task(running); running.Err() == nil {
				return cmp.Or(err, errors.New("a part of the node stopped by itself"))
			}
			return nil
		})
	}
	parts.Go(func() error {
		n.view.Run(running, n.watchers)
		return nil
	})
	parts.Go(func() error {
		if err := server.Serve(listener); ctx.Err() == nil {
			return err
		}
		return nil
	})

	select {
	case <-ctx.Done():
	case <-running.Done():
	}
	if handover != nil && handover.Err() == nil && errors.Is(context.Cause(ctx), context.Canceled) {
		leaving, cancel := context.WithCancel(running)
		defer cancel()
		defer context.AfterFunc(handover, cancel)()
		n.leave(leaving, port)
	}
	grace, cancel := context.WithTimeout(running, shutdownGrace)
	defer cancel()
	shutDoor(grace)
	if server.Shutdown(grace) != nil {
		server.Close()
	}
	stop()
	return parts.Wait()
}
