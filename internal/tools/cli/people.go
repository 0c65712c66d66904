package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/client"
)

type rightsFlags struct {
	Scopes   []string `required:"" enum:"ingest,query,edit,manage,admin" help:"Some of ingest, query, edit, manage and admin."`
	Datasets []string `help:"The only datasets that exist for it. By default, all."`
}

// datasets keeps an empty flag, as from an unset variable, from meaning all.
func (f rightsFlags) datasets(command *kong.Context) []string {
	if GivenFlags(command)["datasets"] {
		return append([]string{}, f.Datasets...)
	}
	return nil
}

func describeDatasets(datasets []string) string { return cmp.Or(strings.Join(datasets, ","), "(all)") }

func describeEnd(expires time.Time) string {
	if expires.IsZero() {
		return ""
	}
	return expires.Format(time.RFC3339)
}

func printNewToken(ctx context.Context, api *client.Client, tenant string, spec client.TokenSpec) error {
	token, err := api.IssueToken(ctx, tenant, spec)
	if err == nil {
		fmt.Println(token.Token)
	}
	return err
}

// Token is `shardlog token`.
type Token struct {
	Connection
	Create struct {
		Tenant string `arg:""`
		rightsFlags
		Name      string `help:"What it is for."`
		ExpiresIn string `placeholder:"DURATION" help:"How long it lasts. By default, until it is revoked."`
	} `cmd:"" help:"Print a new token. It cannot be shown again."`
	List struct {
		Tenant string `arg:""`
	} `cmd:"" help:"List a tenant's tokens."`
	Revoke struct {
		Tenant   string `arg:""`
		ID       string `arg:"" help:"From the list."`
		WithMade bool   `help:"Also end the tokens that it made. Those of someone who has signed in end in any case."`
	} `cmd:"" help:"End a token."`
}

// Run runs the subcommand.
func (c *Token) Run(ctx context.Context, command *kong.Context) error {
	api, err := c.asAdmin()
	if err != nil {
		return err
	}
	switch command.Selected().Name {
	case "create":
		spec := client.TokenSpec{Scopes: c.Create.Scopes, Datasets: c.Create.datasets(command), Name: c.Create.Name, ExpiresIn: c.Create.ExpiresIn}
		return printNewToken(ctx, api, c.Create.Tenant, spec)
	case "revoke":
		others, err := api.Revoke(ctx, c.Revoke.Tenant, c.Revoke.ID, c.Revoke.WithMade)
		if len(others.Ended) > 0 {
			fmt.Println("These ended with it:", strings.Join(others.Ended, " "))
		}
		if len(others.Made) > 0 {
			fmt.Println("It made these, which still work:", strings.Join(others.Made, " "))
		}
		return err
	}
	tokens, err := api.Tokens(ctx, c.List.Tenant)
	if err != nil {
		return err
	}
	rows := [][]string{{"id", "scopes", "created", "expires", "name", "datasets", "made by"}}
	for _, t := range tokens {
		rows = append(rows, []string{t.ID, strings.Join(t.Scopes, ","), t.Created.Format(time.RFC3339), describeEnd(t.Expires),
			cmp.Or(t.Name, t.Person), describeDatasets(t.Datasets), cmp.Or(t.MadeBy, t.Maker)})
	}
	writeTable(os.Stdout, rows, nil)
	return nil
}

type tenantsGroup struct {
	Tenant string `arg:""`
	Group  string `arg:"" help:"As the identity provider names it."`
}

// Group is `shardlog group`.
type Group struct {
	Connection
	Set struct {
		tenantsGroup
		rightsFlags
	} `cmd:"" help:"Say what a group's members may do in a tenant."`
	List struct {
		Tenant string `arg:""`
	} `cmd:"" help:"List the groups that have rights in a tenant."`
	Remove tenantsGroup `cmd:"" help:"Take a group's rights away, and sign its members out."`
}

// Run runs the subcommand.
func (c *Group) Run(ctx context.Context, command *kong.Context) error {
	api, err := c.asAdmin()
	if err != nil {
		return err
	}
	switch command.Selected().Name {
	case "set":
		return api.PutGroup(ctx, c.Set.Tenant, client.Group{Name: c.Set.Group, Scopes: c.Set.Scopes, Datasets: c.Set.datasets(command)})
	case "remove":
		return api.DeleteGroup(ctx, c.Remove.Tenant, c.Remove.Group)
	}
	groups, err := api.Groups(ctx, c.List.Tenant)
	if err != nil {
		return err
	}
	rows := [][]string{{"group", "scopes", "datasets", "expires"}}
	for _, g := range groups {
		rows = append(rows, []string{g.Name, strings.Join(g.Scopes, ","), describeDatasets(g.Datasets), describeEnd(g.Expires)})
	}
	writeTable(os.Stdout, rows, nil)
	return nil
}
