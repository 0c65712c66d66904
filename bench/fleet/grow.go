package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/driver"
	"github.com/lanternwatch/shardlog/bench/report"
)

// fullRate is the standard load that has 3,000 tenants, for a fleet of fullSize processes.
const fullRate, fullSize = 40e6, 512

// idleFor is both the wait after the load, and the time for which idle nodes are then measured.
const idleFor = 10 * time.Second

type growCommand struct {
	launcher
	Sizes      []int          `default:"64,128,256,512" help:"Processes. Shards, tenants and load grow with them, so each node's costs should not."`
	Nodes      map[string]int `placeholder:"ROLE=N;..." help:"This many nodes of a role, whatever the size."`
	Duration   time.Duration  `default:"30s" help:"How long to measure the load."`
	EventScale float64        `default:"0.00001" help:"Scales each tenant's events."`
	QueryScale float64        `default:"0.01" help:"Scales each tenant's queries."`
	JSON       string         `name:"json" placeholder:"FILE" help:"Also write the results there, for plot."`
}

// point is what was measured of one fleet.
type point struct {
	shape
	Tenants int `json:"tenants"`
	// StartSeconds is until the cluster served, and SetupSeconds from then
	// until every tenant had a token, a dataset and some history.
	StartSeconds float64 `json:"start_seconds"`
	SetupSeconds float64 `json:"setup_seconds"`
	// The rest are for each node: seconds, percent of a core, MB and a count.
	StartCPU byRole `json:"start_cpu"`
	SetupCPU byRole `json:"setup_cpu"`
	LoadCPU  byRole `json:"load_cpu"`
	IdleCPU  byRole `json:"idle_cpu"`
	Memory   byRole `json:"memory"`
	Sockets  byRole `json:"sockets"`

	Waits    map[string]report.Waits `json:"waits"`
	Verdicts []report.Verdict        `json:"verdicts"`
}

func (g *growCommand) Run(ctx context.Context) error {
	var points []point
	for _, size := range g.Sizes {
		p, err := g.measure(ctx, size)
		if err != nil {
			return err
		}
		p.print()
		points = append(points, p)
		if g.JSON == "" {
			continue
		}
		text, err := json.Marshal(points)
		err = errors.Join(err, os.WriteFile(g.JSON, append(text, '\n'), 0o644))
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *growCommand) measure(ctx context.Context, size int) (point, error) {
	p := point{shape: shapeOf(size), SetupCPU: byRole{}}
	maps.Copy(p.Nodes, g.Nodes)
	began := time.Now()
	c, stop, err := g.start(ctx, p.shape)
	if err != nil {
		return p, err
	}
	defer stop()
	p.StartSeconds = time.Since(began).Seconds()
	log.Printf("serving after %.1f s", p.StartSeconds)

	stopRecording := record(ctx, c)
	result, err := driver.Run(ctx, c, g.load(size))
	readings := stopRecording()
	if err != nil {
		return p, err
	}
	fmt.Print(result.Details(), "\n", result.Summary())
	if result.Checks.Wrong > 0 {
		return p, errors.New("some answers were wrong")
	}
	file := result.File()
	p.Tenants, p.Waits, p.Verdicts = result.Tenants, file.Waits, file.Verdicts

	start := time.Unix(result.Plan.Start, 0)
	from := start.Add(time.Duration(result.Plan.Warmup) * time.Second)
	setUp := readings.at(start.Add(-time.Second))
	p.StartCPU, p.SetupSeconds = readings[0].cpu, setUp.at.Sub(readings[0].at).Seconds()
	for role, cpu := range setUp.cpu {
		p.SetupCPU[role] = cpu - p.StartCPU[role]
	}
	p.LoadCPU = readings.at(from.Add(g.Duration - time.Second)).percentSince(readings.at(from))

	cluster.Sleep(ctx.Done(), time.Now().Add(idleFor))
	idle := readCPU(c)
	cluster.Sleep(ctx.Done(), time.Now().Add(idleFor))
	p.IdleCPU, p.Memory, p.Sockets = readCPU(c).percentSince(idle), meanByRole(c, residentMB), meanByRole(c, sockets)
	return p, ctx.Err()
}

func (g *growCommand) load(size int) driver.Config {
	rate := fullRate * float64(size) / fullSize
	return driver.Config{
		Plan: report.Plan{
			Seed: 1 + rand.Uint64N(1<<32), Rate: rate, EventScale: g.EventScale, QueryScale: g.QueryScale,
			Warmup: 5, Duration: int(g.Duration.Seconds()), Generators: 1, Copies: 3, Cores: cluster.CountCores(g.Cores),
		},
		HistoryRows: 10 * rate * g.EventScale, HistorySpan: 2 * time.Hour,
		Retention: [2]time.Duration{90 * time.Minute, 336 * time.Hour}, DeleteGap: 10 * time.Minute,
		SamplePerKind: 100, CheckFor: 5 * time.Second, Logf: log.Printf,
	}
}

func (p *point) print() {
	fmt.Printf("\n%d processes, %d shards, %d tenants: serving after %.1f s, tenants set up in %.1f s. For each node:\n",
		p.processes(), p.Shards, p.Tenants, p.StartSeconds, p.SetupSeconds)
	fmt.Println("role       nodes  start CPU  setup CPU  under load     idle   memory  sockets")
	for _, role := range roles {
		fmt.Printf("%-10s %5d %8.2f s %8.2f s %10.2f%% %7.2f%% %5.0f MB %8.0f\n", role, p.Nodes[role],
			p.StartCPU[role], p.SetupCPU[role], p.LoadCPU[role], p.IdleCPU[role], p.Memory[role], p.Sockets[role])
	}
	fmt.Println()
}
