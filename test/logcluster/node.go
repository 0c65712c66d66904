package logcluster

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/logserver"
)

const assignmentVariable = "SHARDLOG_LOGCLUSTER_NODE"

type assignment struct {
	log.Member
	Cluster log.Cluster
	Dir     string
	Hurry   bool
}

// Report is what a node says of itself.
type Report struct {
	logserver.Status
	Counters core.Counters
	NotReady string
	CPU      time.Duration
	// ResidentBytes is zero where there is no /proc.
	ResidentBytes int64
}

// RunIfNode never returns if this process was started as a node.
func RunIfNode(machine func(logtypes.Shard) log.Machine) {
	spec := os.Getenv(assignmentVariable)
	if spec == "" {
		return
	}
	if err := runNode(spec, machine); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func runNode(spec string, machine func(logtypes.Shard) log.Machine) error {
	var a assignment
	if err := json.Unmarshal([]byte(spec), &a); err != nil {
		return err
	}
	logserver.UseFewThreads()
	dir, err := disk.OpenDir(a.Dir)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", a.Addr)
	if err != nil {
		return err
	}
	server, err := logserver.New(logserver.Config{
		Name: a.Name, Cluster: a.Cluster, RPC: credentials, Listener: listener, Dir: dir, Machine: machine, Hurry: a.Hurry,
	}, slog.Default().With("node", a.Name), nil)
	if err != nil {
		return err
	}
	server.SetMembers(a.Cluster.Founders, 0) // they never change here
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer stop() // the parent has gone
		for questions := bufio.NewScanner(os.Stdin); questions.Scan(); {
			_ = json.NewEncoder(os.Stdout).Encode(report(server))
		}
	}()
	return server.Run(ctx)
}

func report(server *logserver.Server) Report {
	r := Report{Status: server.Status()}
	r.Counters = r.Status.Counters
	if err := server.Ready(); err != nil {
		r.NotReady = err.Error()
	}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		r.CPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	if statm, err := os.ReadFile("/proc/self/statm"); err == nil {
		var size, resident int64
		_, _ = fmt.Sscan(string(statm), &size, &resident)
		r.ResidentBytes = resident * int64(os.Getpagesize())
	}
	return r
}
