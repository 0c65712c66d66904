package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
	"github.com/lanternwatch/shardlog/internal/tools/filesource"
)

// Send is `shardlog send`.
type Send struct {
	Connection
	Dataset      string   `arg:"" help:"Dataset to add to. The first batch creates it."`
	Files        []string `arg:"" optional:"" help:"NDJSON, JSON, CSV or Arrow files, plain, gzip or zstd, or Parquet files. Each is checked first, and only what the dataset lacks of it is sent. By default standard input, all of which is sent."`
	Again        bool     `help:"Send all of each file anew, even if it was sent before."`
	AllowOverlap bool     `help:"Resume each file as usual, and send the rest of it even if that seems to have events of another file."`
	Growing      bool     `help:"The files are still being written: leave a last line that has no line end for the next run." xor:"growing"`
	Finished     bool     `help:"The files are whole, even if one has no line end after its last line and seems to be in use." xor:"growing"`
	Replace      bool     `help:"Replace all of the dataset's events with these in one step, as for a lookup table. It needs the manage scope." xor:"growing"`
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
	for _, name := range c.Files {
		if _, err := os.Stat(name); err != nil && name != "-" {
			return err
		}
	}
	if len(c.Text) > 0 && !slices.ContainsFunc(c.Files, c.IsCSV) {
		return errors.New("--text is for CSV: give --format csv, or a file whose name ends in .csv")
	}
	if c.Replace {
		return c.replace(ctx, api)
	}
	s, began := &sender{Send: c, api: api, files: filesource.Sender{Client: api, Dataset: c.Dataset, Again: c.Again, AllowOverlap: c.AllowOverlap, Rotated: c.Growing}}, time.Now()
	for i, name := range c.Files {
		err = s.send(ctx, name)
		if err != nil {
			err = fmt.Errorf("%s: %w", name, err)
			if c.Again && len(c.Files) > 1 {
				err = fmt.Errorf("%w. Of the other files, the %d before it were sent anew, and the %d after it still need --again", err, i, len(c.Files)-i-1)
			}
			break
		}
	}
	fmt.Fprintf(os.Stderr, "%s events saved to %s in %s\n", humanize.Comma(s.saved.Load()), c.Dataset, time.Since(began).Round(time.Millisecond))
	return err
}

type sender struct {
	*Send
	api   *client.Client
	files filesource.Sender
	saved atomic.Int64
}

func (s *sender) send(ctx context.Context, name string) error {
	file := os.Stdin
	if name != "-" {
		var err error
		file, err = os.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		// An empty file is read as a pipe is, since those in /proc claim to be. What it got meanwhile would be in no source.
		if _, err := file.ReadAt(make([]byte, 1), 0); err == io.EOF {
			return nil
		}
	}
	events, err := s.open(file, name)
	if err != nil {
		return err
	}
	if events.IsOfSamples() {
		return s.sendSamples(ctx, events)
	}
	if name != "-" && events.IsRegular() {
		return s.sendFile(ctx, name, events)
	}
	total := int64(-1)
	if events.IsRegular() {
		total = events.Size()
	}
	bar := newByteBar(total, "sending")
	defer bar.Finish()
	events.Progress = progress{bar}
	return unlessInterrupted(ctx, "batches under way may have been saved too", func() error { return s.sendStream(ctx, events) })
}

func (c *Send) open(file *os.File, name string) (*eventfile.File, error) {
	events, err := eventfile.Open(file, c.Options)
	if err == nil {
		events.Warn = func(warning string) { fmt.Fprintf(os.Stderr, "warning: %s: %s\n", name, warning) }
	}
	return events, err
}

// unlessInterrupted does not wait for a read from a pipe or a terminal, which cannot be interrupted.
func unlessInterrupted(ctx context.Context, outcome string, read func() error) error {
	result := make(chan error, 1)
	go func() { result <- read() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errors.New("interrupted; " + outcome)
	}
}

func (s *sender) sendStream(ctx context.Context, events *eventfile.File) error {
	w := s.api.NewWriter(s.Dataset, client.WriterConfig{OnReceipt: func(r client.Receipt) { s.saved.Add(int64(r.Events)) }})
	err := events.Each(func(e eventfile.Event) error {
		if e.BeginsBatch {
			if err := w.Flush(ctx); err != nil {
				return err
			}
		}
		return w.WriteJSON(ctx, e.JSON)
	})
	if err != nil {
		_ = w.Discard(ctx) // so that a short input is saved whole or not at all. If ctx has ended, Close says so
	}
	if closeErr := w.Close(ctx); closeErr != nil {
		return closeErr
	}
	return err
}

func (c *Send) asFile(name string, events *eventfile.File) (f filesource.File, err error) {
	f = filesource.File{Each: events.Each, Resuming: events.CheckTypesSince, Typing: c.Typing()}
	if name == "-" || !events.IsRegular() {
		return f, nil
	}
	if info, err := os.Stat(name); err == nil { // or else it has been moved since it was opened
		f.Modified = info.ModTime()
	}
	f.Path, err = filepath.Abs(name)
	return f, err
}

// sendFile sends a regular file as a source. The bar is only decoration, so its errors are ignored.
func (s *sender) sendFile(ctx context.Context, name string, events *eventfile.File) error {
	file, err := s.asFile(name, events)
	if err != nil {
		return err
	}
	bar := newByteBar(events.Size(), "checking")
	defer func() { _ = bar.Finish() }()
	events.Progress = progress{bar}
	say := func(news string) {
		_ = bar.Clear()
		fmt.Fprintf(os.Stderr, "%s: %s\n", name, news)
	}
	if events.EndsInMidLine() && (s.Growing || events.IsGrowing()) {
		say("its last line is still being written, and is left for the next run")
		if err := events.OmitLastLine(); err != nil {
			return err
		}
	} else if !s.Finished {
		if err := events.CheckFinished(); err != nil {
			return fmt.Errorf("%w. Nothing was sent. Give --growing to leave that line for the next run, or --finished if it is whole", err)
		}
	}
	source := &s.files
	source.Say = say
	source.Sending = func(skipped, total int64) {
		_ = bar.Finish()
		bar, events.Progress = newCountBar(total-skipped, "sending"), nil
	}
	source.Saved = func(events int64) {
		s.saved.Add(events)
		_ = bar.Add64(events)
	}
	err = source.Send(ctx, file)
	switch {
	case err != nil && ctx.Err() != nil && source.NeedsAgain():
		return errors.New("interrupted before any of it was sent: to go on, send it once more with --again")
	case err != nil && ctx.Err() != nil:
		return errors.New("interrupted: to go on, send it once more, without --again")
	case errors.Is(err, filesource.ErrBadFile) && events.EndsInMidLine():
		return fmt.Errorf("%w. If the fault is in a last line that is still being written, give --growing", err)
	}
	return err
}
