package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/standin"
)

// laggard is the tenant of the feature history.Windows. Each of its jobs fails once, and is reported a while later.
type laggard struct {
	*pager
	jobs atomic.Int64
}

// newLaggard returns nil unless the feature is named.
func (d *Driver) newLaggard() (*laggard, error) {
	if !slices.Contains(d.cfg.Also, history.Windows) {
		return nil, nil
	}
	l, rng := &laggard{pager: &pager{Driver: d}}, d.rand(10)
	hook, err := d.serveWebhook(func(_ http.ResponseWriter, r *http.Request) {
		var change history.JobChange
		if json.NewDecoder(r.Body).Decode(&change) == nil {
			now := d.record.Now()
			d.record.Add(&history.Op{Kind: history.Alert, Sent: now, Returned: now, Alerting: &history.Alerting{JobChange: &change}})
		}
	})
	if err != nil {
		return nil, err
	}
	put := func(name string, rule map[string]any) bool {
		rule["every"], rule["notify"] = history.JobWindow.String(), []map[string]string{{"type": "webhook", "url": hook.URL}}
		return l.send(d.ingestNode(rng), "PUT", "/v1/alerts/"+name, rule, nil).OK()
	}
	ready := d.within(Timeout, func() bool {
		if !d.admin(rng, "PUT", "/v1/tenants/laggard", struct{}{}, nil) {
			return false
		}
		_, l.token = d.newToken(rng, "laggard")
		return l.token != "" && l.send(d.ingestNode(rng), "POST", "/v1/datasets/jobs/events", map[string]string{"job": "first"}, nil).OK() &&
			put(history.JobsInSQL, map[string]any{"sql": fmt.Sprintf("SELECT job FROM jobs WHERE time > now() - interval '%v' GROUP BY job", history.JobWindow)}) &&
			put(history.JobsInPromQL, map[string]any{"promql": fmt.Sprintf("count_over_time(failed[%v])", history.JobWindow), "query_offset": "0s"})
	})
	if !ready {
		return nil, errors.New("could not create the rules over windows")
	}
	return l, nil
}

func (l *laggard) start(ctx context.Context) {
	rng := l.rand(1<<41 + uint64(l.jobs.Load()))
	l.pending.Go(func() { l.pace(ctx, rng, nil, sometimes(200*time.Millisecond, 8, l.report)) })
}

// report makes one try.
func (l *laggard) report(rng *rand.Rand, _ *lane) {
	job := history.Job{
		Rule: oneOf(rng, history.JobsInSQL, history.JobsInPromQL), Name: fmt.Sprint("j", l.jobs.Add(1)),
		Time: time.Now().Add(-between(rng, history.JobWindow/2)).Truncate(time.Millisecond),
	}
	r := request{node: l.ingestNode(rng), method: "POST", path: "/v1/datasets/jobs/events", token: l.token, timeout: history.JobWindow}
	r.body = map[string]any{"job": job.Name, "time": job.Time}
	if job.Rule == history.JobsInPromQL {
		r.path = remoteWritePath
		r.body, r.header = standin.RemoteWrite(1, []standin.Sample{{Labels: map[string]string{"__name__": "failed", "job": job.Name}, Millis: job.Time.UnixMilli()}})
	}
	var try history.Op
	l.call(&try, r, nil)
	if try.OK() {
		l.record.Add(&history.Op{Kind: history.Alert, Sent: try.Sent, Returned: try.Returned, Alerting: &history.Alerting{Job: &job}})
	}
}
