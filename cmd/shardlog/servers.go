package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/backup"
	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/launch"
	"github.com/lanternwatch/shardlog/internal/node"
	"github.com/lanternwatch/shardlog/internal/tools/cli"
)

// byteSize is a flag such as 512MiB.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	*b = byteSize(n)
	return err
}

type memoryFlag struct {
	Memory byteSize `placeholder:"SIZE" help:"Memory budget of each process, such as 2GiB. By default the nodes on a machine share 60% of it, and a host's query node may also use what the others seldom do."`
}

func (f memoryFlag) nodeArgs() []string {
	if f.Memory == 0 {
		return nil
	}
	return []string{"--memory", fmt.Sprint(int64(f.Memory))}
}

type notifyFlag struct {
	NotifyAllow []string `placeholder:"HOST|CIDR[:PORT]" help:"Where alert rules may send notifications, such as hooks.example.com:443 or 10.0.0.0/8. Give every host the same list. 'up' on loopback also allows loopback."`
	cluster.Site
}

// notifyArgs also checks the list, since a node would complain only in its own log.
func (f notifyFlag) notifyArgs() ([]string, error) {
	args := f.Args()
	for _, entry := range f.NotifyAllow {
		args = append(args, "--notify-allow="+entry)
	}
	_, err := notify.NewPolicy(f.NotifyAllow, nil)
	return args, cmp.Or(err, f.Check())
}

type insecureFlag struct {
	InsecureNetwork bool `help:"Listen beyond loopback without TLS. Anyone on the network can then read and alter tokens and events."`
}

type shapeFlags struct {
	TLS bool `name:"tls" help:"Make certificates, and use TLS on every port and mutual TLS between nodes."`
	insecureFlag

	Shards    int           `default:"64" placeholder:"N" help:"Ordered logs, fixed for the cluster's life: 64 for 'up', and for 'plan' enough for a hundred times as many hosts."`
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
	ErasureCoding *bool   `negatable:"" help:"With blob nodes on seven hosts or more, keep cold blobs as Reed-Solomon fragments, in half the room. On by default. The cluster remembers it."`
}

func (f shapeFlags) shape() cluster.Shape {
	network := cluster.Network{InsecureNetwork: f.InsecureNetwork}
	if f.TLS {
		network.TLSDir = cluster.DefaultTLSDir
	}
	return cluster.Shape{
		Network: network,
		Shards:  f.Shards, Replicas: f.Replicas, KeyWindow: f.KeyWindow, BlobStore: f.BlobStore,
		Tuning: cluster.Tuning{Hurry: f.Hurry, PartitionRate: f.PartitionRate, ErasureCoding: f.ErasureCoding},
		Counts: map[cluster.Role]int{
			cluster.Log: f.Log, cluster.Blob: f.Blob, cluster.Ingest: f.Ingest,
			cluster.Query: f.Query, cluster.Compactor: f.Compactor, cluster.Retention: f.Retention,
		},
	}
}

type upCommand struct {
	Dir        string `required:"" help:"Folder for the cluster's data. Run again on it to bring the same cluster back."`
	Listen     string `default:"127.0.0.1:7400" help:"Address that takes every call. Port 0 picks one."`
	Demo       bool   `help:"Also feed live sample events with an incident, and print links to a dashboard and an alert."`
	NoRestart  bool   `help:"Leave a node that dies dead."`
	MuteAlerts *bool  `negatable:"" help:"Have alert rules notify nobody, or notify again. The cluster remembers it."`

	OriginalIsGone bool `help:"The folder is a copy, and the cluster will never again run from the original. Needed once, if it has a blob store or nodes that joined."`
	shapeFlags
	memoryFlag
	notifyFlag
}

func (c *upCommand) Run(ctx context.Context, command *kong.Context, log *slog.Logger) error {
	notifyArgs, err := c.notifyArgs()
	if err != nil {
		return err
	}
	return launch.Up(ctx, launch.UpConfig{
		Dir: c.Dir, Listen: c.Listen, Shape: c.shape(), MuteAlerts: c.MuteAlerts, Restart: !c.NoRestart, NodeArgs: append(c.nodeArgs(), notifyArgs...),
		OriginalIsGone: c.OriginalIsGone, Asked: cli.GivenFlags(command),
		Serving: func(ctx context.Context, m launch.Manifest) {
			fmt.Printf("Shardlog serves its API and its web page at %s, on %d nodes. Ctrl-C stops it.\n", m.URL, len(m.Nodes))
			if i := slices.IndexFunc(m.Nodes, func(n launch.ManifestNode) bool { return n.Postgres != "" }); i >= 0 {
				fmt.Printf("PostgreSQL clients connect to %s, with a tenant as the user and its token as the password.\n", m.Nodes[i].Postgres)
			}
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
	Zones     []string `placeholder:"ZONE" help:"One zone for each host. With three or more, any one may be lost. By default each host then runs a node of each role, but past three in a zone only one in two gets a log node, and one in three a retention worker."`
	Dir       string   `default:"/var/lib/shardlog" help:"Folder for data on each host."`
	FirstPort int      `default:"7401" help:"Each host's nodes listen on ports from this one up."`
	shapeFlags
	notifyFlag

	From       string `group:"To restore a backup onto the hosts" placeholder:"FOLDER|s3://BUCKET/PREFIX" help:"Where the backups are kept. The shards, the key window and the admin token are then the backup's."`
	Backup     int    `group:"To restore a backup onto the hosts" placeholder:"NUMBER" help:"Which backup. The latest by default."`
	MuteAlerts bool   `group:"To restore a backup onto the hosts" help:"Have the cluster notify nobody, as a drill should."`
}

// planRestore returns the command that fills a host's folders.
func (c *planCommand) planRestore(ctx context.Context, file *cluster.File) (command string, err error) {
	if c.From == "" {
		return "init", nil
	}
	from, err := backup.Open(c.From)
	if err != nil {
		return "", err
	}
	manifest, err := from.Manifest(ctx, c.Backup)
	if err != nil {
		return "", err
	}
	launch.PlanRestore(file, manifest)
	file.Restores.Revoked, err = from.RevokedSince(ctx, manifest)
	return fmt.Sprintf("restore --from '%s'", c.From), err
}

func (c *planCommand) Run(ctx context.Context, command *kong.Context) error {
	given := cli.GivenFlags(command)
	switch {
	case c.From == "" && given["backup"]:
		return errors.New("--backup needs --from")
	case c.From != "" && (given["shards"] || given["key-window"]):
		return errors.New("with --from, the shards and the key window are the backup's: leave those flags out")
	}
	if _, err := os.Stat(c.Cluster); err == nil {
		return fmt.Errorf("%s exists, and a cluster cannot start without its file: choose another name", c.Cluster)
	}
	if _, err := c.notifyArgs(); err != nil {
		return err
	}
	zones, err := cluster.PairZones(c.Hosts, c.Zones)
	if err != nil {
		return err
	}
	shape := c.shape()
	if !given["shards"] {
		shape.Shards = cluster.ShardsFor(len(c.Hosts))
	}
	for _, role := range cluster.Roles {
		if len(zones) > 0 && !given[string(role)] {
			shape.Counts[role] = zones.UsualCount(role)
		}
	}
	file := cluster.New(shape, c.Dir)
	file.NotifyAllow, file.Site, file.MuteAlerts = c.NotifyAllow, c.Site, c.MuteAlerts
	firstCommand, err := c.planRestore(ctx, file)
	if err != nil {
		return err
	}
	file.Spread(c.Hosts, zones, c.FirstPort)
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
	if risk := cluster.ZoneRisk(file.Founders(), file.Replicas); risk != "" {
		fmt.Println("WARNING:", risk)
	}
	fmt.Printf("Copy %s to every host, and run there:\n\n  shardlog %[2]s --cluster %[1]s --host HOST   # only the first time\n  shardlog host --cluster %[1]s --host HOST\n", c.Cluster, firstCommand)
	return nil
}

type certsCommand struct {
	Cluster string   `required:"" placeholder:"FILE" help:"The cluster file. If it had no TLS, it is changed to have it."`
	Also    []string `placeholder:"NAME" help:"More names or addresses for every certificate, such as a load balancer's."`
	For     []string `placeholder:"HOST" help:"Hosts that are about to join, and so are not in the file yet."`
}

func (c *certsCommand) Run() error {
	file, err := cluster.Load(c.Cluster)
	if err != nil {
		return err
	}
	if file.TLSDir != "" {
		return issueCerts(file, c.Cluster, c.Also, c.For...)
	}
	file.Network = cluster.Network{TLSDir: cluster.DefaultTLSDir}
	if err := issueCerts(file, c.Cluster, c.Also, c.For...); err != nil {
		return err
	}
	fmt.Printf("%s now asks for TLS. Copy it too, and restart all hosts together: nodes with and without TLS cannot talk.\n", c.Cluster)
	return file.Save(c.Cluster)
}

func issueCerts(file *cluster.File, path string, also []string, newHosts ...string) error {
	dir := file.CertsDir(path)
	machines := file.Machines(also...)
	for _, host := range newHosts {
		machines[host] = slices.Concat(machines[host], also, []string{host})
	}
	issued, err := certs.Issue(dir, machines, time.Now())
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

func (c *initCommand) Run(ctx context.Context) error { return launch.Init(ctx, c.Cluster, c.Host) }

type hostCommand struct {
	hostFlags
	Listen    string `placeholder:"ADDRESS" help:"Take any call here and pass it to a live node, so that a plain load balancer will do."`
	NoRestart bool   `help:"Leave a node that dies dead."`

	Join      []cluster.Role `placeholder:"ROLE" enum:"log,blob,ingest,query,compactor,retention" help:"Join a running cluster as a new host, with a node of each of these roles. Safe to repeat."`
	Zone      string         `help:"With --join: this host's zone. A cluster that has zones needs it."`
	Dir       string         `default:"/var/lib/shardlog" help:"With --join: the folder for data."`
	FirstPort int            `default:"7401" help:"With --join: the nodes listen on ports from this one up."`
	insecureFlag
	memoryFlag
	notifyFlag
}

func (c *hostCommand) Run(ctx context.Context, command *kong.Context, log *slog.Logger) error {
	if given := cli.GivenFlags(command); len(c.Join) == 0 && (given["zone"] || given["dir"] || given["first-port"]) {
		return errors.New("--zone, --dir and --first-port go with --join: otherwise the cluster file has the folders and the ports, and 'shardlog zones' sets zones")
	}
	notifyArgs, err := c.notifyArgs()
	if err != nil {
		return err
	}
	file, err := cluster.Load(c.Cluster)
	if err != nil {
		return err
	}
	return launch.Host(ctx, launch.HostConfig{
		ClusterPath: c.Cluster, Host: c.Host, Restart: !c.NoRestart, NodeArgs: append(c.nodeArgs(), notifyArgs...), InsecureNetwork: c.InsecureNetwork,
		Handover: untilInterrupted(), Listen: c.Listen, Joiners: file.Joiners(c.Host, c.Zone, c.Join, c.Dir, c.FirstPort),
	}, log)
}

type roleCommand struct {
	Cluster string `required:"" placeholder:"FILE" help:"The cluster file."`
	Node    string `required:"" help:"This node's name in it."`
	insecureFlag
	memoryFlag
	notifyFlag
	Front       []string      `hidden:"" help:"Addresses that pass calls on to the cluster, which alerts may not notify."`
	ClockOffset time.Duration `hidden:"" help:"Moves this node's wall clock, to test skew."`
}

func (c *roleCommand) Run(ctx context.Context, command *kong.Context, log *slog.Logger) error {
	return node.Run(ctx, node.Config{
		ClusterPath: c.Cluster, Name: c.Node, Role: cluster.Role(command.Command()),
		MemoryBytes: int64(c.Memory), ClockOffset: c.ClockOffset, InsecureNetwork: c.InsecureNetwork,
		NotifyAllow: c.NotifyAllow, Site: c.Site, Fronts: c.Front, Handover: untilInterrupted(),
	}, log)
}
