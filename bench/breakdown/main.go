// Command breakdown shows where the time of a run on several machines goes. It needs Linux. See bench/README.md.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

func main() {
	var cli struct {
		Speeds speedsCommand `cmd:"" help:"Measure this machine's processors, memory, disk and network, before the run."`
		Sample sampleCommand `cmd:"" help:"Record this machine and its nodes during the run."`
		Table  tableCommand  `cmd:"" help:"Make Markdown tables from all machines' records."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&cli, kong.Description("Where the time of the standard load goes."), kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
