package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
)

// A log node starts just after the operator's word was given, so the word does not cover it.
func TestRecoverWaitsOnlyForLogsThatWereVouchedFor(t *testing.T) {
	plans := [][]client.WaitingLogs{
		{{Need: client.NeedsVouching, Shards: []int{0, 1}}},
		{{Need: client.NeedsVouching, Shards: []int{0}, Vouched: true}, {Need: client.NeedsVouching, Shards: []int{1}}},
		{{Need: client.NeedsVouching, Shards: []int{1}}},
	}
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		call := int(calls.Add(1)) - 1
		if call >= len(plans) {
			t.Error("the command waits for a log that nobody has vouched for")
			_ = json.NewEncoder(w).Encode(client.RecoveryPlan{})
			return
		}
		_ = json.NewEncoder(w).Encode(client.RecoveryPlan{Waiting: plans[call]})
	}))
	defer server.Close()
	api, err := client.New(client.Config{URLs: []string{server.URL}, Token: "admin"})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := resume(t.Context(), api, client.Recovery{Vouch: true})
	if err != nil || countLogs(plan, client.NeedsVouching) != 1 {
		t.Errorf("got %+v, %v", plan, err)
	}
}

// The ingest node accepts the loss, and builds itself again before it has replied.
func TestRecoverOutlastsTheRestartOfItsPlanner(t *testing.T) {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		switch calls.Add(1) {
		case 1, 2:
			panic(http.ErrAbortHandler)
		case 3:
			_ = json.NewEncoder(w).Encode(client.RecoveryPlan{Waiting: []client.WaitingLogs{{Need: client.NeedsReconciling, Shards: []int{0}}}})
		default:
			_ = json.NewEncoder(w).Encode(client.RecoveryPlan{})
		}
	}))
	defer server.Close()
	api, err := client.New(client.Config{URLs: []string{server.URL}, Token: "admin", RetryFor: time.Nanosecond})
	if err != nil {
		t.Fatal(err)
	}
	if plan, err := resume(t.Context(), api, client.Recovery{Vouch: true, AcceptLoss: "loss"}); err != nil || len(plan.Waiting) > 0 {
		t.Errorf("got %+v, %v", plan, err)
	}
}

// BAK3. An earlier run accepted the loss, and was cut off. Every log serves by now.
func TestRecoverFinishesTheDropsThatAnEarlierRunLeft(t *testing.T) {
	var finished atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var allowed client.Recovery
		var plan client.RecoveryPlan
		if err := json.NewDecoder(r.Body).Decode(&allowed); err != nil {
			t.Error(err)
		}
		if allowed.Reconcile {
			finished.Store(true)
		}
		if allowed.Review != nil && !finished.Load() {
			plan.UnfinishedDrops = []string{"acme"}
		}
		_ = json.NewEncoder(w).Encode(plan)
	}))
	defer server.Close()
	command := Recover{Connection: Connection{URL: []string{server.URL}, Token: "admin"}}
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "acme") || finished.Load() {
		t.Errorf("without flags, got %v, and finished is %v", err, finished.Load())
	}
	command.AcceptLoss = true
	if err := command.Run(t.Context()); err != nil || !finished.Load() {
		t.Errorf("with --accept-loss, got %v, and finished is %v", err, finished.Load())
	}
}

// CI13. The command meets a log that is being handed over.
func TestRecoverOutlastsAnElectionAtItsStart(t *testing.T) {
	var calls atomic.Int64
	var ended atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var allowed client.Recovery
		var plan client.RecoveryPlan
		if err := json.NewDecoder(r.Body).Decode(&allowed); err != nil {
			t.Error(err)
		}
		if calls.Add(1) == 1 {
			plan.Waiting = []client.WaitingLogs{{Need: client.NeedsTime, Control: true}}
		}
		ended.Store(allowed.Review != nil && allowed.Review.EndReplays)
		_ = json.NewEncoder(w).Encode(plan)
	}))
	defer server.Close()
	command := Recover{Connection: Connection{URL: []string{server.URL}, Token: "admin"}, EndReplays: true}
	if err := command.Run(t.Context()); err != nil || !ended.Load() {
		t.Errorf("got %v, and ended is %v", err, ended.Load())
	}
}

// OPR5.
func TestLateExpiryIsNotBlamedOnClocksAlone(t *testing.T) {
	var out strings.Builder
	writeAftermath(&out, client.RecoveryPlan{Unwitnessed: &client.UnwitnessedTime{Seconds: 97}})
	for _, want := range []string{"1m37s late", "lost with a disk", "copy of a folder", "--confirm-time"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q lacks %q", out.String(), want)
		}
	}
}
