package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
)

func rulesIn(t *testing.T, text string) (*ruleFiles, error) {
	path := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return readRules(path)
}

func TestPrometheusRuleFiles(t *testing.T) {
	files, err := rulesIn(t, `
groups:
  - name: g
    interval: 30s
    query_offset: 1m
    limit: 5
    labels: {team: a, severity: low}
    rules:
      - {alert: Slow, expr: "job:wait:p99 > 1", for: 1w, keep_firing_for: 5m, labels: {severity: high, alertname: no}, annotations: {n: 1}}
      - {record: "job:wait:p99", expr: wait}
  - name: h
    rules:
      - {alert: Slow, expr: 2}
      - {alert: Slow_2, expr: b}
      - {alert: "Full (>80%) {{", expr: c}
      - {alert: own, expr: d}
---
rules: [{name: own, promql: e}]
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: k}
spec: {groups: [{name: k, rules: [{alert: InKubernetes, expr: f}]}]}
`)
	if err != nil {
		t.Fatal(err)
	}
	files.giveNames(nil)
	var got strings.Builder
	for _, rule := range files.rules {
		text, _ := json.Marshal(rule)
		fmt.Fprintf(&got, "\n%s %v", strings.NewReplacer(`\"`, "'", `"`, "", `\u003e`, ">").Replace(string(text)), files.recordedIn(rule))
	}
	const want = `
{name:own,promql:e} []
{name:Slow,promql:job:wait:p99 > 1,query_offset:1m,every:30s,for:168h,keep_firing_for:5m,limit:5,labels:{severity:high,team:a},annotations:{n:1}} [job:wait:p99]
{name:Slow_3,promql:2,labels:{alertname:Slow}} []
{name:Slow_2,promql:b} []
{name:Full_80_af74,promql:c,labels:{alertname:Full (>80%) {{'{{'}}}} []
{name:own_2,promql:d,labels:{alertname:own}} []
{name:InKubernetes,promql:f} []`
	if got.String() != want || len(files.fromGroups()) != 6 {
		t.Errorf("got%s\nwant%s", &got, want)
	}
	if refusals := fmt.Sprint(files.refusals()); !strings.HasPrefix(refusals, "[job:wait:p99: recording rules are not supported") {
		t.Errorf("refused %s", refusals)
	}
}

func TestFaultsInPrometheusRuleFiles(t *testing.T) {
	for rule, want := range map[string]string{
		"{alert: a, expr: x, fore: 1m}": "field fore not found", "{alert: a, expr: x, for: 5}": `"5"`,
		"{alert: a}": `rule 1 of the group "g" needs "expr"`, "{alert: a, record: b, expr: x}": "either", "": "no rules",
	} {
		if _, err := rulesIn(t, "groups: [{name: g, rules: ["+rule+"]}]"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", rule, err, want)
		}
	}
}

// PUB3. Each edit follows the one before.
func TestARuleKeepsItsNameWhereverItMoves(t *testing.T) {
	texts := map[rune]string{
		'p': "{alert: Full, expr: d > 95, labels: {severity: page}}", 't': "{alert: Full, expr: d > 80, labels: {severity: ticket}}",
		'T': "{alert: Full, expr: d > 85, labels: {severity: ticket}}", 'w': "{alert: Full, expr: d > 95, labels: {severity: page}, for: 1h}",
		'2': "{alert: Full_2, expr: e}",
	}
	var applied []client.Rule
	for _, edit := range [][2]string{
		{"p", "Full"}, {"tp", "Full_2 Full"}, {"wTp", "Full_3 Full_2 Full"}, {"2T", "Full_2_2 Full_2"}, {"pT2", "Full Full_2 Full_2_2"},
	} {
		var listed, names []string
		for _, letter := range edit[0] {
			listed = append(listed, texts[letter])
		}
		files, err := rulesIn(t, "groups: [{name: g, query_offset: 0s, rules: ["+strings.Join(listed, ", ")+"]}]")
		if err != nil {
			t.Fatal(err)
		}
		files.giveNames(applied)
		applied = files.rules
		for _, rule := range applied {
			names = append(names, rule.Name)
		}
		if got := strings.Join(names, " "); got != edit[1] || applied[0].QueryOffset != "0s" {
			t.Errorf("the rules %s are named %s, want %s, and have the offset %q", edit[0], got, edit[1], applied[0].QueryOffset)
		}
	}
}
