package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// DryRunner counts the events that a delete would remove.
type DryRunner interface {
	DryRun(context.Context, query.DryRun) (query.Matches, error)
}

type deleteBody struct {
	Where     string           `json:"where"`
	Force     bool             `json:"force"`
	Positions writer.Positions `json:"positions"`
	// Acknowledged is read only to be refused by name.
	Acknowledged json.RawMessage `json:"acknowledged"`
	DryRun       bool            `json:"dry_run"`
	Timeout      string          `json:"timeout"`
}

// read returns the timeout, which only a dry run may have, or zero.
func (b *deleteBody) read(r *http.Request) (time.Duration, error) {
	switch err := readJSON(r, b); {
	case err != nil:
		return 0, shedUnread(err)
	case b.Where == "":
		return 0, apierr.New(apierr.BadRequest, `a delete needs a "where"; to delete every event, say "true"`)
	case b.Acknowledged != nil:
		return 0, apierr.New(apierr.BadRequest, `"acknowledged" is no longer taken. To repeat a lost delete, give the "positions" of its first reply. `+
			`Without those, make a new delete whose condition spares later events, such as AND time < '2027-01-04T08:11:00Z'`)
	case b.Timeout != "" && !b.DryRun:
		return 0, apierr.New(apierr.BadRequest, `only a dry run takes a "timeout"`)
	}
	return parseTimeout(b.Timeout)
}

func (s *server) delete(limited context.Context, r *http.Request, grant control.Grant, body deleteBody) (any, error) {
	d := ingest.Deletion{Dataset: r.PathValue("dataset"), Where: body.Where, Force: body.Force, Positions: body.Positions}
	d.Count = func(ctx context.Context, where string, meaning shard.Meaning) (int64, error) {
		matches, err := s.DryRuns.DryRun(ctx, query.DryRun{Tenant: reader(grant), Dataset: d.Dataset, Where: where, Resolved: meaning.Resolved, Dialect: meaning.Dialect, Timeout: rehearsalTimeout})
		return matches.Matched, err
	}
	d.CountInDoubt = func(ctx context.Context, meaning shard.Meaning) (int64, []string, error) {
		matches, err := s.DryRuns.DryRun(ctx, query.DryRun{Tenant: reader(grant), Dataset: d.Dataset, Where: d.Where, Resolved: meaning.Resolved, Dialect: meaning.Dialect, Timeout: rehearsalTimeout, InDoubt: true})
		return matches.Matched, matches.Warnings, err
	}
	d.CountContested = func(ctx context.Context, meaning shard.Meaning) (int64, error) {
		matches, err := s.DryRuns.DryRun(ctx, query.DryRun{Tenant: reader(grant), Dataset: d.Dataset, Where: d.Where, Resolved: meaning.Resolved, Dialect: meaning.Dialect, Timeout: rehearsalTimeout, Contested: true})
		return matches.Matched, err
	}
	if body.DryRun {
		return s.dryRun(r.Context(), limited, grant, d)
	}
	var err error
	d.Key, err = idempotencyKey(r)
	if err != nil {
		return nil, err
	}
	var rehearsed *shard.Meaning
	d.Rehearse = func(ctx context.Context, meaning shard.Meaning) error {
		rehearsed = &meaning
		return rehearse(ctx, d, meaning)
	}
	d.WasRehearsed = func(meaning shard.Meaning) { rehearsed = &meaning }
	rechecking, cancel := context.WithTimeout(r.Context(), recheckDeadline)
	defer cancel()
	positions, err := s.Writes.Delete(r.Context(), auditedTenant(grant), d)
	reply := map[string]any{"positions": positions}
	var warning string
	switch {
	case err != nil:
	case d.Positions != nil:
		warning = s.countSpared(rechecking, grant, d)
	case rehearsed != nil:
		warning = recheck(rechecking, d, *rehearsed)
	}
	if err == nil && warning == "" && d.Positions == nil {
		warning = s.recheckDoubts(rechecking, grant, d)
	}
	if warning != "" {
		reply["warnings"] = []string{warning}
	}
	return reply, err
}

// countSpared follows a repeat by positions. A lost batch that was replayed before it counts as later, and only the caller can tell
// such events from new ones. It returns a warning, or "".
func (s *server) countSpared(ctx context.Context, grant control.Grant, d ingest.Deletion) string {
	meaning, err := s.Writes.CheckDelete(ctx, ingestTenant(grant), ingest.Deletion{Dataset: d.Dataset, Where: d.Where, Force: true})
	var spared int64
	if err == nil {
		spared, err = d.Count(ctx, d.Where, meaning)
	}
	switch {
	case err != nil:
		return "the delete is repeated, but the later events that match could not be counted: " + apierr.From(err).Message
	case spared > 0:
		return fmt.Sprintf("%d events that match were saved after these positions, and stay. If any are replays of events that the delete took, make a new delete for them", spared)
	}
	return ""
}

// recheckDeadline counts from a delete's start, so that its reply comes no later than its failure could.
const recheckDeadline = 25 * time.Second

// recheck repeats the rehearsal of a delete that has been made. An event that came between the two, and
// would have refused it, has not been deleted for that value, and so refuses this one. It returns a warning, or "".
func recheck(ctx context.Context, d ingest.Deletion, meaning shard.Meaning) string {
	_, err := d.Count(ctx, d.Where, meaning)
	switch {
	case err == nil || apierr.Is(err, apierr.NotFound):
		return ""
	case apierr.Is(err, apierr.BadQuery) || apierr.Is(err, apierr.NumericOverflow):
		return "the delete is made, but it has left an event that was saved meanwhile, for which the condition has no result: " + apierr.From(err).Message
	}
	return notRechecked + apierr.From(err).Message
}

// rehearsalTimeout leaves a delete time to be written afterwards.
const rehearsalTimeout = 20 * time.Second

// rehearse refuses a delete whose dry run is refused.
func rehearse(ctx context.Context, d ingest.Deletion, meaning shard.Meaning) error {
	_, err := d.Count(ctx, d.Where, meaning)
	if err == nil {
		return nil
	}
	failure := apierr.From(err)
	return apierr.New(failure.Code, "a delete that divides or computes with fractions is first run as a query, which failed "+
		"(div(x, y), a cast to float8 or a narrower range of time may avoid that): %s", failure.Message).After(failure.RetryAfter)
}

// dryRun checks within limited, and gives the query node what is left of that.
func (s *server) dryRun(ctx, limited context.Context, t control.Grant, d ingest.Deletion) (any, error) {
	meaning, err := s.Writes.CheckDelete(limited, ingestTenant(t), d)
	if err != nil {
		return nil, cmp.Or(context.Cause(limited), err)
	}
	var timeout time.Duration
	if deadline, _ := limited.Deadline(); limited != ctx {
		timeout = max(time.Until(deadline), 1)
	}
	return s.DryRuns.DryRun(ctx, query.DryRun{Tenant: reader(t), Dataset: d.Dataset, Where: d.Where, Resolved: meaning.Resolved, Dialect: meaning.Dialect, Timeout: timeout})
}

func (s *server) listDeletes(r *http.Request, t control.Grant) (any, error) {
	name := r.PathValue("dataset")
	if err := writer.CheckName(name); err != nil {
		return nil, err
	}
	unerased, err := s.Reads.Unerased(r.Context(), reader(t), name)
	type entry struct {
		Where   string    `json:"where"`
		Created time.Time `json:"created"`
	}
	entries := make([]entry, len(unerased))
	for i, d := range unerased {
		entries[i] = entry{d.Where, d.Time.Std()}
	}
	return map[string]any{"deletes": entries}, err
}
