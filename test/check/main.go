//go:build linux

// Check tests Shardlog's promises from outside, while nodes fail under load.
// docs/internals/testing.md lists its checks, and says how to run it.
package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/test/check/drive"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/hostile"
	"github.com/lanternwatch/shardlog/test/check/judge"
	"github.com/lanternwatch/shardlog/test/check/nemesis"
)

var errViolated = errors.New("the run failed")

func main() {
	var cli struct {
		Run   runCommand   `cmd:"" default:"withargs" help:"Start a cluster here, load it, inject faults, and judge the record."`
		Hosts hostsCommand `cmd:"" help:"The same for three whole hosts, of which one at a time is half alive. It needs root."`
		Drive driveCommand `cmd:"" help:"Load a cluster that is already running, and keep the record. Faults come from elsewhere."`
		Judge judgeCommand `cmd:"" help:"Judge a record."`
	}
	ctx := kong.Parse(&cli, kong.Vars{
		"faults": strings.Join(nemesis.Kinds(), ", "), "attacks": strings.Join(hostile.Names(), ", "),
		"dooms": strings.Join(nemesis.Dooms, ", "), "also": strings.Join(history.FurtherClients, ", "),
		"hostFaults": strings.Join(nemesis.HostFaults(), ", "), "features": strings.Join(history.Features, ", "),
	})
	ctx.FatalIfErrorf(ctx.Run())
}

type loadFlags struct {
	Seed        int           `default:"1" help:"Fixes the events, the requests and the faults."`
	Duration    time.Duration `default:"1m" help:"How long to go on for, at least."`
	Rate        int           `default:"4000" help:"Events a second."`
	WatchRate   int           `default:"400" help:"Further events a second, for the datasets that repeating queries watch."`
	Ease        int           `default:"1" help:"Make requests this many times less often, for many nodes on few processors."`
	Also        []string      `help:"Further clients, or 'all': ${also}. Backups need a cluster that is started here, without TLS. These are not among 'all': ${features}."`
	Pagers      bool          `help:"Have the rules notify stand-ins for PagerDuty and an Alertmanager too, which must end up believing what the rules say."`
	LongScrapes bool          `help:"With the feature samples, give some requests so many series that they are routed to partitions by those."`

	elsewhere  bool
	ownAddress string
}

// chooseClients checks the names in Also, and writes 'all' out.
func (f *loadFlags) chooseClients(canBackUp bool) error {
	possible := slices.DeleteFunc(slices.Clone(history.FurtherClients), func(name string) bool { return name == history.Backups && !canBackUp })
	if slices.Contains(f.Also, "all") {
		named := slices.DeleteFunc(f.Also, func(name string) bool { return name == "all" || slices.Contains(history.FurtherClients, name) })
		f.Also = slices.Concat(possible, named)
	}
	possible = append(possible, history.Features...)
	for _, name := range f.Also {
		if !slices.Contains(possible, name) {
			return fmt.Errorf("--also takes %v here, and not %q", possible, name)
		}
	}
	return nil
}

// connect waits for a cluster, and creates the run's datasets in it.
func (f loadFlags) connect(t *nemesis.Topology, nodes drive.Nodes, record *history.Recorder) (*drive.Driver, error) {
	if err := t.AwaitRepair(drive.Timeout); err != nil {
		return nil, fmt.Errorf("the cluster did not start: %w", err)
	}
	return drive.New(drive.Config{
		Seed: f.Seed, KeyWindow: time.Duration(t.KeyWindow), AdminToken: t.AdminToken, Nodes: nodes, Authority: t.Authority, Trust: t.Trust,
		Rate: f.Rate, WatchRate: f.WatchRate, Ease: max(1, f.Ease), Length: f.Duration, Also: f.Also, Pagers: f.Pagers, Elsewhere: f.elsewhere,
		OwnAddress: f.ownAddress, LongScrapes: f.LongScrapes,
	}, record)
}

func nodesOf(t *nemesis.Topology) (nodes drive.Nodes) {
	for _, m := range t.Nodes {
		switch node := (drive.Node{Name: m.Name, URL: t.URL(m), Postgres: m.Postgres}); m.Role {
		case "ingest":
			nodes.Ingest = append(nodes.Ingest, node)
		case "query":
			nodes.Query = append(nodes.Query, node)
		}
	}
	return nodes
}

// finish checks a cluster whose faults are over, and stops its clients.
func finish(d *drive.Driver, stop func(time.Duration) bool, record *history.Recorder) {
	d.CheckHealthy()
	if converge(d, stop, record) {
		d.EndTails()
		d.CheckBeliefs()
		d.Audit()
		d.CheckExpiry()
		time.Sleep(3 * time.Second) // for the last blocks to be compacted
		d.Audit()
	}
}

// converge stops the clients, and reports whether all their keyed requests were acknowledged. If that was late the run fails, but its answers can be judged.
func converge(d *drive.Driver, stop func(time.Duration) bool, record *history.Recorder) bool {
	began := time.Now()
	inTime := stop(drive.Timeout)
	took := time.Since(began).Round(time.Second)
	fmt.Println(record.Now(), "the clients took", took, "to stop")
	if d.GaveUp() {
		record.Lapse(history.Recovers, "some keyed requests were never acknowledged")
	} else if !inTime {
		record.Lapse(history.Recovers, "the last keyed request was acknowledged only %v after the load had ended", took)
	}
	return !d.GaveUp()
}

type driveCommand struct {
	loadFlags
	Cluster string `required:"" help:"The cluster file. Use a new seed for each run on one cluster."`
	Record  string `default:"history.jsonl" help:"Where to write the record."`
}

func (c *driveCommand) Run() error {
	t, err := nemesis.LoadTopology(c.Cluster)
	if err != nil {
		return err
	}
	if err := c.chooseClients(false); err != nil {
		return err
	}
	record, err := history.Create(c.Record, c.Seed, time.Duration(t.KeyWindow), c.Also)
	if err != nil {
		return err
	}
	c.elsewhere = true
	d, err := c.connect(t, nodesOf(t), record)
	if err != nil {
		return err
	}
	stop := d.Start(true)
	fmt.Println("driving; every fault must be healed by", record.Now().Add(c.Duration))
	time.Sleep(c.Duration)
	if err := errors.Join(t.AwaitRepair(drive.Timeout), d.AwaitService()); err != nil {
		record.Lapse(history.Recovers, "at the end: %v", err)
	}
	finish(d, stop, record)
	counters := map[string]float64{}
	t.Count(counters)
	record.Add(&history.Op{Kind: history.Tally, Sent: record.Now(), Counters: counters})
	fmt.Println("done")
	return record.Close()
}

type judgeCommand struct {
	Record string `arg:"" help:"The record."`
	Faults string `help:"A file of the faults that came from elsewhere, one to a line: the kind, and the Unix times of its start and its healing."`
}

func (c *judgeCommand) Run() error {
	ops, err := history.Load(c.Record)
	if err != nil {
		return err
	}
	if c.Faults != "" {
		faults, err := readFaults(c.Faults)
		if err != nil {
			return err
		}
		ops = append(ops, faults...)
	}
	verdict := judge.Judge(ops)
	verdict.Print(os.Stdout)
	if len(verdict.Violations) > 0 {
		return fmt.Errorf("%w: %s", errViolated, verdict.Reason())
	}
	return nil
}

func readFaults(path string) (ops []*history.Op, err error) {
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) != 3 {
			return nil, fmt.Errorf("%s: want a kind and two times, got %q", path, line)
		}
		start, err1 := strconv.ParseFloat(words[1], 64)
		end, err2 := strconv.ParseFloat(words[2], 64)
		if err := errors.Join(err1, err2); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		ops = append(ops, &history.Op{
			Kind: history.Fault, Sent: history.Time(start * 1e9), Returned: history.Time(end * 1e9), Fault: &history.FaultInfo{Kind: words[0], Outside: true},
		})
	}
	return ops, err
}
