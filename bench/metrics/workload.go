package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"google.golang.org/protobuf/encoding/protowire"
)

// The workload is pods of some services, each with the series of an instrumented server. Every pod is
// replaced after a while: its series end with stale markers, and as many new ones begin.
const (
	scrapeEvery = 15 * time.Second
	seriesOfPod = 1000
	podsOfJob   = 25
)

// A behaviour is how a series' value changes between scrapes.
type behaviour int

const (
	constant behaviour = iota
	// busyCounter rises with each scrape, and rareCounter with few.
	busyCounter
	rareCounter
	// cpuSeconds has two decimals, and pages are multiples of 4,096 that wander.
	cpuSeconds
	pages
	smallGauge
	// floatSum adds up durations in float64, and floatGauge is a new ratio each time. Both use all 53 bits.
	floatSum
	floatGauge
)

type label struct{ name, value string }

// A template is one of the series that every pod has.
type template struct {
	labels []label
	behaviour
	// The counters of a group rise together, as a histogram's buckets do, each by its share. Zero is no group.
	group int
	share float64
}

func templates(r *rand.Rand) (all []template) {
	add := func(b behaviour, name string, pairs ...string) {
		t := template{labels: []label{{"__name__", name}}, behaviour: b, share: 1}
		for ; len(pairs) > 0; pairs = pairs[2:] {
			t.labels = append(t.labels, label{pairs[0], pairs[1]})
		}
		all = append(all, t)
	}
	for h := range 15 {
		handler := fmt.Sprintf("/api/v1/resource-%d", h)
		for m, method := range []string{"GET", "POST"} {
			counter := busyCounter
			if h+m > 6 {
				counter = rareCounter
			}
			for i, le := range []string{"0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1", "2.5", "5", "10", "+Inf"} {
				add(counter, "http_request_duration_seconds_bucket", "handler", handler, "method", method, "le", le)
				all[len(all)-1].group, all[len(all)-1].share = 1+2*h+m, min(float64(i+1)/9, 1)
			}
			add(floatSum, "http_request_duration_seconds_sum", "handler", handler, "method", method)
			add(counter, "http_request_duration_seconds_count", "handler", handler, "method", method)
			add(counter, "http_requests_total", "handler", handler, "method", method, "code", "200")
			add(rareCounter, "http_requests_total", "handler", handler, "method", method, "code", "500")
		}
	}
	for cpu := range 4 {
		for _, mode := range []string{"idle", "iowait", "irq", "nice", "softirq", "steal", "system", "user"} {
			add(cpuSeconds, "node_cpu_seconds_total", "cpu", fmt.Sprint(cpu), "mode", mode)
		}
	}
	add(constant, "up")
	add(pages, "process_resident_memory_bytes")
	mix := []behaviour{constant, constant, constant, constant, busyCounter, rareCounter, rareCounter, pages, smallGauge, smallGauge, cpuSeconds, floatGauge}
	for metric := 0; len(all) < seriesOfPod; metric++ {
		name, b, key := fmt.Sprintf("subsystem_%x_measure_%d", r.Uint32()>>20, metric), mix[metric%len(mix)], fmt.Sprintf("dimension_%d", r.IntN(40))
		for i := range 1 + r.IntN(6) {
			add(b, name, key, fmt.Sprintf("kind-%d", i))
		}
	}
	return all[:seriesOfPod]
}

// A series is one template of one pod, with its latest value.
type series struct {
	pod, template, generation int32
	value, pace               float64
	// labels are as a TimeSeries of remote write has them.
	labels []byte
}

// A queue is one of a Prometheus server's shards of remote write. It sends the series that hash to it, in the order of their scrapes.
type queue struct {
	*workload
	random *rand.Rand
	series []series
}

type workload struct {
	templates []template
	// pods are scraped one after another, from start on, and each lives for lifeRounds scrapes.
	pods, lifeRounds int
	start            int64
	queues           []*queue
}

func newWorkload(seed uint64, allSeries, queues int, life time.Duration, start time.Time) *workload {
	r := rand.New(rand.NewPCG(seed, 0))
	w := &workload{templates: templates(r), pods: max(allSeries/seriesOfPod, 1), lifeRounds: int(life / scrapeEvery), start: start.UnixMilli()}
	for i := range queues {
		w.queues = append(w.queues, &queue{workload: w, random: rand.New(rand.NewPCG(seed, uint64(i+1)))})
	}
	for pod := range int32(w.pods) {
		for t := range int32(seriesOfPod) {
			q := w.queues[r.IntN(queues)]
			q.series = append(q.series, series{pod: pod, template: t, generation: -1})
		}
	}
	return w
}

func scatter(a, b int) uint64 { return rand.NewPCG(uint64(a), uint64(b)).Uint64() }

// timeOf is when a pod is scraped. One scrape in twenty is a few milliseconds late, and Prometheus aligns the others.
func (w *workload) timeOf(pod, round int) int64 {
	every, late := scrapeEvery.Milliseconds(), scatter(pod, round)%400
	if late >= 20 {
		late = 0
	}
	return w.start + int64(round)*every + int64(pod)*every/int64(w.pods) + int64(late)
}

func (q *queue) begin(s *series, generation int32) {
	t, pod := q.templates[s.template], int(s.pod)
	job, id := fmt.Sprintf("service-%02d", pod/podsOfJob), scatter(pod, -1-int(generation))
	labels := append([]label{
		{"cluster", "prod-eu-west-1"}, {"container", "server"}, {"instance", fmt.Sprintf("10.%d.%d.%d:8080", id>>56, pod>>8, pod&255)}, {"job", job},
		{"namespace", fmt.Sprintf("team-%d", pod/podsOfJob%8)}, {"node", fmt.Sprintf("worker-%03d", id>>40%100)}, {"pod", fmt.Sprintf("%s-%d-%05x", job, pod, id&0xfffff)},
	}, t.labels...)
	slices.SortFunc(labels, func(a, b label) int { return cmp.Compare(a.name, b.name) })
	s.generation, s.labels, s.pace = generation, s.labels[:0], math.Exp(q.random.NormFloat64()+3)
	for _, l := range labels {
		pair := protowire.AppendString(append(protowire.AppendString([]byte{1<<3 | 2}, l.name), 2<<3|2), l.value)
		s.labels = protowire.AppendBytes(append(s.labels, 1<<3|2), pair)
	}
	s.value = math.Floor(q.random.Float64() * 1e5)
}

func (q *queue) next(s *series, round int) float64 {
	t, u := &q.templates[s.template], q.random.Float64()
	if t.group != 0 {
		group := int(s.pod)*seriesOfPod + t.group
		u, s.pace = float64(scatter(group, round)>>11)/(1<<53), float64(5+scatter(group, -1)%60)
	}
	switch t.behaviour {
	case constant:
	case busyCounter:
		s.value += math.Floor(t.share * s.pace * (0.5 + u))
	case rareCounter:
		s.value += math.Floor(t.share * max(u-0.9, 0) * 40)
	case cpuSeconds:
		s.value += math.Floor(s.pace * 10 * u)
		return s.value / 100
	case pages:
		s.value = max(s.value+math.Round((u-0.5)*s.pace*20), 0)
		return s.value * 4096
	case smallGauge:
		return math.Floor(s.pace * u)
	case floatSum:
		s.value += s.pace * u / 7
	case floatGauge:
		return u
	}
	return s.value
}

func appendSample(request []byte, s *series, time int64, v float64) []byte {
	sampleBytes := 10 + protowire.SizeVarint(uint64(time))
	request = protowire.AppendVarint(append(request, 1<<3|2), uint64(len(s.labels)+2+sampleBytes))
	request = protowire.AppendFixed64(append(append(request, s.labels...), 2<<3|2, byte(sampleBytes), 1<<3|1), math.Float64bits(v))
	return protowire.AppendVarint(append(request, 2<<3), uint64(time))
}

// scrape gives send one round's requests, each with the time of its last sample and their number.
func (q *queue) scrape(round, batch int, send func(request []byte, last int64, samples int) error) error {
	var request []byte
	samples, pod, time, generation := 0, int32(-1), int64(0), int32(0)
	for i := range q.series {
		s := &q.series[i]
		if s.pod != pod {
			pod, time = s.pod, q.timeOf(int(s.pod), round)
			generation = int32((round + int(scatter(int(pod), 0)%uint64(q.lifeRounds))) / q.lifeRounds)
		}
		if s.generation >= 0 && s.generation != generation {
			request, samples = appendSample(request, s, time, math.Float64frombits(value.StaleNaN)), samples+1
		}
		if s.generation != generation {
			q.begin(s, generation)
		}
		request, samples = appendSample(request, s, time, q.next(s, round)), samples+1
		if samples >= batch || i == len(q.series)-1 {
			if err := send(request, time, samples); err != nil {
				return err
			}
			request, samples = request[:0], 0
		}
	}
	return nil
}
