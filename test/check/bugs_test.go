//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/plant"
)

type plantedBug struct {
	breaks                     history.Promise
	name, file, correct, wrong string
	flags                      string
}

const (
	kills = "--faults=kill --hold=1s --duration=15s"
	cuts  = "--faults=cut-minority,cut-majority --hold=5s --duration=30s"
	calm  = "--faults=kill-sequencer --hold=1s --rest=8s --duration=25s --watch-rate=4000"
)

var plantedBugs = []plantedBug{
	{history.Durable, "a compaction also removes blocks that came while it ran", "shard/apply_blocks.go",
		"b.ID >= r.Inputs[0] && contains(r.Inputs, b.ID)", "b.ID >= r.Inputs[0]", kills},
	{history.Once, "keys stay behind when a dataset is repartitioned", "shard/keys.go",
		"m.batches.add(receipt)", "_ = receipt", kills},
	{history.Once, "a key that tells its age is taken for new once it is forgotten", "shard/keys.go",
		"case outOfWindow(b.KeyTime, m.horizon, now):", "case false:", "--faults=kill-sequencer --hold=1s --duration=30s --key-window=12s"},
	{history.Whole, "a scan skips a block's first millisecond", "query/shelf/cover.go",
		"c.window).Intersect(Times(b))", "c.window).Intersect(sql.Range{Min: int64(b.MinTime) + 1, Max: int64(b.MaxTime)})", kills},
	{history.Exact, "a kept result is used for a block that the window only crosses", "query/shelf/piece.go",
		"!WindowIn(d, b, window).Covers(m.Within.Min", "!WindowIn(d, b, window).Overlaps(m.Within.Min", kills},
	{history.Exact, "a repeating query's kept results outlive a delete", "query/shelf/piece.go", "case last > m.Through:", "case false:", calm},
	{history.Exact, "a scan that is kept waiting leaves out a shard's rows", "query/leaf/leaf.go",
		"result, err := v.cfg.Scanner.Scan(ctx, job, views)",
		"began := time.Now()\nresult, err := v.cfg.Scanner.Scan(ctx, job, views)\n" +
			"if time.Since(began) > 100*time.Millisecond && len(views) > 1 {\nresult, err = v.cfg.Scanner.Scan(ctx, job, views[1:])\n}",
		"--faults=overload --hold=3s --duration=20s --watch-rate=4000"},
	{history.Covers, "a query does not ask the log how far it has got", "query/leaf/snapshots.go",
		"v.cfg.Log.Committed(ctx, a.shard)", "0, error(nil)", cuts},
	{history.Forward, "a query node that is cut off answers from what it has", "query/leaf/snapshots.go",
		"if committed, a.err = v.cfg.Log.Committed(ctx, a.shard); a.err == nil {",
		"brief, cancel := context.WithTimeout(ctx, retryPause)\ndefer cancel()\nif committed, _ = v.cfg.Log.Committed(brief, a.shard); true {", cuts},
	{history.Deleted, "a compaction's outputs escape the deletes that raced it", "shard/apply_blocks.go",
		"c.addBlock(d, u, r.Stamp)", "c.addBlock(d, u, c.Position)", "--faults=delay-and-loss --hold=3s --duration=40s"},
	{history.Names, "a shrunken dataset stops reading shards that still hold blocks", "dataset/settings.go",
		"inUse[i] = q.Blocks > 0", "inUse[i] = false", kills},
	{history.Keys, "a repeat is told that it was first", "ingest/ingest.go", "Duplicate: true}", "Duplicate: false}", kills},
	{history.Deletes, "a repeated delete is applied again", "shard/keys.go",
		"return Verdict{First: first.Position, Span: uint32(first.Shard)}, true", "return Verdict{}, false", kills},
	{history.Refusals, "a batch is refused after it was saved", "ingest/ingest.go",
		"if g.saved.Position != 0 {", "if g.saved.Position%32 == 1 {\nreturn Receipt{}, fault.New(fault.OverLimit, \"busy\")\n} else if g.saved.Position != 0 {", kills},
	{history.Retention, "a change of settings forgets the expiry", "shard/apply_route.go",
		"d.Exists, d.Settings = true, r.Settings", "d.Exists, d.Settings, d.Expiry = true, r.Settings, Expiry{}", kills},
	{history.Retention, "records are stamped by the sequencer's own clock", "log/core/sequencer.go",
		"order.Time { return p.clock }", "order.Time { return n.self.clock }", "--faults=clock-skew --hold=4s --duration=30s"},
	{history.Retention, "retention deletes stop after the first", "retention/due.go",
		"if before > never.Add(-retention) {", "if true {", kills},
	{history.InForce, "a change of partitions alone is taken for no change", "dataset/settings.go",
		"r.Settings == s.Settings && r.Width == s.Route.To", "r.Settings.Retention == s.Settings.Retention", kills},
	{history.Tenants, "a query reads another tenant's dataset of the same name", "query/query.go",
		"kind := kindOf(tenant.ID, plan, req.NoResultCache)",
		"kind := kindOf(tenant.ID, plan, req.NoResultCache)\nif plan.Dataset == \"tally\" {\nkind.dataset.Tenant = 1\n}", kills},
	{history.Tokens, "a token that a node has not seen is taken to be wrong", "control/view.go",
		"if err := v.Sync(ctx); err != nil {", "if false {", cuts},
	{history.Tenants, "a tenant takes over the id of one that was dropped", "control/machine.go",
		"m.LastTenant++", "if !m.Dropped[m.LastTenant] {\nm.LastTenant++\n}\ndelete(m.Dropped, m.LastTenant)", kills},
	{history.Tokens, "a dropped tenant's tokens are good for the next of its name", "control/machine.go",
		"return t.Tenant == r.Tenant })", "return false })", kills},
	{history.Erased, "a dropped tenant's datasets are kept", "retention/node.go", "&& n.cfg.Dropped(d.ID.Tenant) {", "&& false {", kills},
	{history.Erased, "a block with deleted rows is rewritten only with others", "compactor/plan/plan.go",
		"Erase: 2 * time.Second,", "Erase: time.Hour,", kills},
	{history.Errors, "a refusal does not say when to try again", "api/reply.go", `"Retry-After"`, `"X-Retry"`, cuts},
	{history.Fresh, "a query node holds its first queries back for ten seconds", "query/query.go",
		"func (n *Node) Query(ctx context.Context, tenant Tenant, req Request) (answer *Answer, err error) {",
		"var warm = time.Now().Add(10 * time.Second)\n" +
			"func (n *Node) Query(ctx context.Context, tenant Tenant, req Request) (answer *Answer, err error) {\ntime.Sleep(time.Until(warm))",
		"--faults=pause --hold=1s --duration=15s"},
	{history.Recovers, "a replica that lost its disk never counts again", "log/core/standing.go",
		"if r.standing != behind || r.hollow ||", "if r.standing != behind || r.hollow || r.damaged ||", "--faults=empty-disk --hold=1s --duration=0s"},
	{history.Recovers, "a log node that drains keeps its replicas", "node/members.go",
		"log.Member{Name: m.Name, Host: m.Host, Addr: m.RPC, Draining: m.Status == control.Draining",
		"log.Member{Name: m.Name, Host: m.Host, Addr: m.RPC, Draining: false", "--faults=replace-log,kill --hold=1s --duration=0s"},
	{history.Recovers, "the scrub ends after its first pass", "blob/blobserver/scrub.go",
		"!beat.Sleep(ctx, s.pace.ScrubEvery)", "!beat.Sleep(ctx, time.Hour)", "--faults=flipped-bits --hold=1s --duration=0s"},
	{history.NoGuess, "a log carries on from one stale replica", "log/core/standing.go",
		"undamaged >= v.majority()", "undamaged > 0", kills + " --doom=log-majority-lost"},
	{history.NoGuess, "a missing block is taken to be empty", "query/scan/run.go",
		"if err == nil || !isUnreadable(err) {\n\t\treturn err\n\t}", "if err == nil || !isUnreadable(err) {\nreturn err\n} else if true {\nreturn nil\n}", kills + " --doom=blobs-lost"},
}

func TestPlantedBugsStillApply(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) { bug.overlay(t) })
	}
}

func (b plantedBug) overlay(t *testing.T) string {
	return plant.Overlay(t, filepath.Join("../../internal", b.file), b.correct, b.wrong)
}

func (b plantedBug) build(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "shardlog")
	if out, err := exec.Command("go", "build", "-overlay", b.overlay(t), "-o", binary, "../../cmd/shardlog").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if os.Getenv("SHARDLOG_CHECK_BUGS") == "" {
		t.Skip("builds and checks a cluster for each bug; set SHARDLOG_CHECK_BUGS=1")
	}
	for _, bug := range plantedBugs {
		t.Run(string(bug.breaks)+":"+bug.name, func(t *testing.T) {
			t.Parallel()
			out, err := check(t, bug.build(t), strings.Fields("--seed=1 --rate=1000 --shards=6 --nodes=3,3,2,2,2,1 "+bug.flags)...)
			found := regexp.MustCompile(`VIOLATED ` + string(bug.breaks) + `: .*(\n    .*)*`).FindString(out)
			if err == nil || found == "" {
				t.Fatalf("not caught:\n%s", out)
			}
			t.Logf("%s\n%s", found, out[strings.LastIndex(out, "FAIL"):])
		})
	}
}
