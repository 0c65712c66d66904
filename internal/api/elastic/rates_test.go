package elastic

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func post(in *intake.Intake, body string) error {
	outcome, err := Bulk(in, httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)), ingest.Tenant{ID: 1}, quota.Limits{})
	if err == nil {
		outcome.release()
	}
	return err
}

func TestARequestForManyIndexesPassesTheRatesAsAWhole(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		limits := func(shard.TenantID) quota.Limits { return quota.Limits{quota.EventsPerSecond: 100} }
		machine := func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) }
		node := ingest.New(ingest.Config{Log: logtest.New(machine), Blobs: blobtest.NewStore(), Shards: 4, Limits: limits}, slog.New(slog.DiscardHandler), nil)
		in, body := intake.New(node, 64<<20, nil, nil), ""
		for index := range 8 {
			body += strings.Repeat(fmt.Sprintf(`{"index":{"_index":"d%d"}}`+"\n{}\n", index), 30)
		}
		if err := post(in, body); err != nil {
			t.Errorf("240 events at 100 a second: %v", err)
		}
		if err := post(in, body); !apierr.Is(err, apierr.OverLimit) {
			t.Errorf("the same again at once: %v", err)
		}
		time.Sleep(2 * time.Second)
		if err := post(in, body); err != nil {
			t.Errorf("once they are repaid: %v", err)
		}
	})
}

// AUD2.
func TestARepeatedRequestIsNotHeldOffByItsOwnDebt(t *testing.T) {
	for name, c := range map[string]struct {
		body   string
		memory int64
	}{
		"two indexes": {wideItems("d", 0, 50) + wideItems("e", 50, 100), ampleNodeBytes},
		"a bad item":  {wideItems("d", 0, 100) + document("bad", `{"time":"never"}`), ampleNodeBytes},
		"slices":      {manyItems(100, 200<<10), smallNodeBytes},
	} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := ingest.New(ingest.Config{Log: f.logs, Blobs: f.blobs, Shards: 4,
				Limits: func(shard.TenantID) quota.Limits { return quota.Limits{quota.EventsPerSecond: 1} }}, slog.New(slog.DiscardHandler), nil)
			in := intake.New(node, c.memory/2, memory.NewCeiling(c.memory), nil)
			for try := range 2 {
				if err := post(in, c.body); err != nil || f.stored()[0] != 1 {
					t.Errorf("%s, try %d: a document counts %d times: %v", name, try, f.stored()[0], err)
				}
			}
			if err := post(in, c.body+documents(200)); !apierr.Is(err, apierr.OverLimit) {
				t.Errorf("%s: a new request got %v", name, err)
			}
		})
	}
}

func TestALongActionIsNotDecoded(t *testing.T) {
	err := post(intake.New(nil, 64<<20, nil, nil), `{"delete":{"_id":"`+strings.Repeat("<", 1<<20)+`"}}`)
	if !apierr.Is(err, apierr.BadRequest) {
		t.Errorf("got %v", err)
	}
}
