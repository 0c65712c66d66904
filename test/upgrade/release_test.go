package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/test/harness"
)

// The last release, and its cluster version.
const (
	release        = "fe104f07643d86c2a7beb1e26f8c3efe64a69c24"
	releaseVersion = version.V4
)

func TestUpgradesFromTheLastReleaseAndBack(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	current, released := harness.Binary(t), harness.Release(t, release)
	f, tries := found(t, released), new(failedTries)
	l := startLoad(t, f.connect(&http.Client{Transport: tries}))
	l.tries, l.pager = tries, startPager(l)
	l.awaitProgress()
	calls := &tour{fleet: f}
	calls.visitHosts()
	calls.deleteByCommand(current)

	roll := func(binary string, latest version.Cluster, hosts ...string) {
		for _, host := range hosts {
			f.roll(l, binary, latest, host)
			calls.visitHosts()
		}
	}
	roll(current, version.Latest(), f.hosts[0])
	if err := f.finalize(current); !strings.Contains(fmt.Sprint(err), "still run an older build") {
		t.Fatalf("finalizing with one host upgraded: %v", err)
	}
	f.tryMetrics()
	roll(current, version.Latest(), f.hosts[1:]...)
	f.tryMetrics()
	roll(released, releaseVersion, f.hosts...)
	f.rollAmidKills(l, current, version.Latest())
	f.wantVersion(releaseVersion)

	harness.Eventually(t, "the upgrade is finalized", func() error { return f.finalize(current) })
	f.wantVersion(version.Latest())
	f.tryMetrics()
	calls.visitHosts()
	f.stops[f.hosts[0]]()
	f.wantNoStart(released, "host", "--host", f.hosts[0])
	f.start(current, f.hosts[0])
	f.awaitWhole()
	calls.visitHosts()
	l.awaitProgress()
	l.finish()
}

// tour makes the calls that the load does not, through each host in turn.
// Each visit checks and undoes what the one before left, which another build may have written.
type tour struct {
	*fleet
	visits int
	token  client.Token
}

func (o *tour) visitHosts() {
	for _, host := range o.hosts {
		admin, err := client.New(client.Config{URLs: []string{"http://" + frontOf(host)}, Token: o.file.AdminToken, RetryFor: harness.Patience})
		must(o.t, err)
		if o.visits > 0 {
			o.checkAndUndo(admin)
		}
		o.visits++
		o.leave(admin)
	}
}

func (o *tour) event() []byte { return fmt.Appendf(nil, `{"visit": %d, "kind": "tour"}`, o.visits) }

func (o *tour) leave(admin *client.Client) {
	ctx := o.t.Context()
	var err error
	o.token, err = admin.CreateToken(ctx, "acme", client.ScopeIngest, client.ScopeQuery, client.ScopeManage)
	must(o.t, err)
	api := admin.WithToken(o.token.Token)
	_, err = api.Replace(ctx, "replaced", client.Batch{Body: o.event()})
	must(o.t, err)
	for _, dataset := range []string{"kept", "dropped"} {
		_, err = api.Configure(ctx, dataset, client.Settings{Partitions: 4})
		must(o.t, err)
		_, err = api.SendSource(ctx, dataset, "s", client.SourceBatch{Body: o.event(), To: 1})
		must(o.t, err)
	}
}

func (o *tour) checkAndUndo(admin *client.Client) {
	ctx, api := o.t.Context(), admin.WithToken(o.token.Token)
	for sql, want := range map[string]string{
		"SELECT visit FROM replaced": "[[%d]]",
		"SELECT visit FROM dropped":  "[[%d]]",
		"SELECT kind, count(*), count(DISTINCT visit), percentile_disc(1) WITHIN GROUP (ORDER BY visit) FROM kept GROUP BY kind": "[[tour %[1]d %[1]d %[1]d]]",
		"SELECT visit FROM kept ORDER BY visit DESC LIMIT 1":                                                                     "[[%d]]",
		"SELECT k.visit FROM kept k JOIN replaced r ON k.visit = r.visit":                                                        "[[%d]]",
	} {
		answer, err := api.Query(ctx, client.Query{SQL: sql, Timeout: harness.Patience})
		must(o.t, err)
		if got, want := fmt.Sprint(answer.Rows), fmt.Sprintf(want, o.visits); got != want {
			o.t.Fatalf("%s gives %s, want %s", sql, got, want)
		}
	}
	if source, err := api.Source(ctx, "kept", "s"); err != nil || source.Next != 1 {
		o.t.Fatalf("the source is %+v: %v", source, err)
	}
	must(o.t, api.ForgetSource(ctx, "kept", "s"))
	must(o.t, api.DropDataset(ctx, "dropped"))
	must(o.t, admin.RevokeToken(ctx, "acme", o.token.ID))
}

// deleteByCommand is OPE6: the new command's flags must work before any host is upgraded.
func (o *tour) deleteByCommand(binary string) {
	harness.Eventually(o.t, "the command deletes", func() error {
		command := exec.Command(binary, "delete", "kept", "visit = 0", "--yes", "--timeout=2m")
		command.Env = append(os.Environ(), "SHARDLOG_URL=http://"+frontOf(o.hosts[0]), "SHARDLOG_TOKEN="+o.token.Token)
		if out, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}
