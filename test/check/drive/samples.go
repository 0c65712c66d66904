package drive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/standin"
)

// The feature history.Samples keeps its samples in the dataset that PromQL reads by default, beside its lane's.
// No request has a key. A scrape comes again at any later time, in other company and by any protocol, and so to any shard.

const samplesDataset, samplesRule, remoteWritePath = "metrics", "/v1/alerts/has-samples", "/api/v1/write"

// routedSeries is how many series a request must list to be routed by them. The same one may be listed again.
const routedSeries = 256

var firstScrape = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// allScrapes ends a selector that has them all.
var allScrapes = fmt.Sprintf("[2d] @ %d", firstScrape.Add(24*time.Hour).Unix())

type scraper struct {
	last atomic.Int64
	// exists is set once a scrape has been acknowledged, and hasRule once the rule has.
	exists, hasRule atomic.Bool
}

func valueOf(s history.Scrape, series int) float64 {
	return float64(100*s.Number + 10*series + s.Edition)
}

func timeOf(scrape int) time.Time { return firstScrape.Add(time.Duration(scrape) * time.Second) }

func (d *Driver) samplingClients(withWriters bool) []client {
	onceThere := func(period time.Duration, limit int, act func(*rand.Rand, *lane)) client {
		return sometimes(period, limit, func(rng *rand.Rand, l *lane) {
			if l.scraper.exists.Load() {
				act(rng, l)
			}
		})
	}
	clients := []client{
		onceThere(time.Second, 4, d.readSamplesInPromQL), onceThere(time.Second, 4, d.readSamplesInSQL),
		onceThere(time.Second, 4, d.countSamples), onceThere(300*time.Millisecond, 8, d.compareSeries), onceThere(time.Second, 1, d.watchSamples),
		onceThere(300*time.Millisecond, 8, d.refreshPanel), onceThere(300*time.Millisecond, 8, d.readLatestSamples),
	}
	if !withWriters {
		return clients
	}
	return append(clients, sometimes(100*time.Millisecond, 16, d.scrape), onceThere(250*time.Millisecond, 8, d.scrapeAgain),
		onceThere(8*time.Second, 1, d.deleteSamples), onceThere(5*time.Second, 1, d.resizeSamples))
}

func (d *Driver) scrape(rng *rand.Rand, l *lane) {
	d.writeScrapes(rng, l, history.Scrape{Number: int(l.scraper.last.Add(1)), Edition: oneOf(rng, 1, 1, 2)})
}

func (d *Driver) scrapeAgain(rng *rand.Rand, l *lane) {
	last, scrapes := int(l.scraper.last.Load()), []history.Scrape{}
	for range 1 + rng.IntN(3) {
		scrapes = append(scrapes, history.Scrape{Number: last - rng.IntN(oneOf(rng, last, min(last, 3))), Edition: oneOf(rng, 1, 1, 2)})
	}
	d.writeScrapes(rng, l, scrapes...)
}

// writeScrapes tries once.
func (d *Driver) writeScrapes(rng *rand.Rand, l *lane, scrapes ...history.Scrape) {
	var samples []standin.Sample
	for _, s := range scrapes {
		for series := range history.SampleSeries {
			labels := map[string]string{"__name__": "scraped", "series": strconv.Itoa(series)}
			samples = append(samples, standin.Sample{Labels: labels, Millis: timeOf(s.Number).UnixMilli(), Value: valueOf(s, series)})
		}
	}
	op := history.Op{Kind: history.Sample, Dataset: l.index, Protocol: otlp, Sampling: &history.Sampling{Sent: scrapes}}
	r := request{node: d.ingestNode(rng), method: "POST", path: "/v1/metrics", token: l.token, body: gaugeAsJSON(samples), timeout: anyTimeout(rng)}
	if version := rng.IntN(3); version > 0 {
		op.Protocol, r.path = fmt.Sprint("remote write ", version), remoteWritePath
		if d.cfg.LongScrapes && rng.IntN(2) == 0 {
			samples = slices.Repeat(samples, routedSeries/history.SampleSeries)
		}
		r.body, r.header = standin.RemoteWrite(version, samples)
	}
	leftOut := 0
	r.replied = func(h http.Header) {
		if written, err := strconv.Atoi(h.Get("X-Prometheus-Remote-Write-Samples-Written")); err == nil {
			leftOut = len(samples) - written
		}
		shard, _ := strconv.Atoi(h.Get("Shardlog-Shard"))
		if position, err := strconv.ParseUint(h.Get("Shardlog-Position"), 10, 64); err == nil {
			op.Sampling.Positions = map[oracle.Shard]oracle.Position{oracle.Shard(shard): oracle.Position(position)}
		}
	}
	var reply []byte
	d.call(&op, r, &reply)
	rejected := rejectedPoints.FindSubmatch(reply)
	if rejected != nil {
		leftOut = int(number(string(rejected[1]))) - history.SampleSeries*otherEditions(scrapes)
	}
	copies := len(samples) / len(scrapes) / history.SampleSeries
	if k := leftOut / copies; k > 0 && k <= len(scrapes) && leftOut%copies == 0 && bytes.Contains(reply, []byte("a delete")) {
		op.Sampling.LeftOut = k
	} else if leftOut != 0 || rejected == nil && bytes.Contains(reply, []byte("partialSuccess")) {
		op.Status, op.Message = http.StatusInternalServerError, string(reply)
	}
	d.record.Add(&op)
	l.scraper.exists.CompareAndSwap(false, op.OK())
}

// otherEditions counts the scrapes that follow another edition of theirs. OTLP tells of those, though the greater is saved.
func otherEditions(scrapes []history.Scrape) (count int) {
	for _, s := range scrapes {
		if first := slices.IndexFunc(scrapes, func(o history.Scrape) bool { return o.Number == s.Number }); scrapes[first] != s {
			count++
		}
	}
	return count
}

var rejectedPoints = regexp.MustCompile(`"rejectedDataPoints":\s*"?(\d+)`)

func gaugeAsJSON(samples []standin.Sample) []byte {
	var points []string
	for _, s := range samples {
		points = append(points, fmt.Sprintf(`{"timeUnixNano":"%d","asDouble":%v,"attributes":[{"key":"series","value":{"stringValue":%q}}]}`,
			s.Millis*1e6, s.Value, s.Labels["series"]))
	}
	return fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"scraped","gauge":{"dataPoints":[%s]}}]}]}]}`, strings.Join(points, ","))
}

func (d *Driver) changeSamples(rng *rand.Rand, l *lane, method, suffix string, body any, sampling history.Sampling) {
	op := history.Op{Kind: history.Sample, Dataset: l.index, Sampling: &sampling}
	path := "/v1/datasets/" + samplesDataset + suffix
	d.call(&op, request{node: d.ingestNode(rng), method: method, path: path, token: l.token, body: body, timeout: anyTimeout(rng)}, nil)
	d.record.Add(&op)
}

func (d *Driver) deleteSamples(rng *rand.Rand, l *lane) {
	below := 1 + rng.IntN(int(l.scraper.last.Load()))
	where := fmt.Sprintf("series = '%d' AND time < '%s'", history.DeletedSeries, timeOf(below).Format(time.RFC3339))
	d.changeSamples(rng, l, "POST", "/deletes", map[string]string{"where": where}, history.Sampling{DeletesBelow: below})
}

func (d *Driver) resizeSamples(rng *rand.Rand, l *lane) {
	d.changeSamples(rng, l, "PUT", "", history.Settings{Partitions: oneOf(rng, 1, 2, 4, 8)}, history.Sampling{})
}

// A finding is history.Sampling.Found, while it is made.
type finding [history.SampleSeries][]byte

// add notes a row. One that belongs to no scrape is a wrong value of the scrape 0, which is never sent.
func (f *finding) add(series string, at time.Time, value float64, rows int) {
	i, err := strconv.Atoi(series)
	scrape := int(at.Sub(firstScrape) / time.Second)
	if err != nil || i < 0 || i >= len(f) || scrape < 0 || scrape > 1e6 || !timeOf(scrape).Equal(at) {
		i, scrape, value = 0, 0, -1
	}
	f[i] = append(f[i], bytes.Repeat([]byte{history.NoSample}, max(0, scrape+1-len(f[i])))...)
	switch edition := value - valueOf(history.Scrape{Number: scrape}, i); {
	case rows > 1 || f[i][scrape] != history.NoSample:
		f[i][scrape] = history.SeveralRows
	case edition == 1 || edition == 2:
		f[i][scrape] = history.NoSample + byte(edition)
	default:
		f[i][scrape] = history.WrongValue
	}
}

func (f *finding) texts() (texts []string) {
	for _, series := range f {
		texts = append(texts, string(series))
	}
	return texts
}

type promSeries struct {
	Metric map[string]string
	Value  [2]any
	Values [][2]any
}

// askPromQL makes a range query if the form has a step.
func (d *Driver) askPromQL(rng *rand.Rand, l *lane, form url.Values) (*history.Op, []promSeries) {
	op := &history.Op{Kind: history.Sample, Dataset: l.index, Protocol: "promql", Sampling: new(history.Sampling)}
	var reply struct {
		Data      struct{ Result []promSeries }
		Positions map[oracle.Shard]oracle.Position
	}
	path := "/api/v1/query?" + form.Encode()
	if form.Has("step") {
		path = "/api/v1/query_range?" + form.Encode()
	}
	d.call(op, request{node: d.queryNode(rng), method: "GET", path: path, token: l.token, timeout: 4 * time.Second}, &reply)
	op.Sampling.Positions = reply.Positions
	return op, reply.Data.Result
}

func (d *Driver) askAboutSamples(rng *rand.Rand, l *lane, sql string) (*history.Op, [][]any) {
	op := &history.Op{Kind: history.Sample, Dataset: l.index, Sampling: new(history.Sampling)}
	var answer struct {
		Rows      [][]any
		Positions map[oracle.Shard]oracle.Position
	}
	body := map[string]string{"sql": sql}
	d.call(op, request{node: d.queryNode(rng), method: "POST", path: "/v1/query", token: l.token, body: body, timeout: 4 * time.Second}, &answer)
	op.Sampling.Positions = answer.Positions
	return op, answer.Rows
}

// number is zero for what is none, which the judge objects to.
func number(cell any) float64 {
	f, _ := strconv.ParseFloat(fmt.Sprint(cell), 64)
	return f
}

func (d *Driver) readSamplesInPromQL(rng *rand.Rand, l *lane) {
	d.recordPoints(d.askPromQL(rng, l, url.Values{"query": {"scraped" + allScrapes}}))
}

// refreshPanel asks again and again for a sliding range, with a step at each scrape. A node may have kept most of those steps.
func (d *Driver) refreshPanel(rng *rand.Rand, l *lane) {
	const steps = 200
	last := int(l.scraper.last.Load()) + rng.IntN(3)
	first := max(0, last-steps)
	op, result := d.askPromQL(rng, l, url.Values{
		"query": {"scraped"}, "step": {"1s"}, "lookback_delta": {"500ms"},
		"start": {timeOf(first).Format(time.RFC3339)}, "end": {timeOf(last).Format(time.RFC3339)},
	})
	op.Sampling.Steps = [2]int{first, last}
	d.recordPoints(op, result)
}

// readLatestSamples asks for each series' last sample by some scrape. That also says that there is none after it.
func (d *Driver) readLatestSamples(rng *rand.Rand, l *lane) {
	at := 1 + rng.IntN(int(l.scraper.last.Load())+3)
	op, result := d.askPromQL(rng, l, url.Values{"query": {"scraped"}, "lookback_delta": {"1d"}, "time": {timeOf(at).Format(time.RFC3339)}})
	latest := 0
	for _, series := range result {
		latest = max(latest, int(number(series.Value[1]))/100)
	}
	var found finding
	for _, series := range result {
		// The series that is deleted may have lost that scrape, and kept an earlier one.
		if v := number(series.Value[1]); int(v)/100 == latest {
			found.add(series.Metric["series"], timeOf(latest), v, 1)
		}
	}
	op.Sampling.Steps, op.Sampling.Found = [2]int{latest, at}, found.texts()
	d.record.Add(op)
}

func (d *Driver) recordPoints(op *history.Op, result []promSeries) {
	var found finding
	for _, series := range result {
		for _, point := range series.Values {
			found.add(series.Metric["series"], time.UnixMilli(int64(1000*number(point[0]))), number(point[1]), 1)
		}
	}
	op.Sampling.Found = found.texts()
	d.record.Add(op)
}

func (d *Driver) readSamplesInSQL(rng *rand.Rand, l *lane) {
	op, rows := d.askAboutSamples(rng, l, oneOf(rng,
		"SELECT series, time, value, 1 FROM "+samplesDataset,
		"SELECT series, date_bin('1 second', time, '2020-01-01'), sum(value), count(*) FROM "+samplesDataset+" GROUP BY 1, 2"))
	var found finding
	for _, row := range rows {
		at, _ := time.Parse(time.RFC3339Nano, fmt.Sprint(row[1]))
		found.add(fmt.Sprint(row[0]), at, number(row[2]), int(number(row[3])))
	}
	op.Sampling.Found = found.texts()
	d.record.Add(op)
}

// countSamples asks what could be answered from the sizes of blocks, were there no repeats.
func (d *Driver) countSamples(rng *rand.Rand, l *lane) {
	op, rows := d.askAboutSamples(rng, l, "SELECT count(*) FROM "+samplesDataset)
	op.Sampling.Count = new(0)
	if len(rows) == 1 {
		*op.Sampling.Count = int(number(rows[0][0]))
	}
	d.record.Add(op)
}

func (d *Driver) compareSeries(rng *rand.Rand, l *lane) {
	count := func(series int) string {
		return fmt.Sprintf(`sum(count_over_time(scraped{series="%d"}%s))`, series, allScrapes)
	}
	op, result := d.askPromQL(rng, l, url.Values{"query": {count(1) + " - " + count(2) + " or vector(NaN)"}})
	for _, series := range result {
		op.Sampling.Differences = append(op.Sampling.Differences, fmt.Sprint(series.Value[1]))
	}
	d.record.Add(op)
}

// watchSamples puts a rule that must fire from then on, and then reads its state or its history.
func (d *Driver) watchSamples(rng *rand.Rand, l *lane) {
	op := history.Op{Kind: history.Sample, Dataset: l.index, Sampling: new(history.Sampling)}
	r := request{node: d.queryNode(rng), method: "GET", path: samplesRule + oneOf(rng, "", "/history"), token: l.token, timeout: 10 * time.Second}
	var reply struct {
		State   string
		Changes []struct{ State string }
	}
	if !l.scraper.hasRule.Load() {
		r.node, r.method, r.path = d.ingestNode(rng), "PUT", samplesRule
		r.body = map[string]string{"promql": `count_over_time(scraped{series="1"}` + allScrapes + `) > 0`, "every": "1s"}
	}
	d.call(&op, r, &reply)
	l.scraper.hasRule.CompareAndSwap(false, op.OK())
	if reply.State != "" {
		op.Sampling.RuleStates = []string{reply.State}
	}
	for _, change := range reply.Changes {
		op.Sampling.RuleStates = append(op.Sampling.RuleStates, change.State)
	}
	d.record.Add(&op)
}
