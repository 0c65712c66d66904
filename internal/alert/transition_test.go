package alert

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// observed returns the alerts of some rows, whose columns are given as "name:type".
func observed(t *testing.T, d Definition, columns string, rows ...[]value.Value) ([]rules.Alert, error) {
	t.Helper()
	d.Every, d.For = "1s", "0s"
	s, err := parseSchedule(string(encode(d)))
	if err != nil {
		t.Fatal(err)
	}
	answer := &query.Answer{Rows: rows}
	for _, column := range strings.Fields(columns) {
		name, columnType, _ := strings.Cut(column, ":")
		answer.Columns = append(answer.Columns, query.Column{Name: name, Type: columnType})
	}
	return s.observe(answer, nil, 100)
}

func TestTheFirstValueDoesNotMoveWhenItIsNull(t *testing.T) {
	null, seven, text := value.Null, value.Int(7), value.String("x")
	for _, test := range []struct {
		columns string
		rows    [][]value.Value
		want    string
	}{
		{"k:mixed a:number n:number", [][]value.Value{{text, null, seven}}, ""},
		{"k:mixed a:mixed n:number", [][]value.Value{{text, null, seven}}, ""},
		{"k:mixed a:number n:number", [][]value.Value{{text, seven, null}}, "7"},
		{"k:mixed a:string n:number", [][]value.Value{{text, null, seven}}, "7"},
		{"k:mixed a:time n:number", [][]value.Value{{text, null, seven}}, "7"},
		{"k:mixed a:mixed n:number", [][]value.Value{{text, null, seven}, {value.String("y"), text, seven}}, "7"},
		{"k:number a:number n:number", [][]value.Value{{null, seven, null}}, "7"},
	} {
		alerts, err := observed(t, Definition{SQL: "SELECT k, max(a) AS a, count(*) AS n FROM d GROUP BY k"}, test.columns, test.rows...)
		if err != nil {
			t.Fatal(err)
		}
		a := alerts[len(alerts)-1]
		got := template.Fill("{{ $value }}", notify.TemplateData(a.Labels, a.Values, 0), new(template.Budget))
		if shown := encode(newReport(&rules.Rule{Alerts: alerts}, nil, "").Alerts); got != test.want || strings.Contains(string(shown), "null") {
			t.Errorf("%s, %v: $value is %q, want %q, and clients see %s", test.columns, test.rows, got, test.want, shown)
		}
	}
}

func TestEqualLabelsAreExplained(t *testing.T) {
	const grouped = "SELECT status, count(*) AS n FROM d GROUP BY 1"
	for want, test := range map[string]struct {
		Definition
		a, b value.Value
	}{
		`"status" is a number in one and a string in the other`:  {Definition{SQL: grouped}, value.String("503"), value.Int(503)},
		`"status" is a boolean in one and a string in the other`: {Definition{SQL: grouped}, value.Bool(true), value.String("true")},
		"own label of that name replaces":                        {Definition{SQL: grouped, Labels: map[string]string{"status": "x"}}, value.Int(1), value.Int(2)},
		"select every grouping key":                              {Definition{SQL: grouped + ", host"}, value.Int(503), value.Int(503)},
	} {
		_, err := observed(t, test.Definition, "status:mixed n:number", []value.Value{test.a, value.Int(1)}, []value.Value{test.b, value.Int(2)})
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "503") {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// RUL2.
func TestLabelsAreTemplatesFromVersion4(t *testing.T) {
	d := Definition{SQL: "SELECT host, count(*) AS n FROM d GROUP BY 1", Labels: map[string]string{
		"host": "{{ $labels.host | stripPort }}", "level": "{{ if gt $value 5.0 }}page{{ end }}", "team": "db",
	}}
	rows := [][]value.Value{{value.String("a:1"), value.Int(9)}, {value.String("{{ 1 }}"), value.Int(1)}}
	alerts, err := observed(t, d, "host:mixed n:number", rows...)
	if err != nil || alerts[0].Labels != `{"host":"a","level":"page","team":"db"}` || alerts[1].Labels != `{"host":"{{ 1 }}","team":"db"}` {
		t.Errorf("got %+v, %v", alerts, err)
	}
	if own := newRuleLabels(d.Labels).withoutRow(); own != `{"level":"page","team":"db"}` {
		t.Errorf("its being unknown has the labels %s", own)
	}
	d.Labels["level"] = "{{ $labels.host | humanize }}"
	if _, err := observed(t, d, "host:mixed n:number", rows[0]); err == nil || strings.Contains(err.Error(), "a:1") {
		t.Errorf("got %v, want an error that quotes no label", err)
	}
}

// RUL1.
func TestAWindowAsLongAsTheRetentionIsAskedAgainIfItsStartJustExpired(t *testing.T) {
	now, day := time.Now(), 24*time.Hour
	answer := &query.Answer{Now: now, Windows: map[string]query.Window{"d": {Start: now.Add(1 - day), Retention: day, ExpiredBefore: now.Add(time.Second - day)}}}
	answer.Warnings = answer.ExpiryWarnings()
	if err := justExpired(answer); checkWindows(answer) != nil || err == nil || isLasting(err) {
		t.Errorf("its PUT gets %v, and its evaluation %v", checkWindows(answer), err)
	}
}

func TestARulesTemplatesShareOneBudget(t *testing.T) {
	d := Definition{Annotations: map[string]string{}}
	for i := range 10 {
		d.Annotations[strings.Repeat("a", i+1)] = "{{ range 1000 }}{{ end }}"
		if err := d.checkTemplates(); i == 0 && err != nil || i == 9 && err == nil {
			t.Errorf("%d annotations get %v", i+1, err)
		}
	}
}

// RES7 and PUB4.
func TestAStoredLabelThatAPutWouldRefuseStopsNoAlert(t *testing.T) {
	d := Definition{SQL: "SELECT 1", Labels: map[string]string{"env": "{{ env }}", "cluster": "eu{{ $externalLabels.cluster }}"}}
	alerts, err := observed(t, d, "n:number", []value.Value{value.Int(1)})
	if err != nil || alerts[0].Labels != `{"cluster":"eu","env":"{{ env }}"}` {
		t.Errorf("got %+v, %v", alerts, err)
	}
}

func TestARulesUnknownHasTheMostUrgentOfItsLabels(t *testing.T) {
	for text, want := range map[string]string{
		"{{ if gt $value 0.05 }}page{{ else }}ticket{{ end }}":                                       "page",
		`{{ if lt $value 1.0 }}info{{ else if eq $labels.env "a" }}Critical{{ else }}error{{ end }}`: "Critical",
		"{{ if gt $value 9.0 -}} oncall {{- else -}} backlog {{- end }}":                             "oncall",
		`{{ "{{" }}{{ if gt $value 9.0 }}a{{ end }}`:                                                 "{{",
	} {
		if got := decodeLabels(newRuleLabels(map[string]string{"severity": text}).withoutRow())["severity"]; got != want {
			t.Errorf("%s gives %q, want %q", text, got, want)
		}
	}
}
