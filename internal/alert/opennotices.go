package alert

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// Only its sender knows of a notice. So it keeps those that it has yet to end in a file, for after a restart.

const noticesFile = "alert-notices.json"

// diskWait is the longest that a stuck disk holds up a notice.
const diskWait = 500 * time.Millisecond

// openNotice has what endNotice needs, and nothing that came from events.
type openNotice struct {
	To                 rules.Address
	Rule               rules.ID
	TenantName, Labels string
	Now, ToldAt        logtypes.Time
	Outage, After      uint64
}

// openNotices is safe for concurrent use.
type openNotices struct {
	all sync.Map // with an openNotice for each key
	// nextSave is closed by the save that has yet to begin, if one is due.
	nextSave atomic.Pointer[chan struct{}]
	saving   sync.Mutex
}

// keepOpen has a notice in the file, soon, until ended is called while the node runs.
func (e *Evaluator) keepOpen(n openNotice) (ended func()) {
	e.openNotices.all.Store(n, nil)
	e.saveNoticesSoon()
	return func() {
		if e.ctx.Err() == nil {
			e.openNotices.all.Delete(n)
			e.saveNoticesSoon()
		}
	}
}

// awaitNoticesSaved comes before a call, since the node may die in that.
func (e *Evaluator) awaitNoticesSaved(ctx context.Context) {
	select {
	case <-e.saveNoticesSoon():
	case <-time.After(diskWait):
	case <-ctx.Done():
	}
}

func (e *Evaluator) saveNoticesSoon() <-chan struct{} {
	for saved := make(chan struct{}); ; {
		if due := e.openNotices.nextSave.Load(); due != nil {
			return *due
		}
		if e.openNotices.nextSave.CompareAndSwap(nil, &saved) {
			go e.saveNotices()
			return saved
		}
	}
}

func (e *Evaluator) saveNotices() {
	open := &e.openNotices
	open.saving.Lock()
	defer open.saving.Unlock()
	defer close(*open.nextSave.Swap(nil))
	if err := e.saveJSON(noticesFile, slices.Collect(maps.Keys(maps.Collect(open.all.Range)))); err != nil {
		e.logger.Warn("cannot note which notices are still to be ended", "error", err)
	}
}

// resumeNotices sees to the ends of those that an earlier process gave.
func (e *Evaluator) resumeNotices() {
	e.openNotices.saving.Lock()
	defer e.openNotices.saving.Unlock()
	for _, n := range loadJSON[[]openNotice](e.cfg.Dir, noticesFile) {
		reader := newRunner(e.ctx, &directory{evaluator: e, shard: e.cfg.Layout.Directory(n.Rule.Tenant)}, n.Rule)
		reader.stopped = true
		message := notify.Notice(&rules.Rule{ID: n.Rule, TenantName: n.TenantName}, &rules.Evaluation{Now: n.Now, Labels: n.Labels, Outage: n.Outage})
		ended := e.keepOpen(n)
		go func() {
			defer ended()
			reader.endNotice(n.To, message, n.ToldAt, n.After)
		}()
	}
}
