package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
)

// Dataset is `shardlog dataset`.
type Dataset struct {
	Connection
	List struct{} `cmd:"" help:"List datasets."`
	Show struct {
		named
		JSON bool `name:"json" help:"Print JSON instead of tables."`
	} `cmd:"" help:"Show a dataset's settings, size and fields."`
	Create  datasetSettings `cmd:"" help:"Create a dataset before its first events, with settings."`
	Set     datasetSettings `cmd:"" help:"Change the settings of a dataset that exists."`
	Deletes named           `cmd:"" help:"List the deletes whose events are not yet erased from the disks."`
	Drop    struct {
		named
		Yes bool `short:"y" help:"Do not ask before dropping."`
	} `cmd:"" help:"Delete a dataset and all of its events."`
}

type datasetSettings struct {
	named
	Partitions    int    `placeholder:"N" help:"A power of two, up to 8192."`
	Retention     string `placeholder:"DURATION" help:"How long events are kept, such as 336h, or forever. Older ones are deleted for good."`
	EraseWithin   string `placeholder:"DURATION" help:"How long deleted events may stay on the disks: 10m at least."`
	Autoscale     *bool  `negatable:"" help:"Whether partitions follow the load."`
	EqualRequests string `placeholder:"refuse|keep" help:"What becomes of a shipper's request that has the same bytes as an earlier one, and nothing to show that it is a retry. With keep, its retries count twice."`

	Derive   map[string]string `placeholder:"NAME=SQL" mapsep:"none" help:"Add or change a derived field, which queries can use like any other. Repeat for several."`
	Underive []string          `placeholder:"NAME" sep:"none" help:"Remove a derived field."`
	Weight   *string           `placeholder:"FIELD" help:"Count each event as many times as this field says, for sampled events. '' ends that."`
}

// change keeps the derived fields that it does not name.
func (s datasetSettings) change(ctx context.Context, api *client.Client) (client.Settings, error) {
	change := client.Settings{Partitions: s.Partitions, Retention: s.Retention, Autoscale: s.Autoscale, EraseWithin: s.EraseWithin,
		EqualRequests: s.EqualRequests, Weight: s.Weight}
	if len(s.Derive)+len(s.Underive) == 0 {
		return change, nil
	}
	derived := map[string]string{}
	switch d, err := api.Describe(ctx, s.Name); {
	case err != nil && !isNotFound(err):
		return change, err
	case d.Derived != nil:
		derived = *d.Derived
	}
	for _, name := range s.Underive {
		if derived[name] == "" {
			return change, fmt.Errorf("%s has no derived field %q", s.Name, name)
		}
		delete(derived, name)
	}
	maps.Copy(derived, s.Derive)
	change.Derived = &derived
	return change, nil
}

func isNotFound(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Status == http.StatusNotFound
}

// Run runs the subcommand.
func (c *Dataset) Run(ctx context.Context, command *kong.Context) error {
	api, err := c.asTenant(interactiveRetry)
	if err != nil {
		return err
	}
	switch command.Selected().Name {
	case "show":
		return c.show(ctx, api)
	case "create":
		change, err := c.Create.change(ctx, api)
		if err != nil {
			return err
		}
		return printSettings(api.Configure(ctx, c.Create.Name, change))
	case "set":
		change, err := c.Set.change(ctx, api)
		if err != nil {
			return err
		}
		if change == (client.Settings{}) {
			return errors.New("give a setting to change, such as --retention")
		}
		settings, err := api.Reconfigure(ctx, c.Set.Name, change)
		if isNotFound(err) {
			return fmt.Errorf("%w: 'shardlog dataset list' has the names, and 'shardlog dataset create' makes a new one", err)
		}
		return printSettings(settings, err)
	case "deletes":
		return c.listDeletes(ctx, api)
	case "drop":
		return c.drop(ctx, api)
	}
	names, err := api.Datasets(ctx)
	for _, name := range names {
		fmt.Println(name)
	}
	return err
}

func printSettings(s client.Settings, err error) error {
	if err == nil {
		fmt.Printf("partitions    %d\nautoscale     %t\nretention     %s\nerase within  %s\n",
			s.Partitions, s.Autoscale != nil && *s.Autoscale, s.Retention, s.EraseWithin)
	}
	if s.EqualRequests != "" {
		fmt.Println("equal requests", s.EqualRequests)
	}
	if s.Weight != nil {
		fmt.Println("weight       ", *s.Weight)
	}
	if s.Derived != nil {
		for _, name := range slices.Sorted(maps.Keys(*s.Derived)) {
			fmt.Printf("derived       %s = %s\n", name, (*s.Derived)[name])
		}
	}
	if s.Warning != "" {
		fmt.Fprintln(os.Stderr, "WARNING:", s.Warning)
	}
	return err
}

func (c *Dataset) show(ctx context.Context, api *client.Client) error {
	d, err := api.Describe(ctx, c.Show.Name)
	if err != nil {
		return err
	}
	if c.Show.JSON {
		return json.NewEncoder(os.Stdout).Encode(d)
	}
	_ = printSettings(d.Settings, nil)
	fmt.Printf("stored        %s in %s blocks, on %d shards\n\n", humanize.IBytes(uint64(d.Bytes)), humanize.Comma(d.Blocks), len(d.Shards))
	rows := [][]string{{"field", "types"}}
	for _, f := range d.Fields {
		rows = append(rows, []string{f.Name, strings.Join(f.Types, ", ")})
	}
	writeTable(os.Stdout, rows, nil)
	return nil
}

func (c *Dataset) listDeletes(ctx context.Context, api *client.Client) error {
	deletes, err := api.Unerased(ctx, c.Deletes.Name)
	if err != nil {
		return err
	}
	rows := [][]string{{"created", "where"}}
	for _, d := range deletes {
		rows = append(rows, []string{d.Created.Format(time.RFC3339), d.Where})
	}
	writeTable(os.Stdout, rows, nil)
	return nil
}

func (c *Dataset) drop(ctx context.Context, api *client.Client) error {
	name := c.Drop.Name
	// This also finds a mistyped name, which a drop would take for one already dropped.
	matches, err := api.CountMatches(ctx, name, client.Deletion{Where: "true"}, 0)
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		fmt.Printf("%s has %s events\n", name, humanize.Comma(matches.Matched))
	case refused && (refusal.Status == http.StatusNotFound || refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden):
		return err
	default:
		// Dropping is a way out of full disks and damaged blocks, so it must not need a count.
		fmt.Fprintf(os.Stderr, "the events of %s could not be counted: %v\n", name, err)
	}
	if !c.Drop.Yes {
		if err := confirm(ctx, "To drop it for good, type its name: ", name); err != nil {
			return err
		}
	}
	if err := api.DropDataset(ctx, name); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "dropped")
	return nil
}
