// Command backfill stores weeks of one tenant's events in minutes, for the standard load's --backfilled.
//
// Run it on any number of machines at once, with the same flags: they share out the work,
// and none ends with success before its part is in.
package main

import (
	"context"
	"log"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/bench/filler"
	"github.com/lanternwatch/shardlog/bench/workload"
)

type options struct {
	Cluster   string        `required:"" type:"existingfile" help:"The cluster file, with its secret. Under 'up' that is topology.json."`
	Seed      uint64        `required:"" help:"Decides the events and the tenant's name."`
	End       int64         `required:"" placeholder:"UNIX" help:"When the history ends."`
	Span      time.Duration `default:"336h" help:"How far back it goes."`
	Rate      float64       `help:"Its events a second. By default the median tenant's 5,370."`
	Regrouped bool          `help:"Store the closed hours in buckets by user, as compactors leave them after many deletes of users."`
	Record    string        `help:"Where to write the record for the standard load."`
	Workers   int           `help:"Periods made at once. By default one for each processor."`
	Round     int           `help:"If a machine failed, run again with the next number, within the key window. Blocks that are in already are left out."`
}

func main() {
	var o options
	command := kong.Parse(&o)
	record, err := filler.Fill(context.Background(), filler.Options{
		ClusterFile: o.Cluster, Regrouped: o.Regrouped, Workers: o.Workers, Round: o.Round, Logf: log.Printf,
		History: workload.History{Seed: o.Seed, Rate: o.Rate, End: time.Unix(o.End, 0), Periods: int(o.Span / workload.HistoryPeriod)},
	})
	if err == nil && o.Record != "" {
		err = record.Save(o.Record)
	}
	command.FatalIfErrorf(err)
}
