package composite

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// send saves so many requests from the last ten minutes.
func send(tb testing.TB, cluster *harness.Cluster, token string, events int) {
	const batch = 50_000
	for first := 0; first < events; first += batch {
		var body strings.Builder
		for i := first; i < min(first+batch, events); i++ {
			fmt.Fprintf(&body, `{"time":%d,"service":%q,"host":"h%d","status":%d,"ms":%v}`+"\n", time.Now().Add(-rand.N(10*time.Minute)).UnixNano(),
				services[i%len(services)], i%100, 200+300*oneIf(i%50 == 0), rand.ExpFloat64())
		}
		post(tb, cluster, token, "requests", body.String())
	}
}

func post(tb testing.TB, cluster *harness.Cluster, token, dataset, events string) {
	req, _ := http.NewRequest("POST", cluster.URL+"/v1/datasets/"+dataset+"/events", strings.NewReader(events))
	req.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/x-ndjson"}}
	resp, err := http.DefaultClient.Do(req)
	if err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusOK {
		tb.Fatal(resp, err)
	}
}

// compare asks the texts in turn, and reports the first's median latency, and the ratio of each other's to it.
// In each, $since is another time at every turn, as a dashboard would write it.
func compare(b *testing.B, api *client.Client, names, texts []string) {
	took := make([][]time.Duration, len(texts))
	for b.Loop() {
		for _, i := range rand.Perm(len(texts)) {
			began := time.Now()
			since := "'" + began.Add(-time.Hour).UTC().Format(time.RFC3339Nano) + "'"
			if _, err := api.Query(b.Context(), client.Query{SQL: strings.ReplaceAll(texts[i], "$since", since)}); err != nil {
				b.Fatal(err)
			}
			took[i] = append(took[i], time.Since(began))
		}
	}
	median := func(i int) float64 { return slices.Sorted(slices.Values(took[i]))[len(took[i])/2].Seconds() }
	b.ReportMetric(median(0)*1e6, names[0]+"-µs")
	for i := 1; i < len(texts); i++ {
		b.ReportMetric(median(i)/median(0), names[i]+"/"+names[0])
	}
}

// BenchmarkWrapping compares a repeating aggregation with the same in a WITH, under a window, and among several scans.
func BenchmarkWrapping(b *testing.B) {
	cluster := harness.Start(b)
	token := cluster.Tenant("acme")
	send(b, cluster, token, 500_000)
	api := cluster.Client(token)
	const counts = "SELECT date_trunc('minute', time) AS t, service, count(*) AS n FROM requests WHERE time > %s GROUP BY 1, 2"
	for _, window := range [][2]string{{"now", "now() - interval '1 hour'"}, {"literal", "$since"}} {
		b.Run(window[0], func(b *testing.B) {
			bare := fmt.Sprintf(counts, window[1])
			compare(b, api, []string{"bare", "with", "window", "filtered"}, []string{
				bare,
				"WITH c AS (" + bare + ") SELECT * FROM c",
				"SELECT t, service, n - lag(n) OVER (PARTITION BY service ORDER BY t) FROM (" + bare + ") c",
				"WITH c AS (" + bare + ") SELECT * FROM c WHERE t < now() + interval '1 minute'",
			})
		})
	}
	b.Run("scans", func(b *testing.B) {
		var scans []string
		for status := range 8 {
			scans = append(scans, fmt.Sprintf("SELECT count(*) FROM requests WHERE time > now() - interval '1 hour' AND status > %d", status))
		}
		compare(b, api, []string{"one", "two", "eight"}, []string{scans[0], strings.Join(scans[:2], " UNION ALL "), strings.Join(scans, " UNION ALL ")})
	})
}
