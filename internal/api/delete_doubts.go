package api

import (
	"context"
	"fmt"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

const notRechecked = "the delete is made, but the events that were saved meanwhile could not be checked. If a dry run is accepted, none was missed: "

// recheckDoubts repeats the search for events in doubt, once a delete without force has been made.
// The delete has spared any that came since the first search. It returns a warning, or "".
func (s *server) recheckDoubts(ctx context.Context, grant control.Grant, d ingest.Deletion) string {
	if d.Force {
		return ""
	}
	if doubts, err := planner.Doubts(ctx, sql.CurrentDialect, d.Where, nil, sql.UnknownTypes); err == nil && !doubts.Any() {
		return ""
	}
	var warning string
	search := d.CountInDoubt
	d.Count = nil // That is for another check.
	d.CountInDoubt = func(ctx context.Context, meaning shard.Meaning) (int64, []string, error) {
		if !sql.Options(meaning.Resolved).Has(sql.BeyondDoubt) {
			return 0, nil, nil
		}
		count, reasons, err := search(ctx, meaning)
		if count > 0 {
			warning = fmt.Sprintf(`the delete is made, but it has left %d events that were saved meanwhile, and that PostgreSQL may keep: %s. `+
				`To take them too, send it again with "force": true`, count, strings.Join(reasons, "; "))
		}
		return 0, nil, err
	}
	if _, err := s.Writes.CheckDelete(ctx, ingestTenant(grant), d); err != nil && !apierr.Is(err, apierr.NotFound) {
		reason, _, _ := strings.Cut(apierr.From(err).Message, ". Nothing was deleted")
		return notRechecked + reason
	}
	return warning
}
