package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/launch"
)

const (
	demoTenant  = "demo"
	demoDataset = "requests"
	demoTick    = 100 * time.Millisecond
	demoQuery   = `SELECT service, count(*) AS requests, count(*) FILTER (WHERE status >= 500) AS errors,
           percentile_disc(0.99) WITHIN GROUP (ORDER BY duration_ms) AS p99_ms
    FROM requests WHERE time > now() - interval '1 minute' GROUP BY 1 ORDER BY 2 DESC`
)

// Demo feeds a made-up shop's requests to a cluster until ctx ends, and tells
// the reader of out how to query them.
func Demo(ctx context.Context, m launch.Manifest, out io.Writer) error {
	admin, err := client.New(client.Config{URLs: []string{m.URL}, Token: m.AdminToken, CAFile: m.CA})
	if err != nil {
		return err
	}
	if _, err := admin.PutTenant(ctx, demoTenant, client.Limits{}); err != nil {
		return err
	}
	token, err := admin.CreateToken(ctx, demoTenant, allScopes...)
	if err != nil {
		return err
	}
	api := admin.WithToken(token.Token)
	if _, err := api.Configure(ctx, demoDataset, client.Settings{Retention: "24h"}); err != nil {
		return err
	}
	w := api.NewWriter(demoDataset, client.WriterConfig{Linger: 250 * time.Millisecond})
	defer w.Close(ctx)
	ticks := time.NewTicker(demoTick)
	defer ticks.Stop()
	for now, first := time.Now(), true; ; first = false {
		// Traffic swells and ebbs, so that a chart has something to show.
		for range 100 + int(50*math.Sin(float64(now.UnixMilli())/15_000)) {
			if err := w.Write(ctx, demoEvent(now.Add(-rand.N(demoTick)))); err != nil {
				return err
			}
		}
		if first {
			if err := w.Flush(ctx); err != nil {
				return err
			}
			invite(out, m, token.Token)
		}
		select {
		case <-ctx.Done():
			return nil
		case now = <-ticks.C:
		}
	}
}

func invite(out io.Writer, m launch.Manifest, token string) {
	env := fmt.Sprintf("SHARDLOG_URL=%s SHARDLOG_TOKEN=%s", m.URL, token)
	if m.CA != "" {
		env += " SHARDLOG_CA=" + m.CA
	}
	fmt.Fprintf(out, "About 1,000 sample events a second are arriving. In another terminal, try:\n\n")
	fmt.Fprintf(out, "  export %s\n  %s sql \"%s\"\n\n", env, os.Args[0], demoQuery)
}

func demoEvent(at time.Time) map[string]any {
	services := []string{"catalog", "search", "cart", "checkout", "payments"}
	regions := []string{"eu-west", "us-east", "ap-south"}
	service := min(rand.N(len(services)), rand.N(len(services)))
	duration := 8 * float64(1+service) * math.Exp(0.6*rand.NormFloat64())
	status, failing := 200, 0.004
	if services[service] == "checkout" && at.Unix()%90 < 15 { // a recurring incident
		duration, failing = 5*duration, 0.2
	}
	if roll := rand.Float64(); roll < failing {
		status = 503
	} else if roll > 0.97 {
		status = 404
	}
	return map[string]any{
		"time":        at.UnixMilli(),
		"service":     services[service],
		"region":      regions[rand.N(len(regions))],
		"status":      status,
		"duration_ms": math.Round(duration*10) / 10,
		"user_id":     fmt.Sprintf("u%d", int(rand.ExpFloat64()*2000)),
	}
}
