// Package hostile plays a tenant, and a stranger without a token, who try to stop
// the cluster for everyone else. It knows only the public contract.
//
// What the attacker is told hardly matters. The judge looks at the other tenants'
// requests meanwhile, and this package at what no request shows: memory, work that
// outlives its request, merging and checkpoints.
package hostile

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/lanternwatch/shardlog/test/check/history"
)

const (
	// overBudget is the most that a process may take, in budgets.
	overBudget = 1.25
	// stopsWithin is the promised second for a cancelled query, and one more for a busy machine to show it.
	stopsWithin = 2 * time.Second
	// upkeepWithin is how long a bystander's blocks may take to be merged, and then to be erased.
	upkeepWithin = 2 * time.Minute
)

// Target is the cluster under attack.
type Target struct {
	AdminToken string
	Trust      *tls.Config
	// Ingest and Query are URLs. Ports has every address that any node listens on.
	Ingest, Query, Postgres, Ports []string
	Shards                         int
	// PeakMemory returns the most that each process has taken since the last call, in budgets.
	PeakMemory func() map[string]float64
	// Search returns what a pattern's group matches on the disks, each with a file that has it.
	Search func(*regexp.Regexp) map[string]string
}

// Names lists the attacks.
func Names() (names []string) {
	for _, a := range attacks {
		names = append(names, a.name)
	}
	return names
}

// Run makes the named attacks, or all if one is "all", each for a time and as a tenant
// of its own. What they leave in the cluster stays there. It needs --hurry.
func Run(target Target, names []string, each time.Duration, record *history.Recorder, progress io.Writer) error {
	for _, name := range names {
		if name != "all" && !slices.Contains(Names(), name) {
			return fmt.Errorf("there is no attack %q", name)
		}
	}
	target.PeakMemory()
	for _, a := range attacks {
		if !slices.Contains(names, a.name) && !slices.Contains(names, "all") {
			continue
		}
		t, err := target.newTenant("hostile_" + strings.ReplaceAll(a.name, "-", "_"))
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), each)
		op := &history.Op{Kind: history.Attack, Message: a.name, Sent: record.Now()}
		a.run(ctx, t)
		<-ctx.Done()
		cancel()
		replies := t.summary()
		if a.wants != "" && t.replies[a.wants] == 0 {
			record.Lapse(history.Valid, "the attack %s never got %s, but %s", a.name, a.wants, replies)
		}
		if t.replies["500 internal"] > 0 {
			record.Lapse(history.Errors, "the attack %s got %s", a.name, replies)
		}
		t.checkStopped(a.name, record)
		op.Returned = record.Now()
		record.Add(op)
		fmt.Fprintf(progress, "%v %s: %s; %s\n", op.Sent, a.name, target.checkMemory(a.name, record), replies)
	}
	err := target.checkUpkeep(record)
	fmt.Fprintf(progress, "%v afterwards: %s\n", record.Now(), target.checkMemory("the time after the attacks", record))
	return err
}

// AtOnce makes the named attacks side by side, each as a tenant of its own, and judges nothing.
func AtOnce(ctx context.Context, target Target, names ...string) error {
	var parts []func()
	for _, a := range attacks {
		if slices.Contains(names, a.name) {
			t, err := target.newTenant(fmt.Sprint("hostile_", len(parts)))
			if err != nil {
				return err
			}
			parts = append(parts, func() { a.run(ctx, t) })
		}
	}
	together(parts...)
	return nil
}

func (target Target) checkMemory(during string, record *history.Recorder) string {
	peaks := target.PeakMemory()
	byRole := map[string]float64{}
	for node, peak := range peaks {
		role, _, _ := strings.Cut(node, "-")
		byRole[role] = max(byRole[role], peak)
		if peak > overBudget {
			record.Lapse(history.Isolated, "%s took %.2f times its budget during %s", node, peak, during)
		}
	}
	text := "memory"
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		text += fmt.Sprintf(" %s %.2f", role, byRole[role])
	}
	return text
}

// checkStopped comes just after the attacker has hung up on all of its requests.
func (t *tenant) checkStopped(attack string, record *history.Recorder) {
	time.Sleep(stopsWithin)
	var list struct{ Queries []struct{ Running bool } }
	t.call(context.Background(), "GET", pick(t.Query)+"/v1/queries", nil, &list)
	if slices.Contains(list.Queries, struct{ Running bool }{true}) {
		record.Lapse(history.Isolated, "queries of %s still run %v after their client left", attack, stopsWithin)
	}
}

var bystanderMark = regexp.MustCompile(`(BystanderMark)`)

// checkUpkeep writes to every shard beside what the attacks have left. Those blocks must be merged,
// and must leave the disks once they are dropped, which takes checkpoints of every shard.
func (target Target) checkUpkeep(record *history.Recorder) error {
	t, err := target.newTenant("bystander")
	if err != nil {
		return err
	}
	ctx := context.Background()
	t.configure(ctx, "d", 8192)
	for range 16 * target.Shards {
		t.send(ctx, "d", []byte(`{"mark":"BystanderMark"}`))
	}
	var description struct{ Blocks int }
	merged := within(upkeepWithin, func() bool {
		return t.call(ctx, "GET", pick(t.Query)+"/v1/datasets/d", nil, &description) && description.Blocks <= 2*target.Shards
	})
	if !merged {
		record.Lapse(history.Isolated, "a bystander still has %d blocks in %d shards after %v", description.Blocks, target.Shards, upkeepWithin)
	}
	if len(target.Search(bystanderMark)) == 0 {
		record.Lapse(history.Valid, "a bystander's events can't be found on the disks: %s", t.summary())
	}
	t.call(ctx, "DELETE", pick(t.Ingest)+"/v1/datasets/d", nil, nil)
	var left map[string]string
	if !within(upkeepWithin, func() bool { left = target.Search(bystanderMark); return len(left) == 0 }) {
		record.Lapse(history.Isolated, "a bystander's dropped events are still on the disks after %v: %v", upkeepWithin, left)
	}
	return nil
}

func within(limit time.Duration, try func() bool) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(time.Second) {
		if try() {
			return true
		}
	}
	return false
}

// tenant is a client that never tries again, and counts what it is told.
type tenant struct {
	Target
	name, token string
	http        *http.Client
	keyless     bool

	mu      sync.Mutex
	replies map[string]int
}

func (target Target) client(token string) *tenant {
	transport := &http.Transport{TLSClientConfig: target.Trust.Clone(), MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Second}
	return &tenant{Target: target, token: token, http: &http.Client{Transport: transport, Timeout: time.Minute}, replies: map[string]int{}}
}

func (target Target) newTenant(name string) (*tenant, error) {
	admin, path := target.client(target.AdminToken), pick(target.Ingest)+"/v1/tenants/"+name
	var made struct{ Token string }
	scopes := map[string]any{"scopes": []string{"ingest", "query", "manage"}}
	if !admin.call(context.Background(), "PUT", path, nil, nil) || !admin.call(context.Background(), "POST", path+"/tokens", scopes, &made) {
		return nil, fmt.Errorf("cannot create the tenant %s: %s", name, admin.summary())
	}
	t := target.client(made.Token)
	t.name = name
	return t, nil
}

func (t *tenant) note(reply string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.replies[reply]++
}

func (t *tenant) summary() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return strings.TrimPrefix(fmt.Sprint(t.replies), "map")
}

// call sends a body as JSON, unless it is bytes, and reports whether the reply was 200.
func (t *tenant) call(ctx context.Context, method, url string, body, reply any, headers ...string) bool {
	data, raw := body.([]byte)
	if !raw && body != nil {
		data, _ = json.Marshal(body) // strings and numbers always encode
	}
	req, _ := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(data)) // the URL is valid
	req.Header.Set("Authorization", "Bearer "+t.token)
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := t.http.Do(req)
	if err != nil {
		t.note("no reply")
		return false
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		t.note("200")
		if reply != nil {
			return json.NewDecoder(resp.Body).Decode(reply) == nil
		}
		_, _ = io.Copy(io.Discard, resp.Body)
		return true
	}
	var failure struct{ Error struct{ Code string } }
	_ = json.NewDecoder(resp.Body).Decode(&failure) // then there is no code
	t.note(fmt.Sprint(resp.StatusCode, " ", failure.Error.Code))
	return false
}

func (t *tenant) send(ctx context.Context, dataset string, events []byte, headers ...string) bool {
	headers = append(headers, "Content-Type", "application/x-ndjson")
	return t.call(ctx, "POST", pick(t.Ingest)+"/v1/datasets/"+dataset+"/events", events, nil, headers...)
}

func (t *tenant) sendGzipped(ctx context.Context, dataset string, packed []byte) bool {
	return t.send(ctx, dataset, packed, "Content-Encoding", "gzip")
}

func (t *tenant) query(ctx context.Context, sql string) bool {
	return t.call(ctx, "POST", pick(t.Query)+"/v1/query", map[string]any{"sql": sql, "timeout": "10m", "result_cache": false}, nil)
}

func (t *tenant) delete(ctx context.Context, dataset, where string) bool {
	return t.call(ctx, "POST", pick(t.Ingest)+"/v1/datasets/"+dataset+"/deletes", map[string]any{"where": where, "force": true}, nil, t.newKey()...)
}

// newKey returns the header for a delete or a drop, if the attack sends one.
func (t *tenant) newKey() []string {
	if t.keyless {
		return nil
	}
	return []string{"Idempotency-Key", fmt.Sprint(rand.Uint64())}
}

func (t *tenant) configure(ctx context.Context, dataset string, partitions int) bool {
	return t.call(ctx, "PUT", pick(t.Ingest)+"/v1/datasets/"+dataset, map[string]any{"partitions": partitions}, nil)
}

// repeat has callers act until ctx ends. Each action gets a number of its own. They pause a little,
// since the attacker shares the machine, and its own use of the processors is not what is tested.
func repeat(ctx context.Context, callers int, act func(i int)) {
	var all sync.WaitGroup
	for caller := range callers {
		all.Go(func() {
			for i := caller; ctx.Err() == nil; i += callers {
				act(i)
				select {
				case <-ctx.Done():
				case <-time.After(time.Duration(callers) * time.Millisecond):
				}
			}
		})
	}
	all.Wait()
}

// together runs the parts of an attack side by side.
func together(parts ...func()) {
	var all sync.WaitGroup
	for _, part := range parts {
		all.Go(part)
	}
	all.Wait()
}

func pick(options []string) string { return options[rand.IntN(len(options))] }

func gzipped(write func(io.Writer)) []byte {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	write(w)
	w.Close()
	return packed.Bytes()
}
