package shard

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// lives is one shard with a dataset, a source, a rule, a dashboard and a silence, which end and begin again.
type lives struct {
	ruleHistory
	dataset DatasetID
	source  Key
}

func newLives(t *testing.T) lives {
	l := lives{ruleHistory{storedHistory: newStoredHistory(t), id: rules.ID{Tenant: 7, Name: "errors"}}, DatasetID{7, "requests"}, keyIn(1)}
	l.layout = Layout{Shards: 1}
	return l
}

func (l lives) do(record any)   { l.t.Helper(); l.add(0, Applied, record) }
func (l lives) state() *Dataset { return l.machines[0].catalog.lookup(l.dataset) }

func (l lives) date() idempotency.Date {
	return idempotency.Date{Earliest: l.now + 1, Latest: l.now + 2, Life: 2 * time.Minute}
}

func (l lives) call(kind string) Call { return NewCall(l.date(), 7, kind, "x", fmt.Sprint(l.last), "") }

func (l lives) data(b Batch) *Data {
	return &Data{Dataset: l.dataset, Batches: []Batch{b}, Block: l.upload(byte(l.last), 0, time.Second), KeyWindow: window, Fields: []Field{{"user", String}}}
}

func (l lives) offset(from uint64) Batch {
	return Batch{Key: l.source, Date: l.date(), Source: &Offsets{From: from, To: from + 1, Opened: l.date().Earliest}}
}

// firstOffset is as writer.AllowStart leaves it.
func (l lives) firstOffset() Batch {
	b, q := l.offset(0), AskSource{Dataset: l.dataset, Key: l.source}
	q.answer(l.machines[0])
	b.Source.Starts, b.Source.LastDrop, b.Source.After = true, q.Metadata.Settings.LastDrop, q.Ended
	return b
}

func (l lives) replacement() *Data {
	r := l.data(Batch{})
	r.Replaces = &Replacement{Call: l.call("events"), Fenced: true}
	return r
}

func (l lives) configure(change func(*Settings)) *Configure {
	r := &Configure{Dataset: l.dataset, Settings: l.state().Settings, Width: 1, Call: l.call("dataset")}
	r.Settings.Version++
	change(&r.Settings)
	return r
}

func (l lives) forget() *ForgetSource {
	return &ForgetSource{Dataset: l.dataset, Key: l.source, Change: l.state().Route.Change, Call: ForgetSourceCall(l.date(), l.dataset, l.source, ""), Ends: true}
}

// beginDataset returns the Adopt of its change of width.
func (l lives) beginDataset() Adopt {
	l.do(&Mark{})
	wide := l.configure(func(s *Settings) { s.Retention = time.Duration(l.last) * time.Hour })
	wide.Width = 2
	l.do(wide)
	adopt := Adopt{l.dataset, l.state().Settings, l.state().Route}
	l.do(&Converge{l.dataset, wide.Settings.Version})
	l.do(l.data(l.firstOffset()))
	return adopt
}

func (l lives) define(text string, addresses ...rules.Address) {
	l.put(Applied, text, addresses...)
	l.do(&rules.PutDashboard{Tenant: 7, Name: "d", Seen: l.last, Document: text})
	l.do(l.silence(text))
}

func (l lives) silence(text string) *rules.PutSilence {
	r := &rules.PutSilence{Tenant: 7, Silence: rules.Silence{Name: "s"}, Seen: l.last, Now: l.now}
	if text != "" {
		r.Silence.Match, r.Silence.Until = map[string]string{"host": text}, l.now.Add(time.Hour)
	}
	return r
}

func (l lives) beginDefinitions() {
	l.define("v1", hook)
	l.do(l.evaluation(fmt.Sprintf(`{"n":"%d"}`, l.last), ""))
}

var remakes = map[string]func(lives){
	"dataset": func(l lives) {
		begin := l.configure(func(s *Settings) { s.LastDrop, s.Dropping = s.Version, true })
		l.do(begin)
		l.do(&Converge{l.dataset, begin.Settings.Version})
		all := DeleteOfDrop(l.dataset, begin.Settings.Version)
		l.now = l.now.Add(time.Second)
		all.Call = DropCall(l.date(), l.dataset)
		l.do(all)
		l.do(&Drop{l.dataset, begin.Settings.Version})
		l.beginDataset()
	},
	"source": func(l lives) {
		l.do(l.forget())
		l.do(l.data(l.firstOffset()))
	},
	"definitions": func(l lives) {
		l.define("")
		l.do(&rules.Delivered{Rule: l.id, Address: hook, Seq: l.read().Rule.Seq})
		l.beginDefinitions()
	},
}

// shown is all that a caller could tell of them.
func (l lives) shown() string {
	d, dashboards, silences := l.state(), &rules.AskDashboards{Tenant: 7}, &rules.AskSilences{Tenant: 7}
	l.machines[0].rules.Answer(dashboards)
	l.machines[0].rules.Answer(silences)
	rule := l.read()
	rule.Rule.Touched = 0
	text, err := json.Marshal([]any{d.Settings, d.Route, d.Exists, d.Blocks, d.Deletes, d.ExpiredIn(d.Blocks[0]), d.Slices, d.Summaries, d.SummarySets, d.Wishes(), d.Fields, d.sourceTable().byKey, rule.Rule, rule.Changes, dashboards, silences})
	if err != nil {
		l.t.Fatal(err)
	}
	return string(text)
}

// heldRecords returns the records that could be on their way, by what they were sent to.
func (l lives) heldRecords(adopt Adopt) map[string][]any {
	d, id, blocks, seq := l.state(), l.dataset, []BlockID{l.state().Blocks[0].ID}, l.read().Rule.Seq
	toSource := []any{l.data(l.offset(1)), &Advance{id, l.offset(1)}, l.forget()}
	return map[string][]any{"source": toSource, "dataset": append([]any{
		l.replacement(),
		&Compaction{Dataset: id, Stamp: l.last, Inputs: blocks, Outputs: []Upload{l.upload(200, 0, 0)}},
		&Restamp{id, l.last, blocks}, &StripTombstones{Dataset: id, Inputs: []BlobID{d.Blocks[0].Blob}, Lost: true},
		&NoteRepeated{Dataset: id, Seen: l.last}, &ForgetRepeated{id, l.last}, &NarrowRemoval{Dataset: id, Delete: l.last},
		&EndTombstones{id, l.now}, &NoteSamples{Dataset: id, KeyWindow: window, Version: d.Settings.Version},
		&Delete{Dataset: id, Where: "user = 'a'", Key: Key{1}, KeyWindow: window, Call: l.call("delete")},
		DeleteOfDrop(id, d.Settings.Version),
		&Expire{Dataset: id}, &Reexpire{Dataset: id, Kept: Always}, &ExpireSources{Dataset: id},
		l.configure(func(s *Settings) { s.Retention = time.Minute }),
		&adopt, &Open{Adopt: adopt, Last: true}, &TakeSources{Adopt: adopt, Sources: []*Source{d.sourceTable().find(l.source)}},
		&Converge{id, d.Settings.Version}, &Drop{id, d.Settings.Version}, &Enlist{id}, &Hasten{Dataset: id},
		&Narrow{Dataset: id, Change: d.Route.Change, Span: 1, Fields: []Field{{"old", Number}}, Version: d.Settings.Version},
		&Announce{Dataset: id, Where: "true"},
		&Searched{Dataset: id, Through: l.last, Blocks: []SearchedBlock{{ID: blocks[0]}}},
		&SaveSlice{Dataset: id, Slice: Slice{Blob: l.upload(201, 0, 0).Blob, Position: l.last, Times: Interval{0, 1}, Blocks: blocks, Width: 1, Results: []SavedResult{{}}}},
		&AddSummarySet{Dataset: id, Seen: l.last, Set: SummarySet{Spec: "late"}}, &WishTable{Dataset: id, Wish: Wish{Spec: "late"}},
		&SaveSummary{Dataset: id, Summary: Summary{Set: l.last, Blob: l.upload(202, 0, 0).Blob, Through: l.last, Times: Always, Blocks: blocks}},
		&CorrectSummaries{Dataset: id, Through: l.last, Summaries: []CorrectedSummary{{Blob: l.upload(202, 0, 0).Blob}}},
		&DropSummaries{Dataset: id, Sets: []logtypes.Position{l.last}},
		&AbortKey{Dataset: id, Key: Key{2}, Date: l.date(), KeyWindow: window},
		&Claim{Dataset: id, Batches: []BatchClaim{{Events: []EventID{{1}}}}, KeyWindow: window}, &Abandon{d.Blocks[0].Blob},
		&ForgetFields{Dataset: id, Names: []string{"user"}}, &ForgetFields{id, []string{"user"}, d.fieldsSince},
		&NoteCall{Call: l.call("dataset")},
	}, toSource...), "definitions": {
		&rules.PutRule{Rule: l.id, Seen: l.last, Definition: "late", Addresses: []rules.Address{hook}}, &rules.PutRule{Rule: l.id, Seen: l.last},
		&rules.PutDashboard{Tenant: 7, Name: "d", Seen: l.last}, l.silence("late"), l.silence(""),
		l.evaluation(`{"n":"late"}`, ""),
		&rules.Delivered{Rule: l.id, Address: hook, Seq: seq},
		&rules.EraseLabels{Rule: l.id, Changes: []rules.ErasedChange{{Seq: seq, Labels: "{}"}}, Within: MinEraseWithin},
		&rules.Watch{Rule: l.id, Address: hook, Until: l.now, Release: true}, &rules.ForgetEnds{Rule: l.id, Now: l.now},
	}}
}

// These are sent to a shard or to a tenant's id, and neither begins again. A rollback's are judged by its round or its epoch.
var sentToNoIncarnation = []any{
	&Mark{}, &Checkpoint{}, &Pin{}, &Evict{}, &Release{}, &Collected{}, &Postpone{}, &RequireList{}, &Heartbeat{}, &Stall{},
	&FenceClaims{}, &NoteSurvivors{},
	&Purge{}, &rules.PurgeTenant{},
	&rules.ResolvesTaken{}, &rules.SkipOutage{}, &rules.RollCall{}, // no later rule has their keys or names, and a stray roll call is answered
	&Suspend{}, &Reconcile{}, &ReconcileSources{}, &Resume{}, &Salvage{}, &Spare{}, &Cleared{},
	&BeginEpoch{}, &EndReplays{}, &HoldOrphans{}, &DiscardGivenUp{}, &LiftHold{}, &NoteRemoval{}, &NoteFinalized{},
}

func TestNoRecordTouchesALaterIncarnation(t *testing.T) {
	begin := func(t *testing.T) (lives, map[string][]any) {
		l := newLives(t)
		adopt := l.beginDataset()
		l.beginDefinitions()
		held := l.heldRecords(adopt)
		l.do(&Mark{}) // so that later calls and blobs get other names
		return l, held
	}
	covered := map[kind]bool{}
	for _, r := range sentToNoIncarnation {
		covered[kindOf(r)] = true
	}
	_, all := begin(t)
	for target, records := range all {
		for i, r := range records {
			covered[kindOf(r)] = true
			t.Run(target+" "+reflect.TypeOf(r).Elem().Name(), func(t *testing.T) {
				l, held := begin(t)
				late := Encode(wrapped(held[target][i]).(Record))
				remakes[target](l)
				m := l.machines[0]
				if err := m.Restore(m.Snapshot(nil)); err != nil {
					t.Fatal(err)
				}
				before := l.shown()
				if _, err := m.Apply(l.last+1, l.now, late); err != nil {
					t.Fatal(err)
				}
				if after := l.shown(); after != before {
					t.Errorf("it changed\n%s into\n%s", before, after)
				}
			})
		}
	}
	for k, info := range kinds {
		if info.blank == nil || covered[kind(k)] {
			continue
		}
		if _, isRecord := wrapped(info.blank()).(Record); isRecord {
			t.Errorf("add %T to heldRecords, or to sentToNoIncarnation", info.blank())
		}
	}
}

func TestNoSourcesEndIsForgotten(t *testing.T) {
	var ends SourceEnds
	key := func(n logtypes.Time) Key { return KeyOf(fmt.Sprint(n)) }
	for n := range logtypes.Time(2 * maxSourceEnds) {
		ends.merge(SourceEnds{Recent: []SourceEnd{{key(n), n + 1}, {key(n / 2), 1}}})
	}
	for n := range logtypes.Time(2 * maxSourceEnds) {
		if got := ends.of(key(n)); got != max(n+1, maxSourceEnds) || len(ends.Recent) > maxSourceEnds {
			t.Fatalf("the source that ended at %d has %d, among %d", n+1, got, len(ends.Recent))
		}
	}
}

func TestStoredHistoryOfFencesAndIncarnations(t *testing.T) {
	h := newStoredHistory(t)
	l := lives{ruleHistory{storedHistory: h}, DatasetID{7, "requests"}, keyIn(1)}
	id := l.dataset
	home, second := h.layout.Partition(id, 0), h.layout.Partition(id, 1)
	starting := func(key Key) Batch {
		b := l.offset(0)
		b.Key, b.Source.Starts = key, true
		return b
	}
	forget := func(key Key) *ForgetSource {
		return &ForgetSource{Dataset: id, Key: key, Call: ForgetSourceCall(l.date(), id, key, ""), Ends: true}
	}
	h.add(home, Applied, l.data(starting(l.source)))
	heldStart, heldNext := starting(keyIn(3)), l.offset(1)
	h.add(home, Applied, l.data(heldStart))
	h.add(home, Applied, forget(keyIn(3)))
	h.add(home, Applied, forget(l.source))
	h.add(home, Applied, l.data(starting(l.source)))

	wide := Adopt{id, Settings{Version: 1, Requested: 2}, Route{Change: 1, From: 1, To: 2}}
	h.add(home, Applied, &Configure{Dataset: id, Settings: wide.Settings, Width: 2})
	page := AskSources{Dataset: id}
	page.answer(h.machines[home])
	h.add(second, Applied, &TakeSources{wide, home, page.Sources, page.Ends})
	h.add(second, Applied, &Open{Adopt: wide, Giver: home, Last: true})
	h.add(home, Applied, &Converge{id, 1})
	h.add(second, KeyConflict, l.data(heldStart))
	h.add(second, KeyConflict, &Advance{id, heldNext})
	h.add(second, Applied, &Advance{id, l.offset(1)})
	h.pinState("incarnations", second)

	h.add(home, Busy, l.replacement())
	h.add(home, Applied, &Configure{Dataset: id, Settings: Settings{Version: 2, Requested: 2, BarsBatches: true}, Width: 2})
	h.add(home, Busy, l.replacement())
	h.add(home, Applied, &Converge{id, 2})
	h.add(home, Busy, l.data(Batch{}))
	h.add(home, Applied, l.replacement())
	h.add(home, Applied, l.data(Batch{}))
	fixture.Lines(t, "incarnations.history", h.lines)
}

func TestStoredHistoryOfAnOrigin(t *testing.T) {
	l := newLives(t)
	l.do(l.data(Batch{}))
	l.do(l.configure(func(s *Settings) { s.BarsBatches = true }))
	l.do(&Converge{l.dataset, 1})
	r := l.replacement()
	r.Replaces.Origin = "a file"
	l.do(r)
	if d := l.state(); d.origin.under(d.Settings) != "a file" {
		t.Fatalf("the origin is %v", d.origin)
	}
	l.pinState("origin", 0)
	fixture.Lines(t, "origin.history", l.lines)
}

func TestStoredHistoryOfASourceWithAGapAndDroppedMoves(t *testing.T) {
	h := newStoredHistory(t)
	l := lives{ruleHistory{storedHistory: h}, DatasetID{7, "requests"}, keyIn(1)}
	home, second := h.layout.Partition(l.dataset, 0), h.layout.Partition(l.dataset, 1)
	wide := Adopt{l.dataset, Settings{Version: 1, Requested: 2}, Route{Change: 1, From: 1, To: 2}}
	moved := &Source{Key: l.source, First: 5, Below: &Patchwork{End: 5, Patches: []Patch{{0, 3, home, 1}}}, Sharp: 3,
		Segments: []Segment{{Shard: home, Position: 2, Next: 9}}}
	h.add(second, Applied, &TakeSources{Adopt: wide, Giver: home, Sources: []*Source{moved}})
	h.add(second, Applied, &Open{Adopt: wide, Giver: home, Last: true})
	h.add(second, KeyConflict, l.data(l.offset(4)))
	h.add(second, Applied, l.data(l.offset(3)))
	h.add(second, Applied, l.data(l.offset(9)))
	h.pinState("source-gaps", second)
	fixture.Lines(t, "source-gaps.history", h.lines)
}
