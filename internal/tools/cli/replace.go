package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
	"github.com/lanternwatch/shardlog/internal/tools/filesource"
)

// replace is `shardlog send --replace`, which sends all of the files as one batch.
func (c *Send) replace(ctx context.Context, api *client.Client) error {
	var body []byte
	var origin filesource.Origin
	for _, name := range c.Files {
		err := unlessInterrupted(ctx, "nothing was replaced", func() (err error) {
			body, err = c.appendEvents(body, &origin, name)
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if len(body) == 0 {
		return errors.New("there are no events to put in place of the dataset's: to empty it, use `shardlog delete`")
	}
	receipt, err := api.Replace(ctx, c.Dataset, client.Batch{Body: body, Origin: origin.String()})
	if err == nil {
		fmt.Fprintf(os.Stderr, "%s events replaced those of %s\n", humanize.Comma(int64(receipt.Events)), c.Dataset)
	}
	return err
}

func (c *Send) appendEvents(body []byte, origin *filesource.Origin, name string) (_ []byte, err error) {
	file := os.Stdin
	if name != "-" {
		file, err = os.Open(name)
		if err != nil {
			return nil, err
		}
		defer file.Close()
	}
	events, err := c.open(file, name)
	if err != nil {
		return nil, err
	}
	if events.IsOfSamples() {
		return nil, errors.New("it has samples, which can't replace a dataset: send it without --replace")
	}
	if name != "-" && events.IsRegular() && !c.Finished {
		if events.IsGrowing() {
			return nil, errors.New("it is still being written. Nothing was replaced")
		}
		if err := events.CheckFinished(); err != nil {
			return nil, fmt.Errorf("%w. Nothing was replaced. Give --finished if it is whole", err)
		}
	}
	read, err := c.asFile(name, events)
	if err != nil {
		return nil, err
	}
	read.Each = func(visit func(eventfile.Event) error) error {
		return events.Each(func(e eventfile.Event) error {
			body = append(append(body, e.JSON...), '\n')
			if len(body) > event.MaxBodyBytes {
				return fmt.Errorf("a replacement is one batch, which may have %s of JSON", humanize.IBytes(event.MaxBodyBytes))
			}
			return visit(e)
		})
	}
	err = origin.Add(read)
	return body, err
}
