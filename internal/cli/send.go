package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/lanternwatch/shardlog/client"
)

// maxBodyBytes is the API's limit on one batch.
const maxBodyBytes = 64 << 20

// Send is `shardlog send`.
type Send struct {
	Connection
	Dataset string   `arg:"" help:"Dataset to add to. The first batch creates it."`
	Files   []string `arg:"" optional:"" help:"NDJSON, JSON, CSV or Arrow stream files, plain, gzip or zstd, or Parquet files. Standard input by default."`
	Format  string   `short:"f" enum:"auto,csv,parquet,lines" default:"auto" help:"One of csv, parquet and lines, where each line is an event's body. By default, names with .csv and .parquet are taken for those."`
	Text    []string `placeholder:"COLUMN" help:"CSV columns that stay text even where they look like numbers."`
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
	s := &sender{api: api, dataset: c.Dataset, format: c.Format, asText: c.Text}
	if len(c.Text) > 0 && !slices.ContainsFunc(c.Files, func(name string) bool { return s.formatOf(name) == "csv" }) {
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
	format  string
	asText  []string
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
	// A read from a pipe or a terminal cannot be interrupted, so don't wait for one.
	result := make(chan error, 1)
	go func() {
		if format := s.formatOf(name); format == "parquet" {
			result <- s.sendEvents(ctx, func(emit func([]byte) error) error { return eachParquetRow(file, emit) })
		} else {
			result <- s.send(ctx, format, io.TeeReader(file, progress{bar}))
		}
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errors.New("interrupted; batches under way may have been saved too")
	}
}

func (s *sender) formatOf(name string) string {
	extension := filepath.Ext(strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(name), ".gz"), ".zst"))
	if s.format == "auto" && (extension == ".csv" || extension == ".parquet") {
		return extension[1:]
	}
	return s.format
}

func (s *sender) send(ctx context.Context, format string, src io.Reader) error {
	in := bufio.NewReaderSize(src, 256<<10)
	magic, _ := in.Peek(2) // a failure comes again at the next read
	switch string(magic) {
	case "\x1f\x8b":
		plain, err := gzip.NewReader(in)
		if err != nil {
			return err
		}
		return s.send(ctx, format, plain)
	case "\x28\xb5":
		plain, err := zstd.NewReader(in)
		if err != nil {
			return err
		}
		defer plain.Close()
		return s.send(ctx, format, plain)
	case "\xff\xff":
		return s.sendArrow(ctx, in)
	}
	return s.sendEvents(ctx, func(emit func([]byte) error) error {
		switch format {
		case "csv":
			return eachCSVRow(in, s.asText, emit)
		case "lines":
			return eachLine(in, emit)
		}
		return eachEvent(in, emit)
	})
}

func (s *sender) sendEvents(ctx context.Context, each func(emit func([]byte) error) error) error {
	w := s.api.NewWriter(s.dataset, client.WriterConfig{OnReceipt: s.count})
	err := each(func(event []byte) error { return w.WriteJSON(ctx, event) })
	if closeErr := w.Close(ctx); closeErr != nil {
		return closeErr
	}
	return err
}

func (s *sender) sendArrow(ctx context.Context, in io.Reader) error {
	body, err := io.ReadAll(io.LimitReader(in, maxBodyBytes+1))
	if err != nil {
		return err
	}
	if len(body) > maxBodyBytes {
		return errors.New("an Arrow stream goes as one batch, of 64 MiB at most: split it")
	}
	receipt, err := s.api.Send(ctx, s.dataset, client.Batch{Body: body, ContentType: client.Arrow})
	s.count(receipt)
	return err
}

// eachEvent reads NDJSON, or else JSON objects and arrays of them laid out in
// any way. The first line tells which.
func eachEvent(in *bufio.Reader, emit func([]byte) error) error {
	for {
		b, err := in.Peek(1)
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		if b[0] == '[' {
			return eachElement(json.NewDecoder(in), emit)
		}
		if len(bytes.TrimSpace(b)) > 0 {
			break
		}
		_, _ = in.Discard(1) // it was peeked
	}
	first, err := in.ReadBytes('\n')
	if err != nil && err != io.EOF {
		return err
	}
	all := io.MultiReader(bytes.NewReader(first), in)
	if !json.Valid(first) {
		return eachValue(json.NewDecoder(all), emit)
	}
	lines := bufio.NewScanner(all)
	lines.Buffer(make([]byte, 256<<10), maxBodyBytes)
	for n := 1; lines.Scan(); n++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		if err := emit(lines.Bytes()); err != nil {
			return fmt.Errorf("line %d: %w", n, err)
		}
	}
	return lines.Err()
}

func eachElement(dec *json.Decoder, emit func([]byte) error) error {
	for {
		open, err := dec.Token()
		if err == io.EOF {
			return nil
		}
		if err != nil || open != json.Delim('[') {
			return errors.Join(errors.New("only another array may follow an array of events"), err)
		}
		for err == nil && dec.More() {
			err = emitNext(dec, emit)
		}
		if err == nil {
			_, err = dec.Token()
		}
		if err != nil {
			return fmt.Errorf("in an array, at byte %d: %w", dec.InputOffset(), err)
		}
	}
}

func eachValue(dec *json.Decoder, emit func([]byte) error) error {
	for {
		if err := emitNext(dec, emit); err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("at byte %d: %w", dec.InputOffset(), err)
		}
	}
}

func emitNext(dec *json.Decoder, emit func([]byte) error) error {
	var event json.RawMessage
	if err := dec.Decode(&event); err != nil {
		return err
	}
	return emit(event)
}
