package elastic

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

const smallNodeBytes, ampleNodeBytes = 28 << 20, 512 << 20

// sizedNode has so many bytes for a request. Unless failAt is empty, it fails the batch whose key ends so.
type sizedNode struct {
	requestBytes  int64
	limits        quota.Limits
	failAt, agent string
}

// post returns the items' statuses.
func (f *fleet) post(n sizedNode, sent []byte, encoding string) (statuses []int, err error) {
	ceiling := memory.NewCeiling(n.requestBytes)
	node := ingest.New(ingest.Config{
		Log: f.logs, Blobs: f.blobs, Shards: 4, MemoryBytes: 2 * n.requestBytes, MaxBatchBytes: n.requestBytes, Ceiling: ceiling,
		Limits: func(shard.TenantID) quota.Limits { return n.limits },
	}, slog.New(slog.DiscardHandler), nil)
	in := intake.New(ingestFunc{&ledger{Node: node}, func(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
		if n.failAt != "" && strings.HasSuffix(r.Key, n.failAt) {
			return ingest.Receipt{}, apierr.New(apierr.Unavailable, "the node has died")
		}
		return node.Ingest(ctx, t, r)
	}}, n.requestBytes/2, ceiling, nil)
	defer func() {
		if ceiling.InUse() != 0 {
			f.t.Errorf("%d bytes are still held", ceiling.InUse())
		}
	}()
	r, w := httptest.NewRequest("POST", "/_bulk", bytes.NewReader(sent)), httptest.NewRecorder()
	r.Header.Set("Content-Encoding", encoding)
	r.Header.Set("User-Agent", n.agent)
	outcome, err := Bulk(in, r, ingest.Tenant{ID: 1}, n.limits)
	if err != nil {
		return nil, err
	}
	outcome.ServeHTTP(w, r)
	var reply struct {
		Errors bool
		Items  []struct{ Index, Delete struct{ Status int } }
	}
	err = json.Unmarshal(w.Body.Bytes(), &reply)
	for _, it := range reply.Items {
		statuses = append(statuses, it.Index.Status+it.Delete.Status)
		if it.Index.Status != 201 && !reply.Errors {
			f.t.Fatal("the reply says that it has no errors")
		}
	}
	return statuses, err
}

// manyItems has the ids from zero on, with so much text each. Of each thousand one is bad, one is a delete, and one is for another index.
func manyItems(count, textBytes int) string {
	var body strings.Builder
	for id := range count {
		index, time := "d", "2027-01-08T08:00:00.000001Z"
		switch id % 1000 {
		case 1:
			time = "never"
		case 2:
			index = "e"
		case 3:
			body.WriteString(`{"delete":{}}` + "\r\n\n")
			continue
		}
		fmt.Fprintf(&body, `{"index":{"_index":%q}}`+"\n"+`{"id":%d,"time":%q,"text":"%s"}`+"\n", index, id, time, strings.Repeat("x", textBytes))
	}
	return body.String()
}

// wantTold checks a reply to manyItems against what is stored. other is the status of the other index's items.
func (f *fleet) wantTold(n sizedNode, sent []byte, encoding string, count, other int) {
	f.t.Helper()
	time.Sleep(5 * time.Second)
	statuses, err := f.post(n, sent, encoding)
	if err != nil || len(statuses) != count {
		f.t.Fatalf("%d of %d items were answered: %v", len(statuses), count, err)
	}
	stored := f.stored()
	for id, status := range statuses {
		want, times := 201, 1
		if id%1000 <= 3 {
			want = []int{201, 400, other, 400}[id%1000]
		}
		if want != 201 {
			times = 0
		}
		if status != want || stored[id] != times {
			f.t.Fatalf("item %d got %d, and is stored %d times", id, status, stored[id])
		}
	}
}

func longWindow(t *testing.T, body string, windowBytes int) []byte {
	var out bytes.Buffer
	w, err := zstd.NewWriter(&out, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowBytes))
	if err != nil {
		t.Fatal(err)
	}
	_, _ = w.Write([]byte(body)) // a buffer takes all
	_ = w.Close()
	return out.Bytes()
}

// SK2 and TD1.
func TestARequestThatIsTooLargeForItsNodeIsSavedInSlices(t *testing.T) {
	for name, c := range map[string]struct {
		count, textBytes int
		encoding         string
	}{
		"its batch": {800, 10 << 10, ""}, "its items": {60_000, 0, "gzip"}, "its body": {1000, 30 << 10, ""},
		"its snappy": {1000, 30 << 10, "snappy"}, "its zstd": {1000, 30 << 10, "zstd"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			body := manyItems(c.count, c.textBytes)
			sent := encoded(body, c.encoding)
			if c.encoding == "zstd" {
				sent = longWindow(t, body, 16<<20)
			}
			simtime.Test(t, func(t *testing.T) {
				newFleet(t).wantTold(sizedNode{requestBytes: smallNodeBytes}, sent, c.encoding, c.count, 201)
			})
		})
	}
}

func TestNodesOfAnySizeFollowTheFirstTry(t *testing.T) {
	sent := []byte(manyItems(800, 10<<10))
	small, ample := sizedNode{requestBytes: smallNodeBytes}, sizedNode{requestBytes: ampleNodeBytes}
	for name, c := range map[string]struct {
		first sizedNode
		other int
	}{
		"saved whole":      {ample, 201},
		"begun":            {sizedNode{requestBytes: smallNodeBytes, failAt: "slice0"}, 201},
		"half saved":       {sizedNode{requestBytes: smallNodeBytes, failAt: "slice2"}, 201},
		"an index refused": {sizedNode{requestBytes: smallNodeBytes, limits: quota.Limits{quota.Datasets: 1}}, 422},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtime.Test(t, func(t *testing.T) {
				f := newFleet(t)
				if c.other != 201 {
					f.send(f.add(quota.Limits{}), wideItems("d", 5000, 5001))
				}
				if _, err := f.post(c.first, sent, ""); apierr.Is(err, apierr.Unavailable) != (c.first.failAt != "") {
					t.Fatalf("the first try got %v", err)
				}
				f.wantTold(ample, sent, "", 800, c.other)
				f.wantTold(small, sent, "", 800, c.other)
			})
		})
	}
}

func TestABadActionInTheLastSliceSavesNothing(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		_, err := f.post(sizedNode{requestBytes: smallNodeBytes}, []byte(manyItems(1000, 30<<10)+"{}\n"), "")
		if !apierr.Is(err, apierr.BadRequest) || !strings.Contains(err.Error(), "line 2001 ") || len(f.stored()) > 0 {
			t.Errorf("%d items are stored, and it got %v", len(f.stored()), err)
		}
	})
}

func TestARequestThatDoesNotFitEvenCompressedIsSaved(t *testing.T) {
	isolate.ExpectFailure(t, "SK2", isolate.Limits{}, func(t *testing.T) {
		var body []byte
		noise, text := rand.NewChaCha8([32]byte{}), make([]byte, 10<<10)
		for range 1000 {
			_, _ = noise.Read(text) // it never fails
			body = fmt.Appendf(body, `{"index":{"_index":"d"}}`+"\n"+`{"text":%q}`+"\n", base64.StdEncoding.EncodeToString(text))
		}
		if _, err := newFleet(t).post(sizedNode{requestBytes: smallNodeBytes}, body, ""); err != nil {
			t.Error(err)
		}
	})
}

// TD1.
func TestARequestThatDoesNotUseItsLongWindowIsSaved(t *testing.T) {
	body := manyItems(1000, 30<<10)
	whole, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithSingleSegment(true)) // the options are valid
	for _, sent := range [][]byte{longWindow(t, body, 32<<20), whole.EncodeAll([]byte(body), nil)} {
		simtime.Test(t, func(t *testing.T) {
			newFleet(t).wantTold(sizedNode{requestBytes: smallNodeBytes}, sent, "zstd", 1000, 201)
		})
	}
}

func TestARequestWhoseWindowDoesNotFitGetsAFinalAnswer(t *testing.T) {
	far := document("", fmt.Sprintf(`{"text":"%d"}`, rand.New(rand.NewPCG(1, 1)).Perm(4000)))
	_, err := newFleet(t).post(sizedNode{requestBytes: smallNodeBytes}, longWindow(t, far+manyItems(1000, 30<<10)+far, 32<<20), "zstd")
	if apierr.Is(err, apierr.BadRequest) {
		t.Fatal(err)
	}
	isolate.ExpectFailure(t, "TD1", isolate.Limits{}, func(t *testing.T) {
		if apierr.Is(err, apierr.Unavailable) {
			t.Error(err)
		}
	})
}
