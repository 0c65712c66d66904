// Package backup holds `shardlog backup` and `restore` to docs/operations/backup.md, from outside.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) {
	os.Setenv("AWS_ACCESS_KEY_ID", "id")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	harness.Main(m)
}

func shardlog(t *testing.T, args ...string) (string, error) {
	out, err := exec.CommandContext(t.Context(), harness.Binary(t), args...).CombinedOutput()
	return string(out), err
}

func succeed(t *testing.T, args ...string) string {
	t.Helper()
	out, err := shardlog(t, args...)
	if err != nil {
		t.Fatalf("%v: %v\n%s", args, err, out)
	}
	return out
}

func fail(t *testing.T, mention string, args ...string) {
	t.Helper()
	if out, err := shardlog(t, args...); err == nil || !strings.Contains(out, mention) {
		t.Errorf("%v should fail and mention %q: %v\n%s", args, mention, err, out)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const batchRows = 20

// batch is one that the load has sent. Its times are when the replies came, or zero.
type batch struct {
	id             int
	receipt        client.Receipt
	saved, deleted time.Time
	deleteSent     bool
	deletedAt      map[int]uint64
}

func (b *batch) request() client.Batch {
	return client.Batch{Key: fmt.Sprint("batch-", b.id), Body: []byte(strings.Repeat(fmt.Sprintf("{\"batch\": %d}\n", b.id), batchRows))}
}

func (b *batch) condition() string { return fmt.Sprint("batch = ", b.id) }

// load writes, deletes and repartitions until stop is called, which returns the batches.
func load(t *testing.T, api *client.Client) (stop func() []*batch) {
	var running sync.WaitGroup
	var mu sync.Mutex
	var batches []*batch
	var lastID atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	repeat := func(pause time.Duration, act func() error) {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				if err := act(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 6 {
		repeat(20*time.Millisecond, func() (err error) {
			b := &batch{id: int(lastID.Add(1))}
			b.receipt, err = api.Send(t.Context(), "d", b.request())
			if err != nil {
				return err
			}
			b.saved, b.deleteSent = time.Now(), b.id%25 == 0
			if b.deleteSent {
				b.deletedAt, err = api.Delete(t.Context(), "d", b.condition(), "")
				b.deleted = time.Now()
			}
			mu.Lock()
			defer mu.Unlock()
			batches = append(batches, b)
			return err
		})
	}
	repeat(10*time.Millisecond, func() error {
		_, err := api.Configure(t.Context(), "d", client.Settings{Partitions: 1 << rand.IntN(5)})
		return err
	})
	return sync.OnceValue(func() []*batch {
		cancel()
		running.Wait()
		return batches
	})
}

func countByBatch(t *testing.T, api *client.Client) map[string]string {
	t.Helper()
	answer, err := api.Query(t.Context(), client.Query{SQL: "SELECT batch, count(*) FROM d GROUP BY 1", Timeout: harness.Patience})
	must(t, err)
	counts := map[string]string{}
	for _, row := range answer.Rows {
		counts[fmt.Sprint(row[0])] = fmt.Sprint(row[1])
	}
	return counts
}

// positionsOf reads the positions in a backup's manifest, which its checksum follows.
func positionsOf(t *testing.T, dir string, number int) []uint64 {
	file, err := os.Open(filepath.Join(dir, "manifests", fmt.Sprintf("%010d", number)))
	must(t, err)
	defer file.Close()
	var manifest struct{ Positions []uint64 }
	must(t, json.NewDecoder(file).Decode(&manifest))
	return manifest.Positions
}

// checkRestored holds a restored cluster to the receipts of the original, and to the backup's positions.
func checkRestored(t *testing.T, api *client.Client, batches []*batch, began time.Time, positions []uint64) {
	t.Helper()
	counts, whole := countByBatch(t, api), fmt.Sprint(batchRows)
	want := map[string]string{}
	var resends sync.WaitGroup
	var harmlessRefused atomic.Int64
	var survivors []string // the conditions of the deletes that the backup has
	slots := make(chan struct{}, 32)
	for _, b := range batches {
		id, shard := fmt.Sprint(b.id), b.receipt.Shard
		held := b.receipt.Position <= positions[shard]
		deleted := held && b.deleteSent && b.deletedAt[shard] <= positions[shard]
		if b.saved.Before(began) && !held || b.deleteSent && b.saved.Before(b.deleted) && b.deleted.Before(began) && !deleted {
			t.Fatalf("batch %d or its delete was acknowledged before the backup, and is above its positions", b.id)
		}
		if got, present := counts[id]; present != (held && !deleted) || present && got != whole {
			t.Fatalf("batch %d (%+v) is held: %v, deleted: %v, and has %q events", b.id, b.receipt, held, deleted, got)
		}
		if !deleted {
			want[id] = whole
		}
		survived := false
		for shard, position := range b.deletedAt {
			survived = survived || position <= positions[shard]
		}
		if survived {
			survivors = append(survivors, b.condition())
		}
		slots <- struct{}{}
		resends.Go(func() {
			defer func() { <-slots }()
			got, err := api.Send(t.Context(), "d", b.request())
			switch refusal, _ := errors.AsType[*client.Error](err); {
			case held:
			case refusal != nil && refusal.Code == "epoch_required":
				if !survived {
					harmlessRefused.Add(1)
				}
				got, err = api.WithEpoch(refusal.Epoch).Send(t.Context(), "d", b.request())
			case survived:
				t.Errorf("batch %d matches a delete that survived, and its replay got %+v, %v", b.id, got, err)
			}
			if err != nil || held && (!got.Duplicate || got.Shard != shard || got.Position != b.receipt.Position) {
				t.Errorf("batch %d (%+v) is held: %v, and a resend got %+v, %v", b.id, b.receipt, held, got, err)
			}
		})
	}
	resends.Wait()
	// Only a condition that has been erased matches every row, and one that is listed now had not been.
	unerased, err := api.Unerased(t.Context(), "d")
	must(t, err)
	isErased := func(where string) bool {
		return !slices.ContainsFunc(unerased, func(d client.PendingDelete) bool { return d.Where == where })
	}
	if n := harmlessRefused.Load(); n > 0 && !slices.ContainsFunc(survivors, isErased) {
		t.Errorf("%d batches that match none of %q needed the epoch", n, survivors)
	}
	if _, err := api.Send(t.Context(), "undeleted", batches[0].request()); err != nil {
		t.Errorf("a batch for a dataset without deletes: %v", err)
	}
	counts = countByBatch(t, api)
	if fmt.Sprint(counts) != fmt.Sprint(want) {
		t.Errorf("after every batch was sent again there are %d, and should be %d", len(counts), len(want))
	}
	_, err = api.Configure(t.Context(), "d", client.Settings{Partitions: 8})
	must(t, err)
	_, err = api.Delete(t.Context(), "d", "batch > 0", "")
	must(t, err)
	counts = countByBatch(t, api)
	if len(counts) > 0 {
		t.Errorf("a delete left %v", counts)
	}
}

func TestBackupsUnderLoadAndKillsRestoreExactly(t *testing.T) {
	t.Parallel()
	c, to := harness.Start(t, "--hurry", "--shards", "16", "--ingest", "2"), t.TempDir()
	token := c.Tenant("acme")
	api := c.Client(token)
	_, err := c.Admin().PutTenant(t.Context(), "acme", client.Limits{"dataset_changes_per_minute": 1 << 20, "deletes_per_second": 1000})
	must(t, err)
	pager := newPager(t)
	_, err = api.Configure(t.Context(), "later", client.Settings{Retention: "30d"})
	must(t, err)
	_, err = api.PutRule(t.Context(), client.Rule{Name: "r", SQL: "SELECT count(*) FROM later HAVING count(*) > 0", Every: "1s",
		Notify: []client.Target{{Type: "webhook", URL: pager.URL}}})
	must(t, err)
	must(t, api.PutDashboard(t.Context(), "main", json.RawMessage(`{"a":1}`)))

	stop := load(t, api)
	defer stop()
	var began []time.Time
	victims := []string{"log-1", "blob-2", "ingest-1"}
	for _, victim := range victims {
		time.Sleep(time.Second)
		harness.Eventually(t, "the cluster is whole", func() error {
			_, err := shardlog(t, "status", "--cluster", c.Dir)
			return errors.Join(err, c.Reload())
		})
		began = append(began, time.Now())
		var kill sync.WaitGroup
		kill.Go(func() { time.Sleep(rand.N(100 * time.Millisecond)); c.Node(victim).Kill() })
		succeed(t, "backup", "--cluster", c.Dir, "--to", to, "--keep", "3")
		kill.Wait()
	}
	batches := stop()
	c.Kill()
	killed := time.Now()
	pager.beginDrill(t)

	for i, shape := range [][]string{nil, {"--replicas", "1", "--log", "1", "--blob", "2", "--query", "1"}, {"--log", "4", "--blob", "4"}} {
		dir := filepath.Join(t.TempDir(), "restored")
		out := succeed(t, append([]string{"restore", "--from", to, "--dir", dir, "--backup", fmt.Sprint(i + 1), "--mute-alerts"}, shape...)...)
		if !strings.Contains(out, "new history") {
			t.Errorf("it printed %s", out)
		}
		restored := harness.StartIn(t, dir, "--hurry")
		if _, err := restored.Client(c.AdminToken).Tenants(t.Context()); err != nil || i == 0 && len(restored.Nodes) != len(c.Nodes) {
			t.Errorf("the restored cluster has another shape, or refuses the admin token: %v", err)
		}
		api := restored.Client(token)
		if i == 0 {
			restored.Node("blob-1").Pause() // each block has all of its copies from the start
		}
		checkRestored(t, api, batches, began[i], positionsOf(t, to, i+1))
		restored.Node("blob-1").Resume()
		if i == 0 {
			checkDefinitions(t, restored, api)
			checkMuted(t, api, killed)
		}
		restored.Stop()
	}
	if runtime.GOOS == "linux" { // which has all of 127.0.0.0/8
		checkRestored(t, restoreOntoHosts(t, to, token), batches, began[2], positionsOf(t, to, 3))
	}
	if pager.pages.Load() > 0 {
		t.Error("a drill paged someone")
	}
}

// Without --hurry no condition is erased, so just the replays that match one need the epoch.
func TestOnlyAReplayThatMatchesADeleteNeedsTheEpoch(t *testing.T) {
	t.Parallel()
	c, to := harness.Start(t, "--shards", "4", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1"), t.TempDir()
	token := c.Tenant("acme")
	api := c.Client(token)
	_, err := api.Configure(t.Context(), "d", client.Settings{Partitions: 4})
	must(t, err)
	var batches []*batch
	for id := range 24 {
		batches = append(batches, &batch{id: id + 1})
	}
	send := func(batches []*batch) {
		for _, b := range batches {
			b.receipt, err = api.Send(t.Context(), "d", b.request())
			must(t, err)
			b.saved = time.Now()
		}
	}
	send(batches[:12])
	for _, b := range []*batch{batches[0], batches[15], batches[20]} { // the last two have yet to come
		b.deletedAt, err = api.Delete(t.Context(), "d", b.condition(), "")
		must(t, err)
		b.deleteSent, b.deleted = true, time.Now()
	}
	began := time.Now()
	succeed(t, "backup", "--cluster", c.Dir, "--to", to)
	send(batches[12:])
	c.Kill()
	dir := filepath.Join(t.TempDir(), "restored")
	succeed(t, "restore", "--from", to, "--dir", dir)
	checkRestored(t, harness.StartIn(t, dir).Client(token), batches, began, positionsOf(t, to, 1))
}

func checkDefinitions(t *testing.T, c *harness.Cluster, api *client.Client) {
	later, err := api.Describe(t.Context(), "later")
	dashboard, dashboardErr := api.Dashboard(t.Context(), "main")
	if err != nil || later.Retention != "720h" || dashboardErr != nil || string(dashboard) != `{"a":1}` {
		t.Errorf("got %+v, %v, and %s, %v", later, err, dashboard, dashboardErr)
	}
	_, err = api.Send(t.Context(), "later", client.Batch{Body: []byte("{}")})
	must(t, err)
	harness.Eventually(t, "the rule fires, and the cluster trims its logs and collects", func() error {
		rule, err := api.Rule(t.Context(), "r")
		if rule.State != "firing" || c.Metric("shardlog_blobs_collected_total")*c.Metric("shardlog_log_trimmed_records_total") == 0 {
			return fmt.Errorf("%+v, %v", rule, err)
		}
		return nil
	})
}

func files(t *testing.T, dir string) (paths []string) {
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestDamageFailuresAndPruning(t *testing.T) {
	t.Parallel()
	c, to := harness.Start(t, "--shards", "2", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--tls", "--no-restart"), t.TempDir()
	token := c.Tenant("acme")
	api := c.Client(token)
	backup := []string{"backup", "--cluster", c.Dir, "--to", to}
	fail(t, "no finished backup", "restore", "--from", to, "--dir", t.TempDir())
	for id, dataset := range []string{"d", "gone"} {
		_, err := api.Send(t.Context(), dataset, (&batch{id: id}).request())
		must(t, err)
	}
	succeed(t, "backup", "--cluster", filepath.Join(c.Dir, "cluster.json"), "--to", to)
	// Between two runs a compactor may rewrite either block once, and that one is then new.
	for rewritten := 0; ; {
		before := files(t, filepath.Join(to, "blocks"))
		out := succeed(t, backup...)
		added := slices.DeleteFunc(files(t, filepath.Join(to, "blocks")), func(path string) bool { return slices.Contains(before, path) })
		rewritten += len(added)
		if rewritten > 2 || !strings.Contains(out, fmt.Sprintf("Copied %d blocks", len(added))) {
			t.Fatalf("with %d new blocks, and %d in all, a later run printed %s", len(added), rewritten, out)
		}
		if len(added) == 0 {
			break
		}
	}
	foreign := filepath.Join(to, "blocks", "notes.txt")
	must(t, os.WriteFile(foreign, nil, 0o600))
	must(t, api.DropDataset(t.Context(), "gone"))
	succeed(t, backup...)
	must(t, os.Remove(foreign))
	if blocks := files(t, filepath.Join(to, "blocks")); len(blocks) != 1 {
		t.Errorf("the blocks are %v", blocks)
	}

	// One mark says which backups have been pruned, by its name alone.
	marks := files(t, filepath.Join(to, "pruned"))
	if len(marks) != 1 {
		t.Fatalf("the marks of pruning are %v", marks)
	}
	// Every other file is needed, and every byte of it is checked.
	for _, path := range slices.DeleteFunc(files(t, to), func(path string) bool { return path == marks[0] }) {
		intact, err := os.ReadFile(path)
		must(t, err)
		flipped := []byte(string(intact))
		flipped[rand.N(len(flipped))] ^= 1
		dir := t.TempDir()
		for _, spoil := range []func() error{func() error { return os.WriteFile(path, flipped, 0o600) }, func() error { return os.Remove(path) }} {
			must(t, spoil())
			fail(t, "backup", "restore", "--from", to, "--dir", dir)
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("a failed restore left %v", left)
			}
		}
		must(t, os.WriteFile(path, intact, 0o600))
	}
	must(t, os.WriteFile(files(t, filepath.Join(to, "blocks"))[0], []byte("rot"), 0o600))
	succeed(t, append(backup, "--verify")...)
	fail(t, "not empty", "restore", "--from", to, "--dir", to)

	// A run that is killed while it waits for a block leaves the last backup whole, and does not hold up the next.
	_, err := api.Send(t.Context(), "d", (&batch{id: 2}).request())
	must(t, err)
	c.Node("blob-1").Pause()
	states := len(files(t, filepath.Join(to, "states")))
	stuck := exec.Command(harness.Binary(t), backup...)
	must(t, stuck.Start())
	harness.Eventually(t, "the run has taken its snapshots", func() error {
		if written, _ := filepath.Glob(filepath.Join(to, "states", "[A-Z2-7]*")); len(written) < 2*states {
			return errors.New("not yet")
		}
		return nil
	})
	fail(t, "another backup", backup...)
	must(t, stuck.Process.Kill())
	_ = stuck.Wait()
	c.Node("blob-1").Resume()
	dir := t.TempDir()
	succeed(t, "restore", "--from", to, "--dir", dir)
	restored := harness.StartIn(t, dir)
	if counts := countByBatch(t, restored.Client(token)); len(counts) != 1 || restored.CA == "" {
		t.Errorf("got %v at %s", counts, restored.URL)
	}
	fail(t, "another cluster", "backup", "--cluster", dir, "--to", to)
	succeed(t, backup...)
	if left := files(t, filepath.Join(to, "states")); len(left) != states {
		t.Errorf("the states are %v", left)
	}
}

func TestToAndFromS3(t *testing.T) {
	t.Parallel()
	backend := s3mem.New()
	must(t, backend.CreateBucket("bucket"))
	s3 := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(s3.Close)
	backUpAndRestoreInS3(t, func(prefix string) string { return "s3://bucket/" + prefix + "?region=test&endpoint=" + s3.URL })
}

func TestToAndFromARealS3Server(t *testing.T) {
	backUpAndRestoreInS3(t, harness.StartS3(t).URL)
}

func backUpAndRestoreInS3(t *testing.T, url func(prefix string) string) {
	c := harness.Start(t, "--shards", "2", "--replicas", "1", "--log", "1", "--query", "1", "--blob-store", url("live"))
	token := c.Tenant("acme")
	for id := range 2 {
		_, err := c.Client(token).Send(t.Context(), "d", (&batch{id: id}).request())
		must(t, err)
		succeed(t, "backup", "--cluster", filepath.Join(c.Dir, "topology.json"), "--to", url("backups"))
	}
	c.Kill()
	for _, shape := range [][]string{nil, {"--blob", "1"}} {
		dir := t.TempDir()
		succeed(t, append([]string{"restore", "--from", url("backups"), "--dir", dir}, shape...)...)
		restored := harness.StartIn(t, dir)
		if counts := countByBatch(t, restored.Client(token)); len(counts) != 2 || len(restored.Role("blob")) != len(shape)/2 {
			t.Errorf("got %v", counts)
		}
		restored.Stop()
	}
}
