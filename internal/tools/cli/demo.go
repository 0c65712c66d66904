package cli

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/launch"
)

const (
	demoTenant        = "demo"
	demoRequests      = "requests"
	demoTraces        = "traces"
	demoDashboardName = "shop"
	demoTick          = 200 * time.Millisecond
	demoPast          = 15 * time.Minute
	demoLag           = 30 * time.Second
	demoTimeout       = 15 * time.Second
	demoLatest        = `SELECT max(time) FROM requests WHERE time > now() - interval '15 minutes' AND time <= now()`
	demoQuery         = `SELECT service, count(*) AS requests, count(*) FILTER (WHERE status >= 500) AS errors,
           percentile_disc(0.99) WITHIN GROUP (ORDER BY duration_ms) AS p99_ms
    FROM requests WHERE time > now() - interval '1 minute' GROUP BY 1 ORDER BY 2 DESC`
)

//go:embed demo_dashboard.json
var demoDashboard []byte

// demoRule fires and resolves with the recurring incident.
var demoRule = client.Rule{
	Name: "errors", Every: "2s",
	SQL: `SELECT service, count(*) AS errors FROM requests
WHERE status >= 500 AND time > now() - interval '30 seconds'
GROUP BY service HAVING count(*) > 30`,
	Labels: map[string]string{"severity": "page"},
	Annotations: map[string]string{
		"explore": url.Values{"dataset": {demoRequests}, "by": {"service"}, "filter": {`{"field":"status","op":">=","value":500}`}}.Encode(),
	},
}

// Demo feeds a made-up shop's requests to a cluster until ctx ends, and tells
// the reader of out how to look at them.
func Demo(ctx context.Context, m launch.Manifest, out io.Writer) error {
	api, token, err := createDemoTenant(ctx, m)
	if err != nil {
		return err
	}
	requests := api.NewWriter(demoRequests, client.WriterConfig{Linger: 250 * time.Millisecond})
	defer requests.Close(ctx)
	spans := api.NewWriter(demoTraces, client.WriterConfig{})
	defer spans.Close(ctx)

	fed, err := demoResumption(ctx, api)
	if err != nil {
		return err
	}
	shop := newShop(time.Now())
	catchUp := func() error {
		return feedUntilNow(&fed, func(from time.Time) error {
			newRequests, newSpans := shop.traffic(from, demoTick)
			err := writeAll(ctx, requests, newRequests)
			if err != nil {
				return err
			}
			return writeAll(ctx, spans, newSpans)
		})
	}
	err = catchUp()
	if err != nil {
		return err
	}
	// A rule is refused until its fields are known.
	err = errors.Join(requests.Flush(ctx), spans.Flush(ctx))
	if err != nil {
		return err
	}
	err = saveDemoDefinitions(ctx, api)
	if err != nil {
		return err
	}
	err = catchUpAndSave(ctx, &fed, catchUp, requests.Flush)
	if err != nil {
		return err
	}
	shop.prolong(time.Now())
	invite(out, m, token)
	for err == nil && beat.Sleep(ctx, demoTick) {
		err = catchUp()
	}
	return err
}

// feedUntilNow feeds each tick from *fed on. A machine that has not got near the present
// within demoTimeout leaves a gap, since someone is waiting to be told where to look.
func feedUntilNow(fed *time.Time, feed func(from time.Time) error) error {
	for began := time.Now(); fed.Add(demoTick).Before(began); *fed = fed.Add(demoTick) {
		if time.Since(began) > demoTimeout && began.Sub(*fed) > demoLag {
			*fed = began.Add(-demoLag)
		}
		if err := feed(*fed); err != nil {
			return err
		}
	}
	return nil
}

// catchUpAndSave returns once the saved events are recent. Making up the past can take
// a slow machine longer than the minute that the suggested query looks back.
func catchUpAndSave(ctx context.Context, fed *time.Time, catchUp func() error, flush func(context.Context) error) (err error) {
	for err == nil && time.Since(*fed) > demoLag {
		err = errors.Join(catchUp(), flush(ctx))
	}
	return err
}

func createDemoTenant(ctx context.Context, m launch.Manifest) (*client.Client, string, error) {
	admin, err := client.New(client.Config{URLs: []string{m.URL}, Token: m.AdminToken, CAFile: m.CA})
	if err != nil {
		return nil, "", err
	}
	_, err = admin.PutTenant(ctx, demoTenant, client.Limits{})
	if err != nil {
		return nil, "", err
	}
	token, err := admin.CreateToken(ctx, demoTenant, allScopes...)
	if err != nil {
		return nil, "", err
	}
	api := admin.WithToken(token.Token)
	for _, dataset := range []string{demoRequests, demoTraces} {
		_, err = api.Configure(ctx, dataset, client.Settings{Retention: "24h"})
		if err != nil {
			return nil, "", err
		}
	}
	return api, token.Token, nil
}

// demoResumption is the time from which events are made up: where an earlier run
// stopped, or else far enough back that a chart opens full.
func demoResumption(ctx context.Context, api *client.Client) (time.Time, error) {
	answer, err := api.Query(ctx, client.Query{SQL: demoLatest})
	if err != nil {
		return time.Time{}, err
	}
	latest, found := answer.Rows[0][0].(string)
	if !found {
		return time.Now().Add(-demoPast), nil
	}
	return time.Parse(time.RFC3339Nano, latest)
}

// saveDemoDefinitions leaves the dashboard and the rule as they are if an earlier
// run made them, since the user may have changed them.
func saveDemoDefinitions(ctx context.Context, api *client.Client) error {
	dashboards, err := api.Dashboards(ctx)
	if err != nil || len(dashboards) > 0 {
		return err
	}
	_, err = api.PutRule(ctx, demoRule)
	if err != nil {
		return err
	}
	return api.PutDashboard(ctx, demoDashboardName, demoDashboard)
}

func writeAll(ctx context.Context, w *client.Writer, events []map[string]any) error {
	for _, event := range events {
		err := w.Write(ctx, event)
		if err != nil {
			return err
		}
	}
	return nil
}

func invite(out io.Writer, m launch.Manifest, token string) {
	env := fmt.Sprintf("SHARDLOG_URL=%s SHARDLOG_TOKEN=%s", m.URL, token)
	if m.CA != "" {
		env += " SHARDLOG_CA=" + m.CA
	}
	fmt.Fprintf(out, "\nA made-up shop is sending about %d requests a second. Its dashboard is at\n\n", shopRequestsPerSecond)
	fmt.Fprintf(out, "  %s/#view=dashboards&dashboard=%s&token=%s\n\n", m.URL, demoDashboardName, token)
	fmt.Fprintf(out, "Its checkout is failing now, as it does every %.0f minutes. To find out why, start from the alert:\n\n", incidentEvery.Minutes())
	fmt.Fprintf(out, "  %s/#view=alerts&rule=%s&token=%s\n\nOr, in another terminal:\n\n", m.URL, demoRule.Name, token)
	fmt.Fprintf(out, "  export %s\n  %s sql \"%s\"\n  %[2]s alert history %[4]s\n", env, os.Args[0], demoQuery, demoRule.Name)
	for _, node := range m.Nodes {
		host, port, err := net.SplitHostPort(node.Postgres)
		if err == nil {
			fmt.Fprintf(out, "  PGPASSWORD=$SHARDLOG_TOKEN psql -h %s -p %s -U %s\n", host, port, demoTenant)
			break
		}
	}
	fmt.Fprintln(out)
}
