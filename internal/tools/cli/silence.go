package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/client"
)

// Silence is `shardlog silence`.
type Silence struct {
	Connection
	Add struct {
		named
		Match   map[string]string `arg:"" mapsep:"none" placeholder:"LABEL=VALUE" help:"The labels that an alert must have. alertname is its rule."`
		For     time.Duration     `default:"2h" placeholder:"DURATION" help:"How long it lasts: 2h by default."`
		Comment string            `help:"Why."`
	} `cmd:"" help:"Create or replace a silence."`
	List   struct{} `cmd:"" help:"List the silences that have not ended."`
	Delete named    `cmd:"" help:"End a silence. What still fires is sent."`
}

// Help is the longer text of --help.
func (*Silence) Help() string {
	return `A silenced alert is recorded, and not sent.

    shardlog silence add deploy alertname=errors service=cart --for 30m`
}

// Run runs the subcommand.
func (c *Silence) Run(ctx context.Context, command *kong.Context) error {
	api, err := c.asTenant(interactiveRetry)
	if err != nil {
		return err
	}
	switch command.Selected().Name {
	case "add":
		until := time.Now().Add(c.Add.For)
		err := api.PutSilence(ctx, client.Silence{Name: c.Add.Name, Match: c.Add.Match, Until: until, Comment: c.Add.Comment})
		if err == nil {
			fmt.Println(pairs(c.Add.Match), "is silenced until", formatSecond(until))
		}
		return err
	case "delete":
		return api.DeleteSilence(ctx, c.Delete.Name)
	}
	silences, err := api.Silences(ctx)
	if err != nil {
		return err
	}
	table := [][]string{{"silence", "until", "match", "comment"}}
	for _, s := range silences {
		table = append(table, []string{s.Name, formatSecond(s.Until), pairs(s.Match), s.Comment})
	}
	writeTable(os.Stdout, table, nil)
	return nil
}
