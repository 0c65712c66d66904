//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/test/check/drive"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/hostile"
	"github.com/lanternwatch/shardlog/test/check/judge"
	"github.com/lanternwatch/shardlog/test/check/nemesis"
	"github.com/lanternwatch/shardlog/test/harness"
)

type runCommand struct {
	loadFlags
	workspace
	Faults     []string      `help:"Kinds of fault; all by default: ${faults}."`
	Then       []string      `help:"Kinds to inject once each, in this order, after those. They change nothing before them."`
	Attacks    []string      `help:"Before the faults, have a hostile tenant make these attacks, or 'all': ${attacks}."`
	AttackFor  time.Duration `default:"20s" help:"How long each attack lasts."`
	Hold       time.Duration `default:"4s" help:"About how long a fault lasts. A long pause lasts nine times that."`
	Rest       time.Duration `help:"How long to leave the cluster alone before each fault, so that its caches fill."`
	Doom       string        `help:"End with a fault beyond the failure model: ${dooms}."`
	Nodes      []int         `default:"3,3,2,3,2,2" help:"Numbers of log, blob, ingest, query, compactor and retention nodes."`
	Alike      bool          `help:"In a large cluster too, put a proxy on every link and run all nodes at one priority."`
	Shards     int           `default:"12"`
	Replicas   int           `default:"3"`
	KeyWindow  time.Duration `default:"1h" help:"It must be well above a client's longest wait, which is 45s, and any outage."`
	Memory     string        `default:"1GiB" help:"The budget of each process. A small one keeps the caches turning over."`
	Hurry      bool          `default:"true" negatable:"" help:"Make background work come round within seconds."`
	Erasure    bool          `default:"true" negatable:"" help:"At the end, wait for deleted events to leave the disks. Without --hurry that takes up to 25 minutes."`
	TLS        bool          `help:"Have every port speak TLS."`
	BlobStore  string        `help:"An s3:// URL to use in place of blob nodes. Give --nodes none of those, and --faults only kinds that need none."`
	BlobFiles  string        `help:"With --blob-store: the folder in which the S3 server keeps objects, to be searched for what must be erased."`
	Coding     *bool         `name:"erasure-coding" negatable:"" help:"Whether cold blobs are coded, as they are by default on seven blob nodes or more."`
	Require    []string      `help:"Counters that must not stay at zero, as the report names them, such as query_shortcuts_total:pages. They show that a path was taken."`
	NextBinary string        `help:"A build of the next cluster version, for the fault mixed-versions. By default it is linked from this tree."`
}

func (c *runCommand) Run() error {
	if ran, err := isolate(syscall.CLONE_NEWNS); ran {
		return err
	}
	if len(c.Nodes) != len(nemesis.Roles) {
		return fmt.Errorf("--nodes needs a number for each of %v", nemesis.Roles)
	}
	if err := c.chooseClients(!c.TLS); err != nil {
		return err
	}
	if (c.BlobStore == "") != (c.BlobFiles == "") {
		return errors.New("--blob-store and --blob-files go together")
	}
	if c.needsMachines() && (c.TLS || os.Geteuid() != 0) {
		return fmt.Errorf("the faults %v need root, and a cluster without TLS", nemesis.MachineFaults)
	}
	return c.judgeRun(c.loadFlags, c.KeyWindow, c.exercise)
}

func (c *runCommand) needsMachines() bool {
	return slices.ContainsFunc(slices.Concat(c.Faults, c.Then), func(kind string) bool { return slices.Contains(nemesis.MachineFaults, kind) })
}

func (c *runCommand) exercise(record *history.Recorder) error {
	if c.NextBinary == "" && slices.Contains(slices.Concat(c.Faults, c.Then), "mixed-versions") {
		c.NextBinary = filepath.Join(c.Dir, "shardlog-next")
		if err := harness.Link(c.NextBinary, "next", int(version.Latest())+1); err != nil {
			return err
		}
	}
	cluster, err := nemesis.Start(nemesis.Config{
		Binary: c.Binary, NextBinary: c.NextBinary, Dir: c.Dir, Nodes: [len(nemesis.Roles)]int(c.Nodes), Shards: c.Shards, Replicas: c.Replicas,
		BlobStore: c.BlobStore, BlobFiles: c.BlobFiles, Alike: c.Alike, ErasureCoding: c.Coding, Machines: c.needsMachines(),
		KeyWindow: c.KeyWindow, Memory: c.Memory, Hurry: c.Hurry, TLS: c.TLS, PartitionRate: float64(c.Rate / 20), Mounts: os.Getenv(isolated) != "",
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	d, err := c.connect(&cluster.Topology, nodesOf(&cluster.Topology), record)
	if err != nil {
		return err
	}
	stop := d.Start(true)
	d.CheckHealthy()
	if len(c.Attacks) > 0 {
		err := hostile.Run(targetOf(cluster), c.Attacks, c.AttackFor, record, os.Stdout)
		if err != nil {
			record.Lapse(history.Isolated, "%v", err)
		}
	}
	// A backup calls the storage nodes as the first of them does, so partitions cut it off too.
	operator := &backups{binary: c.Binary, clusterFile: cluster.Nodes[0].Dir + ".json", dir: filepath.Join(c.Dir, "backups"), record: record}
	stopBackups := func() {}
	if slices.Contains(c.Also, history.Backups) {
		stopBackups = operator.start(c.Hold * time.Duration(2*max(1, c.Ease)))
	}
	err = cluster.Run(nemesis.Schedule{
		Seed: c.Seed, Kinds: c.Faults, Then: c.Then, Length: c.Duration, Hold: c.Hold, Rest: c.Rest, Timeout: drive.Timeout,
		Clients: clients{d}, Record: record, Progress: os.Stdout,
		Enough: func() bool { return d.HasEnough(judge.LeastPerDataset) },
	})
	stopBackups()
	if errors.Is(err, nemesis.ErrStuck) {
		// The run has failed. What is left to learn is whether the cluster serves without load, and whether its answers were exact.
		if converge(d, stop, record) {
			d.Audit()
		}
	} else if err != nil {
		stop(0)
	} else {
		if c.Hurry {
			d.CheckMerged()
		}
		finish(d, stop, record)
		if c.Erasure {
			c.checkErasure(cluster, d)
		}
		operator.audit(d)
	}
	counters := cluster.Counters()
	record.Add(&history.Op{Kind: history.Tally, Sent: record.Now(), Counters: counters})
	for _, series := range c.Require {
		if counters[series] == 0 {
			record.Lapse(history.Valid, "shardlog_%s stayed at zero", series)
		}
	}
	if n := counters["query_view_events_total:audit_mismatch"]; n > 0 {
		record.Lapse(history.Errors, "a node's audit found a view to differ from a plain scan %v times", n)
	}
	if err == nil && c.Doom != "" {
		err = c.doom(cluster, d, record)
	}
	for _, crash := range cluster.Crashes() {
		record.Lapse(history.Errors, "%s", crash)
	}
	if errors.Is(err, nemesis.ErrStuck) {
		return nil
	}
	return err
}

func (c *runCommand) checkErasure(cluster *nemesis.Cluster, d *drive.Driver) {
	began := time.Now()
	var hidden sync.WaitGroup
	hidden.Go(func() { d.CheckHiddenErased(c.Hurry, cluster.Search) })
	if slices.Contains(c.Also, history.Summaries) {
		hidden.Go(func() { d.CheckSummariesErased(cluster.Search) })
	}
	d.CheckErased(drive.ErasureBounds(c.Hurry), cluster.Search)
	hidden.Wait()
	fmt.Println("waited", time.Since(began).Round(time.Second), "for erasure")
}

func targetOf(c *nemesis.Cluster) hostile.Target {
	t := hostile.Target{AdminToken: c.AdminToken, Trust: c.Trust, Shards: c.Shards, PeakMemory: c.PeakMemory, Search: c.Search}
	for _, m := range c.Nodes {
		switch m.Role {
		case "ingest":
			t.Ingest = append(t.Ingest, c.URL(m))
		case "query":
			t.Query, t.Postgres = append(t.Query, c.URL(m)), append(t.Postgres, m.Postgres)
		}
		// One node of each role gets all the connections, so that they are enough to fill its ports.
		if strings.HasSuffix(m.Name, "-1") && m.RPC != "" {
			t.Ports = append(t.Ports, cmp.Or(m.RPCListen, m.RPC))
		}
	}
	return t
}

// clients joins the faults to the driver.
type clients struct{ *drive.Driver }

func (c clients) Follow(t *nemesis.Topology) { c.SetNodes(nodesOf(t)) }

// AwaitService also checks that what was revoked during a fault has reached the nodes.
func (c clients) AwaitService() error {
	err := c.Driver.AwaitService()
	if err == nil {
		c.CheckRevoked(false)
	}
	return err
}

func (c clients) AwaitServiceDuringFault() error { return c.Driver.AwaitService() }

// doom goes beyond the failure model. At first clients only read, since a write
// that is never acknowledged leaves some answers after it undecided.
func (c *runCommand) doom(cluster *nemesis.Cluster, d *drive.Driver, record *history.Recorder) error {
	err := cluster.Doom(c.Doom, c.Seed, record, func() {
		stop := d.Start(true)
		_ = d.AwaitService() // the judge counts what was served
		stop(drive.Timeout)
	})
	for _, withWriters := range []bool{false, true} {
		stop := d.Start(withWriters)
		time.Sleep(max(6*time.Second, 3*c.Hold))
		stop(time.Second)
	}
	return err
}
