package alerts

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// applier runs `shardlog apply` for a tenant.
type applier struct {
	tenant
	cluster *harness.Cluster
}

// run wants each text in what the command prints, and no secret.
func (a applier) run(succeeds bool, dir string, flags string, wanted ...string) string {
	a.t.Helper()
	command := exec.Command(harness.Binary(a.t), append([]string{"apply", dir}, strings.Fields(flags)...)...)
	command.Env = append(os.Environ(), "SHARDLOG_URL="+a.cluster.URL, "SHARDLOG_TOKEN="+a.token, "HOOK_KEY=SECRET")
	out, err := command.CombinedOutput()
	a.t.Logf("apply %s:\n%s", flags, out)
	if (err == nil) != succeeds || strings.Contains(string(out), "SECRET") {
		a.t.Errorf("it ended with %v", err)
	}
	for _, want := range wanted {
		if !strings.Contains(string(out), want) {
			a.t.Errorf("it does not print %q", want)
		}
	}
	return string(out)
}

func (a applier) folder(texts ...string) string {
	dir := a.t.TempDir()
	for i, text := range texts {
		a.must(os.WriteFile(filepath.Join(dir, fmt.Sprint(i, ".yaml")), []byte(text), 0o600))
	}
	return dir
}

// changes lists those in the audit log.
func (a applier) changes() string {
	audit, err := a.cluster.Admin().Audit(a.t.Context(), a.name)
	a.must(err)
	return fmt.Sprint(len(audit.Entries))
}

// changesNothing is run for a command that must leave everything as it is.
func (a applier) changesNothing(succeeds bool, dir, flags string, wanted ...string) {
	a.t.Helper()
	before := a.changes()
	a.run(succeeds, dir, flags, wanted...)
	if after := a.changes(); after != before {
		a.t.Errorf("the audit log went from %s entries to %s", before, after)
	}
}

const appliedFiles = `
datasets:
  - {name: d, retention: 30d, derived: {owes: n > 0}}
  - {name: later}
targets:
  - {name: oncall, type: webhook, url: "HOOK", headers: {Authorization: "${HOOK_KEY}"}}
rules:
  - name: debts
    sql: SELECT service FROM d WHERE owes AND time > now() - interval '7 days' GROUP BY 1
    every: 1s
    notify: [oncall]
  - {name: early, sql: SELECT x FROM later, unknown_fields: "null"}
dashboards:
  - name: shop
    variables: [{dataset: d, field: service}]
    panels:
      - {title: Owing, kind: chart, search: {dataset: d, measure: ratio, of: owes, by: service, filters: [{field: status, op: "=", value: 200}]}}
      - {title: Sums, kind: sql, sql: "SELECT date_bin($step, time, $from), sum(n), '$to' FROM d WHERE $range AND $variables GROUP BY 1"}
      - {title: Up, kind: promql, promql: 'rate(up{job="a", $variables}[$range])'}
`

func applyingAFolder(t *testing.T, c *harness.Cluster, me tenant) {
	a, ctx, hook := applier{me, c}, t.Context(), newReceiver(t)
	good := strings.Replace(appliedFiles, "HOOK", hook.guarded("", "SECRET").URL, 1)
	edited := func(old, next string) string { return a.folder(strings.Replace(good, old, next, 1)) }
	me.add("cart", 1)
	me.send(fmt.Sprintf(`{"service": "old", "time": %d}`, time.Now().AddDate(0, 0, -20).Unix()))
	me.put(client.Rule{Name: "stray", SQL: "SELECT 1"})
	me.putTarget(client.Target{Name: "stray", Type: "webhook", URL: hook.url})
	me.must(me.PutDashboard(ctx, "stray", json.RawMessage(`{"name": "own", "big": 1e999, "id": 12345678901234567890, "on": ["yes", "010", null]}`)))

	for _, fault := range [][3]string{
		{"SELECT service", "SELEC service", "rule debts: bad_query"},
		{"SELECT service", "SELECT servise", `unknown field "servise"`},
		{"every: 1s", "evry: 1s", "field evry not found"},
		{"[oncall]", "[oncal]", `"oncal", which is neither`},
		{"HOOK_KEY", "UNSET_KEY", "${UNSET_KEY}, which is not set"},
		{"Authorization", "Host", "can't set the header Host"},
		{"sum(n)", "sum(n", `panels[1] "Sums"`},
		{"field: status", "field: statsu", `panels[0] "Owing"`},
		{"[$range]", "[$rang]", `panels[2] "Up": bad_data: `},
		{"filters:", "filter:", `has the key "filter"`},
		{"variables:", "varaibles:", "field varaibles not found"},
		{"kind: chart", "kind: graph", "kind"},
		{"name: early", "name: debts", `two rules are named "debts"`},
		{`, unknown_fields: "null"`, "", `"later" has no events yet`},
		{"n > 0", "n >", `cannot derive "owes"`},
		{"30d", "10d", "deletes 1 of its events at once"},
	} {
		a.changesNothing(false, edited(fault[0], fault[1]), "--prune", fault[2])
	}
	a.changesNothing(false, a.folder(), "--prune", "has no file")
	a.changesNothing(false, a.folder("# rules: []\nrules:\n"), "--prune", "has no file")
	a.changesNothing(false, filepath.Join(a.folder(), "mistyped"), "--prune", "no such file")

	dir := a.folder(good)
	a.changesNothing(true, dir, "--dry-run --prune", "rule debts would be created", "dashboard stray would be deleted", "+retention: 720h")
	a.run(true, dir, "", "dataset later created", "target oncall created", "rule debts created", "dashboard shop created")
	hook.await("firing service=cart")
	a.changesNothing(true, dir, "", "no changes")

	exported := filepath.Join(t.TempDir(), "new")
	a.run(true, exported, "--export", "rules.yaml has 3")
	a.changesNothing(true, exported, "--prune", "no changes")
	a.run(false, exported, "--export", "is there already")
	if text, err := os.ReadFile(filepath.Join(exported, "targets.yaml")); err != nil || strings.Contains(string(text), "SECRET") {
		t.Errorf("it has exported %s, %v", text, err)
	}

	// Nothing that a remaining rule needs is taken away.
	a.changesNothing(false, a.folder("targets: []"), "--prune", "rule debts, which is not in the files", "--prune would delete")
	a.changesNothing(false, a.folder("datasets: [{name: d, derived: {}}]"), "", `the derived field "owes"`)
	a.changesNothing(false, a.folder("datasets: [{name: d, retention: 1d}]"), "--expire-events", "its window of 168h")
	a.changesNothing(false, edited("30d", "1d"), "--expire-events", "rule debts: its window of 168h")
	a.run(false, a.folder(strings.NewReplacer("30d", "1d", "n > 0", "n >= 1").Replace(good)), "--expire-events", "only the settings above", "its window of 168h")
	a.changesNothing(true, a.folder("datasets: []"), "--prune", `no file has the key "rules"`)

	a.changesNothing(true, edited(`", headers`, `/short/${HOOK_KEY}", headers`), "--dry-run", "target oncall would be updated", "/…")

	limited := a
	token, err := c.Admin().IssueToken(ctx, me.name, client.TokenSpec{Scopes: []string{"query", "edit"}, Datasets: []string{"later"}})
	me.must(err)
	limited.token = token.Token
	limited.changesNothing(false, a.folder("{rules: [], targets: []}"), "--prune", "can't delete named targets")

	// A rule may need the longer retention that comes with it.
	a.run(true, a.folder(strings.NewReplacer("30d", "60d", "7 days", "50 days").Replace(good)), "--prune",
		"-retention: 720h\n", "+retention: 1440h\n", "rule debts updated", "rule stray deleted", "target stray deleted", "dashboard stray deleted")
	count := func() string {
		answer, err := me.Query(ctx, client.Query{SQL: "SELECT count(*) FROM d"})
		me.must(err)
		return fmt.Sprint(answer.Rows)
	}
	a.run(true, a.folder("{datasets: [], rules: [], targets: [], dashboards: []}"), "--prune", "rule debts deleted", "target oncall deleted")
	hook.await("firing service=cart, resolved service=cart")
	if got := count(); got != "[[3]]" {
		t.Errorf("%s events are left", got)
	}
	a.run(true, a.folder("datasets: [{name: d, retention: 10d}]"), "--expire-events", "deletes 1 of its events", "+retention: 240h")
}
