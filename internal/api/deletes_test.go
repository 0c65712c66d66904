package api

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// racedDelete is a dataset whose queries fail from the end of a delete's rehearsal.
type racedDelete struct {
	Writes
	now, later error
}

func (r *racedDelete) DryRun(context.Context, query.DryRun) (query.Matches, error) {
	return query.Matches{}, r.now
}

func (r *racedDelete) Delete(ctx context.Context, _ ingest.Tenant, d ingest.Deletion) (writer.Positions, error) {
	err := d.Rehearse(ctx, shard.Meaning{})
	r.now = r.later
	return writer.Positions{0: 7}, err
}

func (r *racedDelete) CheckDelete(context.Context, ingest.Tenant, ingest.Deletion) (shard.Meaning, error) {
	return shard.Meaning{}, nil
}

// RG6.
func TestADeleteTellsOfAnEventThatItsRehearsalMissed(t *testing.T) {
	for want, later := range map[string]error{
		"map[positions:map[0:7]]": nil,
		"has no result: a date":   apierr.New(apierr.BadQuery, "a date"),
		"has no result: a sum":    apierr.New(apierr.NumericOverflow, "a sum"),
		"could not be checked":    apierr.New(apierr.Unavailable, "no query node"),
	} {
		dataset, s := &racedDelete{later: later}, &server{}
		s.Writes, s.DryRuns = dataset, dataset
		reply, err := s.delete(t.Context(), httptest.NewRequest("POST", "/", nil), control.Grant{}, deleteBody{Where: "day::date = '2027-01-04'"})
		if err != nil || !strings.Contains(fmt.Sprint(reply), want) {
			t.Errorf("after %v: got %v (%v), want %q", later, reply, err, want)
		}
	}
}
