package api

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestUnfinishedBodiesCountAgainstTheirTenant(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		bodies := newSmallBodies(512 << 20)
		ended := make(chan error, 100)
		send := func(tenant shard.TenantID, rest io.Reader) {
			account := &bodyAccount{of: bodies, tenant: tenant}
			defer account.close()
			start := strings.NewReader(strings.Repeat(" ", MaxSmallBytes-1))
			body := chargedBody{io.NopCloser(io.MultiReader(start, rest)), account}
			ended <- readJSON(&http.Request{Body: body}, new(struct{}))
		}
		never, end := io.Pipe()
		defer end.Close()
		for range 20 {
			go send(1, never)
			synctest.Wait()
		}
		if waiting := 20 - len(ended); waiting == 0 || waiting > 5 {
			t.Fatalf("%d bodies of 2 MiB are held", waiting)
		}
		for len(ended) > 0 {
			if err := <-ended; !apierr.Is(err, apierr.OverLimit) {
				t.Errorf("one too many: %v", err)
			}
		}
		send(2, http.NoBody)
		if err := <-ended; err != nil {
			t.Errorf("another tenant's: %v", err)
		}
	})
}

func TestADashboardsBodyCountsAgainstItsTenant(t *testing.T) {
	bodies := newSmallBodies(512 << 20)
	if !bodies.memory.Open(1, admit.New, 0).ChargeAhead(512 << 20 / bodyShare) {
		t.Fatal("a tenant did not get its share")
	}
	_, err := new(server).putDashboard(requestOf(bodies, strings.Repeat(" ", MaxSmallBytes+1)), control.Grant{Tenant: control.Tenant{ID: 1}})
	if !apierr.Is(err, apierr.OverLimit) {
		t.Errorf("with the tenant's share taken: %v", err)
	}
}

// SV2. A 429 would tell the sender that no earlier try can strike any more.
func TestACallThatIsShedUnreadHasAnUnknownOutcome(t *testing.T) {
	bodies, s := newSmallBodies(512<<20), new(server)
	if !bodies.addArriving(1, maxArrivingBodies) {
		t.Fatal("a tenant did not get its share")
	}
	readDelete := func(r *http.Request, _ control.Grant) (any, error) { return new(deleteBody).read(r) }
	for route, call := range map[string]func(*http.Request, control.Grant) (any, error){deleteRoute: readDelete, configureRoute: s.configure} {
		if _, err := call(requestOf(bodies, "{}"), control.Grant{}); !apierr.Is(err, apierr.Unavailable) {
			t.Errorf("%s got %v", route, err)
		}
	}
}

func TestShortValuesAreCountedBeforeTheyAreDecoded(t *testing.T) {
	bodies := newSmallBodies(512 << 20)
	var rule alert.Definition
	err := readJSON(requestOf(bodies, `{"sql": "\\", "notify": [`+strings.Repeat("{},", 100_000)+"{}]}"), &rule)
	if !apierr.Is(err, apierr.BadRequest) || len(rule.Notify) > 0 {
		t.Errorf("%d targets were decoded: %v", len(rule.Notify), err)
	}
	err = readJSON(requestOf(bodies, `{"sql": "\"`+strings.Repeat("1,", 100_000)+`"}`), &rule)
	if err != nil {
		t.Errorf("commas in a string: %v", err)
	}
}

// requestOf returns a request of tenant 1.
func requestOf(bodies *smallBodies, text string) *http.Request {
	return &http.Request{Body: chargedBody{io.NopCloser(strings.NewReader(text)), &bodyAccount{of: bodies, tenant: 1}}}
}
