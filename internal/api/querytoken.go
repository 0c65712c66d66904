package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/query"
)

// firstCheckTimeout is how long a query's token may wait for the control log before the query's own timeout is known.
const firstCheckTimeout = 100 * time.Millisecond

func (s *server) authorizeAndQuery(r *http.Request) (any, error) {
	var req queryCall
	read := func() (timeout time.Duration, err error) {
		req, err = readQuery(r)
		return cmp.Or(req.Timeout, query.DefaultTimeout), err
	}
	return s.asTenantInTime(r, access.Query, read, func(ctx context.Context, grant control.Grant) (any, error) { return s.query(ctx, grant, req) })
}

func (s *server) authorizeAndDelete(r *http.Request) (any, error) {
	var body deleteBody
	read := func() (time.Duration, error) { return body.read(r) }
	return s.asTenantInTime(r, access.Manage, read, func(ctx context.Context, grant control.Grant) (any, error) { return s.delete(ctx, r, grant, body) })
}

// asTenantInTime does the work of asTenant for a call whose timeout also bounds the check of its token.
// read takes that from the body, so the check that decides comes after that. The first turns strangers away early.
func (s *server) asTenantInTime(r *http.Request, scope access.Scope, read func() (time.Duration, error), call func(context.Context, control.Grant) (any, error)) (any, error) {
	refuse := func(err error) (any, error) {
		if scope != access.Query {
			return nil, shedUnread(err)
		}
		if unverified(r.Context(), err) {
			s.Reads.CountUnverified()
		}
		return nil, err
	}
	began := time.Now()
	brief, cancel := context.WithTimeout(r.Context(), firstCheckTimeout)
	_, err := s.authorize(r.WithContext(brief), scope)
	undecided, spent := brief.Err() != nil && unverified(r.Context(), err), time.Since(began)
	cancel()
	if err != nil && !undecided {
		return refuse(err)
	}
	token, _ := Bearer(r) // authorize has found it
	if body := httpserver.BodyOf(r); body != nil {
		body.CheckAtEnd(nil)
		defer s.bodies.charge(r, s.View.LastKnownOwner(token)).close()
	}
	if err := refuseUnasked(r); err != nil {
		return nil, err
	}
	timeout, err := read()
	if err != nil {
		return nil, err
	}
	ctx, cancel := query.WithTimeout(r.Context(), timeout, spent)
	defer cancel()
	var grant control.Grant
	if undecided {
		grant, err = s.authorize(r.WithContext(ctx), scope)
	} else {
		grant, err = permit(ctx, s.View, token, scope)
		err = cmp.Or(err, checkDataset(r, grant.Datasets))
	}
	if err != nil {
		return refuse(err)
	}
	return call(ctx, grant)
}
