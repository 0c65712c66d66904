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

// read returns the timeout, which every step of the delete spends.
func (b *deleteBody) read(r *http.Request) (time.Duration, error) {
	switch err := readJSON(r, b); {
	case err != nil:
		return 0, shedUnread(err)
	case b.Where == "":
		return 0, apierr.New(apierr.BadRequest, `a delete needs a "where"; to delete every event, say "true"`)
	case b.Acknowledged != nil:
		return 0, apierr.New(apierr.BadRequest, `"acknowledged" is no longer taken. To repeat a lost delete, give the "positions" of its first reply. `+
			`Without those, make a new delete whose condition spares later events, such as AND time < '2027-01-04T08:11:00Z'`)
	}
	timeout, err := parseTimeout(b.Timeout)
	return cmp.Or(timeout, query.DefaultTimeout), err
}

func (s *server) delete(ctx context.Context, r *http.Request, grant control.Grant, body deleteBody) (any, error) {
	d := ingest.Deletion{Dataset: r.PathValue("dataset"), Where: body.Where, Force: body.Force, Positions: body.Positions}
	count := func(ctx context.Context, run query.DryRun, meaning shard.Meaning) (query.Matches, error) {
		run.Tenant, run.Dataset, run.Resolved, run.Dialect = reader(grant), d.Dataset, meaning.Resolved, meaning.Dialect
		return s.DryRuns.DryRun(ctx, run)
	}
	d.Count = func(ctx context.Context, where string, meaning shard.Meaning) (int64, error) {
		matches, err := count(ctx, query.DryRun{Where: where}, meaning)
		return matches.Matched, err
	}
	d.CountInDoubt = func(ctx context.Context, meaning shard.Meaning) (int64, []string, error) {
		matches, err := count(ctx, query.DryRun{Where: d.Where, InDoubt: true}, meaning)
		return matches.Matched, matches.Warnings, err
	}
	d.CountContested = func(ctx context.Context, meaning shard.Meaning) (int64, error) {
		matches, err := count(ctx, query.DryRun{Where: d.Where, Contested: true}, meaning)
		return matches.Matched, err
	}
	if body.DryRun {
		meaning, err := s.Writes.CheckDelete(ctx, ingestTenant(grant), d)
		if err != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
		return count(ctx, query.DryRun{Where: d.Where}, meaning)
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
	positions, err := s.Writes.Delete(ctx, auditedTenant(grant), d)
	reply := map[string]any{"positions": positions}
	var warning string
	switch {
	case err != nil:
	case d.Positions != nil:
		warning = s.countSpared(ctx, grant, d)
	case rehearsed != nil:
		warning = recheck(ctx, d, *rehearsed)
	}
	if err == nil && warning == "" && d.Positions == nil {
		warning = s.recheckDoubts(ctx, grant, d)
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

// rehearse refuses a delete whose dry run is refused.
func rehearse(ctx context.Context, d ingest.Deletion, meaning shard.Meaning) error {
	_, err := d.Count(ctx, d.Where, meaning)
	if err == nil {
		return nil
	}
	failure := apierr.From(err)
	return apierr.New(failure.Code, "a delete that divides or computes with fractions is first run as a query, which failed "+
		"(div(x, y), a cast to float8, a narrower range of time or a longer timeout may avoid that): %s", failure.Message).After(failure.RetryAfter)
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
