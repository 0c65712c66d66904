package backup

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// A pager is a webhook that counts a drill's calls. The original cluster may call it too, since a stall makes its rule unknown.
type pager struct {
	*httptest.Server
	inDrill atomic.Bool
	pages   atomic.Int64
}

func newPager(t *testing.T) *pager {
	type acceptedInDrill struct{}
	p := new(pager)
	p.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Context().Value(acceptedInDrill{}).(bool) {
			p.pages.Add(1)
		}
	}))
	p.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, acceptedInDrill{}, p.inDrill.Load())
	}
	p.Start()
	t.Cleanup(p.Close)
	return p
}

// beginDrill is called once the original is dead. Connections are accepted in order, so one more flushes out its last.
func (p *pager) beginDrill(t *testing.T) {
	reply, err := p.Client().Get(p.URL)
	must(t, err)
	must(t, reply.Body.Close())
	p.inDrill.Store(true)
}

// checkMuted checks that a drill silences all that begins in it. So a backlog can start only with
// one of the original's changes, or with the end of what the last of those began.
func checkMuted(t *testing.T, api *client.Client, originalKilled time.Time) {
	t.Helper()
	harness.Eventually(t, "none of the drill's own changes holds up its target", func() error {
		rule, err := api.Rule(t.Context(), "r")
		must(t, err)
		history, err := api.RuleHistory(t.Context(), "r")
		must(t, err)
		wasUnknown := false
		for _, change := range history {
			isOriginal := change.Now.Before(originalKilled)
			if isOwed := isOriginal || wasUnknown && change.State == "known"; change.Silenced == isOwed {
				t.Fatalf("change %d is owed: %v, in the history %+v", change.Seq, isOwed, history)
			}
			wasUnknown = isOriginal && change.State == "unknown"
		}
		for _, backlog := range rule.Undelivered {
			if history[len(history)-int(backlog.Changes)].Silenced {
				return fmt.Errorf("%d changes are undelivered, of %+v", backlog.Changes, history)
			}
		}
		return nil
	})
}
