package alert

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// Only its sender knows of a notice. So it keeps those that it has yet to end in a file, for after a restart.

const noticesFile = "alert-notices.json"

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
	all     sync.Map // with an openNotice for each key
	unsaved atomic.Bool
	saving  sync.Mutex
}

// keepOpen has a notice in the file until ended is called while the node runs. No notice waits for the disk.
func (e *Evaluator) keepOpen(n openNotice) (ended func()) {
	saveSoon := func() {
		if !e.openNotices.unsaved.Swap(true) {
			go e.saveNotices()
		}
	}
	e.openNotices.all.Store(n, nil)
	saveSoon()
	return func() {
		if e.ctx.Err() == nil {
			e.openNotices.all.Delete(n)
			saveSoon()
		}
	}
}

func (e *Evaluator) saveNotices() {
	open := &e.openNotices
	open.saving.Lock()
	defer open.saving.Unlock()
	open.unsaved.Store(false)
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
