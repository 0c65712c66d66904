package ingest

import (
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// colliding returns two texts with the same XXH3.
func colliding(t *testing.T, before, after string) (one, other string) {
	x := strings.Repeat
	text := func(a, b string) string {
		return before + x("x", 136-len(before)) + a + "xxxBtad" + x("x", 120) + b + "xxx98tZ" + x("x", 176) + after
	}
	one, other = text("0", "1"), text("1", "0")
	if idempotency.ContentOf([]byte(one)).Earlier != idempotency.ContentOf([]byte(other)).Earlier {
		t.Fatal("they do not collide")
	}
	return one, other
}

func TestChosenContentDoesNotPassAsARepeat(t *testing.T) {
	c := newCluster(t)
	n := c.node(Config{})
	one, other := colliding(t, `{"id":"`, `"}`)
	_, err := n.Ingest(t.Context(), acme, request("k", one))
	c.must(err)
	wantCode(t, n, acme, request("k", other), apierr.KeyReused)

	one, other = colliding(t, "id = '", "'")
	for range 2 {
		_, err = n.Delete(t.Context(), acme, Deletion{Dataset: "logs", Where: one, Key: "k"})
		c.must(err)
	}
	if _, err := n.Delete(t.Context(), acme, Deletion{Dataset: "logs", Where: other, Key: "k"}); !apierr.Is(err, apierr.KeyReused) {
		t.Errorf("another condition got %v", err)
	}
	q := (&shard.Delete{Dataset: shard.DatasetID{Tenant: acme.ID, Name: "logs"}, Where: one, Key: shard.KeyOf("k")}).Question()
	q.Content.Tail[0]++
	if _, err := shard.Ask(t.Context(), c.log, n.datasets.Layout.Home(q.Dataset), q); err != nil || q.Verdict.Outcome != shard.KeyConflict {
		t.Errorf("a condition with the same first 64 bits got %+v, %v", q.Verdict, err)
	}
	if got := idempotency.ContentOf([]byte("abc")).Hash; got != 0xeacf018fbf1678ba {
		t.Errorf("the hash is a stored format, and has become %x", got)
	}
}

// S9. The first 64 bits of these bodies' SHA-256 are the same.
func TestSearchedContentDoesNotPassAsARepeat(t *testing.T) {
	c := newCluster(t)
	n := c.node(Config{})
	_, err := n.Ingest(t.Context(), acme, request("k", `{"id":"6df45325f0f21dec"}`))
	c.must(err)
	wantCode(t, n, acme, request("k", `{"id":"39b07ea48469cb3a"}`), apierr.KeyReused)
	first, err := n.Recall(t.Context(), acme, "logs", "k")
	c.must(err)
	if !first.IsOf([]byte(`{"id":"6df45325f0f21dec"}`)) || first.IsOf([]byte(`{"id":"39b07ea48469cb3a"}`)) || first.Selection() != 0 {
		t.Errorf("the receipt is %+v", first)
	}
}

// S9. Only an earlier build's receipt is compared by 64 bits.
func TestAResendAcrossAnUpgradeIsADuplicate(t *testing.T) {
	const body = `{"id":"a"}`
	content := idempotency.ContentOf([]byte(body))
	for name, saved := range map[string]struct {
		hash      uint64
		tail      shard.Tail
		selection uint64
		duplicate bool
	}{
		"XXH3":                      {hash: content.Earlier, duplicate: true},
		"short SHA-256":             {hash: content.Hash, duplicate: true},
		"old selection":             {hash: 7, selection: 7, duplicate: true},
		"new selection":             {hash: 7, tail: idempotency.SelectionTail, selection: 7, duplicate: true},
		"other old content":         {hash: 7},
		"an XXH3 aimed at a hash":   {hash: content.Earlier, tail: shard.Tail{2}},
		"a hash like the selection": {hash: 7, tail: shard.Tail{2}, selection: 7},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			n := c.node(Config{})
			first := c.plantReceipt(n, saved.hash, saved.tail)
			again := request("k", body)
			again.Selection = saved.selection
			if !saved.duplicate {
				wantCode(t, n, acme, again, apierr.KeyReused)
			} else if receipt, err := n.Ingest(t.Context(), acme, again); err != nil || !receipt.Duplicate || receipt.Position != first {
				t.Errorf("got %+v, %v", receipt, err)
			}
		})
	}
}

// plantReceipt saves a batch under the key "k", as a build would have that gave it this hash.
func (c *cluster) plantReceipt(n *Node, hash uint64, tail shard.Tail) logtypes.Position {
	id := shard.DatasetID{Tenant: acme.ID, Name: "logs"}
	c.send(n, one("first"))
	to, err := n.datasets.Route(c.Context(), id, shard.KeyOf("k"))
	c.must(err)
	first, err := n.datasets.Append(c.Context(), to, &shard.Data{
		Dataset: id, Batches: []shard.Batch{{Key: shard.KeyOf("k"), Keyed: true, Content: hash, Tail: tail}},
		Block: shard.Upload{Blob: shard.BlobID{Era: shard.EraOf(logtypes.TimeOf(time.Now()))}, Rows: 1}, KeyWindow: time.Hour, Version: n.datasets.ClusterVersion(),
	})
	c.must(err)
	return first.Position
}

func TestAReceiptWithASHA256KnowsItsBodyAtAnySizeAndInAnyEncoding(t *testing.T) {
	line := `{"text":"` + strings.Repeat("x", 1000) + `"}` + "\n"
	packer, _ := zstd.NewWriter(nil)
	defer packer.Close()
	for _, events := range []int{1, fullBytes/len(line) + 1, maxKeptBytes/len(line) + 1} {
		c, body := newCluster(t), strings.Repeat(line, events)
		n, content := c.node(Config{}), idempotency.ContentOf([]byte(body))
		first := c.plantReceipt(n, content.Hash, content.Tail)
		for _, encoding := range []Encoding{Identity, Zstd} {
			encode := func(text string) Request {
				if encoding == Zstd {
					text = string(packer.EncodeAll([]byte(text), nil))
				}
				r := request("k", text)
				r.Encoding = encoding
				return r
			}
			receipt, err := n.Ingest(t.Context(), acme, encode(body))
			if err != nil || !receipt.Duplicate || receipt.Position != first || receipt.Events != events {
				t.Errorf("%d events in encoding %d got %+v, %v", events, encoding, receipt, err)
			}
			wantCode(t, n, acme, encode(body+"{}"), apierr.KeyReused)
		}
		recalled, err := n.Recall(t.Context(), acme, "logs", "k")
		if err != nil || !recalled.IsOf([]byte(body)) || n.memory.InUse() != 0 {
			t.Errorf("%d events left %+v, %v, and %d bytes in use", events, recalled, err, n.memory.InUse())
		}
	}
}

// BUF1. A buffer that went back to its pool twice would hold two requests' bodies at once.
func TestALookAtARepeatLeavesItsBodyToTheRequest(t *testing.T) {
	n := newCluster(t).node(Config{})
	held, r := n.memory.Reserve(acme.ID), request("k", `{"id":1}`)
	defer held.Release()
	b := newBatch(t.Context(), acme, shard.DatasetID{Tenant: acme.ID, Name: "logs"}, &r, held)
	b.queueTimeout = time.Minute
	if err := readBody(&b.sent, &r); err != nil {
		t.Fatal(err)
	}
	before := held.Bytes()
	_, release, err := n.buildRepeat(t.Context(), b)
	if err != nil {
		t.Fatal(err)
	}
	release()
	if held.Bytes() != before {
		t.Errorf("the request held %d bytes for its body, and now holds %d", before, held.Bytes())
	}
	if next := getBytes(cap(b.sent.data)); &next[:1][0] == &b.sent.data[0] {
		t.Error("the next request gets the buffer that has this one's body")
	}
}

// BUF1. A node frees a large body once it has its block. A shipper's request also has its text, which a later look parses.
func TestALookAtALargeRepeatFindsItsEventsAfterItsBodyIsFreed(t *testing.T) {
	const rows = 9
	text := strings.Repeat(`{"text":"`+strings.Repeat("x", maxKeptBytes/(rows-1))+`"}`+"\n", rows)
	n := newCluster(t).node(Config{})
	held, r := n.memory.Reserve(acme.ID), request("k", text)
	defer held.Release()
	r.Text = []byte(text)
	b := newBatch(t.Context(), acme, shard.DatasetID{Tenant: acme.ID, Name: "logs"}, &r, held)
	b.queueTimeout, b.Keyed, b.isRepeat = time.Hour, true, true
	if err := readBody(&b.sent, &r); err != nil {
		t.Fatal(err)
	}
	if _, err := n.build(t.Context(), []*batch{b}); err != nil || b.sent.data != nil {
		t.Fatalf("the build left %d bytes of the body: %v", len(b.sent.data), err)
	}
	repeat, release, err := n.buildRepeat(t.Context(), b)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	if repeat.Block.Upload.Rows != rows {
		t.Errorf("the look found %d events, want %d", repeat.Block.Upload.Rows, rows)
	}
}
