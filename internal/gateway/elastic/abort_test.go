package elastic

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// wideItems has items with the ids in [from, to), each with a field name of its own.
func wideItems(index string, from, to int) string {
	var body strings.Builder
	for id := from; id < to; id++ {
		fmt.Fprintf(&body, `{"index":{"_index":%q}}`+"\n"+`{"id":%d,"f%[2]d":1}`+"\n", index, id)
	}
	return body.String()
}

// told makes one try under some limits, and returns the ids that it is told are saved.
func told(t *testing.T, l *ledger, to intake.Ingester, limits quota.Limits, body string) map[string]int {
	l.set(limits, -1)
	outcome, err := Bulk(intake.New(to, 64<<20, nil, nil), httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)), ingest.Tenant{ID: 1}, limits)
	if err != nil {
		t.Error(err)
		return nil
	}
	defer outcome.release()
	saved := map[string]int{}
	for _, it := range outcome.items {
		if !it.refused() {
			saved[ids.FindStringSubmatch(string(it.document))[1]]++
		}
	}
	return saved
}

// CM3.
func TestARepeatSavesNoItemThatWasRefused(t *testing.T) {
	for name, body := range map[string]string{
		"a whole part":  wideItems("d", 0, 100),
		"a whole index": wideItems("d", 0, 5) + wideItems("full", 5, 10),
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				l := newLedger()
				told(t, l, l, quota.Limits{}, wideItems("full", 1000, 1040))
				clear(l.saved)
				first := told(t, l, l, quota.Limits{quota.FieldNames: 40}, body)
				time.Sleep(time.Minute)
				second := told(t, l, l, quota.Limits{}, body)
				if len(first) == 0 || first["9"]+first["99"] > 1 || !maps.Equal(first, second) || !maps.Equal(first, l.saved) {
					t.Errorf("the tries were told of %d and %d items, and %d are saved", len(first), len(second), len(l.saved))
				}
			})
		})
	}
}

func TestARequestThatSavedNothingMayComeAgain(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, body := newLedger(), wideItems("d", 0, 100)
		told(t, l, l, quota.Limits{}, wideItems("d", 1000, 1040))
		first, second := told(t, l, l, quota.Limits{quota.FieldNames: 40}, body), told(t, l, l, quota.Limits{}, body)
		if len(first) != 0 || len(second) != 100 {
			t.Errorf("%d items were saved at the limit, and %d once it was lifted", len(first), len(second))
		}
	})
}

// heldPart holds up the third part of a request.
type heldPart struct {
	*ledger
	release chan struct{}
}

func (h heldPart) Ingest(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
	if strings.HasSuffix(r.Key, "-2") {
		<-h.release
	}
	return h.ledger.Ingest(ctx, t, r)
}

// CM3. The second try has a lower limit, as on a node that has yet to hear of the new one.
func TestNoTrySavesAnItemThatAnotherWasRefused(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, body := newLedger(), wideItems("d", 0, 100)
		held, slow, high := heldPart{l, make(chan struct{})}, make(chan map[string]int), quota.Limits{quota.FieldNames: 80}
		go func() { slow <- told(t, l, held, high, body) }()
		time.Sleep(5 * time.Second)
		synctest.Wait()
		quick := told(t, l, l, quota.Limits{quota.FieldNames: 40}, body)
		l.set(high, -1)
		close(held.release)
		if first := <-slow; len(quick) == 0 || !maps.Equal(first, quick) || !maps.Equal(first, l.saved) {
			t.Errorf("the tries were told of %d and %d items, and %d are saved", len(first), len(quick), len(l.saved))
		}
	})
}

// CM3. Others take the room while the first try uploads its block.
func TestARefusalOfAWholeRequestVoidsTheTryThatIsUnderWay(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, blobs, limits := &ledger{saved: map[string]int{}}, blobtest.NewStore(), quota.Limits{quota.FieldNames: 40}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) })
		node := func() *ingest.Node {
			config := ingest.Config{Log: logs, Blobs: blobs, Shards: 4, Clock: clocktest.Run(t, 0), Limits: func(shard.TenantID) quota.Limits { return limits }}
			return ingest.New(config, slog.New(slog.DiscardHandler), nil)
		}
		l.Node = node()
		told(t, l, l, limits, wideItems("d", 1000, 1001))
		body, release, slow := wideItems("d", 0, 30), make(chan struct{}), make(chan error)
		blobs.SetHook(func(context.Context, blobtest.Op, string) error { <-release; return nil })
		other := intake.New(node(), 64<<20, nil, nil)
		go func() { slow <- post(other, body) }()
		time.Sleep(time.Second)
		blobs.SetHook(nil)
		told(t, l, l, limits, wideItems("d", 1001, 1039))
		if saved := told(t, l, l, limits, body); len(saved) != 0 {
			t.Fatalf("%d items had room", len(saved))
		}
		close(release)
		if err := <-slow; !apierr.Is(err, apierr.Unavailable) {
			t.Errorf("the try that was held up got %v", err)
		}
		time.Sleep(3 * time.Second)
		if saved := told(t, l, l, limits, body); len(saved) != 0 {
			t.Errorf("%d of the refused items are saved", len(saved))
		}
		limits = quota.Limits{}
		time.Sleep(2 * time.Second)
		if saved := told(t, l, l, limits, body); len(saved) != 30 {
			t.Errorf("%d items are saved once there is room", len(saved))
		}
	})
}

func TestARepeatCreatesNoDatasetThatWasRefused(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l, body := newLedger(), wideItems("d", 0, 5)+wideItems("new", 5, 10)
		told(t, l, l, quota.Limits{}, wideItems("d", 1000, 1001))
		first := told(t, l, l, quota.Limits{quota.Datasets: 1}, body)
		time.Sleep(time.Minute)
		if second := told(t, l, l, quota.Limits{}, body); !maps.Equal(first, second) {
			t.Errorf("the tries were told of %d and %d items", len(first), len(second))
		}
	})
}
