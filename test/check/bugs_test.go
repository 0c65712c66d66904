//go:build linux

package main

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/plant"
)

type plantedBug struct {
	breaks                     history.Promise
	name, file, correct, wrong string
	flags                      string
}

const (
	small   = "--seed=1 --rate=1000 --shards=6 --nodes=3,3,2,2,2,1 "
	kills   = "--faults=kill --hold=1s --duration=15s"
	cuts    = "--faults=cut-minority,cut-majority --hold=5s --duration=30s"
	calm    = "--faults=kill-sequencer --hold=1s --rest=8s --duration=25s --watch-rate=4000"
	scrapes = kills + " --also=samples --no-erasure"
	// writeFlood needs nodes that take few batches at once.
	writeFlood = "--faults=write-flood,kill --hold=1s --duration=15s --memory=128MiB --require=ingest_door_refusals_total,ingest_paced_refusals_total,ingest_door_batches_total"
	// These reach paths that the usual faults don't. TestPromisesOnRarePaths runs them without a bug.
	damagedCopies = "--faults=damaged-copies,kill --hold=1s --rest=5s --duration=30s --rate=4000 --require=blob_doubtful_found_total"
	starvedFlood  = "--faults=starved-flood,kill --hold=1s --duration=15s --no-erasure --require=ingest_narrowed_refusals_total"
	skippedTicks  = "--faults=delay-and-loss,pause,kill --hold=3s --duration=30s --no-erasure --require=ingest_skipped_ticks_total"
	fullHost      = "--faults=full-host,kill --then=kill-all --hold=2s --duration=20s --no-erasure"
	robbedHost    = "--faults=robbed-host,kill --then=kill-all --hold=2s --duration=20s --no-erasure"
	wideQueries   = "--faults=kill,cut-minority,pause --hold=2s --duration=40s --no-erasure --shards=64 --ease=3 --require=query_polled_shards_total"
	// widerQueries has failed as "fresh" on five busy cores, which the README's known issues list.
	widerQueries = "--faults=kill,cut-minority,pause --hold=2s --duration=40s --no-erasure --shards=128 --require=query_polled_shards_total"
	longScrapes  = scrapes + " --duration=30s --long-scrapes --require=ingest_routed_sample_batches_total"
	// lateResends lasts for several lives of a key.
	lateResends = "--faults=kill --hold=1s --duration=80s --key-window=12s --also=marks"
	summarized  = "--faults=kill --hold=1s --rest=3s --duration=40s --no-erasure --also=summaries"
	crowds      = calm + " --no-erasure --also=crowds"
	// restarts leaves time for views to be saved, and then has them built again.
	// Slices are also read to be merged, and by builds that the next restart cuts short. Only one that reached an answer was checked.
	restarts = "--faults=kill-all,rolling-restart --hold=1s --rest=12s --duration=100s --watch-rate=10000" +
		" --require=query_view_events_total:slice_served,query_view_events_total:slice_repaired"
)

const queryClock = "Hurry: n.file.Hurry, Now: n.clock.Estimate, Clock: n.clock,\n\t}, n.logger, n.metrics)\n\tif err"

var plantedBugs = []plantedBug{
	{history.Recovers, "blocks are merged once, and never again", "compactor/plan/plan.go",
		"b.Rows < KeepRows && b.Bytes < keepBytes", "b.Rows < KeepRows && b.Bytes < 1", "--faults=kill-sequencer --hold=1s --rest=20s --duration=4m"},
	{history.Durable, "a compaction also removes blocks that came while it ran", "shard/apply_blocks.go",
		"c.removeListed(d, r.Inputs)", "c.removeBlocks(d, func(b *Block) bool { return b.ID >= r.Inputs[0] })", kills},
	{history.Once, "keys stay behind when a dataset is repartitioned", "shard/keys.go",
		"m.batches.Add(receipt)", "_ = receipt", kills},
	{history.Once, "a key that tells its age is taken for new once it is forgotten", "shard/batches.go",
		"case b.Keyed && outOfWindow(b.KeyTime, max(mem.horizon, now.Add(-r.KeyWindow)), now, b.Date):", "case false:",
		"--faults=kill-sequencer --hold=1s --duration=90s --key-window=12s"}, // most keys stay for two lives of a request beyond the window
	{history.Marks, "an event whose claim is forgotten passes for new", "shard/forgotten.go", "	f.claimTimes.AddAll(c.times)\n", "", lateResends},
	{history.Marks, "a batch whose receipt is forgotten passes for new", "shard/forgotten.go", "			k.times.AddAll(group.times)\n", "", lateResends},
	{history.Marks, "a block that is removed unread leaves no tombstone", "shard/tombstones.go", "case !d.LeavesTraces(b):", "case true:", lateResends},
	{history.Marks, "a merge leaves no tombstone", "compactor/tombstones.go", "hasRow(deleted, row) && !hasRow(longGone, row)", "hasRow(longGone, row)", lateResends},
	{history.Marks, "a merge drops the marks", "block/mergefield.go", "in.Block.storedPlaces()[", "in.Block.places[", lateResends},
	{history.Whole, "a scan skips a block's first millisecond", "query/scan/scan.go",
		"return window.Intersect(Times(b))", "return window.Intersect(sql.Range{Min: int64(b.MinTime) + 1, Max: int64(b.MaxTime)})", kills},
	{history.Exact, "a pane is used though the window only crosses it", "query/views/state/pane.go",
		"p.span.Empty() || grid.Covers(window, p.span)", "p.span.Empty() || grid.Overlap(window, p.span)", calm},
	{history.Exact, "a view is read past a delete that it has not taken in", "query/views/state/reading.go",
		"return nil // The panes have rows that this delete hides.", "continue", calm},
	{history.Exact, "a repair leaves the deleted rows in", "query/views/state/subtract.go", "if r.removed == nil {", "if true {", calm},
	{history.Exact, "late rows are lost when their table is dropped", "query/views/state/late.go", "	if some {", "	if false {", calm},
	{history.Exact, "a query's bands are read at different positions", "query/views/bands.go", "[]bool{job.Held, true}", "[]bool{job.Held}",
		calm + " --require=query_view_events_total:served_in_bands"},
	{history.Once, "a segment is folded for a view whose field it lacks", "query/views/state/fold.go", "return !s.meet(a.views[v].needs)", "return false", calm},
	{history.Once, "a backfill owes the late rows that it has", "query/views/state/readrows.go", "owesFrom = f.lateRows", "owesFrom = f.firstLate()", calm},
	{history.Exact, "panes reach below what has expired", "query/views/state/state.go", "expiry.Position != 0 {", "false {", calm},
	{history.Exact, "a slice's blocks are scanned as well", "query/views/meta/slices.go", "rest.Min = t.Times.Max + 1", "rest.Min = t.Times.Max - 1e9", restarts},
	{history.Exact, "a slice is taken to have the blocks that came after it", "query/views/meta/slices.go",
		"grid.Overlap(t.Times, rest) && t.Slice.Lists(b.Block.ID)", "grid.Overlap(t.Times, rest)", restarts},
	{history.Exact, "a slice keeps the rows that were deleted after it", "query/views/saved/read.go", "if len(since) == 0 {", "if len(since) >= 0 {", restarts},
	{history.Exact, "a scan that is kept waiting leaves out a shard's rows", "query/leaf/leaf.go",
		"result, err := v.cfg.Scanner.Scan(ctx, job, snapshots)",
		"began := time.Now()\nresult, err := v.cfg.Scanner.Scan(ctx, job, snapshots)\n" +
			"if time.Since(began) > 100*time.Millisecond && len(snapshots) > 1 {\nresult, err = v.cfg.Scanner.Scan(ctx, job, snapshots[1:])\n}",
		"--faults=overload --hold=3s --duration=20s --watch-rate=4000"},
	{history.Exact, "a shared scan gives the rows that pass two filters only to the second", "engine/strata.go", "append(slices.Clone(w.strata[at].passes), f)", "[]*selected{f}", crowds},
	{history.Exact, "an instalment lacks its first second", "query/leaf/instalment.go", "max(plan.Range.Min, i.Since)", "max(plan.Range.Min, i.Since+1e9)", crowds},
	{history.OnePosition, "each instalment takes a snapshot of its own", "query/instalments.go",
		"	answer, err := n.query(ctx, tenant, req, readTimeout)\n	if err == nil && s.positions != nil && ",
		"s.hold = leaf.NewHold(s.hold.Datasets...)\nanswer, err := n.query(ctx, tenant, req, readTimeout)\nif false && ", crowds},
	{history.OnePosition, "each of a statement's scans takes a snapshot of its own", "query/composite.go",
		"moved = moved || seen && earlier != r.Position", "_, _ = earlier, seen\nc.hold = leaf.NewHold(c.hold.Datasets...)", kills},
	{history.Covers, "a query does not ask the log how far it has got", "query/leaf/snapshots.go",
		"v.confirm(ctx, a.shard)", "0, error(nil)", cuts},
	{history.Forward, "a new sequencer answers provisionally before its seal", "log/core/witness.go",
		" || s.seal > s.upheld", "", "--faults=kill-sequencer --hold=1s --duration=30s --no-erasure --require=log_client_witnessed_reads_total:prompt"},
	{history.Forward, "a query node that is cut off answers from what it has", "query/leaf/snapshots.go",
		"position, a.err = v.confirm(ctx, a.shard)\n\t\tif a.err == nil {",
		"brief, cancel := context.WithTimeout(ctx, retryPause)\ndefer cancel()\nif position, _ = v.confirm(brief, a.shard); true {", cuts},
	{history.Deleted, "a compaction's outputs escape the deletes that raced it", "shard/apply_blocks.go",
		"c.addBlock(d, u, r.Stamp)", "c.addBlock(d, u, c.Position)", "--faults=delay-and-loss --hold=3s --duration=40s"},
	{history.Names, "a shrunken dataset stops reading shards that still hold blocks", "dataset/settings.go",
		"inUse[i] = q.Blocks > 0", "inUse[i] = false", kills},
	{history.Errors, "a repeat is compared with more of its hash than its receipt keeps", "idempotency/content.go", " || r.Tail == tail.Shortened()", "", kills},
	{history.Recovers, "a reader loads a checkpoint without its receipt files", "shard/catalog.go",
		"	return c, nil\n}\n\nfunc (c *Catalog) advance", "c.ReceiptFiles = nil\nreturn c, nil\n}\n\nfunc (c *Catalog) advance", kills + " --require=receipt_files_total"},
	{history.Keys, "a repeat is told that it was first", "ingest/save.go", "Duplicate: true}", "Duplicate: false}", kills},
	{history.Exact, "a deletion vector is taken to cover later deletes", "replay/hide.go",
		"case ticket > h.Block.SearchedThrough():", "case h.Block.Vector == nil:", "--faults=kill-sequencer --hold=1s --rest=8s --duration=40s --rate=12000"},
	{history.Deletes, "a repeated delete is applied again", "shard/keys.go",
		"return Verdict{First: first.Position, Span: uint32(first.Shard), Meaning: m.meanings[key]}, true", "return Verdict{}, false", kills},
	{history.Refusals, "a batch is refused after it was saved", "ingest/save.go",
		"	n.metrics.repeatedEvents.Add(float64(b.leftOut))\n	return Receipt{Events", "if g.saved.Position%32 == 1 {\nreturn Receipt{}, apierr.New(apierr.OverLimit, \"busy\")\n}\nreturn Receipt{Events", kills},
	{history.Once, "a block that leaves on a tick has only its first batch's key", "ingest/store.go", "	block := *b\n",
		"block := *b\nfor i := 1; g.ticks > 0 && i < len(b.Batches); i++ {\nblock.Batches[i].Key[15]++\n}\n", kills + " --require=ingest_ticked_batches_total"},
	{history.Refusals, "a batch that is refused at the door goes on to be saved", "httpserver/door.go", "	return true, err\n", "return false, err\n", writeFlood},
	{history.Refusals, "a batch whose refusal is paced goes on to be saved", "httpserver/door.go",
		"c.door.NotePaced()\n", "c.door.NotePaced()\nvar h fasthttp.RequestHeader\n" +
			"if h.Read(bufio.NewReader(bytes.NewReader(request))) == nil && c.door.Take(&h) != nil {\n" +
			"c.door.Take(&h)(Call{context.Background(), request[len(request)-h.ContentLength():], new(Rest), &keptReply{header: http.Header{}}})\n}\n", writeFlood},
	{history.Once, "a batch that is served at the door loses its key", "api/door.go", "Dataset: name, Key: key,", "Dataset: name, Key: key[:0],", writeFlood},
	{history.Retention, "a change of settings forgets the expiry", "shard/apply_route.go",
		"d.Exists, d.Settings = true, r.Settings", "d.Exists, d.Settings, d.Expiry = true, r.Settings, Expiry{}", kills},
	// Stamps that are ahead void requests. They expire nothing, since that takes witnessed time too.
	{history.Recovers, "records are stamped by the sequencer's own clock", "log/core/sequencer.go",
		"n.stampFor(s.latest)", "n.cfg.Clock()", "--faults=clock-skew --hold=4s --duration=30s"},
	{history.Retention, "events expire ten seconds early", "shard/apply_blocks.go",
		"return min(c.Time, cmp.Or(witnessed, c.Time))", "return min(c.Time, cmp.Or(witnessed, c.Time)).Add(10e9)", "--faults=clock-skew --hold=4s --duration=30s"},
	{history.Exact, "now() is the query node's own clock", "node/roles.go",
		queryClock, "Hurry: n.file.Hurry, Now: n.now,\n\t}, n.logger, n.metrics)\n\tif err",
		"--faults=clock-skew --hold=4s --duration=30s"},
	{history.Retention, "retention deletes stop after the first", "retention/due.go",
		"if before > never.Add(-retention) {", "if true {", kills},
	{history.InForce, "a change of partitions alone is taken for no change", "dataset/settings.go",
		"r.Settings == s.Settings && r.Width == s.Route.To", "r.Settings.Retention == s.Settings.Retention", kills},
	{history.Tenants, "a query reads another tenant's dataset of the same name", "query/query.go",
		"kind := kindOf(tenant.ID, plan, req.NoResultCache)",
		"kind := kindOf(tenant.ID, plan, req.NoResultCache)\nif plan.Dataset == \"tally\" {\nkind.dataset.Tenant = 1\n}", kills},
	{history.Tokens, "a token that a node has not seen is taken to be wrong", "control/view.go",
		"synced := v.confirm(ctx)", "synced := true", cuts},
	// The ids are counted here. A random id's purge would have its second owner dropped at once, and so hide the leak.
	{history.Tenants, "a tenant takes over the id of one that was dropped", "control/tenant_drops.go", "if !r.isV4() {",
		"if m.Dropped[m.LastTenant-1] {\nm.LastTenant--\n}\ndelete(m.Dropped, m.LastTenant)\nif true {", kills},
	{history.Tokens, "a dropped tenant's tokens are good for the next of its name", "control/machine.go",
		"return true })", "return false })", kills},
	{history.Erased, "a dropped tenant's datasets are kept", "retention/node.go", "&& n.cfg.Dropped(d.ID.Tenant) {", "&& false {", kills},
	{history.Erased, "a block with deleted rows is rewritten only with others", "compactor/plan/plan.go",
		"Erase: 2 * time.Second,", "Erase: time.Hour,", kills},
	{history.Erased, "the last checkpoints keep a delete's text", "shard/erasure.go",
		"return r.At <= collected })", "return false })", kills},
	{history.Errors, "a refusal does not say when to try again", "api/reply.go", `"Retry-After"`, `"X-Retry"`, cuts},
	{history.Fresh, "a query node holds its first queries back for ten seconds", "query/query.go",
		"func (n *Node) Query(ctx context.Context, tenant Tenant, req Request) (answer *Answer, err error) {",
		"var warm = time.Now().Add(10 * time.Second)\n" +
			"func (n *Node) Query(ctx context.Context, tenant Tenant, req Request) (answer *Answer, err error) {\nif tenant.Name != \"\" {\ntime.Sleep(time.Until(warm))\n}",
		"--faults=pause --hold=1s --duration=15s"},
	{history.Recovers, "a replica that lost its disk never counts again", "log/core/restart.go",
		"if r.recoveryState != catchingUp || r.uninitialized ||", "if r.recoveryState != catchingUp || r.uninitialized || r.damaged ||", "--faults=empty-disk --hold=1s --duration=0s"},
	{history.Recovers, "a log node that drains keeps its replicas", "node/members.go",
		"log.Member{Name: m.Name, Host: m.Host, Zone: m.Zone, Addr: m.RPC, Draining: m.Status == control.Draining",
		"log.Member{Name: m.Name, Host: m.Host, Zone: m.Zone, Addr: m.RPC, Draining: false", "--faults=replace-log,kill --hold=1s --duration=0s"},
	{history.Recovers, "the scrub ends after its first pass", "blob/blobserver/scrub.go",
		"!beat.Sleep(ctx, scrubPause(s.pace.ScrubEvery, s.volume.Stats()))", "!beat.Sleep(ctx, time.Hour)", "--faults=flipped-bits --hold=1s --duration=0s"},
	{history.Alerts, "a rule whose query fails is taken to have no rows", "alert/runner.go",
		"result, err := e.query(r.ctx, tenant, s, round, timeout)",
		"result, err := e.query(r.ctx, tenant, s, round, time.Second)\nif err != nil {\nresult, err = new(query.Answer), nil\n}", cuts},
	{history.Alerts, "a notice is sent though the log is up", "alert/runner.go",
		"	answer.checked = time.Now()\n",
		"answer.checked = time.Now()\nr.mu.Lock()\nr.setUnrecorded(true)\nr.mu.Unlock()\n" +
			"r.giveNotice(rule, r.newRecord(rule, s, now, 0), nil)\ntime.Sleep(100 * time.Millisecond)\nr.mu.Lock()\nr.setUnrecorded(false)\nr.mu.Unlock()\n", kills},
	{history.Refusals, "a shipper's first try is told that it is a repeat", "gateway/elastic/sift.go",
		"it.savedNow = it.savedNow || receipt.HasSaved(row)", "it.savedNow = false", kills + " --also=bulk"},
	{history.Windows, "a rule's next window may begin at any time", "alert/reach.go", "if r.stride == math.MaxInt64 {", "if true {", kills + " --also=windows"},
	{history.Alerts, "a change is at times recorded twice", "rules/apply.go",
		"alerts, changes, ok := r.ApplyTo(next.Alerts)",
		"alerts, changes, ok := r.ApplyTo(next.Alerts)\nif next.Version%8 == 0 {\nchanges = append(changes, changes...)\n}", kills},
	{history.Delivered, "a change that a webhook refused counts as taken", "alert/notify/client.go",
		"if reply.StatusCode/100 != 2 {", "if reply.StatusCode/100 == 4 {", kills},
	{history.Delivered, "an end has another dedup_key than its trigger", "alert/notify/pagerduty.go",
		"cmp.Or(m.change.Start, m.set.Now), m.change.Labels", "m.set.Now, m.change.Labels", kills + " --pagers"},
	{history.Delivered, "an Alertmanager takes an end for a firing", "alert/notify/alertmanager.go",
		"case !m.change.State.IsEnd():", "case true:", kills + " --pagers"},
	{history.Timely, "a sender is slow to start", "alert/sender.go",
		"	defer s.stop()\n", "	defer s.stop()\ntime.Sleep(8 * time.Second)\n", kills},
	{history.Once, "a shipper's resend gets another key", "gateway/intake/keys.go",
		"sum := idempotency.BLAKE3(body...)", "if protocol == Elasticsearch {\nmeaning += fmt.Sprintf(\"%p\", r)\n}\nsum := idempotency.BLAKE3(body...)", kills + " --also=bulk"},
	{history.Deleted, "an export ignores deletes", "export/blocks.go",
		"b.hidden, b.filtered = in.Hidden, e.where != nil", "b.filtered = e.where != nil", kills + " --also=exports"},
	{history.Durable, "a dry run counts nothing", "query/dryrun.go",
		"Matches{answer.Rows[0][0].Int(), answer.Positions,", "Matches{0, answer.Positions,", kills + " --also=dry-runs"},
	{history.Known, "a change of partitions forgets a shard's fields", "shard/apply_route.go",
		"d.Exists, d.Settings = true, r.Settings", "d.Exists, d.Settings = true, r.Settings\nd.forgetFields()", kills + " --also=known-fields"},
	{history.Refusals, "a delete may name an unknown field", "dataset/check.go",
		"return known.Unknown(unknown, forceAdvice)", "return nil", kills + " --also=known-fields"},
	{history.Exact, "passes leave gaps between their ranges of hashes", "query/passes/cover.go",
		"r.next = a.hashes.To", "r.next = min(sql.AllHashes.To, a.hashes.To+a.hashes.Width()/2)", "--faults=kill --hold=1s --duration=40s --rate=4000 --also=passes"},
	{history.Restorable, "a restore reads only a dataset's home shard", "shard/rollback_round.go",
		"r.Metadata.Exists, r.Metadata.Span,", "r.Metadata.Exists, 1,", kills + " --also=backups"},
	{history.Restorable, "the repeat of a lost delete takes later events", "shard/rollback_lineage.go",
		"return b.History >= p.BeforeHistory", "return false", kills + " --also=backups"},
	{history.Search, "a word is found at the start of a longer one", "base/words/words.go", "wholeEnd: inWord(last) && !isPrefix",
		"wholeEnd: inWord(last) && !isPrefix && !unicode.IsDigit(last)", kills + " --also=search"},
	{history.Derived, "a query node keeps the first derived fields that it saw", "query/definitions.go",
		"d != nil && d.stored == stored", "d != nil && d.stored.Weight == stored.Weight", kills + " --also=derived"},
	{history.Weights, "a weight loses its high bits", "engine/agg/weighted.go",
		"uint64(weight.Int()))", "uint64(weight.Int()-1)%(1<<16)+1)", kills + " --also=weights"},
	{history.Tails, "a full page skips the next event", "export/tail.go", "return row, nil", "return row + 1, nil", kills + " --also=tails"},
	{history.Tails, "a page repeats the last event of the one before", "export/tail.go", "first: int(done),", "first: max(0, int(done)-1),", kills + " --also=tails"},
	{history.Sources, "a source takes a batch that overlaps its last", "shard/sources.go",
		"(o.From == last.Next || o.fills(s))", "(o.From <= last.Next && o.To > last.Next || o.fills(s))", kills + " --also=sources"},
	{history.Sources, "sources stay behind when a dataset is repartitioned", "writer/converge.go",
		"c.handOverSources(ctx, adopt, giver, takers)", "error(nil)", kills + " --also=sources"},
	{history.Replacements, "a replacement empties only the home shard", "shard/apply_route.go",
		"v.Emptied = c.takeSettings(d, r.Settings)", "d.Settings = r.Settings", kills + " --also=replacements"},
	{history.Replacements, "any change of settings after a replacement empties the dataset", "shard/replace.go",
		"s.Generation > d.Settings.Generation, s", "s.Generation > 0, s", kills + " --also=replacements"},
	{history.Exact, "a summary takes in the rows that its blocks are merged with", "shard/summaries.go", "; mixed || lostRows", "; mixed && false || lostRows", summarized},
	{history.Exact, "a summary is made with deleted rows", "compactor/summarize.go", "in.Hidden = hidden", "_ = hidden", summarized},
	{history.Exact, "a merged summary reads a second of its sources' rows again", "compactor/plan/summaries.go", "from = s.Times.To", "from = s.Times.To - 1e9", summarized},
	{history.Exact, "a merged summary forgets its sources' removed rows", "compactor/summarize.go", "removed, err = joinRows(b.removed)", "_, err = joinRows(b.removed)", summarized},
	{history.Exact, "only the first set of a pass gets its rows", "compactor/summarize.go", "for n, r := range readers {", "for n, r := range readers[:1] {", summarized},
	{history.Exact, "a class keeps only the last key of its group", "engine/classgroups.go", "code = g.combinations[code].earlier", "code = 0", summarized},
	{history.Exact, "rows that were found for one delete stand for later ones too", "query/scan/behind.go", ", Serial: uint64(deletes[len(deletes)-1].Position)}", "}", summarized},
	{history.Deleted, "a correction that its delete overtook has no rows", "compactor/correct.go", "record.Announced, record.Through = 0, later[0].Position",
		"record.Announced, record.Through = 0, later[0].Position; for i := range record.Summaries { record.Summaries[i].Removal = shard.Removal{} }", summarized + " --rate=3000"},
	{history.Exact, "a summary's correction misses a row of each block", "compactor/correct.go", "if position > s.Through && s.Times", "if i > 0 && position > s.Through && s.Times", summarized},
	{history.Samples, "SQL counts a repeated sample", "query/scan/repeats.go", "return r.repeats.With(t.Block, t.hidden.set(t.Block))", "return t.hidden.set(t.Block)", scrapes},
	{history.Samples, "a range query keeps the steps of which it has new blocks", "query/samples_basis.go", "if !unmatched[now] {", "if false {", scrapes},
	{history.Samples, "a range query keeps the steps of deleted samples", "query/samples_basis.go",
		"b.lastDelete = deletes[len(deletes)-1].Position", "_ = deletes", scrapes + " --duration=60s"},
	{history.Samples, "a query recalls another series' labels", "gateway/prom/known.go", "ids[s.number]", "ids[(s.number+1)%len(ids)]", scrapes},
	{history.Samples, "an instant query stops at the first block that has a series", "query/series/selection.go", "s.reached[number] > time", "s.reached[number] > 0", scrapes},
	{history.Samples, "a deleted sample is saved when it comes again", "writer/samples.go", "err = &RemovedSamples{barred}", "_ = barred", scrapes},
	{history.Samples, "the lesser of two samples wins", "block/samples.go",
		"CompareValues(values[b], values[a]) > 0", "CompareValues(values[b], values[a]) < 0", scrapes},
	{history.Samples, "SQL looks for repeats in each node's shards alone", "query/leaf/samples.go", "return ErrSamplesApart", "return nil", scrapes + " --duration=40s"},
	{history.Samples, "samples that are routed by their series get those as a key", "ingest/samples.go",
		"b.Key = shard.WithPartition(b.Key, uint32(affinity))", "b.Key, b.Keyed = shard.WithPartition(shard.Key{}, uint32(affinity)), true", longScrapes},
	{history.Once, "the batches that skip a tick lose their keys", "ingest/tick.go",
		"next.skipped = d.skipped + 1", "next.skipped = d.skipped + 1\nfor _, b := range g.batches {\nb.Key[15]++\n}", skippedTicks},
	{history.Refusals, "a batch is refused once it is saved, if the window has narrowed meanwhile", "ingest/ingest.go",
		"	receipt, err := n.saveWithinWindow(ctx, b)\n", "receipt, err := n.saveWithinWindow(ctx, b)\n" +
			"if w := &n.overload.window; err == nil && w.width < w.widest && n.overload.wouldRefuse(t.ID) {\nerr = ErrTooMany\n}\n", starvedFlood},
	{history.Refusals, "a full host saves the batch that it turns down", "ingest/forward.go",
		"		return rpc.Reply{}, rpc.Errorf(codeCordoned,", "_, _ = n.gather(ctx, readHead(r), r.Rest())\nreturn rpc.Reply{}, rpc.Errorf(codeCordoned,", fullHost},
	{history.Recovers, "a robbed host never takes its work back", "node/slow.go", "if robbed && own.Stolen >= keptShare {", "if robbed {", robbedHost},
	{history.Covers, "a shard that takes its turn goes by an earlier round's position", "query/leaf/snapshots.go",
		"		attempts[i].roundShard = roundShard{round, s}\n", "attempts[i].roundShard = roundShard{round, s}\nif i >= narrowShards {\nattempts[i].round = uint64(time.Now().Unix() / 10)\n}\n", wideQueries},
	{history.Covers, "a poll stands in for the next", "query/leaf/confirm.go",
		"	// One that was cut short", "c.mu.Lock()\nlast := c.answer\nc.mu.Unlock()\nif last != nil {\nreturn last\n}\n// One that was cut short", wideQueries},
	{history.Recovers, "a start drops the copies that it doubts", "blob/volume/scan.go", " || chunksOf(rec.name, object).intact() > 0", " || object.Data == nil", damagedCopies},
	{history.Restorable, "now() is hours behind in a restored cluster", "node/roles.go", queryClock,
		"Hurry: n.file.Hurry, Now: func() time.Time { return n.clock.Estimate().Add(-time.Hour * time.Duration(len(n.file.AdminTokenHashes))) }," +
			"\n}, n.logger, n.metrics)\nif err", kills + " --also=backups"},
	{history.NoGuess, "a log carries on from one stale replica", "log/core/restart.go",
		"undamaged >= v.majority()", "undamaged > 0", kills + " --doom=log-majority-lost"},
	{history.NoGuess, "a missing block is taken to be empty", "query/scan/run.go",
		"if err == nil || !isUnreadable(err) {\n\t\treturn err\n\t}", "if err == nil || !isUnreadable(err) {\nreturn err\n} else if true {\nreturn nil\n}", kills + " --doom=blobs-lost"},
}

// spreadEarly is no bug. It has a scan shared out among nodes from a thousand rows on, where no run reaches the usual 16 million.
var spreadEarly = plantedBug{name: "short scans are spread", file: "query/spread/spread.go", correct: "DefaultRowsPerNode = 8 << 20", wrong: "DefaultRowsPerNode = 512"}

func TestPromisesWhenShortScansAreSpread(t *testing.T) {
	if os.Getenv("SHARDLOG_CHECK_BUGS") == "" {
		t.Skip("builds shardlog again, and injects every kind of fault; set SHARDLOG_CHECK_BUGS=1")
	}
	out, err := check(t, spreadEarly.build(t), "--seed="+cmp.Or(os.Getenv("SHARDLOG_CHECK_SEED"), "1"), "--also=all",
		"--require=query_spread_chunks_total:ok,query_spread_chunks_total:failed")
	t.Log(out)
	if err != nil {
		t.Fatal(err)
	}
}

func TestPromisesOfSavedSlices(t *testing.T) {
	if os.Getenv("SHARDLOG_CHECK_BUGS") == "" {
		t.Skip("needs several cores to itself for minutes; set SHARDLOG_CHECK_BUGS=1")
	}
	out, err := check(t, harness.Binary(t), strings.Fields(small+restarts)...)
	t.Log(out)
	if err != nil {
		t.Fatal(err)
	}
}

func TestPromisesOnRarePaths(t *testing.T) {
	if os.Getenv("SHARDLOG_CHECK_BUGS") == "" {
		t.Skip("needs root, and several cores to itself for minutes; set SHARDLOG_CHECK_BUGS=1")
	}
	for name, flags := range map[string]string{
		"damaged copies": damagedCopies, "narrowed window": starvedFlood, "skipped ticks": skippedTicks,
		"full host": fullHost, "robbed host": robbedHost, "wide queries": wideQueries, "wider queries": widerQueries, "routed samples": longScrapes,
	} {
		t.Run(name, func(t *testing.T) {
			out, err := check(t, harness.Binary(t), strings.Fields(small+flags+" --seed="+cmp.Or(os.Getenv("SHARDLOG_CHECK_SEED"), "1"))...)
			t.Log(out)
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

// steppingClock is no bug. It has a node's wall clock follow a file, so that it can be set while the node runs.
var steppingClock = plantedBug{name: "a clock that steps", file: "node/node.go",
	correct: "func() time.Time { return time.Now().Add(cfg.ClockOffset) },",
	wrong: `func() func() time.Time {
		step := make(chan time.Duration, 1)
		step <- 0
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				text, _ := os.ReadFile(cfg.ClusterPath + ".step")
				if to, err := time.ParseDuration(string(text)); err == nil {
					<-step
					step <- to
					_ = os.WriteFile(cfg.ClusterPath+".stepped", text, 0o600)
				}
			}
		}()
		return func() time.Time {
			by := <-step
			step <- by
			return time.Now().Add(cfg.ClockOffset + by)
		}
	}(),`}

func TestPromisesWhenClocksStep(t *testing.T) {
	if os.Getenv("SHARDLOG_CHECK_BUGS") == "" {
		t.Skip("builds shardlog again; set SHARDLOG_CHECK_BUGS=1")
	}
	out, err := check(t, steppingClock.build(t), "--seed="+cmp.Or(os.Getenv("SHARDLOG_CHECK_SEED"), "1"), "--duration=0s", "--rate=1000", "--faults=clock-step,clock-step-majority")
	t.Log(out)
	if err != nil {
		t.Fatal(err)
	}
}

func TestPlantedBugsStillApply(t *testing.T) {
	for _, bug := range append(plantedBugs, spreadEarly, steppingClock) {
		t.Run(bug.name, func(t *testing.T) { bug.overlay(t) })
	}
}

func (b plantedBug) overlay(t *testing.T) string {
	return plant.Overlay(t, filepath.Join("../../internal", b.file), b.correct, b.wrong)
}

func (b plantedBug) build(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "shardlog")
	if out, err := exec.Command("go", "build", "-pgo=off", "-overlay", b.overlay(t), "-o", binary, "../../cmd/shardlog").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if os.Getenv("SHARDLOG_CHECK_BUGS") == "" {
		t.Skip("builds and checks a cluster for each bug; set SHARDLOG_CHECK_BUGS=1")
	}
	for _, bug := range plantedBugs {
		t.Run(string(bug.breaks)+":"+bug.name, func(t *testing.T) {
			t.Parallel()
			out, err := check(t, bug.build(t), strings.Fields(small+bug.flags)...)
			found := regexp.MustCompile(`VIOLATED ` + string(bug.breaks) + `: .*(\n    .*)*`).FindString(out)
			if err == nil || found == "" {
				t.Fatalf("not caught:\n%s", out)
			}
			t.Logf("%s\n%s", found, out[strings.LastIndex(out, "FAIL"):])
		})
	}
}
