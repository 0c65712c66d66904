package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/passes"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// These bound how long a shard may stay unreadable before a query reports it as
// missing. The maximum outlasts a log's election. Below the minimum, a brief stall
// would look like an outage, so a query with less time than that times out instead.
const (
	minReadTimeout = 500 * time.Millisecond
	maxReadTimeout = 4 * time.Second
)

// unprunedFor is how long a kind of query asks for all groups, and not just the
// candidates for its top N, once pruned replies have failed to prove its answer.
const unprunedFor = 5 * time.Minute

// Query runs a query, and gives it up when ctx ends. The caller must Release the answer.
func (n *Node) Query(ctx context.Context, tenant Tenant, req Request) (answer *Answer, err error) {
	start := time.Now()
	listed, end := n.queries.Begin(ctx, tenant.ID, req.SQL)
	defer func() { end(err) }()
	req.options = optionsOf(&req)
	text := textKeyOf(tenant.ID, req.SQL)
	priority, warnings := n.priorityOf(&tenant, &req, text)
	err = n.admit(admit.WithPriority(listed, priority), tenant, req.Timeout, !req.NoResultCache && !req.UntilNow, func(ctx context.Context, readTimeout time.Duration) error {
		var lookups []string
		if req.UntilNow {
			req.SQL, lookups, err = n.boundByNow(ctx, tenant.ID, req.SQL)
			if err != nil {
				return err
			}
		}
		err = betweenReplacements(ctx, func() error {
			if req.Instalments != nil {
				answer, err = n.queryInInstalments(ctx, tenant, req, readTimeout)
			} else {
				answer, err = n.queryOrShare(ctx, tenant, req, readTimeout)
			}
			return err
		})
		if err == nil {
			answer.Warnings = append(slices.Clip(answer.Warnings), slices.Concat(answer.ExpiryWarnings(), lookups, warnings)...)
			n.answered.note(text)
		}
		return err
	})
	elapsed := time.Since(start)
	n.metrics.observe(ctx, answer, err, elapsed)
	if errors.Is(err, sched.ErrBusy) && !req.NoResultCache && req.Now.IsZero() {
		n.refused.note(refusedQuery{tenant, req.SQL, time.Now()}, text)
	}
	if err != nil {
		return nil, err
	}
	answer.Stats.ElapsedMS = float64(elapsed.Microseconds()) / 1000
	return answer, nil
}

// queryAsDefined sets the request's definitions to those that it goes by, and returns their dataset.
func (n *Node) queryAsDefined(ctx context.Context, tenant Tenant, req *Request, readTimeout time.Duration) (answer *Answer, dataset string, err error) {
	plan, err := n.keptPlanFor(ctx, tenant.ID, *req)
	if err != nil {
		return nil, "", err
	}
	if plan != nil {
		dataset, req.definitions = plan.Dataset, n.definitionsFor(tenant, req, plan.Dataset)
	}
	if plan != nil && !req.definitions.affect(req, plan) {
		answer, err = n.runPlan(ctx, tenant, *req, plan, nil, readTimeout)
	} else {
		var statement *parse.Statement
		statement, err = n.parse(ctx, req.source(tenant.ID))
		switch {
		case err != nil:
			return nil, dataset, err
		case req.checked != nil:
			answer, err = n.run(ctx, tenant, *req, statement, req.checked.Resolved, readTimeout)
			return answer, "", err
		case req.within == nil && relational.Needed(statement) && req.foreseen:
			return nil, "", errForeseen
		case req.instalments != nil && relational.Needed(statement):
			return nil, "", errNoInstalments
		case req.within == nil && relational.Needed(statement) && isWarmOnly(ctx) && admit.PriorityOf(ctx) == admit.New:
			return nil, "", sched.ErrBusy // Its joins may cost anything.
		case req.within == nil && relational.Needed(statement):
			answer, err = n.compose(ctx, tenant, *req, statement, readTimeout)
			return answer, "", err
		}
		dataset, req.definitions = statement.Dataset, n.definitionsFor(tenant, req, statement.Dataset)
		answer, err = n.resolveAndRun(ctx, tenant, *req, statement, readTimeout)
	}
	if err == nil {
		answer, err = n.unlessUnknown(ctx, tenant, *req, dataset, answer, readTimeout)
	}
	return answer, dataset, err
}

// unlessUnknown returns an answer, or the fault for the fields that it found unknown.
func (n *Node) unlessUnknown(ctx context.Context, tenant Tenant, req Request, dataset string, answer *Answer, readTimeout time.Duration) (*Answer, error) {
	if err := n.refuseUnknown(ctx, tenant, req, dataset, answer, readTimeout); err != nil {
		answer.Release()
		return nil, err
	}
	return answer, nil
}

// nowFor returns a query's now(). By a wrong clock a query over the last minutes would silently count nothing.
func (n *Node) nowFor(ctx context.Context, req Request) (time.Time, error) {
	if !req.Now.IsZero() || n.clock == nil {
		return cmp.Or(req.Now, n.now()).UTC(), nil
	}
	now, err := n.clock.Now(ctx)
	return now.Std(), err
}

// run answers a statement whose names have been resolved.
func (n *Node) run(ctx context.Context, tenant Tenant, req Request, statement *parse.Statement, resolved map[string]string, readTimeout time.Duration) (*Answer, error) {
	at, err := n.nowFor(ctx, req)
	if err != nil {
		return nil, err
	}
	defined := resolved
	if req.definitions != nil {
		defined = req.definitions.forRequest(&req).With(resolved)
	}
	plan, err := n.bind(ctx, tenant.ID, statement.Resolve(req.options.Over(defined)), at.UnixNano(), req.Params)
	if err != nil {
		return nil, err
	}
	if plan.Defined { // Otherwise other nodes can use the plans that they keep.
		resolved = defined
	}
	answer, err := n.runPlan(ctx, tenant, req, plan, resolved, readTimeout)
	if err == nil {
		answer.Resolved = resolved
	}
	return answer, err
}

func (n *Node) runPlan(ctx context.Context, tenant Tenant, req Request, plan *sql.Plan, resolved map[string]string, readTimeout time.Duration) (*Answer, error) {
	if plan.BadKey != nil && req.within == nil {
		return nil, plan.BadKey
	}
	if err := plan.ZoneRefusal(relational.OtherZone(req.Session)); err != nil {
		return nil, err
	}
	if err := tenant.Datasets.CheckRead(plan.Dataset); err != nil && plan.Dataset != "" {
		return nil, err
	}
	kind := kindOf(tenant.ID, plan, req.NoResultCache)
	hints, _ := n.fieldHints.Get(kind.dataset)
	if err := missingOptions(plan, req.options, hints); err != nil {
		return nil, err
	}
	usual, _ := n.waits.Get(kind)
	whole := leaf.Request{
		Op: leaf.Scan, Dataset: kind.dataset, ReadTimeout: readTimeout, Usual: usual,
		SQL: req.SQL, Fragment: req.fragment, Resolved: req.options.Over(resolved), Params: req.Params, Now: plan.Now, Round: req.Round,
		MemoryBytes: cmp.Or(tenant.Limits.Get(quota.QueryMemoryBytes), n.queryMemory), NoResultCache: req.NoResultCache,
	}
	if req.checked != nil && req.checked.Contested {
		whole.Together, whole.OnlyContested = true, true
	}
	if req.instalments != nil {
		plan = req.instalments.apply(&whole, plan)
		kind = kindOf(tenant.ID, plan, req.NoResultCache)
	}
	if req.foreseen {
		return nil, n.mention(ctx, whole, plan)
	}
	if req.explained != nil {
		return new(Answer), req.explained(ctx, whole, plan)
	}
	failed, _ := n.unpruned.Get(kind)
	whole.Ask = engine.Ask{Pruned: time.Since(failed) > unprunedFor, Share: 1}
	outOfMemory, _ := n.splitKinds.Get(kind)
	splittable := !req.onePass && passes.Splittable(plan)
	whole.ListOnly = time.Since(outOfMemory) < splitFor && splittable
	// Each try stands alone, on snapshots of its own, so nothing is held between them.
	for apart := 0; ; {
		answer, err := n.try(ctx, whole, plan, kind, req)
		whole.Priority = admit.Begun
		if errors.Is(err, leaf.ErrSamplesApart) && apart < maxTriesTogether {
			whole.Together, apart = true, apart+1
			continue
		}
		if isOutOfMemory(err) && !whole.ListOnly && splittable {
			whole.ListOnly = true
			n.splitKinds.Put(kind, time.Now(), 1)
			continue
		}
		unproven := unprovenOf(err)
		if unproven == nil || !whole.Ask.Pruned {
			return answer, err
		}
		whole.Ask = unproven.Next
		if whole.Ask.Pruned {
			n.metrics.pruningRetries.WithLabelValues("groups").Inc()
		} else {
			n.metrics.pruningRetries.WithLabelValues("all").Inc()
			n.unpruned.Put(kind, time.Now(), 1)
		}
	}
}

func (n *Node) try(ctx context.Context, whole leaf.Request, plan *sql.Plan, kind queryKind, req Request) (answer *Answer, err error) {
	if req.within != nil {
		e := req.within.executionFor(whole, plan)
		e.memory = e.memory.Part()
		answer, err = e.coordinate(ctx, kind, req)
		if err != nil {
			e.memory.Close()
		}
		return answer, err
	}
	err = n.attempt(ctx, whole, plan, func(e *execution) error {
		e.holders = req.instalments.holdersSoFar()
		answer, err = e.coordinate(ctx, kind, req)
		if err != nil {
			return err
		}
		return n.handOver(ctx, whole.Dataset.Tenant, answer, e.memory)
	})
	return answer, err
}

// handOver moves an answer's rows from the query's account, which must still be open, to the outbox.
//
// Only the rows are counted from here on, but a string in them may be a slice of a table of all
// groups, or of a much longer string, and keep that alive for as long as the client likes. So
// rows that are only a small part of what the query held get memory of their own.
func (n *Node) handOver(ctx context.Context, tenant TenantID, answer *Answer, memory *budget.Account) (err error) {
	const alwaysCopied = 128 << 10
	bytes := sizeOf(answer.Rows)
	if bytes <= max(alwaysCopied, memory.Peak()/4) {
		answer.Rows = withOwnMemory(answer.Rows)
	}
	ctx, cancel := context.WithTimeout(ctx, maxMemoryWait)
	defer cancel()
	answer.release, err = n.outbox.Enter(ctx, admit.Tenant(tenant), bytes)
	return err
}

func withOwnMemory(rows [][]value.Value) [][]value.Value {
	values := slices.Concat(rows...)
	for i, v := range values {
		if v.Kind() == value.KindString {
			values[i] = value.String(strings.Clone(v.Str()))
		}
	}
	rows = slices.Clone(rows)
	for i, row := range rows {
		rows[i], values = values[:len(row):len(row)], values[len(row):]
	}
	return rows
}

func sizeOf(rows [][]value.Value) (bytes int64) {
	for _, row := range rows {
		for _, v := range row {
			bytes += int64(v.Size())
		}
	}
	return bytes
}

func (e *execution) coordinate(ctx context.Context, kind queryKind, req Request) (*Answer, error) {
	if e.req.WarmOnly && !mayBeWarm(&e.req, e.plan) {
		return nil, sched.ErrBusy
	}
	if e.plan.Dataset == "" {
		return e.answer(ctx, &leaf.Reply{}, nil)
	}

	if e.req.ListOnly && !e.cpu.TakeTurn() {
		return nil, sched.ErrBusy
	}
	var holders []*place.Node
	if e.req.ListOnly && !e.req.Hold.IsSet() {
		hold := e.node.openHold(ctx, e.plan.Dataset)
		e.req.Hold = hold
		defer func() { e.node.releaseHolds(e.req.Dataset.Tenant, hold, holders) }()
	}
	start := time.Now()
	reply, err := e.readAll(ctx, req.AllowPartial)
	if err != nil {
		return nil, err
	}
	if e.req.ListOnly {
		holders = holdersOf(reply.Read)
	}
	req.instalments.noteHolders(reply.Read)
	if req.checked == nil && !req.definitions.are(reply.Home.Definitions) {
		e.node.noteDefinitions(e.req.Dataset, reply.Home.Definitions)
		return nil, errRedefined
	}
	if err := e.checkOptions(reply); err != nil {
		return nil, err
	}
	switch {
	case len(reply.Failed) == 0 && !e.req.ListOnly && req.instalments == nil:
		took := time.Since(start)
		e.node.waits.Put(kind, nextUsual(e.req.Usual, took), 1)
		if e.req.Priority == admit.Alert && e.req.Usual > 0 {
			e.node.lateness.note(took - e.req.Usual)
		}
	case len(reply.Failed) > 0 && (!req.AllowPartial || len(reply.Read) == 0):
		return nil, missing(reply.Failed)
	}
	if req.within != nil {
		if err := req.within.noteRead(e.plan.Dataset, reply); err != nil {
			return nil, err
		}
	}
	if e.req.ListOnly {
		// A composite statement has been told which shards were read, so none may be dropped now.
		if err := e.finishInPasses(ctx, reply, req.AllowPartial && req.within == nil); err != nil {
			return nil, err
		}
	}
	return e.answer(ctx, reply, req.within)
}

// answer finishes the query from the reply for all of its shards.
func (e *execution) answer(ctx context.Context, reply *leaf.Reply, within *composite) (*Answer, error) {
	if reply.Result == nil {
		slot := e.cpu.Slot()
		if err := slot.Acquire(ctx); err != nil {
			return nil, err
		}
		defer slot.Release()
		if err := e.finish(slot.Polite(ctx), reply); err != nil {
			return nil, err
		}
	}
	result := reply.Result
	if err := cmp.Or(checkOrder(e.plan, result, within), e.plan.Refusal(result.Raised)); err != nil {
		return nil, err
	}
	a := &Answer{
		Rows: result.Rows, Warnings: result.Warnings, Weighted: e.plan.Weighted, Affinity: e.affinity(reply.Read),
		Positions: make(map[logtypes.Shard]logtypes.Position, len(reply.Read)), Expired: map[logtypes.Shard]Expiry{},
		Now: time.Unix(0, e.plan.Now).UTC(), liveBlocks: reply.Contents.Blocks, Windows: windowsOf(e.plan, reply),
		Partial: len(reply.Failed) > 0, MissingShards: slices.Sorted(slices.Values(reply.Failed)),
		Stats: Stats{RowsScanned: reply.Stats.RowsScanned, BlocksScanned: reply.Stats.BlocksScanned, BlocksCached: reply.Stats.BlocksCached},
	}
	for _, c := range result.Columns {
		a.Columns = append(a.Columns, columnOf(c.Name, c.Type))
	}
	for _, r := range reply.Read {
		a.Positions[r.Shard] = r.Position
		if r.Expiry.Position != 0 {
			a.Expired[r.Shard] = Expiry{r.Expiry.Position, r.Expiry.Before.Std()}
		}
	}
	if err := a.noteKnown(e.plan, reply.Known); err != nil {
		return nil, err
	}
	return a, nil
}
