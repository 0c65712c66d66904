package otel

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/otlptranslator"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/protobuf"
	"github.com/lanternwatch/shardlog/internal/event/samples"
)

// The numbers of the fields of metrics that are read.
const (
	metricName, metricUnit                                                    = 1, 3
	metricGauge, metricSum, metricHistogram, metricExponential, metricSummary = 5, 7, 9, 10, 11
	seriesPoints, seriesTemporality, sumIsMonotonic                           = 1, 2, 3

	pointTime, pointAttributes, pointFlags                                = 3, 7, 8
	numberDouble, numberInt                                               = 4, 6
	pointCount, pointSum                                                  = 4, 5
	histogramCounts, histogramBounds, histogramAttributes, histogramFlags = 6, 7, 9, 10
	summaryQuantiles, quantileRank, quantileValue                         = 6, 1, 2

	delta, cumulative = 1, 2
	noRecordedValue   = 1
)

// lookback is how long PromQL takes a sample to hold.
const lookback = 5 * time.Minute

// Translation turns one request's metrics into samples, as Prometheus does with its default settings.
type Translation struct {
	// Add takes each sample, and may not keep its labels.
	Add func(labels []samples.Label, unixMillis int64, v float64)
	// Reset takes back all that was added.
	Reset func()
	// AsVersion4 leaves the keys of maps unsorted, as nodes of that cluster version do, so that a stream is one series through all nodes.
	AsVersion4 bool
	// Refusals has a sentence for each kind of data point that was left out. Records counts those points.
	Refusals []string

	*decoder
	labeler
	refused []string
	owners  owners
	// scopeHash and metricHash stand for all that the streams being read have in common.
	scopeHash, metricHash uint64
	// target has the resource's job and instance, and times those of its points, in milliseconds.
	target []samples.Label
	times  []int64
	// metric is the name that the sender gave the one being read.
	metric []byte
	point  struct {
		at    int64
		stale bool
	}
	// values are those of the point being read, and sample has its labels.
	values []pointValue
	sample []samples.Label
	// bytes is the size of the samples so far.
	bytes, scratchBytes int
}

// pointValue is one sample of a point. That of a bucket or a quantile has a label of its own.
type pointValue struct {
	name  string
	label samples.Label
	value float64
}

const nameLabel = block.NameLabel

// FromJSON is FromProtobuf for a request in JSON.
func (t *Translation) FromJSON(text []byte, to *event.Records) error {
	return decodeJSON(text, to, metricsData, t.FromProtobuf)
}

// FromProtobuf is an event.Decoder that makes no events. It uses Records for its notes and its memory.
func (t *Translation) FromProtobuf(data []byte, to *event.Records) error {
	t.owners = owners{bySeries: map[uint64]owner{}, contents: map[seriesTime]uint64{}}
	rejected := to.Rejected
	t.translate(data, to)
	if t.owners.changed && t.Err() == nil {
		t.Reset()
		t.Hold(-2 * t.bytes)
		t.owners.forgetTimes()
		to.Rejected, t.Refusals, t.refused, t.bytes = rejected, nil, nil, 0
		t.translate(data, to)
	}
	return t.Err()
}

func (t *Translation) translate(data []byte, to *event.Records) {
	t.decoder = &decoder{Records: to, sortsKeys: !t.AsVersion4}
	t.labeler = labeler{d: t.decoder, names: map[string]string{}}
	var parts [fieldNumbers]part
	t.split(metricsData, data, parts[:])
	byResource := metricsData.byNumber[requestGroups]
	byScope := byResource.message.byNumber[groupMembers]
	t.eachGroup(byResource, parts[requestGroups].bytes, func(resource *[fieldNumbers]part, scopes []byte) {
		attributes := t.read(resource[resourceAttributes].bytes, resourceAttributes)
		resourceHash := hashAttributes(chain(0, viewOf(t.schemaURL)), attributes)
		info := t.beginResource(attributes)
		t.eachGroup(byScope, scopes, func(scope *[fieldNumbers]part, metrics []byte) {
			named := chain(resourceHash, viewOf(scope[scopeName].bytes), viewOf(scope[scopeVersion].bytes), viewOf(t.schemaURL))
			t.scopeHash = hashAttributes(named, t.read(scope[scopeAttributes].bytes, scopeAttributes))
			t.eachItem(metricType, metrics, groupMembers, t.addMetric)
		})
		t.addTargetInfo(info)
	})
}

// eachItem visits the messages in a repeated field.
func (t *Translation) eachItem(m *message, items []byte, number protowire.Number, visit func(data []byte, parts *[fieldNumbers]part)) {
	parts := new([fieldNumbers]part)
	for len(items) > 0 && t.Err() == nil {
		var data []byte
		data, items = t.nextItem(items, number)
		clear(parts[:])
		t.split(m, data, parts[:])
		t.checkSize()
		visit(data, parts)
	}
}

// refuse leaves out a data point. The sender is told of the first metric with each fault.
func (t *Translation) refuse(fault string) {
	t.Rejected++
	if !slices.Contains(t.refused, fault) {
		t.refused = append(t.refused, fault)
		t.Refusals = append(t.Refusals, fmt.Sprintf("the metric %.200q was rejected because %s", t.metric, fault))
	}
}

var metricNamer = otlptranslator.NewMetricNamer("", otlptranslator.UnderscoreEscapingWithSuffixes)

var metricKinds = map[int]otlptranslator.MetricType{
	metricGauge: otlptranslator.MetricTypeGauge, metricSum: otlptranslator.MetricTypeNonMonotonicCounter,
	metricHistogram: otlptranslator.MetricTypeHistogram, metricSummary: otlptranslator.MetricTypeSummary,
}

func (t *Translation) addMetric(_ []byte, metric *[fieldNumbers]part) {
	kinds := []int{metricGauge, metricSum, metricHistogram, metricExponential, metricSummary}
	i := slices.IndexFunc(kinds, func(kind int) bool { return metric[kind].bytes != nil })
	if i < 0 {
		return // it has no points
	}
	kind := kinds[i]
	var series [fieldNumbers]part
	t.split(metricType.inner(kind), metric[kind].bytes, series[:])
	t.metric = metric[metricName].bytes
	t.spend(len(t.metric) + len(metric[metricUnit].bytes))
	name, fault := t.nameOf(metric, kind, &series)
	t.metricHash = chain(t.scopeHash+uint64(2*kind)+min(series[sumIsMonotonic].number, 1), name, viewOf(t.metric), viewOf(metric[metricUnit].bytes))
	t.eachItem(metricType.inner(kind).inner(seriesPoints), series[seriesPoints].bytes, seriesPoints, func(data []byte, point *[fieldNumbers]part) {
		if fault == "" {
			t.addPoint(name, kind, data, point)
		} else {
			t.refuse(fault)
		}
	})
}

// nameOf returns Prometheus's name for a metric, or else why none of its points is taken.
func (t *Translation) nameOf(metric *[fieldNumbers]part, kind int, series *[fieldNumbers]part) (name, fault string) {
	const maxNameBytes = 4 << 10
	hasTemporality := kind == metricSum || kind == metricHistogram
	switch temporality := series[seriesTemporality].number; {
	case kind == metricExponential:
		return "", "exponential histograms are not supported: use explicit buckets"
	case hasTemporality && temporality == delta:
		return "", "delta temporality is not supported: send it as cumulative, or use the Collector's deltatocumulative processor"
	case hasTemporality && temporality != cumulative:
		return "", "it has no aggregation temporality"
	case len(t.metric)+len(metric[metricUnit].bytes) > maxNameBytes:
		return "", "its name and unit are too long"
	}
	described := otlptranslator.Metric{Name: string(t.metric), Unit: string(metric[metricUnit].bytes), Type: metricKinds[kind]}
	if kind == metricSum && series[sumIsMonotonic].number != 0 {
		described.Type = otlptranslator.MetricTypeMonotonicCounter
	}
	name, err := metricNamer.Build(described)
	if err != nil || described.Name == "" {
		return "", "its name has no letters or digits"
	}
	return name, ""
}

func (t *Translation) addPoint(name string, kind int, data []byte, point *[fieldNumbers]part) {
	number, flags := protowire.Number(pointAttributes), point[pointFlags].number
	if kind == metricHistogram {
		number, flags = histogramAttributes, point[histogramFlags].number
	}
	nanos, attributes := repairNanos(point[pointTime].number), t.read(point[number].bytes, number)
	stream := hashAttributes(t.metricHash, attributes)
	t.sample = t.withTarget(t.labelsOf(t.sample[:0], attributes))
	if nanos == 0 || nanos >= endOfTime {
		t.reject("it has no time, or one past the year 2261")
	}
	t.point.at, t.point.stale, t.values = int64(nanos/1e6), flags&noRecordedValue != 0, t.values[:0]
	switch kind {
	case metricHistogram:
		t.readHistogram(name, data, point)
	case metricSummary:
		t.readSummary(name, point)
	default:
		t.readNumber(name, data, point)
	}
	if t.reason == "" {
		t.claimSeries(stream, nanos)
	}
	if t.reason != "" {
		t.spend(len(name) + sizeOf(t.sample)) // It may have been hashed, with a resource's job that many points share.
		t.refuse(t.reason)
		return
	}
	if len(t.times) == 0 || t.times[len(t.times)-1] != t.point.at {
		t.Hold(32)
		t.times = append(t.times, t.point.at)
	}
	for i := 0; i < len(t.values) && t.Err() == nil; i++ {
		v := &t.values[i]
		t.sample = set(t.sample, v.label.Name, v.label.Value)
		t.add(v.name, v.value)
	}
}

// withTarget sets the resource's job and instance, in place of any others.
func (t *Translation) withTarget(labels []samples.Label) []samples.Label {
	for _, l := range t.target {
		labels = set(labels, l.Name, l.Value)
	}
	return labels
}

// claimSeries rejects the point if another stream has any of its series.
func (t *Translation) claimSeries(stream, nanos uint64) {
	var others, series uint64
	content := nanos
	if t.point.stale {
		content = ^nanos
	}
	for i := 0; i < len(t.values) && t.holdScratch(); i++ {
		v := &t.values[i]
		if i == 0 || v.label.Name != t.values[i-1].label.Name {
			others = hashLabels(t.sample, v.label.Name)
		}
		t.spend(len(v.name))
		series = others + chain(0, nameLabel, v.name)
		if v.label.Name != "" {
			series += chain(0, v.label.Name, v.label.Value)
		}
		content = chain(content+series+math.Float64bits(v.value), "")
		if !t.owners.claim(series, stream) {
			t.reject(sharedSeries)
		}
	}
	if t.reason == "" && t.owners.sharesMillisecond(series, seenPoint{t.point.at, content}) {
		t.refuse(sharedTime)
	}
}

func (t *Translation) readNumber(name string, data []byte, point *[fieldNumbers]part) {
	v := math.Float64frombits(point[numberDouble].number)
	if n := point[numberInt].number; n != 0 { // Only one of the two is set.
		v = float64(int64(n))
	}
	if v == 0 && !t.point.stale && !hasField(data, numberDouble) && !hasField(data, numberInt) {
		t.reject(noValue)
	}
	t.note(name, v)
}

const noValue = `it has no value (in JSON, write NaN and the infinities as "NaN", "Infinity" and "-Infinity")`

func (t *Translation) readHistogram(name string, data []byte, point *[fieldNumbers]part) {
	if point[pointSum].number != 0 || hasField(data, pointSum) {
		t.note(name+"_sum", math.Float64frombits(point[pointSum].number))
	}
	count := point[pointCount].number
	t.note(name+"_count", float64(count))
	counts, bounds := t.fixed64s(point[histogramCounts].bytes, histogramCounts), t.fixed64s(point[histogramBounds].bytes, histogramBounds)
	if count == 0 && !t.point.stale && slices.ContainsFunc(counts, func(n uint64) bool { return n > 0 }) {
		t.reject("it has no count, though its buckets are not empty")
	}
	bucket, total := name+"_bucket", uint64(0)
	for i := 0; i < min(len(counts), len(bounds)) && t.Err() == nil; i++ {
		total += counts[i]
		t.noteAt(bucket, "le", math.Float64frombits(bounds[i]), float64(total))
	}
	t.noteAt(bucket, "le", math.Inf(1), float64(count))
}

func (t *Translation) readSummary(name string, point *[fieldNumbers]part) {
	t.note(name+"_sum", math.Float64frombits(point[pointSum].number))
	t.note(name+"_count", float64(point[pointCount].number))
	quantile := metricType.inner(metricSummary).inner(seriesPoints).inner(summaryQuantiles)
	t.eachItem(quantile, point[summaryQuantiles].bytes, summaryQuantiles, func(_ []byte, q *[fieldNumbers]part) {
		t.noteAt(name, "quantile", math.Float64frombits(q[quantileRank].number), math.Float64frombits(q[quantileValue].number))
	})
}

// hasField takes a message that split has read.
func hasField(data []byte, number protowire.Number) bool {
	for len(data) > 0 {
		tag, _, _, rest := protobuf.Next(data)
		if tag.Number() == number {
			return true
		}
		data = rest
	}
	return false
}

// fixed64s returns the items of a repeated field, which may be packed or not.
func (t *Translation) fixed64s(items []byte, number protowire.Number) (all []uint64) {
	t.spend(len(items))
	if !t.Hold(len(items)) {
		return nil
	}
	all = make([]uint64, 0, len(items)/8)
	for len(items) > 0 {
		tag, single, packed, rest := protobuf.Next(items)
		items = rest
		switch {
		case tag.Number() != number:
		case tag.Type() == protowire.Fixed64Type:
			all = append(all, single)
		case len(packed)%8 != 0:
			t.Fail(ErrMalformed)
		default:
			for item := range slices.Chunk(packed, 8) {
				all = append(all, binary.LittleEndian.Uint64(item))
			}
		}
	}
	return all
}

func (t *Translation) note(name string, v float64) {
	t.values = append(t.values, pointValue{name: name, value: v})
}

// noteAt is note for one of a point's buckets or quantiles.
func (t *Translation) noteAt(name, label string, at, v float64) {
	if t.holdScratch() {
		t.values = append(t.values, pointValue{name, samples.Label{Name: label, Value: strconv.FormatFloat(at, 'f', -1, 64)}, v})
	}
}

// holdScratch reserves what the owners and one point's values have come to take, and reports whether the request goes on.
func (t *Translation) holdScratch() bool {
	const bytesPerClaim, bytesPerValue = 96, 512 // A bound may have 327 digits.
	more := max(bytesPerClaim*(len(t.owners.bySeries)+len(t.owners.contents))+bytesPerValue*len(t.values)-t.scratchBytes, 0)
	t.scratchBytes += more
	return t.Hold(more)
}

// sizeOf is that of a sample in remote write.
func sizeOf(labels []samples.Label) int {
	const bytesPerSample, bytesPerLabel = 24, 8
	size := bytesPerSample
	for _, l := range labels {
		size += bytesPerLabel + len(l.Name) + len(l.Value)
	}
	return size
}

// add adds a sample with the point's labels and time.
func (t *Translation) add(name string, v float64) {
	t.sample = set(t.sample, nameLabel, name)
	size := sizeOf(t.sample)
	t.bytes += size
	if t.bytes > event.MaxBodyBytes {
		t.Fail(ErrTooLarge)
	}
	if t.point.stale {
		v = math.Float64frombits(block.StaleBits)
	}
	if t.Hold(2 * size) { // a buffer grows by copying
		t.Add(t.sample, t.point.at, v)
	}
}

// beginResource returns the labels of a resource's target_info, or nothing if it gets none.
func (t *Translation) beginResource(attributes []attribute) (info []samples.Label) {
	t.target, t.times = nil, t.times[:0]
	identity := map[string]string{}
	others := slices.DeleteFunc(attributes, func(a attribute) bool {
		identifies := a.key == "service.name" || a.key == "service.namespace" || a.key == "service.instance.id"
		if identifies {
			identity[a.key] = a.text
		}
		return identifies
	})
	job, hasJob := identity["service.name"]
	if namespace, has := identity["service.namespace"]; has && hasJob {
		job = strings.Join([]string{namespace, job}, "/")
	}
	t.target = set(set(nil, "job", job), "instance", identity["service.instance.id"])
	if len(others) == 0 {
		return nil
	}
	info = t.withTarget(t.labelsOf(nil, others))
	if t.reason != "" {
		t.Ignore("a resource has no target_info, because " + t.reason)
		return nil
	}
	if !slices.ContainsFunc(info, func(l samples.Label) bool { return l.Name == "job" || l.Name == "instance" }) {
		return nil
	}
	return info
}

// addTargetInfo adds samples from a resource's earliest point to its latest, half a lookback apart. Unlike Prometheus it leaves out those
// that no query can join with a point, or one wrong clock would make millions.
func (t *Translation) addTargetInfo(info []samples.Label) {
	if info == nil || len(t.times) == 0 {
		return
	}
	slices.Sort(t.times)
	t.sample, t.point.stale = info, false
	first, last, step := t.times[0], t.times[len(t.times)-1], lookback.Milliseconds()/2
	next := first
	for _, at := range t.times {
		for next = max(next, at-(at-first)%step); next < min(at+lookback.Milliseconds(), last) && t.Err() == nil; next += step {
			t.point.at = next
			t.add("target_info", 1)
		}
	}
	t.point.at = last
	t.add("target_info", 1)
}
