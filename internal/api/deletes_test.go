package api

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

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

// deadlines notes the deadline of each step of a delete that needs every check.
type deadlines struct {
	Writes
	seen []time.Time
}

func (n *deadlines) note(ctx context.Context) {
	deadline, _ := ctx.Deadline()
	n.seen = append(n.seen, deadline)
}

func (n *deadlines) DryRun(ctx context.Context, d query.DryRun) (query.Matches, error) {
	if d.Timeout != 0 {
		return query.Matches{}, fmt.Errorf("a step has a timeout of its own, of %v", d.Timeout)
	}
	n.note(ctx)
	return query.Matches{}, nil
}

func (n *deadlines) CheckDelete(ctx context.Context, _ ingest.Tenant, d ingest.Deletion) (shard.Meaning, error) {
	n.note(ctx)
	_, err := d.Count(ctx, d.Where, shard.Meaning{})
	_, _, inDoubt := d.CountInDoubt(ctx, shard.Meaning{})
	_, contested := d.CountContested(ctx, shard.Meaning{})
	return shard.Meaning{}, errors.Join(err, inDoubt, contested)
}

func (n *deadlines) Delete(ctx context.Context, tenant ingest.Tenant, d ingest.Deletion) (writer.Positions, error) {
	meaning, err := n.CheckDelete(ctx, tenant, d)
	return nil, errors.Join(err, d.Rehearse(ctx, meaning))
}

// DES2.
func TestEveryStepOfADeleteHasItsCallersDeadline(t *testing.T) {
	for dryRun, steps := range map[bool]int{true: 5, false: 6} {
		r := httptest.NewRequest("POST", "/", strings.NewReader(fmt.Sprintf(`{"where": "n = 1", "dry_run": %v, "timeout": "2m"}`, dryRun)))
		var body deleteBody
		timeout, err := body.read(r)
		if timeout != 2*time.Minute {
			t.Fatalf("the timeout is %v: %v", timeout, err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		want, _ := ctx.Deadline()
		node, s := &deadlines{}, &server{}
		s.Writes, s.DryRuns = node, node
		if _, err := s.delete(ctx, r, control.Grant{}, body); err != nil || !slices.Equal(node.seen, slices.Repeat([]time.Time{want}, steps)) {
			t.Errorf("with dry_run %v the steps' deadlines are %v, want %d of %v: %v", dryRun, node.seen, steps, want, err)
		}
		cancel()
	}
}
