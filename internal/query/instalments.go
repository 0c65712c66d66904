package query

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// An instalment is the answer to a statement over the events from some time on. Each is a query of its own, by the usual path,
// so it is as exact as any. Each has several times the rows of the last, so that together they add little to the whole.
//
// Their nodes hold the snapshots, as for a composite statement. Safety needs only the comparison of their positions.
// journal/instalments.md has the other designs.

const (
	// The first instalment has about firstRows, and each later one instalmentGrowth times the last.
	firstRows, hurryFirstRows, instalmentGrowth = 2 << 20, 64, 8
	// One may have bucketSlack times its rows, so as to begin with a whole bucket. None has more than one in wholeShare of all.
	bucketSlack, wholeShare = 4, 4
)

var (
	errNoInstalments = errors.New("the statement is answered at once")
	errSnapshotLost  = apierr.New(apierr.Unavailable, "a query node failed between the instalments, so the rest would be of another snapshot: ask again")
)

// instalments is the state of one answer that comes in instalments.
type instalments struct {
	leaf.Instalment
	hold    leaf.Hold
	holders map[logtypes.Shard]*place.Node
	// positions are those of the instalments that have been sent, or nil.
	positions map[logtypes.Shard]logtypes.Position
}

// queryInInstalments is query for a request that wants them.
func (n *Node) queryInInstalments(ctx context.Context, tenant Tenant, req Request, readTimeout time.Duration) (*Answer, error) {
	if !isWarmOnly(ctx) && admit.PriorityOf(ctx) != admit.Alert {
		s := new(instalments)
		answer, err := s.answer(ctx, n, tenant, req, readTimeout)
		if errors.Is(err, shard.ErrBeingReplaced) && s.positions != nil {
			return nil, errSnapshotLost // The caller would begin again.
		}
		if err == nil || s.positions != nil || ctx.Err() != nil {
			return answer, err
		}
	}
	// Nothing has been sent. This finds any fault of the statement again, and may be partial.
	return n.query(ctx, tenant, req, readTimeout)
}

func (s *instalments) answer(ctx context.Context, n *Node, tenant Tenant, req Request, readTimeout time.Duration) (_ *Answer, err error) {
	req.instalments, req.AllowPartial = s, false
	req.Now, err = n.nowFor(ctx, req)
	if err != nil {
		return nil, err
	}
	dataset, starts, err := s.size(ctx, n, tenant, req, readTimeout)
	if err != nil || len(starts) == 0 {
		return nil, errNoInstalments
	}
	s.hold, s.holders = n.openHold(ctx, dataset), map[logtypes.Shard]*place.Node{}
	defer func() { n.releaseHolds(tenant.ID, s.hold, slices.Collect(maps.Values(s.holders))) }()
	for _, since := range starts {
		s.Instalment = leaf.Instalment{Stage: leaf.Newest, Since: since}
		answer, err := s.next(ctx, n, tenant, req, readTimeout)
		if err != nil && s.positions != nil && !errors.Is(err, errSnapshotLost) && ctx.Err() == nil {
			break // The whole may do without whatever failed here.
		}
		if err != nil {
			return nil, err
		}
		answer.Warnings = append(slices.Clip(answer.Warnings), answer.ExpiryWarnings()...)
		s.positions = answer.Positions
		err = req.Instalments(time.Unix(0, since).UTC(), answer)
		answer.Release()
		if err != nil {
			return nil, err
		}
		n.metrics.instalments.Inc()
		ctx = admit.WithPriority(ctx, admit.Begun)
	}
	s.Instalment = leaf.Instalment{Stage: leaf.Whole}
	return s.next(ctx, n, tenant, req, readTimeout)
}

// next answers the present stage from the snapshots of the earlier ones.
func (s *instalments) next(ctx context.Context, n *Node, tenant Tenant, req Request, readTimeout time.Duration) (*Answer, error) {
	answer, err := n.query(ctx, tenant, req, readTimeout)
	if err == nil && s.positions != nil && !maps.Equal(s.positions, answer.Positions) {
		answer.Release()
		return nil, errSnapshotLost
	}
	return answer, err
}

// size asks the dataset's nodes what they would have to scan, and returns the instalments' first times.
func (s *instalments) size(ctx context.Context, n *Node, tenant Tenant, req Request, readTimeout time.Duration) (dataset string, starts []int64, err error) {
	s.Stage = leaf.Sizing
	req.explained = func(ctx context.Context, whole leaf.Request, plan *sql.Plan) error {
		if !plan.Grouped || plan.Dataset == "" {
			return errNoInstalments // A list of events with a LIMIT reads the newest first as it is.
		}
		return n.attempt(ctx, whole, plan, func(e *execution) error {
			reply, err := e.readAll(ctx, false)
			if err == nil && len(reply.Failed) == 0 {
				dataset, starts = plan.Dataset, instalmentStarts(plan, reply.Slabs, n.firstInstalmentRows)
			}
			return err
		})
	}
	_, err = n.query(ctx, tenant, req, readTimeout)
	return dataset, starts, err
}

// apply makes a request that of the present stage, and returns its plan.
func (s *instalments) apply(req *leaf.Request, plan *sql.Plan) *sql.Plan {
	req.Instalment, req.Hold = s.Instalment, s.hold
	if s.Stage != leaf.Sizing {
		req.Usual = 0 // A hedge against a node that is merely slow would read another snapshot.
	}
	return s.Narrow(plan)
}

// holdersSoFar returns a copy, since a try that lost to a hedge may still be reading the last.
func (s *instalments) holdersSoFar() map[logtypes.Shard]*place.Node {
	if s == nil {
		return nil
	}
	return maps.Clone(s.holders)
}

func (s *instalments) noteHolders(read []leaf.Reading) {
	for i := 0; s != nil && i < len(read); i++ {
		if read[i].Holder != nil {
			s.holders[read[i].Shard] = read[i].Holder
		}
	}
}

// instalmentStarts returns the first time of each, the latest first. It returns none if the scan is short.
func instalmentStarts(plan *sql.Plan, slabs []scan.Slab, first int64) (starts []int64) {
	scan.SortSlabs(slabs)
	rowsSince := func(since int64) (rows int64) {
		for i := 0; i < len(slabs) && slabs[i].From >= since; i++ {
			rows += slabs[i].Rows
		}
		return rows
	}
	buckets, seconds := sql.Grid{Width: value.Second}, sql.Grid{Width: value.Second}
	for _, key := range plan.Keys {
		if grid, bucketed := key.Grid(); bucketed && grid.Width > buckets.Width {
			buckets = grid
		}
	}
	all := rowsSince(plan.Range.Min)
	wanted, passed := first, int64(0)
	for i := 0; i < len(slabs) && all >= first*instalmentGrowth; i++ {
		passed += slabs[i].Rows
		if passed < wanted {
			continue
		}
		edge := buckets.Floor(slabs[i].From)
		for _, since := range []int64{edge, edge + buckets.Width, seconds.Floor(slabs[i].From)} {
			rows := rowsSince(since)
			fits := rows*bucketSlack >= wanted && rows <= bucketSlack*max(wanted, passed) && rows*wholeShare <= all
			if fits && since > plan.Range.Min && (len(starts) == 0 || since < starts[len(starts)-1]) {
				starts, wanted = append(starts, since), instalmentGrowth*max(rows, wanted)
				break
			}
		}
	}
	return starts
}
