package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// exportRetry outlasts the restart of a node, and other exports of some size.
const exportRetry = 30 * time.Second

// Export is `shardlog export`.
type Export struct {
	Connection
	Dataset string `arg:"" help:"The dataset's name."`
	Where   string `help:"An SQL condition. By default every event is exported."`
	To      string `required:"" placeholder:"FILE" help:"The Parquet file to write. It appears only once it is whole."`
}

// Help is the longer text of --help.
func (*Export) Help() string {
	return `The file is exact at the positions in its metadata. docs/operations/backup.md has its types.

    shardlog export requests --where "time > now() - interval '1 day'" --to day.parquet`
}

// Run writes beside the file and then renames, so a failure leaves no file, or the old one.
func (c *Export) Run(ctx context.Context) error {
	api, err := c.asTenant(exportRetry)
	if err != nil {
		return err
	}
	if info, err := os.Stat(c.To); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not an ordinary file", c.To)
	}
	partial, err := os.CreateTemp(filepath.Dir(c.To), ".export-*")
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	defer partial.Close()

	bar := newByteBar(-1, "exporting")
	exported, err := api.Export(ctx, c.Dataset, c.Where, func() (io.Writer, error) {
		_, err := partial.Seek(0, io.SeekStart)
		return io.MultiWriter(partial, progress{bar}), errors.Join(err, partial.Truncate(0))
	})
	_ = bar.Finish()
	if err != nil {
		return err
	}
	if err := partial.Sync(); err != nil {
		return err
	}
	if err := cluster.Rename(partial.Name(), c.To); err != nil {
		return err
	}
	for _, w := range exported.Warnings {
		fmt.Fprintln(os.Stderr, "warning:", printable(w))
	}
	fmt.Printf("Exported %s events to %s.\n", humanize.Comma(exported.Rows), c.To)
	return nil
}

// Version is `shardlog version`.
type Version struct{}

// Run prints one line.
func (*Version) Run() error {
	build := version.Current()
	fmt.Printf("shardlog %s (revision %s, %s, cluster versions %d to %d)\n", build.Version, build.Revision, build.GoVersion, version.Spoken(0).Oldest, version.Latest())
	return nil
}
