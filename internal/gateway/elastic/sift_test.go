package elastic

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// ledger is an ingest node that counts how often each id is saved, and can lose replies.
type ledger struct {
	*ingest.Node
	mu     sync.Mutex
	limits quota.Limits
	saved  map[string]int
	// lose is how many more batches are saved before one's reply is lost.
	lose int
}

func newLedger() *ledger {
	l := &ledger{saved: map[string]int{}, lose: -1}
	limits := func(shard.TenantID) quota.Limits {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.limits
	}
	machine := func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) }
	l.Node = ingest.New(ingest.Config{Log: logtest.New(machine), Blobs: blobtest.NewStore(), Shards: 4, Limits: limits}, slog.New(slog.DiscardHandler), nil)
	return l
}

func (l *ledger) set(limits quota.Limits, lose int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.limits, l.lose = limits, lose
}

var ids = regexp.MustCompile(`"id":(\d+)`)

func (l *ledger) Ingest(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
	var body strings.Builder
	r.Body = io.TeeReader(r.Body, &body)
	receipt, err := l.Node.Ingest(ctx, t, r)
	if err != nil || receipt.Duplicate {
		return receipt, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, match := range ids.FindAllStringSubmatch(body.String(), -1) {
		l.saved[match[1]]++
	}
	l.lose--
	if l.lose == -1 {
		return ingest.Receipt{}, apierr.New(apierr.Unavailable, "the reply was lost")
	}
	return receipt, nil
}

func TestEveryTryOfARequestTellsWhichItemsAreSaved(t *testing.T) {
	for seed := range uint64(16) {
		simtime.Test(t, func(t *testing.T) {
			rng, l := rand.New(rand.NewPCG(seed, 0)), newLedger()
			in, plain := intake.New(l, 64<<20, nil, nil), map[int]bool{}
			if err := post(in, `{"index":{"_index":"d"}}`+"\n"+`{"id":1000,"text":""}`); err != nil {
				t.Fatal(err)
			}
			var body strings.Builder
			for id := range 1 + rng.IntN(120) {
				fmt.Fprintf(&body, `{"index":{"_index":"d"}}`+"\n"+`{"id":%d`, id)
				switch kind := rng.IntN(8); {
				case kind == 0:
					fmt.Fprintf(&body, `,"text":%q`, strings.Repeat("x", rng.IntN(400)))
				case kind == 1:
					fmt.Fprintf(&body, `,"f%d":1`, rng.IntN(30))
				case kind == 2 && seed%2 == 0:
					body.WriteString(`,"time":"never"`)
				case kind == 3 && seed%8 == 1:
					for i := range 1000 {
						fmt.Fprintf(&body, `,"f%d_%d":1`, id, i)
					}
				default:
					plain[id] = true
				}
				body.WriteString("}\n")
			}
			for try := range 6 {
				limits := quota.Limits{quota.ValueBytes: []int64{0, 100, 200}[rng.IntN(3)], quota.FieldNames: []int64{0, 2, 5, 9}[rng.IntN(4)]}
				lose := rng.IntN(6) - 3
				l.set(limits, lose)
				before := maps.Clone(l.saved)
				outcome, err := Bulk(in, httptest.NewRequest("POST", "/_bulk", strings.NewReader(body.String())), ingest.Tenant{ID: 1}, limits)
				if apierr.Is(err, apierr.Unavailable) && lose >= 0 && !maps.Equal(before, l.saved) {
					continue
				} else if err != nil {
					t.Fatalf("seed %d, try %d: %v", seed, try, err)
				}
				for id, it := range outcome.items {
					if saved := l.saved[fmt.Sprint(id)]; saved > 1 || (saved == 0) != (it.refusal != nil) || plain[id] && saved == 0 {
						t.Fatalf("seed %d, try %d: item %d is saved %d times, and its error is %v", seed, try, id, saved, it.refusal)
					}
				}
				outcome.release()
			}
		})
	}
}

// OTLP and Loki are sifted by the same rule.
func TestASiftedRequestPassesTheRatesAndIsSiftedAlikeWhenItComesAgain(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, tenant := newLedger(), ingest.Tenant{ID: 1}
		in := intake.New(l, 64<<20, nil, nil)
		lines := strings.Repeat(`{"id":1}`+"\n", 300) + fmt.Sprintf(`{"id":2,"text":%q}`+"\n", strings.Repeat("x", 500))
		for _, valueBytes := range []int64{100, 1000} {
			limits, rejected := quota.Limits{quota.EventsPerSecond: 100, quota.ValueBytes: valueBytes}, 0
			l.set(limits, -1)
			batch := intake.Batch{Protocol: intake.OTLP, Tenant: tenant, Limits: limits, Dataset: "d", Key: "k", Lines: []byte(lines), Memory: in.Reserve(tenant)}
			_, err := in.SaveSifted(t.Context(), batch, func(intake.Refused) []byte { rejected++; return nil })
			if err != nil || rejected != 1 || !maps.Equal(l.saved, map[string]int{"1": 300}) {
				t.Errorf("at %d bytes, %d are rejected and %v saved: %v", valueBytes, rejected, l.saved, err)
			}
			time.Sleep(10 * time.Second)
		}
	})
}
