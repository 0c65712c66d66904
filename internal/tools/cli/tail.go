package cli

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
)

const (
	// tailEvery is how often a tail that has caught up asks again.
	tailEvery = 250 * time.Millisecond
	// behindAfter is how long it may take to catch up without a word.
	behindAfter = 5 * time.Second
	// maxTailWarnings bounds those that are remembered, so as not to repeat them.
	maxTailWarnings = 100
)

// Tail is `shardlog tail`.
type Tail struct {
	Connection
	Dataset string `arg:"" help:"The dataset's name."`
	Where   string `help:"An SQL condition. By default every event is printed."`
}

// Help is the longer text of --help.
func (*Tail) Help() string {
	return `Each event that is saved from now on is printed once, as a line of JSON, whatever its time.
If the tail falls too far behind, it says on standard error how many it has left out.

    shardlog tail requests --where "status >= 500"`
}

// Run goes on until it is interrupted.
func (c *Tail) Run(ctx context.Context) error {
	api, err := c.asTenant(2 * time.Minute)
	if err != nil {
		return err
	}
	// A write to a full pipe cannot be interrupted, so don't wait long for one.
	result := make(chan error, 1)
	go func() { result <- c.follow(ctx, api) }()
	select {
	case err = <-result:
	case <-ctx.Done():
		select {
		case <-result:
		case <-time.After(time.Second):
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (c *Tail) follow(ctx context.Context, api *client.Client) error {
	out, warned := bufio.NewWriterSize(os.Stdout, 64<<10), map[string]bool{}
	caughtUp, isBehind := time.Now(), false
	for tail := (client.Tail{Where: c.Where}); ; {
		page, err := api.Tail(ctx, c.Dataset, tail)
		if err != nil {
			return err
		}
		if tail.Cursor == "" {
			fmt.Fprintf(os.Stderr, "following %s: Ctrl-C stops it\n", c.Dataset)
			caughtUp = time.Now()
		}
		tail.Cursor = page.Cursor
		for _, warning := range page.Warnings {
			if !warned[warning] && len(warned) < maxTailWarnings {
				warned[warning] = true
				fmt.Fprintln(os.Stderr, "warning:", printable(warning))
			}
		}
		if page.Missed > 0 {
			fmt.Fprintf(os.Stderr, "warning: the tail has fallen behind, and has left out %s events\n", humanize.Comma(int64(page.Missed)))
		} else if page.More && !isBehind && time.Since(caughtUp) > behindAfter {
			isBehind = true
			fmt.Fprintln(os.Stderr, "warning: the tail is falling behind, since events arrive faster than they are printed: narrow it with --where")
		}
		for _, event := range page.Events {
			_, _ = out.Write(append(event, '\n')) // Flush reports it
		}
		if err := out.Flush(); err != nil {
			return err
		}
		if !page.More {
			caughtUp, isBehind = time.Now(), false
			beat.Sleep(ctx, tailEvery)
		}
	}
}
