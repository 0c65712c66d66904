package browser

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

func TestMetrics(t *testing.T) {
	browser := startBrowser(t)
	c := harness.Start(t, "--shards", "4", "--query", "1", "--log", "1", "--blob", "1", "--replicas", "1")
	browser.run("promql", func(p tab) { testPromQL(newShop(p, c, "acme")) })
	browser.run("own", func(p tab) {
		p.open(c.URL)
		p.eval("localStorage.clear()")
		testOwnDashboard(newShop(p, c, "operators"))
	})
}

func (s shop) write(samples []standin.Sample) {
	s.t.Helper()
	harness.Eventually(s.t, "samples are saved", func() error { return standin.WriteSamples(s.t.Context(), s.cluster.URL, s.token, "", samples...) })
}

func testPromQL(s shop) {
	const hostile = `<img src=x>"$step`
	var samples []standin.Sample
	for i, now := 0, time.Now().Add(-10*time.Second); i < 60; i++ {
		for service, v := range map[string]int{"cart": 2 + i%7, hostile: 100 - i} {
			labels := map[string]string{"__name__": "queue", "service": service}
			samples = append(samples, standin.Sample{Labels: labels, Millis: now.Add(time.Duration(-i) * 15 * time.Second).UnixMilli(), Value: float64(v)})
		}
	}
	s.write(samples)
	const cart, other = `queue{service="cart"}`, `queue{service="<img src=x>\"$step"}`

	s.click("nav a", "Metrics")
	s.click("#names a", "queue")
	s.seeOnly("#below .legend", other+cart)
	s.see("#below .footnote", "complete")
	s.photograph("metrics")
	s.click("[role=tab]", "Table")
	s.seeOnly("#below tbody tr", other+"100|"+cart+"2")
	s.enter("promql", other+" / 0")
	s.click("button", "Run")
	s.see("#below tbody", "+Inf")
	s.enter("promql", "queue{")
	s.click("button", "Run")
	s.see("#below [role=alert]", "parse error")

	s.putDashboard("d", `{"dataset": "metrics", "field": "service"}`, "")
	s.enter("promql", "max_over_time(queue{$variables}[$range])")
	s.click("button", "Add to dashboard")
	s.enter("dashboard", "d")
	s.enter("kind", "promql_table")
	s.enter("title", "Longest")
	s.click("dialog button", "Save")
	s.await(`all('.panel tbody tr').length`, "2")
	s.enter("var.service", `"cart"`)
	s.seeOnly(".panel tbody tr", `{service="cart"}8`)

	s.follow("view=metrics&promql=queue")
	s.click("button", "Create alert")
	s.see("h1", "New alert")
	s.enter("promql", "queue > 50")
	s.click("#backtest button", "the last hour")
	s.await(`all('.timeline .firing').length > 0 && all('.timeline .ok').length > 0`, "true")
	s.enter("keep_firing_for", "5m")
	s.enter("name", "long")
	s.photograph("metrics-new-alert")
	s.click("button", "Create")
	s.see("#alerts", "value 100")
	s.seeOnly("#recent .legend", other)
	s.photograph("metrics-alert")
	s.click("button", "Edit")
	s.enter("promql", "queue > 1")
	s.click("dialog button", "Save")
	s.await(`all('#alerts tbody tr').length`, "2")
	if rule, err := s.api.Rule(s.t.Context(), "long"); rule.PromQL != "queue > 1" || rule.KeepFiringFor != "5m" {
		s.t.Errorf("the rule is %+v (%v)", rule, err)
	}
	s.click("#alerts .investigate", "")
	s.seeOnly("#below .legend", other+cart)
}

// scrapeOwn returns the cluster's own metrics, but for most of the counts of requests, of which there are thousands.
func (s shop) scrapeOwn(at time.Time) (samples []standin.Sample) {
	reply, err := http.Get(s.cluster.URL + "/metrics")
	s.must(err)
	defer reply.Body.Close()
	decoder := expfmt.SampleDecoder{Dec: expfmt.NewDecoder(reply.Body, expfmt.ResponseFormat(reply.Header)), Opts: new(expfmt.DecodeOptions)}
	for vector := (model.Vector{}); decoder.Decode(&vector) == nil; {
		for _, sample := range vector {
			labels := map[string]string{"job": "shardlog", "instance": "a"}
			for name, text := range sample.Metric {
				labels[string(name)] = string(text)
			}
			if !strings.HasPrefix(labels["__name__"], "shardlog_http_") {
				samples = append(samples, standin.Sample{Labels: labels, Millis: at.UnixMilli(), Value: float64(sample.Value)})
			}
		}
	}
	return samples
}

// Each chart of the shipped dashboard must find its metrics, or one of them has been renamed.
func testOwnDashboard(s shop) {
	document, err := os.ReadFile("../../deploy/prometheus/dashboard.json")
	s.must(err)
	s.must(s.api.PutDashboard(s.t.Context(), "shardlog", json.RawMessage(document)))
	samples := s.scrapeOwn(time.Now().Add(-4 * time.Minute))
	s.write(samples)
	for i, sample := range samples {
		samples[i].Millis += time.Minute.Milliseconds()
		if strings.HasSuffix(sample.Labels["__name__"], "_total") {
			samples[i].Value++
		}
	}
	s.write(samples)
	s.write([]standin.Sample{{Labels: map[string]string{"__name__": "shardlog_missing_blocks", "node": "gone"}, Millis: time.Now().Add(-10 * time.Second).UnixMilli(), Value: 3}})
	s.follow("view=dashboards&dashboard=shardlog")
	s.await(`all('.panel .legend').length`, "12")
	s.see(".panel tbody", `shardlog_missing_blocks{node="gone"}3`)
	s.photograph("metrics-dashboard")
}
