package otel

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// inBothForms translates a request as JSON and as protobuf, which must agree.
func inBothForms(t *testing.T, request []byte) string {
	t.Helper()
	got, err := translate(request, true)
	other, otherErr := translate(asProtobuf(t, request), false)
	if err != nil || otherErr != nil || got != other {
		t.Errorf("JSON gives %v%s\nand protobuf %v%s", err, got, otherErr, other)
	}
	return got
}

func gauge(name string, v int, attributes ...string) string {
	return fmt.Sprintf(`{"name":%q,"gauge":{"dataPoints":[{NOW,"asInt":%d,"attributes":[%s]}]}}`, name, v, strings.Join(attributes, ","))
}

// EXT9.
func TestAnAbsentValueIsNeverZero(t *testing.T) {
	const summary, histogram = `{"name":"m","summary":{"dataPoints":[{NOW,%s}]}}`, `{"name":"m","histogram":{"aggregationTemporality":2,"dataPoints":[{NOW,%s}]}}`
	for _, metric := range []string{
		`{"name":"m","gauge":{"dataPoints":[{NOW}]}}`, `{"name":"m","sum":{"aggregationTemporality":2,"dataPoints":[{NOW,"asDouble":null}]}}`,
		fmt.Sprintf(summary, `"count":1,"sum":null`), fmt.Sprintf(summary, `"count":1,"sum":1,"quantileValues":[{"quantile":1,"value":null}]`),
		fmt.Sprintf(histogram, `"bucketCounts":[1,2],"explicitBounds":[1]`), fmt.Sprintf(histogram, `"count":3,"bucketCounts":[1,2],"explicitBounds":[null]`),
	} {
		got, err := translate(requestOf("", metric, gauge("zero", 0), `{"name":"gone","gauge":{"dataPoints":[{NOW,"flags":1}]}}`), true)
		if !strings.HasPrefix(got, "\nzero 0 @0\ngone stale @0\n1 rejected") || err != nil {
			t.Errorf("%s gives %v%s", metric, err, got)
		}
	}
}

// EXT7 and PUB2.
func TestASeriesGoesToOneStreamInAnyOrder(t *testing.T) {
	group := func(resource, scope, metric string) string {
		return fmt.Sprintf(`{"resource":{"attributes":[%s]},"scopeMetrics":[{"scope":{%s},"metrics":[%s]}]}`, resource, scope, metric)
	}
	later := strings.Replace(gauge("m", 9), "NOW", `"timeUnixNano":"1800000000007000000"`, 1)
	histogram := `{"name":"m","histogram":{"aggregationTemporality":2,"dataPoints":[{NOW,"count":9}]}}`
	worker, sum := text("service.name", "worker"), `{"name":"m_total","sum":{"aggregationTemporality":2,"isMonotonic":%v,"dataPoints":[{NOW,"asInt":%d}]}}`
	for what, groups := range map[string][]string{
		"scopes":     {group("", `"name":"a"`, gauge("m", 5)), group("", `"name":"b"`, gauge("m", 9))},
		"times":      {group("", `"name":"a"`, gauge("m", 5)), group("", `"name":"b"`, later)},
		"versions":   {group("", `"version":"1"`, gauge("m", 5)), group("", `"version":"2"`, gauge("m", 9))},
		"attributes": {group("", "", gauge("m", 5)), group("", `"attributes":[`+text("a", "b")+`]`, gauge("m", 9))},
		"resources":  {group(text("pod", "a"), "", gauge("m", 5)), group(text("pod", "b"), "", gauge("m", 9))},
		"names":      {group("", "", gauge("m.n", 5)), group("", "", gauge("m_n", 9))},
		"keys":       {group("", "", gauge("m", 5, text("a.b", "1"))), group("", "", gauge("m", 9, text("a_b", "1")))},
		"types":      {group("", "", gauge("m", 5, text("a", "1"))), group("", "", gauge("m", 9, `{"key":"a","value":{"intValue":1}}`))},
		"jobs":       {group(worker, "", gauge("m", 5, text("job", "a"))), group(worker, "", gauge("m", 9, text("job", "b")))},
		"schemas":    {group("", "", gauge("m", 5)), strings.Replace(group("", "", later), `"scope"`, `"schemaUrl":"u","scope"`, 1)},
		"monotonic":  {group("", "", fmt.Sprintf(sum, false, 5)), group("", "", fmt.Sprintf(sum, true, 9))},
		"empty":      {group("", "", gauge("m", 5, text("a", ""))), group("", "", gauge("m", 9))},
		"buckets":    {group("", "", gauge("m_bucket", 5, text("le", "+Inf"))), group("", "", histogram)},
	} {
		var outcomes []string
		for range 2 {
			got := inBothForms(t, withTimes(`{"resourceMetrics":[`+strings.Join(groups, ",")+`]}`))
			if strings.Contains(got, " 5 @") == strings.Contains(got, " 9 @") || !strings.Contains(got, "\n1 rejected") || !strings.Contains(got, sharedSeries) {
				t.Errorf("%s: got%s", what, got)
			}
			outcomes = append(outcomes, got)
			slices.Reverse(groups)
		}
		if outcomes[0] != outcomes[1] {
			t.Errorf("%s: one order gives%s\nand the other%s", what, outcomes[0], outcomes[1])
		}
	}
}

func TestOneStreamMayComeTwice(t *testing.T) {
	a, b := text("a", "1"), text("b", "2")
	if got := inBothForms(t, requestOf("", gauge("m", 1, a, b), gauge("m", 1, b, a))); got != "\nm a=1 b=2 1 @0\nm a=1 b=2 1 @0" {
		t.Errorf("got%s", got)
	}
	at := func(nanos int) string {
		return fmt.Sprintf(`{"timeUnixNano":"%d","asInt":1}`, nowMillis*1_000_000+nanos)
	}
	points := strings.Join([]string{at(1), at(1e6), at(2), at(1e6), at(1e6 + 1)}, ",")
	if got := inBothForms(t, requestOf("", `{"name":"m","gauge":{"dataPoints":[`+points+`]}}`)); !strings.Contains(got, "\n2 rejected") || !strings.Contains(got, sharedTime) {
		t.Errorf("got%s", got)
	}
}

// CLI1.
func TestAPointWithAnotherValueIsNoRepeat(t *testing.T) {
	if got := inBothForms(t, requestOf("", gauge("m", 5), gauge("m", 9))); !strings.Contains(got, "\n1 rejected") || !strings.Contains(got, sharedTime) {
		t.Errorf("got%s", got)
	}
}

// EXT3.
func TestAMapGivesOneLabelInAnyOrder(t *testing.T) {
	object := func(key string, pairs ...string) string {
		return fmt.Sprintf(`{"key":%q,"value":{"kvlistValue":{"values":[%s]}}}`, key, strings.Join(pairs, ","))
	}
	a, b := text("a", "1"), text("b", "2")
	for _, attribute := range []string{object("l", a, object("z", a, b)), object("l", object("z", b, a), a)} {
		if got := inBothForms(t, requestOf("", gauge("m", 1, attribute))); got != "\n"+`m l={"a":"1","z":{"a":"1","b":"2"}} 1 @0` {
			t.Errorf("got%s", got)
		}
	}
}

func TestAMapGivesOneLabelAcrossVersions(t *testing.T) {
	isolate.ExpectFailure(t, "OPE3", isolate.Limits{}, func(t *testing.T) {
		request := requestOf("", gauge("m", 1, `{"key":"l","value":{"kvlistValue":{"values":[`+text("b", "1")+","+text("a", "2")+`]}}}`))
		var got []string
		for _, isOld := range []bool{true, false} {
			translation := &Translation{AsVersion4: isOld, Add: func(labels []samples.Label, _ int64, _ float64) { got = append(got, fmt.Sprint(labels)) }}
			if _, err := event.Lines(event.Body{Decoder: translation.FromJSON, Data: request}, func([]byte) error { return nil }); err != nil {
				t.Fatal(err)
			}
		}
		if got[0] != got[1] {
			t.Errorf("a try and its retry give the series %v", got)
		}
	})
}

func TestRefusedPointsCannotHaveALongJobHashedWithoutBound(t *testing.T) {
	var metrics []string
	for i := range 200 {
		metrics = append(metrics, gauge("m", 1, text("job", fmt.Sprint(i))))
	}
	if _, err := translate(requestOf(text("service.name", strings.Repeat("x", 1<<20)), metrics...), true); err != ErrTooLarge {
		t.Errorf("got %v", err)
	}
}
