package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/blob/blobserver"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

const copies = 3

var (
	credentials = rpc.Config{Cluster: "blobbench", Secret: "blobbench"}
	logger      = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
)

type nodeSpec struct {
	Name, Dir string
	Members   []blob.Member
}

// report is what a node says about itself, or the sum of several.
type report struct {
	CPU                       time.Duration
	Resident, Objects, Fsyncs int64
	Repaired, Unready         int64
}

// runNode serves on the inherited socket, and answers each line on its standard
// input with a report.
func runNode(encoded string) error {
	var spec nodeSpec
	specErr := json.Unmarshal([]byte(encoded), &spec)
	dir, dirErr := disk.OpenDir(spec.Dir)
	l, listenErr := net.FileListener(os.NewFile(3, "listener"))
	if err := errors.Join(specErr, dirErr, listenErr); err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	server, err := blobserver.New(blobserver.Config{
		Name: spec.Name, Dir: dir, Listener: l, RPC: credentials, Members: spec.Members, Replicas: copies, OwnsProcess: true, Coding: true,
	}, logger, registry)
	if err != nil {
		return err
	}
	server.SetMembers(spec.Members, 0)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			json.NewEncoder(os.Stdout).Encode(selfReport(server, registry))
		}
	}()
	return server.Run(ctx)
}

func selfReport(server *blobserver.Server, registry *prometheus.Registry) report {
	r := report{CPU: ownCPU(), Objects: int64(server.Status().Objects)}
	statm, _ := os.ReadFile("/proc/self/statm")
	fmt.Sscan(string(statm), new(int64), &r.Resident)
	r.Resident *= int64(os.Getpagesize())
	if server.Ready() != nil {
		r.Unready = 1
	}
	families, _ := registry.Gather()
	for _, f := range families {
		switch value := int64(f.Metric[0].GetCounter().GetValue()); f.GetName() {
		case "shardlog_blob_fsyncs_total":
			r.Fsyncs = value
		case "shardlog_blob_repaired_copies_total":
			r.Repaired = value
		}
	}
	return r
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type process struct {
	spec    nodeSpec
	socket  *os.File
	cmd     *exec.Cmd
	ask     io.Writer
	answers *json.Decoder
}

func (p *process) start() error {
	self, selfErr := os.Executable()
	spec, specErr := json.Marshal(p.spec)
	cmd := exec.Command(self, "-node", string(spec))
	cmd.ExtraFiles, cmd.Stderr = []*os.File{p.socket}, os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(selfErr, specErr, inErr, outErr, cmd.Start()); err != nil {
		return err
	}
	p.cmd, p.ask, p.answers = cmd, in, json.NewDecoder(out)
	return nil
}

func (p *process) kill() {
	if p.cmd != nil {
		p.cmd.Process.Kill()
		p.cmd.Wait()
	}
}

func (p *process) report() (r report, err error) {
	fmt.Fprintln(p.ask)
	return r, p.answers.Decode(&r)
}

type cluster struct {
	dir    string
	nodes  []*process
	client *blobclient.Client
}

// startCluster returns a cluster to close even if it fails.
func startCluster(parent string, nodes int) (c *cluster, err error) {
	c = &cluster{}
	c.dir, err = os.MkdirTemp(parent, "blobbench")
	if err != nil {
		return c, err
	}
	var members []blob.Member
	for i := range nodes {
		l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return c, err
		}
		defer l.Close()
		name := fmt.Sprint("blob-", i)
		p := &process{spec: nodeSpec{Name: name, Dir: filepath.Join(c.dir, name)}}
		p.socket, err = l.File()
		if err != nil {
			return c, err
		}
		c.nodes, members = append(c.nodes, p), append(members, blob.Member{Name: name, Addr: l.Addr().String()})
	}
	for _, p := range c.nodes {
		p.spec.Members = members
		dir, err := disk.OpenDir(p.spec.Dir)
		if err != nil {
			return c, err
		}
		if err := errors.Join(blobserver.Format(dir, credentials.Cluster, p.spec.Name), p.start()); err != nil {
			return c, err
		}
	}
	c.client, err = blobclient.New(blobclient.Config{RPC: credentials, Members: members, Replicas: copies}, logger, nil)
	if err != nil {
		return c, err
	}
	_, err = c.await(0)
	return c, err
}

// await returns the nodes' summed reports once all are ready and have every
// copy of the given number of objects.
func (c *cluster) await(objects int) (report, error) {
	return c.awaitParts(copies*objects, 10*time.Millisecond)
}

func (c *cluster) awaitParts(parts int, askEvery time.Duration) (report, error) {
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(askEvery) {
		var sum report
		for _, p := range c.nodes {
			r, err := p.report()
			if err != nil {
				return sum, err
			}
			sum = report{
				sum.CPU + r.CPU, sum.Resident + r.Resident, sum.Objects + r.Objects,
				sum.Fsyncs + r.Fsyncs, sum.Repaired + r.Repaired, sum.Unready + r.Unready,
			}
		}
		if sum.Unready == 0 && sum.Objects == int64(parts) {
			return sum, nil
		}
	}
	return report{}, fmt.Errorf("the nodes did not reach %d copies and fragments", parts)
}

func (c *cluster) close() {
	if c.client != nil {
		c.client.Close()
	}
	for _, p := range c.nodes {
		p.kill()
		p.socket.Close()
	}
	os.RemoveAll(c.dir)
}
