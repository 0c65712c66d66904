package notify

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/rules"
)

func firing(labels, values string, annotations map[string]string) Message {
	set := &rules.ChangeSet{Now: 1, Annotations: string(encode(annotations))}
	return Message{rule: new(rules.Rule), set: set, change: rules.Change{Labels: labels, Values: values}}
}

func TestTemplates(t *testing.T) {
	for template, want := range map[string]string{
		"{{ $labels.service.name }}/{{$labels.host}}": "cart/{{ $value }}",
		"{{ $value }} {{ $values.a }}":                "9007199254740993 0.5",
		"[{{ $labels.absent }}{{ $values.absent }}]":  "[]",
		"{{ $value | humanize }} {{ .x }} {{ $value":  "{{ $value | humanize }} {{ .x }} {{ $value",
	} {
		m := firing(MarkAmbiguous(`{"host":"{{ $value }}","service.name":"cart"}`), `{"z":9007199254740993,"a":0.5}`, map[string]string{"t": template})
		if got := m.annotations()["t"]; got != want {
			t.Errorf("%s gives %s, want %s", template, got, want)
		}
	}
}

func TestHugeLabelsFitEveryTarget(t *testing.T) {
	labels := map[string]string{}
	for i := range 200 {
		labels[strings.Repeat("\x01", i+1)] = strings.Repeat("\x01<", 3000)
	}
	m := firing(string(encode(labels)), "{}", map[string]string{"summary": strings.Repeat("{{$labels.\x01}}", 1000)})
	if n := len(m.annotations()["summary"]); n > maxQuotedBytes {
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
