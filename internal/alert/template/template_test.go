package template

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	prometheus "github.com/prometheus/prometheus/template"
)

var alert = Data{
	Labels: []Pair{{"host", "db1.example.com:9100"}, {"http.route", "/cart"}, {"user-agent", "{{ $value }}"}, {"age", "90"}},
	Values: []Pair{{"n", "1234567"}, {"ratio", "0.12345"}, {"big", "9007199254740993"}, {"p.99", "2"}},
	Now:    time.Unix(1800000000, 0),
}

func expand(t *testing.T, text string, data Data) string {
	t.Helper()
	if err := Check(text, new(Budget)); err != nil {
		t.Fatalf("%s is refused: %v", text, err)
	}
	parsed, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	expanded, err := parsed.Expand(data, new(Budget))
	if err != nil {
		t.Errorf("%s fails: %v", text, err)
	}
	return expanded
}

// RUL2.
func TestPrometheusTemplatesWork(t *testing.T) {
	for text, want := range map[string]string{
		"{{ $values.ratio | humanizePercentage }}":                                      "12.35%",
		"{{ $value | humanize }} {{ humanize1024 .Value }}":                             "1.235M 1.177Mi",
		`{{ $value | printf "%.1f" }} {{ printf "%05.1f%%" (index $values "p.99") }}`:   "1234567.0 002.0%",
		"{{ $labels.age | humanizeDuration }}":                                          "1m 30s",
		"{{ $labels.host | stripPort | stripDomain | toUpper }}":                        "DB1",
		`{{ reReplaceAll "(.*):.*" "$1" .Labels.host }}`:                                "db1.example.com",
		`{{ if gt $value 10.0 }}page{{ else if match "a" "b" }}x{{ else }}y{{ end }}`:   "page",
		`{{ if eq $labels.http.route "/cart" }}{{ $labels.http.route | title }}{{end}}`: "/Cart",
		"{{ range $name, $value := $values }}{{ $name }}={{ $value }} {{ end }}":        "big=9007199254740993 n=1234567 p.99=2 ratio=0.12345 ",
		`{{ with $labels.absent }}{{ . }}{{ else }}none{{ end }}`:                       "none",
		`{{ $v := $values.ratio }}{{ $v }}, {{- /* why */ -}} {{ .Value }}`:             "0.12345,1234567",
		`{{ (now | toTime).Format "2006" }}`:                                            "2027",
		`{{ "{{" }} literal }}`:                                                         "{{ literal }}",
	} {
		if got := expand(t, text, alert); got != want {
			t.Errorf("%s gives %q, want %q", text, got, want)
		}
	}
}

// PUB7, PUB8 and EXT6.
func TestTemplatesMeanWhatTheyDoInPrometheus(t *testing.T) {
	const declarations = "{{$labels := .Labels}}{{$value := .Value}}"
	labels := map[string]string{"job": "api", "commit": "0123456789abcdef"}
	for _, text := range []string{
		"{{ $value | humanizePercentage }}! {{ printf `%.0f%%!` $value }}",
		"{{ `{{ $labels.job }}` }} {{ \"{{ $labels.job }} \\\" {{ $value }}\" }} {{ $labels.job }}",
		"{{/* {{ $labels.job }} \" */}}{{ printf `%c` '\"' }}{{ $labels.job }} \"{{ $labels.job }}\"",
		"{{ slice $labels.commit 0 7 }} {{ if gt (len $labels.job) 12 }}{{ slice $labels.job 0 12 }}{{ end }}",
		"{{ $value | humanize }} {{ if ne $value 0.0 }}{{ $value }}{{ end }}",
		`{{ $l := $labels }}{{ print $l }} {{ with args $l.job 2 }}{{ .arg0 | toUpper }}{{ end }} {{ printf "%[2]s %[1]s" $l.job $l.commit }}`,
		`{{ match "^[一-龥]+$" $labels.job }} {{ reReplaceAll "(?i)[A-C]|\\pN" "_" $labels.commit }}`,
	} {
		for _, v := range []float64{0.25, math.NaN()} {
			data := prometheus.AlertTemplateData(labels, nil, "", promql.Sample{F: v})
			want, err := prometheus.NewTemplateExpander(t.Context(), declarations+text, "text", data, 0, nil, nil, nil).Expand()
			got := expand(t, text, Data{Labels: []Pair{{"job", labels["job"]}, {"commit", labels["commit"]}}, Values: []Pair{{"value", fmt.Sprint(v)}}})
			if err != nil || got != want {
				t.Errorf("%s gives %q, and in Prometheus %q, %v", text, got, want, err)
			}
		}
	}
}

// BND2 and BND12. Each is refused before the step that would take long.
func TestNoStepOfATemplateOutgrowsItsBudget(t *testing.T) {
	const megabyte = `{{ $x := printf "%999s" "" }}{{ range 2 }}{{ $x = print $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x $x }}{{ end }}`
	for _, text := range []string{
		"{{ $a := args 1 1 1 1 }}" + strings.Repeat("{{ $a = args $a $a $a $a }}", 9) + "{{ len (print $a) }}",
		megabyte + `{{ printf "` + strings.Repeat("%# [1]x", 32) + `" $x }}`,
		megabyte + "{{ urlquery " + strings.Repeat("$x ", 32) + "}}",
		`{{ match "(?i)[` + strings.Repeat("B-\U0001e942", 8) + `]" "" }}`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := Check(text, new(Budget))
		runtime.ReadMemStats(&after)
		if made := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), "too much work") || made > 8*maxWork {
			t.Errorf("%.60s gets %v, and makes %d bytes", text, err, made)
		}
	}
}

func TestPlaceholdersGiveTheSameTextBesideOtherActions(t *testing.T) {
	for text, want := range map[string]string{
		"{{ $value }} {{$values.big}} {{ $values.p.99 }}":   "1234567 9007199254740993 2",
		"{{ $labels.http.route }} {{ $labels.user-agent }}": "/cart {{ $value }}",
		"[{{ $labels.absent }}{{ $values.absent }}]":        "[]",
	} {
		for _, other := range []string{"", `{{ "" }}`} {
			if got := expand(t, text+other, alert); got != want {
				t.Errorf("%s gives %q, want %q", text+other, got, want)
			}
		}
	}
}

func TestAnAbsentValueIsEmpty(t *testing.T) {
	const text = `[{{ $value }}{{ $value | humanize }}{{ printf "%.2f" $values.ms }}{{ toTime .Value }}{{ index $values "ms" }}]{{ if gt $value 0.0 }}high{{ end }}`
	for _, values := range [][]Pair{nil, {{}, {"n", "7"}}} {
		if got := expand(t, text, Data{Values: values}); got != "[]" {
			t.Errorf("with the values %v it gives %q", values, got)
		}
	}
}

func TestTemplatesThatCannotWorkAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"{{ $value":                     "unclosed action",
		"{{ $valu }}":                   `undefined variable "$valu"`,
		"{{ $value | humanise }}":       `function "humanise" not defined`,
		"{{ .Valeu }}":                  "can't evaluate field Valeu",
		"{{ $value | toUpper }}":        "wrong type",
		`{{ $value | printf "%d" }}`:    "does not fit its arguments",
		"{{ if gt $value 5 }}{{ end }}": "incompatible types",
		`{{ if eq $labels.env "prod" }}{{ humanize 1 2 }}{{ end }}`: "wrong number of args",
		`{{ if true }}{{ else }}{{ query "up" }}{{ end }}`:          "query is not supported",
		`{{ reReplaceAll "(" "" "" }}`:                              "missing closing )",
		`{{ define "a" }}{{ template "a" }}{{ end }}`:               "not supported",
		"{{ $externalLabels.cluster }}":                             "$externalLabels is not supported",
		`{{ index .ExternalLabels "cluster" }}`:                     "$externalLabels is not supported",
		`{{ template "text" }}`:                                     "not supported",

		"{{ range 1000000000000 }}{{ end }}":                                            "too much work",
		`{{ $x := "ab" }}{{ range 60 }}{{ $x = print $x $x }}{{ end }}`:                 "too much work",
		`{{ printf "%999999f" 1.0 }}`:                                                   "too much work",
		`{{ $x := printf "%999s" "" }}{{ reReplaceAll "" $x (reReplaceAll "" $x $x) }}`: "too much work",
	} {
		if err := Check(text, new(Budget)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "_charge") {
			t.Errorf("%s gets %v, want %q", text, err, want)
		}
	}
}

func TestALargeLabelIsClipped(t *testing.T) {
	const text = "{{ $labels.a | toUpper }}{{ $labels.a | toLower }}"
	if got := expand(t, text, Data{Labels: []Pair{{"a", strings.Repeat("é", 1<<20)}}}); len(got) > len(text)+MaxQuotedBytes {
		t.Errorf("it gives %d bytes", len(got))
	}
}
