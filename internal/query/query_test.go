package query

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const countAll = "SELECT count(*) FROM d"

func stamp(nanos int64) string { return "'" + time.Unix(0, nanos).UTC().Format(time.RFC3339Nano) + "'" }

func wantCode(t *testing.T, err error, code apierr.Code) *apierr.Error {
	t.Helper()
	if !apierr.Is(err, code) {
		t.Fatalf("got %v, want %s", err, code)
	}
	return apierr.From(err)
}

func TestAnswersListEveryShardAndWarnOfUnknownFields(t *testing.T) {
	c := newCluster(t, 3, 16)
	_, err := c.try(Request{SQL: countAll})
	wantCode(t, err, apierr.NotFound)
	c.must(c.resize(8))
	c.expect(countAll, "[[0]]")
	r := c.send(events(100, 1000))

	a := c.expect("SELECT count(*), sum(v), max(nope) FROM d", "[[100 4950 NULL]]")
	if len(a.Positions) != 8 || a.Positions[r.shard] < r.position || a.Partial || len(a.Expired) > 0 {
		t.Errorf("%+v", a)
	}
	if len(a.Warnings) != 1 || !strings.Contains(a.Warnings[0], "nope") {
		t.Errorf("warnings: %q", a.Warnings)
	}
	a = c.expect("SELECT count(v) FROM d WHERE time < "+stamp(5), "[[0]]")
	if len(a.Positions) != 8 || len(a.Warnings) > 0 {
		t.Errorf("with nothing in range: %+v", a)
	}
	for _, n := range c.nodes {
		a, err := n.Query(t.Context(), tenant, Request{SQL: "SELECT count(*) FROM d WHERE k = $1", Params: []value.Value{value.Int(3)}})
		if err != nil || fmt.Sprint(a.Rows) != "[[10]]" {
			t.Errorf("with a parameter: %+v, %v", a, err)
		}
	}
	for text, want := range map[string]string{
		"SELECT k, max(v), min(nope) FROM d WHERE false GROUP BY k": "[{k number false} {max number false} {min mixed false}]",
		"SELECT * FROM d WHERE false":                               "[{time time false} {k number false} {v number false}]",
	} {
		if a := c.expect(text, "[]"); fmt.Sprint(a.Columns) != want {
			t.Errorf("%s has the columns %v", text, a.Columns)
		}
	}
	c.expect("SELECT 1 + 1", "[[2]]")
	_, err = c.try(Request{SQL: "SELEC"})
	wantCode(t, err, apierr.BadQuery)

	d, err := c.nodes[1].Describe(t.Context(), tenant, "d")
	c.must(err)
	if d.Partitions != 8 || d.Blocks != 1 || d.Rows != 100 || !slices.Equal(d.Shards, slices.Sorted(maps.Keys(a.Positions))) ||
		fmt.Sprint(d.Fields) != "[{time [time]} {k [number]} {v [number]}]" {
		t.Errorf("%+v", d)
	}
	if names, err := c.nodes[2].Datasets(t.Context(), tenant); err != nil || !slices.Equal(names, []string{"d"}) {
		t.Error(names, err)
	}
}

func TestAnAnswerIsTheSameFromTheNodeThatHasTheShardAndFromAnother(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.send(events(100, 1000))
	for _, text := range []string{
		"SELECT k, count(DISTINCT v), sum(v * 90000000000000000), avg(v / 3), max(nope), min(lower(v)) FROM d GROUP BY k",
		"SELECT * FROM d ORDER BY v LIMIT 3",
		"SELECT * FROM d WHERE false",
		"SELECT now() - time, k > 1 FROM d WHERE v < 0",
	} {
		var answers []string
		for _, n := range c.nodes {
			a, err := n.Query(t.Context(), tenant, Request{SQL: text})
			c.must(err)
			a.Now, a.Stats, a.Positions = time.Unix(0, 0), Stats{}, nil
			answers = append(answers, string(a.AppendJSON(nil)))
		}
		if answers[0] != answers[1] {
			t.Errorf("%s:\n%s\n%s", text, answers[0], answers[1])
		}
	}
}

func TestTenantsWithTheSameNamesShareNothing(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.send(events(40_000, 0))
	c.expect(countAll, "[[40000]]")
	other := Tenant{ID: tenant.ID + 1}
	_, err := c.nodes[0].Query(t.Context(), other, Request{SQL: countAll})
	wantCode(t, err, apierr.NotFound)
	c.id.Tenant = other.ID
	c.send(events(50_000, 0))
	if a, err := c.nodes[0].Query(t.Context(), other, Request{SQL: countAll}); err != nil || fmt.Sprint(a.Rows) != "[[50000]]" {
		t.Error(a, err)
	}
}

func TestAStaleIdeaOfTheWidthHidesNothingAndAddsNothing(t *testing.T) {
	c := newCluster(t, 3, 64)
	c.send(events(1, 0))
	c.expect(countAll, "[[1]]")
	c.must(c.resize(32))
	for range 40 {
		c.send(events(1, 0))
	}
	if a := c.expect(countAll, "[[41]]"); len(a.Positions) != 32 {
		t.Errorf("%d positions", len(a.Positions))
	}
	c.expire(time.Hour, c.writer.Layout.ReadSet(c.id, 32)...)
	c.must(c.resize(2))
	c.send(events(5, 0))
	if a := c.expect(countAll, "[[5]]"); len(a.Positions) != 2 {
		t.Errorf("%d positions", len(a.Positions))
	}
	c.must(dataset.New(c.writer).Drop(t.Context(), c.id, ""))
	_, err := c.try(Request{SQL: countAll})
	wantCode(t, err, apierr.NotFound)
}

// Only the deletes of the shards that are read are listed as unerased.
func TestAnEmptiedShardIsReadUntilItsDeleteIsErased(t *testing.T) {
	c := newCluster(t, 3, 64)
	c.must(c.resize(32))
	for c.send(events(1, 0)).shard != c.writer.Layout.Partition(c.id, 31) {
	}
	_, err := dataset.New(c.writer).Delete(t.Context(), c.id, dataset.Deletion{Where: "true"})
	c.must(err)
	c.expect(countAll, "[[0]]")
	c.must(c.resize(2))
	c.send(events(5, 0))
	if a := c.expect(countAll, "[[5]]"); len(a.Positions) != 32 {
		t.Errorf("%d positions", len(a.Positions))
	}
}

func TestViewsNeverOutliveWhatTheyDependOn(t *testing.T) {
	var now atomic.Int64
	now.Store(1e9)
	c := newCluster(t, 1, 1, func(cfg *Config) { cfg.Now = func() time.Time { return time.Unix(0, now.Load()) } })
	s := c.send(events(100, 1000)).shard
	_, err := c.compact(s)
	c.must(err)
	expect := func(text, rows string, served bool) {
		t.Helper()
		c.expect(text, rows)
		if served {
			c.untilServed(text, rows, 0)
		}
	}
	expect(countAll, "[[100]]", true)
	if a, _ := c.try(Request{SQL: countAll, NoResultCache: true}); a.Stats.BlocksCached != 0 {
		t.Error("the view was not bypassed")
	}
	// The range is not in the plan's fingerprint, so a pane that straddles it must not be used.
	expect(countAll+" WHERE time >= "+stamp(1000), "[[100]]", false)
	expect(countAll+" WHERE time >= "+stamp(1001), "[[99]]", false)
	expect(countAll+" WHERE time >= "+stamp(1002), "[[98]]", false)
	expect(countAll, "[[100]]", true)

	const usesNow = "SELECT count(*) FILTER (WHERE time > now() - interval '1 second') FROM d"
	expect(usesNow, "[[100]]", false)
	now.Add(1049)
	expect(usesNow, "[[50]]", false)

	// A delete that misses the block keeps its result, also once it is forgotten.
	at, err := c.deleteKey(77)
	c.must(err)
	expect(countAll, "[[100]]", true)
	_, err = c.writer.Append(t.Context(), s, &shard.Restamp{Dataset: c.id, Stamp: at[s], Blocks: []shard.BlockID{c.snapshot(s).Blocks[0].ID}})
	c.must(err)
	expect(countAll, "[[100]]", true)

	// One that hits it has its rows taken out of the result.
	for k, want := range []string{"[[90]]", "[[80]]"} {
		_, err = c.deleteKey(int64(k))
		c.must(err)
		expect(countAll, want, true)
	}
	c.send(events(10, 1000)) // Above the deletes, so all ten count.
	expect(countAll, "[[90]]", true)
	_, err = c.compact(s)
	c.must(err)
	if len(c.snapshot(s).Deletes) > 0 {
		t.Fatal("the deletes were not forgotten")
	}
	expect(countAll, "[[90]]", true)
}

func TestAWindowThatSlidesOverALargeBlockRescansOnlyItsEdges(t *testing.T) {
	const rows, width = 400_003, 300_000
	c := newCluster(t, 1, 1)
	const gap = int64(time.Millisecond)
	list := events(rows, 1000)
	for i := range list {
		list[i].time *= gap
	}
	_, err := c.compact(c.send(list).shard)
	c.must(err)
	hidden := int64(-1)
	var firstPanes int64
	// The steps land before, on and after the start of a pane.
	for step, from := range []int64{1, 7, 65_999, 66_000, 66_001, 66_669, 70_000, 100_002, 100_003} {
		if step == 5 {
			hidden = 3
			_, err := c.deleteKey(hidden)
			c.must(err)
		}
		var count, sum int64
		for v := from; v < from+width; v++ {
			if v%10 != hidden {
				count, sum = count+1, sum+v
			}
		}
		a := c.expect(fmt.Sprintf("SELECT count(*), sum(v) FROM d WHERE time >= %s AND time < %s", stamp((1000+from)*gap), stamp((1000+from+width)*gap)),
			fmt.Sprintf("[[%d %d]]", count, sum))
		if step != 0 && a.Stats.RowsScanned > rows/8 {
			t.Errorf("step %d: %+v", step, a.Stats)
		}
		if step == 1 { // A query gets its view when it comes for the second time.
			firstPanes = c.nodes[0].views.Count(tally.PaneBuilt)
		}
	}
	// The window is built once, and again after the delete, and slides by a third of its width. One more build would exceed this bound.
	if built := c.nodes[0].views.Count(tally.PaneBuilt); built >= 3*firstPanes {
		t.Errorf("%d panes were built, and the first window has %d", built, firstPanes)
	}
}

func TestExpiryHidesOnlyRowsBelowItsPosition(t *testing.T) {
	c := newCluster(t, 2, 1)
	fresh := time.Now().UnixNano()
	s := c.send(append(events(30, 1000), events(5, fresh)...)).shard
	_, err := c.compact(s)
	c.must(err)
	c.expect(countAll, "[[35]]")
	retention := time.Hour
	_, err = dataset.New(c.writer).Configure(t.Context(), c.id, dataset.Change{Retention: &retention})
	c.must(err)
	expired, err := c.writer.Append(t.Context(), s, &shard.Expire{Dataset: c.id})
	c.must(err)
	c.send(events(2, 1000))
	a := c.expect(countAll, "[[7]]")
	if e := a.Expired[s]; e.Position != expired.Position || e.Before != c.snapshot(s).Expiry.Before.Std() {
		t.Errorf("expired: %+v", a.Expired)
	}
}

func TestBlocksThatLeaveTheLiveSetLeaveTheCache(t *testing.T) {
	c := newCluster(t, 1, 1)
	s := c.send(events(1000, 0)).shard
	c.expect("SELECT k FROM d ORDER BY k LIMIT 1", "[[0]]") // not one that is prepared for
	if c.nodes[0].cache.Stats().MemoryBytes == 0 {
		t.Fatal("nothing was cached")
	}
	_, err := c.compact(s)
	c.must(err)
	c.eventually("an empty cache", func() bool { return c.nodes[0].cache.Stats().MemoryBytes == 0 })
}

func TestTheNewestEventsCostFewBlocks(t *testing.T) {
	c := newCluster(t, 1, 1)
	for i := range int64(100) {
		c.send(events(50, i*50))
	}
	for text, rows := range map[string]string{
		"SELECT * FROM d ORDER BY time DESC LIMIT 1":      "[[1970-01-01T00:00:00.000004999Z 9 49]]",
		"SELECT v FROM d ORDER BY time LIMIT 2 OFFSET 49": "[[49] [0]]",
	} {
		if a := c.expect(text, rows); a.Stats.BlocksScanned > 6 {
			t.Errorf("%s: %+v", text, a.Stats)
		}
	}
}

func TestLargeBlocksAreScannedThroughATinyCache(t *testing.T) {
	c := newCluster(t, 1, 1, func(cfg *Config) { cfg.MemoryBytes, cfg.Processors = 4<<20, 4 })
	list := events(100_000, 0)
	var odd int
	for i := range list {
		list[i].v = int64(uint64(i) * 0x9e3779b97f4a7c15)
		if list[i].v > 0 && list[i].k != 3 {
			odd++
		}
	}
	for range 5 {
		c.send(list)
	}
	_, err := c.deleteKey(3)
	c.must(err)
	for range 2 {
		c.expect("SELECT count(*) FROM d WHERE v > 0", fmt.Sprintf("[[%d]]", 5*odd))
		c.expect("SELECT * FROM d ORDER BY time LIMIT 1", "[[1970-01-01T00:00:00Z 0 0]]")
	}
	if used := c.nodes[0].memory.Used(); used != 0 {
		t.Errorf("%d bytes are still charged", used)
	}
}

func TestAWideQueryGoesThroughRelays(t *testing.T) {
	c := newCluster(t, 56, 512)
	c.must(c.resize(512))
	for range 100 {
		c.send(events(10, 0))
	}
	const text = "SELECT count(*), sum(v), count(nope) FROM d"
	if a := c.expect(text, "[[1000 4500 0]]"); len(a.Positions) != 512 || len(a.Warnings) != 1 {
		t.Errorf("%d positions, warnings %q", len(a.Positions), a.Warnings)
	}
	for _, unplug := range c.unplug[1:12] {
		unplug()
	}
	c.expect(text, "[[1000 4500 0]]")
}

func TestRepeatedTimesInJSON(t *testing.T) {
	early, late := value.Time(0), value.Time(1_500_000_000)
	rows := slices.Repeat([][]value.Value{{early, value.Null}, {early, late}, {late, value.Int(0)}, {late, early}}, 5000)
	if want, err := json.Marshal(rows); err != nil || string(appendRows(nil, rows, nil)) != string(want) {
		t.Errorf("the rows differ from encoding/json's: %v", err)
	}
}

func TestTheJSONOfAnAnswer(t *testing.T) {
	at := time.Date(2027, 1, 4, 9, 0, 41, 250e6, time.UTC)
	a := &Answer{
		Columns: []Column{{Name: `a"b`, Type: "mixed"}}, Rows: [][]value.Value{{value.Int(1)}, {value.Null}}, Now: at,
		Positions: map[logtypes.Shard]logtypes.Position{17: 48300, 2: 0}, Expired: map[logtypes.Shard]Expiry{17: {48100, at}},
	}
	const want = `{"columns": [{"name": "a\"b", "type": "mixed"}], "rows": [[1], [null]], "positions": {"2": 0, "17": 48300},
		"expired": {"17": {"position": 48100, "before": "2027-01-04T09:00:41.25Z"}}, "now": "2027-01-04T09:00:41.25Z",
		"partial": false, "missing_shards": [], "warnings": [],
		"stats": {"rows_scanned": 0, "blocks_scanned": 0, "blocks_cached": 0, "elapsed_ms": 0}}`
	var got, wanted any
	if json.Unmarshal(a.AppendJSON(nil), &got) != nil || json.Unmarshal([]byte(want), &wanted) != nil || !reflect.DeepEqual(got, wanted) {
		t.Errorf("%s", a.AppendJSON(nil))
	}
}

func TestAQueryWaitsForMemoryThatOthersHold(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.send(events(1000, 0))
	n := c.nodes[0]
	var hogs []*budget.Account
	for n.memory.Used() <= n.memory.Largest()/3*4 {
		hogs = append(hogs, n.memory.Open(99, admit.New, 0))
		_ = hogs[len(hogs)-1].Grow(n.memory.Largest())
	}
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		if a, err := c.try(Request{SQL: "SELECT sum(k) FROM d"}); err != nil || fmt.Sprint(a.Rows) != "[[4500]]" {
			t.Errorf("%+v, %v", a, err)
		}
	}()
	c.eventually("it queues", func() bool { return n.memory.Waits() > 0 })
	for _, hog := range hogs {
		hog.Close()
	}
	<-answered
}
