package query

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// logRows has a status that only one service writes as text, and users that are strings, whole numbers, fractions or absent.
func logRows(n int) []block.Row {
	r := rand.New(rand.NewPCG(45, 1))
	rows := make([]block.Row, n)
	for i := range rows {
		service, user := r.IntN(12), r.IntN(3000)
		f := map[string]any{
			"service": fmt.Sprint("s", service), "status": 200 + 100*r.IntN(4), "v": int64(r.Uint32()),
			"who":  []any{fmt.Sprint("u", user), fmt.Sprint("u", user), fmt.Sprint(user), user, float64(user) / 2, nil}[r.IntN(6)],
			"body": fmt.Sprintf("Order o%dx of customer c%dx could not be saved, and will be tried again in %d ms", i, r.IntN(n/3), r.IntN(100)),
		}
		if service == 5 {
			f["status"], f["cause"] = "503", fmt.Sprintf("waiting for o%dx", r.IntN(n))
		}
		rows[i] = block.Row{Time: int64(i/4) * second, Fields: f}
	}
	return rows
}

// laidOut returns a cluster with the rows in blocks of a layout, or else in one that has no index.
func laidOut(t *testing.T, rows []block.Row, layout *block.Layout) (*cluster, *countedStore) {
	store := new(countedStore)
	c := newCluster(t, 1, 1, func(cfg *Config) { store.Store, cfg.Blobs = cfg.Blobs, store })
	data, err := block.Build(rows, block.Fast)
	c.must(err)
	plain, err := block.Open(data)
	c.must(err)
	blocks := []*block.Block{plain}
	if layout != nil {
		m, err := block.NewMerge([]block.MergeInput{{Block: plain}})
		c.must(err)
		m.Layout = *layout
		blocks, err = m.Write(nil, block.MaxRows, block.Small)
		c.must(err)
	}
	var fields []shard.Field
	for name := range strings.FieldsSeq("body cause service status v who") {
		fields = append(fields, shard.Field{Name: name, Types: shard.Number | shard.String})
	}
	for _, b := range blocks {
		to, err := c.writer.Route(c.Context(), c.id, shard.Key{})
		c.must(err)
		_, err = c.writer.Save(c.Context(), c.id, to, writer.Block{Bytes: b.Data(), Upload: uploadOf(b), Batches: []shard.Batch{{}}, Fields: fields})
		c.must(err)
	}
	return c, store
}

func (c *cluster) scan(text string) *Answer {
	c.Helper()
	a, err := c.try(Request{SQL: text, NoResultCache: true})
	c.must(err)
	return a
}

func TestLayoutsChangeNoAnswerAndNoWarning(t *testing.T) {
	rows := logRows(60_000)
	plain, _ := laidOut(t, rows, nil)
	clustered, _ := laidOut(t, rows, &block.Layout{Keys: []string{"service"}, MinRows: 2500})
	regrouped, _ := laidOut(t, rows, &block.Layout{Keys: []string{"service"}, MinRows: 500, Buckets: block.Buckets{Field: "who", Bits: 2}})
	edge := fmt.Sprintf("time >= %s AND time < %s", quoted(4000*second), quoted(5500*second))
	filters := []string{
		"service = 's3'", "service IN ('s1', 's9', 'none')", "service = 'none'", "service <> 's3'", "service = 's3' OR v < 1000000",
		"service = 's3' AND status >= 400", "status >= 400 AND service = 's3'", "service = 's3' AND " + edge, edge,
		"who = 'u7'", "who = '7'", "who = 7", "who IN ('u8', 'u9') AND service = 's2'",
		"search('o31000x')", "search(body, 'o31000x')", "search('c77x')", "search(cause, 'o31000x') OR search(cause, 'c77x')", "search(cause, 'waiting') AND search(body, 'c77x')", "search(service, 'c77x') OR search('c77x')",
		"search('c77x customer') AND service IN ('s1', 's2', 's3')", "search('o5x') OR search('o59999x')",
		"search('\"waiting for\"') AND " + edge, "search('o1234*')", "search('nowhere')", "NOT search('o31000x')", "status >= 400 AND search('c77x')",
		"search('s3') AND NOT search('c77x')", "body LIKE '%in 17 ms'", "body ~ 'c7[0-9]x' AND who <> 'u1' AND " + edge,
	}
	for _, gone := range []string{"", "who = 'u7'", "who = 8", "who = '9'", "who IN (10.0, 10.5, 11)", "who IN ('u8', 'u12', '13')", "service = 's9' AND v < 2000000000"} {
		for _, c := range []*cluster{plain, clustered, regrouped} {
			if gone != "" {
				_, err := dataset.New(c.writer).Delete(t.Context(), c.id, dataset.Deletion{Where: gone, Force: true})
				c.must(err)
			}
		}
		for i, filter := range filters {
			texts := []string{"SELECT count(*), sum(v), max(body) FROM d WHERE %s"}
			if gone == "" || len(gone)%4 == i%4 {
				texts = append(texts, "SELECT * FROM d WHERE %s ORDER BY time DESC, v LIMIT 5", "SELECT date_trunc('hour', time), count(*) FROM d WHERE %s GROUP BY 1 ORDER BY 1")
			}
			for _, text := range texts {
				text = fmt.Sprintf(text, filter)
				want := plain.scan(text)
				for _, c := range []*cluster{clustered, regrouped} {
					if got := c.scan(text); fmt.Sprint(got.Rows, got.Warnings) != fmt.Sprint(want.Rows, want.Warnings) {
						t.Fatalf("after deleting %s, %s gave %v %q, want %v %q", gone, text, got.Rows, got.Warnings, want.Rows, want.Warnings)
					}
				}
			}
		}
	}
	if uses := clustered.nodes[0].scanner.Filtered(clustered.id); uses["service"] <= uses["who"] || uses["who"] == 0 || len(uses) != 2 {
		t.Errorf("fields were filtered on %v times", uses)
	}
}

func TestOneServiceAndARareWordReadLittle(t *testing.T) {
	rows := logRows(100_000)
	fetched := func(filter string) int64 {
		c, store := laidOut(t, rows, &block.Layout{Keys: []string{"service"}, MinRows: 1 << 15})
		if a := c.scan("SELECT count(*), max(body) FROM d WHERE " + filter); a.Rows[0][0].Int() == 0 {
			t.Errorf("nothing matches %s", filter)
		}
		return store.bytes.Load()
	}
	all := fetched("true")
	for _, filter := range []string{"service = 's3'", "search('o31000x')"} {
		if bytes := fetched(filter); bytes > all/4 {
			t.Errorf("%s fetched %d bytes of %d", filter, bytes, all)
		}
	}
}
