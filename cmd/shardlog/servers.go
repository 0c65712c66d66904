package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cli"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/launch"
	"github.com/lanternwatch/shardlog/internal/node"
)

// byteSize is a flag such as 512MiB.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	*b = byteSize(n)
	return err
}

type memoryFlag struct {
	Memory byteSize `placeholder:"SIZE" help:"Memory budget of each process, such as 2GiB. By default the nodes on a machine share 60% of it."`
}

func (f memoryFlag) nodeArgs() []string {
	if f.Memory == 0 {
		return nil
	}
	return []string{"--memory", fmt.Sprint(int64(f.Memory))}
}

type insecureFlag struct {
	InsecureNetwork bool `help:"Listen beyond loopback without TLS. Anyone on the network can then read and alter tokens and events."`
}

type shapeFlags struct {
	TLS bool `name:"tls" help:"Make certificates, and use TLS on every port and mutual TLS between nodes."`
	insecureFlag

	Shards    int           `default:"64" help:"Ordered logs. Fixed for the cluster's life."`
	Replicas  int           `default:"3" help:"Copies of each log and blob: 3 or 5, or 1 to survive nothing."`
	Log       int           `default:"3" help:"Log nodes."`
	Blob      int           `default:"3" help:"Blob nodes."`
	Ingest    int           `default:"1" help:"Ingest nodes."`
	Query     int           `default:"2" help:"Query nodes."`
	Compactor int           `default:"1" help:"Compactors."`
	Retention int           `default:"1" help:"Retention workers."`
	Hurry     bool          `help:"Make compaction, trimming, collection and repair come round within seconds. As safe as the default."`
	KeyWindow time.Duration `default:"1h" help:"How long idempotency keys are remembered."`
	BlobStore string        `placeholder:"s3://BUCKET/PREFIX" help:"Keep blobs in S3 instead of on blob nodes, with credentials from the AWS_ variables. Add ?endpoint=URL&region=NAME for other stores."`

	PartitionRate float64 `placeholder:"EVENTS" help:"Events a second at which autoscaling splits a partition."`
}

func (f shapeFlags) shape() cluster.Shape {
	network := cluster.Network{InsecureNetwork: f.InsecureNetwork}
	if f.TLS {
		network.TLSDir = cluster.DefaultTLSDir
	}
	return cluster.Shape{
		Network: network,
		Shards:  f.Shards, Replicas: f.Replicas, KeyWindow: f.KeyWindow, BlobStore: f.BlobStore,
		Tuning: cluster.Tuning{Hurry: f.Hurry, PartitionRate: f.PartitionRate},
		Counts: map[cluster.Role]int{
			cluster.Log: f.Log, cluster.Blob: f.Blob, cluster.Ingest: f.Ingest,
			cluster.Query: f.Query, cluster.Compactor: f.Compactor, cluster.Retention: f.Retention,
		},
	}
}

type upCommand struct {
	Dir       string `required:"" help:"Folder for the cluster's data. Run again on it to bring the same cluster back."`
	Listen    string `default:"127.0.0.1:7400" help:"Address that takes every call. Port 0 picks one."`
	Demo      bool   `help:"Also feed live sample events, and print a link to their chart."`
	NoRestart bool   `help:"Leave a node that dies dead."`
	shapeFlags
	memoryFlag
}

func (c *upCommand) Run(ctx context.Context, log *slog.Logger) error {
	return launch.Up(ctx, launch.UpConfig{
		Dir: c.Dir, Listen: c.Listen, Shape: c.shape(), Restart: !c.NoRestart, NodeArgs: c.nodeArgs(),
		Serving: func(ctx context.Context, m launch.Manifest) {
			fmt.Printf("Shardlog serves its API and its web page at %s, on %d nodes. Ctrl-C stops it.\n", m.URL, len(m.Nodes))
			if !c.Demo {
				fmt.Printf("For a tenant and its first token:\n\n  %s tenant create NAME --cluster %s\n\n", os.Args[0], c.Dir)
			} else if err := cli.Demo(ctx, m, os.Stdout); err != nil && ctx.Err() == nil {
				log.Error("the demo has stopped, and the cluster goes on", "error", err)
			}
		},
	}, log)
}

type planCommand struct {
	Cluster   string   `required:"" placeholder:"FILE" help:"Cluster file to create. It holds secrets; copy it to every host."`
	Hosts     []string `required:"" placeholder:"HOST" help:"Names or addresses by which the hosts reach each other. Nodes are dealt out to them in turn."`
	Dir       string   `default:"/var/lib/shardlog" help:"Folder for data on each host."`
	FirstPort int      `default:"7401" help:"Each host's nodes listen on ports from this one up."`
	shapeFlags
}

func (c *planCommand) Run() error {
	if _, err := os.Stat(c.Cluster); err == nil {
		return fmt.Errorf("%s exists, and a cluster cannot start without its file: choose another name", c.Cluster)
	}
	file := cluster.New(c.shape(), c.Dir)
	file.Spread(c.Hosts, c.FirstPort)
	if err := cmp.Or(file.Validate(), file.MayRun(file.Nodes...)); err != nil {
		return err
	}
	if c.TLS {
		if err := issueCerts(file, c.Cluster, nil); err != nil {
			return err
		}
	}
	if err := file.Save(c.Cluster); err != nil {
		return err
	}
	fmt.Printf("Copy %s to every host, and run there:\n\n  shardlog init --cluster %[1]s --host HOST   # only the first time\n  shardlog host --cluster %[1]s --host HOST\n", c.Cluster)
	return nil
}

type certsCommand struct {
	Cluster string   `required:"" placeholder:"FILE" help:"The cluster file. If it had no TLS, it is changed to have it."`
	Also    []string `placeholder:"NAME" help:"More names or addresses for every certificate, such as a load balancer's."`
}

func (c *certsCommand) Run() error {
	file, err := cluster.Load(c.Cluster)
	if err != nil {
		return err
	}
	if file.TLSDir != "" {
		return issueCerts(file, c.Cluster, c.Also)
	}
	file.Network = cluster.Network{TLSDir: cluster.DefaultTLSDir}
	if err := issueCerts(file, c.Cluster, c.Also); err != nil {
		return err
	}
	fmt.Printf("%s now asks for TLS. Copy it too, and restart all hosts together: nodes with and without TLS cannot talk.\n", c.Cluster)
	return file.Save(c.Cluster)
}

func issueCerts(file *cluster.File, path string, also []string) error {
	dir := file.CertsDir(path)
	issued, err := certs.Issue(dir, file.Machines(also...), time.Now())
	if err != nil {
		return err
	}
	if len(issued) == 0 {
		fmt.Printf("Every certificate in %s is good for 90 days or more.\n", dir)
		return nil
	}
	fmt.Printf("Made certificates in %s for %s.\n", dir, strings.Join(issued, ", "))
	fmt.Printf("Each of those hosts needs ca.crt and its own .crt and .key in the folder %q beside its cluster file.\n", file.TLSDir)
	fmt.Println("Clients need ca.crt. Keep ca.key off the hosts: it makes new certificates.")
	return nil
}

type hostFlags struct {
	Cluster string `required:"" placeholder:"FILE" help:"The cluster file."`
	Host    string `required:"" help:"This host's name in it."`
}

type initCommand struct{ hostFlags }

func (c *initCommand) Run() error { return launch.Init(c.Cluster, c.Host) }

type hostCommand struct {
	hostFlags
	NoRestart bool `help:"Leave a node that dies dead."`
	insecureFlag
	memoryFlag
}

func (c *hostCommand) Run(ctx context.Context, log *slog.Logger) error {
	return launch.Host(ctx, launch.HostConfig{
		ClusterPath: c.Cluster, Host: c.Host, Restart: !c.NoRestart, NodeArgs: c.nodeArgs(), InsecureNetwork: c.InsecureNetwork,
	}, log)
}

type roleCommand struct {
	Cluster string `required:"" placeholder:"FILE" help:"The cluster file."`
	Node    string `required:"" help:"This node's name in it."`
	insecureFlag
	memoryFlag
	ClockOffset time.Duration `hidden:"" help:"Moves this node's wall clock, to test skew."`
}

func (c *roleCommand) Run(ctx context.Context, command *kong.Context, log *slog.Logger) error {
	return node.Run(ctx, node.Config{
		ClusterPath: c.Cluster, Name: c.Node, Role: cluster.Role(command.Command()),
		MemoryBytes: int64(c.Memory), ClockOffset: c.ClockOffset, InsecureNetwork: c.InsecureNetwork,
	}, log)
}
