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
	"github.com/lanternwatch/shardlog/internal/beat"
	"github.com/lanternwatch/shardlog/internal/launch"
)

const (
	demoTenant  = "demo"
	demoDataset = "requests"
	demoTick    = 100 * time.Millisecond
	demoPast    = 5 * time.Minute
	demoRecent  = `SELECT time FROM requests WHERE time > now() - interval '5 minutes' LIMIT 1`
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
	// An empty chart is given a past, so that it opens full.
	fed := time.Now()
	if past, err := api.Query(ctx, client.Query{SQL: demoRecent}); err != nil {
		return err
	} else if len(past.Rows) == 0 {
		fed = fed.Add(-demoPast)
	}
	for first := true; ; first = false {
		for now := time.Now(); fed.Before(now); fed = fed.Add(demoTick) {
			// Traffic swells and ebbs, so that a chart has something to show.
			for range 30 + int(15*math.Sin(float64(fed.UnixMilli())/15_000)) {
				if err := w.Write(ctx, demoEvent(fed.Add(-rand.N(demoTick)))); err != nil {
					return err
				}
			}
		}
		if first {
			if err := w.Flush(ctx); err != nil {
				return err
			}
			invite(out, m, token.Token)
		}
		if !beat.Sleep(ctx, demoTick) {
			return nil
		}
	}
}

func invite(out io.Writer, m launch.Manifest, token string) {
	env := fmt.Sprintf("SHARDLOG_URL=%s SHARDLOG_TOKEN=%s", m.URL, token)
	if m.CA != "" {
		env += " SHARDLOG_CA=" + m.CA
	}
	fmt.Fprintf(out, "About 300 sample events a second are arriving. Watch them at\n\n")
	fmt.Fprintf(out, "  %s/#dataset=%s&by=service&token=%s\n\nor, in another terminal:\n\n", m.URL, demoDataset, token)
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
