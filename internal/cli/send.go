package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/eventfile"
)

// Send is `shardlog send`.
type Send struct {
	Connection
	Dataset string   `arg:"" help:"Dataset to add to. The first batch creates it."`
	Files   []string `arg:"" optional:"" help:"NDJSON, JSON, CSV or Arrow files, plain, gzip or zstd, or Parquet files. Standard input by default."`
	eventfile.Options
}

// Run sends the files one after another, and stops at the first failure.
func (c *Send) Run(ctx context.Context) error {
	api, err := c.asTenant(2 * time.Minute)
	if err != nil {
		return err
	}
	if len(c.Files) == 0 {
		c.Files = []string{"-"}
	}
	bar, err := newProgressBar(c.Files)
	if err != nil {
		return err
	}
	s := &sender{api: api, dataset: c.Dataset, options: c.Options}
	if len(c.Text) > 0 && !slices.ContainsFunc(c.Files, c.IsCSV) {
		return errors.New("--text is for CSV: give --format csv, or a file whose name ends in .csv")
	}
	began := time.Now()
	for _, name := range c.Files {
		err = s.sendFile(ctx, name, bar)
		if err != nil {
			err = fmt.Errorf("%s: %w", name, err)
			break
		}
	}
	_ = bar.Finish() // it is only decoration
	fmt.Fprintf(os.Stderr, "%s events saved to %s in %s\n", humanize.Comma(s.saved.Load()), c.Dataset, time.Since(began).Round(time.Millisecond))
	return err
}

func newProgressBar(files []string) (*progressbar.ProgressBar, error) {
	var total int64
	known := true
	for _, name := range files {
		info, err := os.Stdin.Stat()
		if name != "-" {
			info, err = os.Stat(name)
		}
		if err != nil {
			return nil, err
		}
		total, known = total+info.Size(), known && info.Mode().IsRegular()
	}
	if !known || total == 0 {
		total = -1
	}
	return newByteBar(total, "sending"), nil
}

// newByteBar shows only on a terminal. A total of -1 is unknown.
func newByteBar(total int64, description string) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetDescription(description),
		progressbar.OptionShowBytes(true),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
		// Otherwise a goroutine of the bar's own draws it, and races with its end.
		progressbar.OptionSetSpinnerChangeInterval(0),
	)
}

// progress never fails a read, as the bar would if a file grew past its first size.
type progress struct{ bar *progressbar.ProgressBar }

func (p progress) Write(b []byte) (int, error) {
	_ = p.bar.Add(len(b))
	return len(b), nil
}

type sender struct {
	api     *client.Client
	dataset string
	options eventfile.Options
	saved   atomic.Int64
}

func (s *sender) count(r client.Receipt) { s.saved.Add(int64(r.Events)) }

func (s *sender) sendFile(ctx context.Context, name string, bar *progressbar.ProgressBar) error {
	file := os.Stdin
	if name != "-" {
		var err error
		file, err = os.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
	}
	events, err := eventfile.Open(file, s.options)
	if err != nil {
		return err
	}
	events.Progress = progress{bar}
	events.Warn = func(warning string) { fmt.Fprintf(os.Stderr, "warning: %s: %s\n", name, warning) }
	// A read from a pipe or a terminal cannot be interrupted, so don't wait for one.
	result := make(chan error, 1)
	go func() { result <- s.send(ctx, events) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errors.New("interrupted; batches under way may have been saved too")
	}
}

func (s *sender) send(ctx context.Context, events *eventfile.File) error {
	w := s.api.NewWriter(s.dataset, client.WriterConfig{OnReceipt: s.count})
	err := events.Each(func(e eventfile.Event) error { return w.WriteJSON(ctx, e.JSON) })
	if err != nil {
		_ = w.Discard(ctx) // so that a short input is saved whole or not at all. If ctx has ended, Close says so
	}
	if closeErr := w.Close(ctx); closeErr != nil {
		return closeErr
	}
	return err
}
