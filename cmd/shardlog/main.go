// Command shardlog is every part of Shardlog: the six roles, the launcher and the client.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"reflect"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/flight"
	"github.com/lanternwatch/shardlog/internal/tools/cli"
)

type commands struct {
	Up upCommand `cmd:"" group:"Start a cluster" help:"Run a whole cluster on this machine, behind one address."`

	Plan  planCommand  `cmd:"" group:"Start a cluster" help:"Write the cluster file for several hosts."`
	Certs certsCommand `cmd:"" group:"Start a cluster" help:"Make or renew the certificates for TLS."`
	Init  initCommand  `cmd:"" group:"Start a cluster" help:"Format one host's disks, once in a cluster's life."`
	Host  hostCommand  `cmd:"" group:"Start a cluster" help:"Run one host's nodes, and restart those that die."`

	Login   cli.Login   `cmd:"" group:"Use it" help:"Sign in with the cluster's identity provider, and print a token."`
	Send    cli.Send    `cmd:"" group:"Use it" help:"Send events from files or standard input."`
	Kafka   cli.Kafka   `cmd:"" group:"Use it" help:"Feed a Kafka topic in, each message once."`
	SQL     cli.SQL     `cmd:"" group:"Use it" name:"sql" help:"Run a query."`
	Tail    cli.Tail    `cmd:"" group:"Use it" help:"Print events as they are saved."`
	Queries cli.Queries `cmd:"" group:"Use it" help:"List running and slow queries, or cancel one."`
	Delete  cli.Delete  `cmd:"" group:"Use it" help:"Count the events that match a condition, and delete them."`
	Dataset cli.Dataset `cmd:"" group:"Use it" help:"List, show, set up and drop datasets."`
	Alert   cli.Alert   `cmd:"" group:"Use it" help:"Apply, test and watch alert rules."`
	Silence cli.Silence `cmd:"" group:"Use it" help:"Keep some alerts from being sent for a while."`
	Export  cli.Export  `cmd:"" group:"Use it" help:"Write a dataset's events to a Parquet file."`

	Status cli.Status `cmd:"" group:"Look after it" help:"Show how every node is doing."`
	Tenant cli.Tenant `cmd:"" group:"Look after it" help:"Create, list and drop tenants."`
	Token  cli.Token  `cmd:"" group:"Look after it" help:"Create, list and revoke tokens."`
	Group  cli.Group  `cmd:"" group:"Look after it" help:"Say what the identity provider's groups may do in a tenant."`
	Node   cli.Node   `cmd:"" group:"Look after it" help:"Add, drain and remove nodes."`
	Zones  cli.Zones  `cmd:"" group:"Look after it" help:"Put the hosts of a running cluster in zones."`
	Audit  cli.Audit  `cmd:"" group:"Look after it" help:"List the latest deletes, and changes to datasets, rules, tenants, tokens and nodes."`

	Recover cli.Recover `cmd:"" group:"Look after it" help:"Show why logs wait and what could be lost, and resume them."`
	Backup  cli.Backup  `cmd:"" group:"Look after it" help:"Copy the running cluster to a folder or to S3."`
	Restore cli.Restore `cmd:"" group:"Look after it" help:"Make a cluster from a backup."`
	Upgrade cli.Upgrade `cmd:"" group:"Look after it" help:"Finish an upgrade."`
	Version cli.Version `cmd:"" group:"Look after it" help:"Show which build this is."`

	Log       roleCommand `cmd:"" group:"Run one node" help:"Keep replicas of the shards' ordered logs."`
	Blob      roleCommand `cmd:"" group:"Run one node" help:"Keep copies of blocks and checkpoints."`
	Ingest    roleCommand `cmd:"" group:"Run one node" help:"Answer the calls that write."`
	Query     roleCommand `cmd:"" group:"Run one node" help:"Answer the calls that read."`
	Compactor roleCommand `cmd:"" group:"Run one node" help:"Merge small blocks, and erase deleted rows."`
	Retention roleCommand `cmd:"" group:"Run one node" help:"Expire events, checkpoint and trim logs, and collect blobs."`
}

// flushTimeout is how long the last lines of output may delay the exit.
const flushTimeout = 2 * time.Second

func main() {
	// With the default of 512 KiB, sampling allocations for the heap's profile takes a hundredth of a node's time.
	runtime.MemProfileRate = 8 << 20
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	output := flight.NewOutput(os.Stderr)
	logger := slog.New(slog.NewTextHandler(output, nil))
	slog.SetDefault(logger) // for the lines of libraries
	command := kong.Parse(grammarFor(os.Args[1]),
		kong.Name("shardlog"),
		kong.Description(overview),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(readDuration)),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(logger),
	)
	err := command.Run()
	output.Flush(flushTimeout)
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		err = fmt.Errorf("%w: give --ca the cluster's tls/ca.crt", err)
	}
	command.FatalIfErrorf(err)
}

// grammarFor returns only the command that is named, or else all. Reading the flags of all is a fifth of a process's start.
func grammarFor(name string) any {
	for field := range reflect.TypeFor[commands]().Fields() {
		if strings.ToLower(field.Name) == name {
			return reflect.New(reflect.StructOf([]reflect.StructField{field})).Interface()
		}
	}
	return new(commands)
}

// untilInterrupted ends at SIGINT, but not at SIGTERM, which leaves a server the time to hand its work over.
func untilInterrupted() context.Context {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	context.AfterFunc(ctx, stop)
	return ctx
}

// readDuration takes days too, as the API does.
func readDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	d, err := duration.Parse(text)
	target.SetInt(int64(d))
	return err
}
