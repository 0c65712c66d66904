package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/quota"
)

var allScopes = []string{client.ScopeIngest, client.ScopeQuery, client.ScopeManage}

// Status is `shardlog status`.
type Status struct {
	Connection
	JSON bool `name:"json" help:"Print JSON instead of a table."`
}

// Run fails unless every node is ready, and it is safe to take one away.
func (c *Status) Run(ctx context.Context) error {
	api, err := c.asAdmin()
	if err != nil {
		return err
	}
	status, err := api.Status(ctx)
	if err != nil {
		return err
	}
	rows := [][]string{{"node", "role", "host", "http", "state", "detail"}}
	unready := 0
	for _, n := range status.Nodes {
		state := "ready"
		if !n.Ready {
			state = "NOT READY"
			unready++
		}
		if n.Status != "active" {
			state += ", " + n.Status
		}
		rows = append(rows, []string{n.Name, n.Role, n.Host, n.HTTP, state, cmp.Or(n.Problem, summarize(n.Detail))})
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(status)
	} else {
		writeTable(os.Stdout, rows, nil)
		fmt.Printf("\n%d shards, %d replicas, %d of %d nodes ready\n", status.Shards, status.Replicas, len(status.Nodes)-unready, len(status.Nodes))
		fmt.Println(describeVersion(status))
		fmt.Print(describeZones(status))
		for _, n := range status.Nodes {
			if n.Warning != "" {
				fmt.Printf("WARNING: %s: %s\n", n.Name, n.Warning)
			}
			if n.Unsafe != "" {
				fmt.Printf("WAIT: %s: %s\n", n.Name, n.Unsafe)
			}
		}
	}
	switch {
	case status.ControlProblem != "":
		return errors.New(status.ControlProblem)
	case unready > 0:
		return errors.New("some nodes are not ready")
	case slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Unsafe != "" }):
		return errors.New("some data is short of copies or still moving: take no storage node away yet")
	}
	return err
}

// summarize leaves out what is zero.
func summarize(detail map[string]any) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(detail)) {
		if v := fmt.Sprint(detail[key]); v != "0" && v != "false" && v != "" && key != "unsafe" {
			parts = append(parts, key+"="+v)
		}
	}
	return strings.Join(parts, " ")
}

type named struct {
	Name string `arg:""`
}

// Tenant is `shardlog tenant`.
type Tenant struct {
	Connection
	Create named `cmd:"" help:"Create a tenant, and print a token that can ingest, query and manage."`
	Limit  struct {
		named
		Set               map[string]int64 `arg:"" optional:"" placeholder:"LIMIT=N" help:"Limits to change, such as datasets=1000. 0 restores a default."`
		EventsPerSecond   *int64           `help:"Short for events_per_second=N."`
		ConcurrentQueries *int64           `help:"Short for concurrent_queries=N."`
		QueryMemoryBytes  *int64           `help:"Short for query_memory_bytes=N."`
	} `cmd:"" help:"Change a tenant's limits, and print those in force."`
	Usage struct {
		Name string `arg:"" optional:"" help:"The tenant. By default all, the largest first."`
	} `cmd:"" help:"Print what tenants keep and have computed."`
	List struct{} `cmd:"" help:"List tenants and their limits."`
	Drop named    `cmd:"" help:"Delete a tenant, its tokens and all of its events."`
}

// Run runs the subcommand.
func (c *Tenant) Run(ctx context.Context, command *kong.Context) error {
	api, err := c.asAdmin()
	if err != nil {
		return err
	}
	switch command.Selected().Name {
	case "create":
		if earlier, _ := api.Tokens(ctx, c.Create.Name); len(earlier) > 0 {
			fmt.Fprintf(os.Stderr, "The tenant %s exists already. This is one more token for it, and the other %d stay good.\n", c.Create.Name, len(earlier))
		}
		if _, err := api.PutTenant(ctx, c.Create.Name, client.Limits{}); err != nil {
			return err
		}
		return printNewToken(ctx, api, c.Create.Name, client.TokenSpec{Scopes: allScopes})
	case "limit":
		return c.changeLimits(ctx, api)
	case "usage":
		return printUsage(ctx, api, c.Usage.Name)
	case "drop":
		return api.DropTenant(ctx, c.Drop.Name)
	}
	tenants, err := api.Tenants(ctx)
	if err != nil {
		return err
	}
	rows := [][]string{{"tenant", "limits other than the defaults"}}
	for _, t := range tenants {
		var set []string
		for _, name := range slices.Sorted(maps.Keys(t.Limits)) {
			set = append(set, fmt.Sprint(name, "=", t.Limits[name]))
		}
		rows = append(rows, []string{t.Name, strings.Join(set, " ")})
	}
	writeTable(os.Stdout, rows, func(int) bool { return false })
	return nil
}

func (c *Tenant) changeLimits(ctx context.Context, api *client.Client) error {
	change := client.Limits{}
	maps.Copy(change, c.Limit.Set)
	for limit, amount := range map[quota.Limit]*int64{
		quota.EventsPerSecond: c.Limit.EventsPerSecond, quota.ConcurrentQueries: c.Limit.ConcurrentQueries, quota.QueryMemoryBytes: c.Limit.QueryMemoryBytes,
	} {
		if amount != nil {
			change[limit.String()] = *amount
		}
	}
	tenant, err := api.PutTenant(ctx, c.Limit.Name, change)
	if err != nil {
		return err
	}
	rows := [][]string{{"limit", "in force"}}
	for _, name := range slices.Sorted(maps.Keys(tenant.InForce)) {
		rows = append(rows, []string{name, fmt.Sprint(tenant.InForce[name])})
	}
	writeTable(os.Stdout, rows, func(col int) bool { return col > 0 })
	return nil
}

// Node is `shardlog node`.
type Node struct {
	Connection
	Add    named `cmd:"" help:"Admit a node that the cluster file lists with \"joins\": true, or end a node's draining."`
	Drain  named `cmd:"" help:"Have a node hand its work and data to others. 'status' shows the progress."`
	Remove struct {
		named
		Force bool `help:"Even a live storage node that is not drained, or a silent one while another host is silent too. What it holds is a copy short until that is repaired, and what only silent nodes hold is lost."`
	} `cmd:"" help:"Forget a node that is drained, or dead for good."`
}

// Run runs the subcommand.
func (c *Node) Run(ctx context.Context, command *kong.Context) error {
	api, err := c.asAdmin()
	if err != nil {
		return err
	}
	switch command.Selected().Name {
	case "drain":
		return api.DrainNode(ctx, c.Drain.Name)
	case "remove":
		return c.remove(ctx, api)
	}
	if c.Cluster == "" {
		return errors.New("give --cluster, the file that lists the new node")
	}
	file, err := c.file()
	if err != nil {
		return err
	}
	n, err := file.Node(c.Add.Name)
	if err != nil {
		return err
	}
	return api.AddNode(ctx, client.Member{Name: n.Name, Role: string(n.Role), Host: n.Host, Zone: n.Zone, RPC: n.RPC, HTTP: n.HTTP, Postgres: n.Postgres})
}
