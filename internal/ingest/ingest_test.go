package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const testShards = 4

var acme = Tenant{ID: 1}

// cluster is the log and the blob store that a test's nodes share.
type cluster struct {
	*testing.T
	log   *logtest.Log
	blobs *blobtest.Store
}

func newCluster(t *testing.T) *cluster {
	machine := func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: testShards}, s) }
	return &cluster{t, logtest.New(machine), blobtest.NewStore()}
}

func (c *cluster) node(cfg Config) *Node {
	cfg.Log, cfg.Blobs, cfg.Shards = c.log, c.blobs, testShards
	n := New(cfg, slog.New(slog.DiscardHandler), nil)
	c.Cleanup(func() {
		if used := n.memory.InUse(); used != 0 || !n.processors.Idle() {
			c.Errorf("an idle node holds %d bytes, or a processor", used)
		}
	})
	return n
}

func (c *cluster) slowBlobs(d time.Duration) {
	c.blobs.SetHook(func(context.Context, blobtest.Op, string) error { time.Sleep(d); return nil })
}

type spot struct {
	shard    logtypes.Shard
	position logtypes.Position
}

// saved reads the logs, and returns where each value of "id" was saved.
func (c *cluster) saved() (spots map[any][]spot, blocks int) {
	spots = map[any][]spot{}
	for s := range logtypes.Shard(testShards) {
		page, err := c.log.Read(context.Background(), s, 0, 1<<30)
		c.must(err)
		for _, e := range page.Entries {
			record, err := shard.Decode(e.Record)
			c.must(err)
			verdict, err := shard.DecodeVerdict(e.Verdict)
			c.must(err)
			if data, ok := record.(*shard.Data); ok && verdict.Outcome == shard.Applied && verdict.First == 0 {
				for _, row := range c.rows(s, data.Block) {
					spots[row.Fields["id"]] = append(spots[row.Fields["id"]], spot{s, e.Position})
				}
				blocks++
			}
		}
	}
	return spots, blocks
}

func (c *cluster) rows(s logtypes.Shard, u shard.Upload) []block.Row {
	data, err := c.blobs.Get(context.Background(), u.Blob.Name(s), 0, blob.ToEnd)
	c.must(err)
	b, err := block.Open(data)
	c.must(err)
	_, err = block.ReadHeader(data[:u.HeaderBytes])
	c.must(err)
	if int(u.Rows) != b.Rows || int64(u.MinTime) != b.MinTime || int64(u.MaxTime) != b.MaxTime {
		c.Fatalf("%+v does not describe its block", u)
	}
	rows, err := b.ReadRows()
	c.must(err)
	return rows
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func request(key, body string) Request {
	return Request{Dataset: "logs", Key: key, Body: strings.NewReader(body)}
}

func one(id string) Request { return request(id, fmt.Sprintf(`{"id":%q}`, id)) }

func wantCode(t *testing.T, n *Node, tenant Tenant, r Request, code apierr.Code) {
	t.Helper()
	if _, err := n.Ingest(t.Context(), tenant, r); !apierr.Is(err, code) {
		t.Errorf("got %v, want %s", err, code)
	}
}

func compressed(encoding Encoding, parts ...[]byte) []byte {
	var out bytes.Buffer
	for _, part := range parts {
		var w io.WriteCloser = gzip.NewWriter(&out)
		if encoding == Zstd {
			w, _ = zstd.NewWriter(&out)
		}
		_, _ = w.Write(part)
		_ = w.Close()
	}
	return out.Bytes()
}

func encoded(key string, encoding Encoding, body []byte) Request {
	return Request{Dataset: "logs", Key: key, Encoding: encoding, Body: bytes.NewReader(body), Length: int64(len(body))}
}

func uuidAt(t time.Time) string {
	ms := t.UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", ms>>16, ms&0xffff, rand.Uint64()>>16)
}

func TestKeys(t *testing.T) {
	c := newCluster(t)
	n, other := c.node(Config{}), c.node(Config{})
	body := bytes.Repeat([]byte(`{"id":"a"}`+"\n"), 30_000)
	first, err := n.Ingest(t.Context(), acme, encoded("k", Identity, body))
	if err != nil || first.Duplicate || first.Events != 30_000 {
		t.Fatalf("got %+v, %v", first, err)
	}
	first.Duplicate = true
	for _, encoding := range []Encoding{Gzip, Zstd} {
		for _, cut := range []int{7, len(body)} {
			again, err := other.Ingest(t.Context(), acme, encoded("k", encoding, compressed(encoding, body[:cut], body[cut:])))
			if err != nil || again != first {
				t.Errorf("encoding %d: got %+v, %v; want %+v", encoding, again, err, first)
			}
		}
	}
	wantCode(t, other, acme, request("k", `{"id":"b"}`), apierr.KeyReused)
	wantCode(t, n, acme, one(uuidAt(time.Now().Add(-2*time.Hour))), apierr.KeyExpired)
	wantCode(t, n, acme, one(uuidAt(time.Now().Add(6*time.Minute))), apierr.KeyExpired)
	wantCode(t, n, acme, one("ffffffff-ffff-7fff-8fff-ffffffffffff"), apierr.KeyExpired)
	for _, r := range []Request{one(uuidAt(time.Now())), request("", `{"id":"c"}`), request("", `{"id":"c"}`)} {
		if receipt, err := n.Ingest(t.Context(), acme, r); err != nil || receipt.Duplicate {
			t.Errorf("got %+v, %v", receipt, err)
		}
	}
	if receipt, err := n.Ingest(t.Context(), Tenant{ID: 2}, one("k")); err != nil || receipt.Duplicate {
		t.Errorf("another tenant's key: got %+v, %v", receipt, err)
	}
	if spots, blocks := c.saved(); len(spots["a"]) != 30_000 || len(spots["c"]) != 2 || blocks != 5 || len(c.blobs.Names()) != 5 {
		t.Errorf("%d blocks and %d blobs", blocks, len(c.blobs.Names()))
	}
}

func TestRefusalsChangeNothing(t *testing.T) {
	c := newCluster(t)
	n := c.node(Config{})
	wantCode(t, n, acme, Request{Dataset: "Logs"}, apierr.BadRequest)
	wantCode(t, n, acme, one(strings.Repeat("k", 129)), apierr.BadRequest)
	wantCode(t, n, acme, request("", "{}\n{"), apierr.BadEvent)
	wantCode(t, n, acme, request("", ""), apierr.BadEvent)
	wantCode(t, n, acme, Request{Dataset: "logs", Length: event.MaxBodyBytes + 1}, apierr.TooLarge)
	cut := io.MultiReader(strings.NewReader("{}\n"), iotest.ErrReader(io.ErrUnexpectedEOF))
	wantCode(t, n, acme, Request{Dataset: "logs", Body: cut}, apierr.Unavailable)
	blank := bytes.Repeat([]byte(" "), 16<<20)
	for _, encoding := range []Encoding{Gzip, Zstd} {
		good := compressed(encoding, []byte("{}\n{}\n"))
		wantCode(t, n, acme, encoded("", encoding, []byte("{}\n{}\n{}\n{}\n")), apierr.BadRequest)
		wantCode(t, n, acme, encoded("", encoding, good[:len(good)-1]), apierr.BadRequest)
		wantCode(t, n, acme, encoded("", encoding, bytes.Repeat(compressed(encoding, blank), 200)), apierr.TooLarge)
	}
	_, err := n.Delete(t.Context(), acme, Deletion{Dataset: "logs", Where: "id =", Key: ""})
	if !apierr.Is(err, apierr.BadQuery) {
		t.Errorf("got %v", err)
	}
	for s := range logtypes.Shard(testShards) {
		if c.log.Len(s) != 0 || len(c.blobs.Names()) != 0 {
			t.Fatal("a refusal wrote something")
		}
	}
}

func TestLargestBodyOnSmallNode(t *testing.T) {
	n := newCluster(t).node(Config{MemoryBytes: 32 << 20})
	body := append([]byte("{}"), bytes.Repeat([]byte(" "), event.MaxBodyBytes-2)...)
	for _, encoding := range []Encoding{Identity, Gzip, Zstd} {
		sent, extra := body, []byte(" ")
		if encoding != Identity {
			sent, extra = compressed(encoding, body), compressed(encoding, extra)
		}
		if _, err := n.Ingest(t.Context(), acme, encoded("", encoding, sent)); err != nil {
			t.Errorf("encoding %d: %v", encoding, err)
		}
		over := Request{Dataset: "logs", Encoding: encoding, Body: io.MultiReader(bytes.NewReader(sent), bytes.NewReader(extra))}
		wantCode(t, n, acme, over, apierr.TooLarge)
	}
}

// TestExactlyOnceUnderFaults sends each key from two places at once, while calls
// fail before and after their effect and the width keeps changing.
func TestExactlyOnceUnderFaults(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		flaky := func() error {
			time.Sleep(rand.N(4 * time.Millisecond))
			if rand.IntN(25) == 0 {
				return errors.New("injected")
			}
			return nil
		}
		c.log.SetHook(func(context.Context, logtest.Call) error { return flaky() })
		c.blobs.SetHook(func(context.Context, blobtest.Op, string) error { return flaky() })
		nodes := []*Node{c.node(Config{}), c.node(Config{})}
		var mu sync.Mutex
		receipts := map[string][]Receipt{}
		var wg sync.WaitGroup
		for try := range 3000 {
			wg.Go(func() {
				time.Sleep(time.Duration(try/2)*2*time.Millisecond + rand.N(30*time.Millisecond))
				id := fmt.Sprint(try / 2)
				for range 100 {
					if r, err := nodes[rand.IntN(2)].Ingest(t.Context(), acme, one(id)); err == nil {
						mu.Lock()
						defer mu.Unlock()
						receipts[id] = append(receipts[id], r)
						return
					} else if !apierr.Is(err, apierr.Unavailable) {
						t.Error(err)
					}
				}
			})
		}
		for _, width := range []shard.Width{4, 1, 8, 2} {
			time.Sleep(500 * time.Millisecond)
			_, _ = nodes[0].Configure(t.Context(), acme, "logs", dataset.Change{Partitions: &width})
		}
		wg.Wait()
		time.Sleep(time.Minute) // for any change of width that is still being finished
		c.log.SetHook(nil)
		c.blobs.SetHook(nil)
		spots, blocks := c.saved()
		for id, tries := range receipts {
			if len(spots[id]) != 1 || len(tries) != 2 || !tries[0].Duplicate && !tries[1].Duplicate {
				t.Fatalf("%s is saved at %v, with receipts %v", id, spots[id], tries)
			}
			for _, r := range tries {
				if (spot{r.Shard, r.Position}) != spots[id][0] {
					t.Fatalf("%s is saved at %v, with receipt %v", id, spots[id], r)
				}
			}
		}
		if len(receipts) != 1500 || blocks >= 1500 {
			t.Fatalf("%d batches in %d blocks, want 1500 in fewer", len(receipts), blocks)
		}
	})
}

func TestUnknownOutcomeIsNotTriedAgain(t *testing.T) {
	c := newCluster(t)
	n := c.node(Config{})
	_, err := n.Ingest(t.Context(), acme, one("first"))
	c.must(err)
	c.log.SetHook(func(_ context.Context, call logtest.Call) error {
		if call.Done && call.Record != nil {
			return context.DeadlineExceeded
		}
		return nil
	})
	wantCode(t, n, acme, request("", `{"id":"a"}`), apierr.Unavailable)
	if spots, _ := c.saved(); len(spots["a"]) != 1 {
		t.Fatalf("saved at %v", spots["a"])
	}
}

func TestDeleteCoversWholeBlocks(t *testing.T) {
	c := newCluster(t)
	n := c.node(Config{})
	for _, body := range []string{`{"time":99}`, `{"time":100}`} {
		_, err := n.Ingest(t.Context(), acme, request("", body))
		c.must(err)
	}
	positions, err := n.Delete(t.Context(), acme, Deletion{Dataset: "logs", Where: "time < '1970-01-01T00:01:40Z'", Key: "d"})
	c.must(err)
	for s := range positions {
		q := shard.AskMetadata{Dataset: shard.DatasetID{Tenant: acme.ID, Name: "logs"}}
		if _, err := shard.Ask(t.Context(), c.log, s, &q); err != nil || q.Blocks != 1 {
			t.Fatalf("%d blocks are left, %v", q.Blocks, err)
		}
	}
	c.must(n.Drop(t.Context(), acme, "logs"))
	if _, err := n.Delete(t.Context(), acme, Deletion{Dataset: "logs", Where: "true", Key: ""}); len(positions) != 1 || !apierr.Is(err, apierr.NotFound) {
		t.Fatalf("got %v, then %v", positions, err)
	}
}

// TestSharedBlockOutlivesBadBatches has bad batches of every kind come among good
// ones while the partition is busy, so that they are parsed together.
func TestSharedBlockOutlivesBadBatches(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.node(Config{Limits: func(shard.TenantID) quota.Limits { return quota.Limits{quota.FieldNames: 1 << 20} }})
		_, err := n.Ingest(t.Context(), acme, one("first"))
		c.must(err)
		c.slowBlobs(100 * time.Millisecond)
		var wg sync.WaitGroup
		for i := range 400 {
			time.Sleep(5 * time.Millisecond)
			id := fmt.Sprint(i)
			wg.Go(func() {
				switch i % 100 {
				case 10:
					_, err := n.Ingest(t.Context(), acme, request(id, `{"id":"bad"}`+"\n{"))
					if !apierr.Is(err, apierr.BadEvent) || !strings.HasPrefix(apierr.From(err).Message, "line 2:") {
						t.Errorf("got %v", err)
					}
				case 30:
					wantCode(t, n, acme, request(id, "\n"), apierr.BadEvent)
				case 50:
					wantCode(t, n, acme, encoded(id, Zstd, []byte("not zstd")), apierr.BadRequest)
				default:
					// Two of the wide ones have more fields than a batch may.
					var body strings.Builder
					fmt.Fprintf(&body, `{"id":%q,"a name longer than sixteen bytes":1}`+"\n", id)
					events := 1
					for ; i%100 >= 70 && i%100 < 73 && events <= 5000; events++ {
						fmt.Fprintf(&body, `{"f%d_%d":1}`+"\n", i, events)
					}
					if r, err := n.Ingest(t.Context(), acme, request(id, body.String())); err != nil || r.Events != events {
						t.Errorf("batch %d got %v, %v", i, r, err)
					}
				}
			})
		}
		wg.Wait()
		spots, blocks := c.saved()
		for i := range 400 {
			if bad := i%100 == 10 || i%100 == 30 || i%100 == 50; !bad && len(spots[fmt.Sprint(i)]) != 1 {
				t.Errorf("batch %d is saved at %v", i, spots[fmt.Sprint(i)])
			}
		}
		if len(spots["bad"]) != 0 || blocks >= 388 {
			t.Errorf("a refused event is at %v, and there are %d blocks", spots["bad"], blocks)
		}
	})
}
