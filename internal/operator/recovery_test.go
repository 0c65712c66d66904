package operator

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

// unreadView has never read the control log.
func unreadView(file *cluster.File) *control.View {
	logs := logtest.New(logtest.NewChain)
	logs.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable })
	return control.NewView(logs, file.Founders(), slog.New(slog.DiscardHandler))
}

func TestStatusGoesByTheFileUntilTheControlLogIsRead(t *testing.T) {
	file := &cluster.File{Nodes: []cluster.Node{
		{Member: cluster.Member{Name: "log-1", Role: cluster.Log, HTTP: "127.0.0.1:1"}, Retired: true},
		{Member: cluster.Member{Name: "log-4", Role: cluster.Log, HTTP: "127.0.0.1:1"}, Joins: true},
	}}
	o := &Operator{Config: Config{Cluster: file, View: unreadView(file), Nodes: NewNodes(nil)}}
	reply, err := o.Status(t.Context())
	text, _ := json.Marshal(reply)
	if err != nil || strings.Contains(string(text), "log-1") || !strings.Contains(string(text), "log-4") {
		t.Errorf("got %s, %v", text, err)
	}
}

func TestAnOperatorsWordThatWasHeldUpIsRefused(t *testing.T) {
	file := &cluster.File{}
	o := &Operator{Config: Config{Cluster: file, View: unreadView(file), Nodes: NewNodes(nil), Witness: witness{}}}
	for _, tt := range []struct {
		body string
		// ages are the request's at each look, as if the node were paused in between.
		ages []time.Duration
		late bool
	}{
		{`{"vouch": true}`, []time.Duration{4 * time.Second, 0}, true},
		{`{"accept_loss": "x"}`, []time.Duration{4 * time.Second, 0}, true},
		{`{"vouch": true}`, []time.Duration{0, time.Minute}, true},
		{`{"vouch": true}`, []time.Duration{2 * time.Second, 3 * recoveryTimeout}, false},
		{`{}`, []time.Duration{time.Hour, time.Hour}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ages := tt.ages
			ctx := clock.WithArrival(t.Context(), clock.Arrival{Between: func() (time.Time, time.Time) {
				arrived := time.Now().Add(-ages[0])
				ages = ages[1:]
				return arrived, arrived
			}})
			var request RecoveryRequest
			if err := json.Unmarshal([]byte(tt.body), &request); err != nil {
				t.Fatal(err)
			}
			_, err := o.Recover(ctx, request)
			if errors.Is(err, clock.ErrLate) != tt.late {
				t.Errorf("%s at the ages %v: %v", tt.body, tt.ages, err)
			}
		})
	}
}

type witness map[logtypes.Shard]logtypes.Position

func (w witness) Positions() map[logtypes.Shard]logtypes.Position { return w }
func (witness) Histories() map[logtypes.Shard]uint64              { return nil }
func (witness) Raise(map[logtypes.Shard]uint64)                   {}
