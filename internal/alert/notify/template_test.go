package notify

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/rules"
)

func firing(labels, values string, annotations map[string]string) Message {
	set := &rules.ChangeSet{Now: 1, Annotations: string(encode(annotations))}
	return Message{rule: new(rules.Rule), set: set, change: rules.Change{Labels: labels, Values: values}}
}

func TestUnmarkedAnnotationsHaveOnlyTheirPlaceholdersFilled(t *testing.T) {
	for text, want := range map[string]string{
		"{{ $labels.service.name }}/{{$labels.host}}": "cart/{{ $value }}",
		"{{ $value }} {{ $values.a }}":                "9007199254740993 0.5",
		"[{{ $labels.absent }}{{ $values.absent }}]":  "[]",
		"{{ $value | humanize }} {{ .x }} {{ $value":  "{{ $value | humanize }} {{ .x }} {{ $value",
	} {
		m := firing(MarkAmbiguous(`{"host":"{{ $value }}","service.name":"cart"}`), `{"z":9007199254740993,"a":0.5}`, map[string]string{"t": text})
		if got := m.annotations()["t"]; got != want {
			t.Errorf("%s gives %s, want %s", text, got, want)
		}
	}
}

func TestMarkedAnnotationsAreTemplates(t *testing.T) {
	for text, want := range map[string]string{
		"{{ $value | humanize }} on {{ $labels.host }}": "1.5k on a",
		"{{ $labels.host }} {{ $value":                  "a {{ $value",
		"{{ $value }} {{ $labels.host | humanize }}":    "1500 {{ $labels.host | humanize }} (template error: ",
	} {
		m := firing(`{"host":"a"}`, `{"n":1500}`, map[string]string{"t": text})
		m.set.Annotations = MarkTemplates(m.set.Annotations)
		if got := m.annotations(); len(got) != 1 || got["t"] != want && !(strings.HasSuffix(want, ": ") && strings.HasPrefix(got["t"], want)) {
			t.Errorf("%s gives %q, want %s", text, got, want)
		}
	}
}

func TestHugeLabelsFitEveryTarget(t *testing.T) {
	labels := map[string]string{}
	for i := range 200 {
		labels[strings.Repeat("\x01", i+1)] = strings.Repeat("\x01<", 3000)
	}
	m := firing(string(encode(labels)), "{}", map[string]string{"summary": strings.Repeat("{{$labels.\x01}}", 1000)})
	if n := len(m.annotations()["summary"]); n > template.MaxQuotedBytes {
		t.Errorf("the annotation has %d bytes", n)
	}
	if n := len(m.pagerDutyBody("key", "")); n > 512_000 {
		t.Errorf("PagerDuty gets %d bytes", n)
	}
	if got := slackText("abc<<<", 12); got != "abc&lt;…" {
		t.Errorf("got %s", got)
	}
}

func TestPagerDutysOwnAddressMustBeAllowedLikeAnyOther(t *testing.T) {
	// With no allowances, a policy looks no name up.
	err := new(Policy).Check(t.Context(), URLOf(rules.Address{Type: PagerDuty}))
	if err == nil || !strings.Contains(err.Error(), "events.pagerduty.com: the operator has not allowed") {
		t.Errorf("got %v", err)
	}
}
