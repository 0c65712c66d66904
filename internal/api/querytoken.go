package api

import (
	"context"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/query"
)

// firstCheckTimeout is how long a query's token may wait for the control log before the query's own timeout is known.
const firstCheckTimeout = 100 * time.Millisecond

// authorizeAndQuery does the work of asTenant for a query, whose timeout also bounds the check of its token.
// The timeout is in the body, so the check that decides comes after that. The first turns strangers away early.
func (s *server) authorizeAndQuery(r *http.Request) (any, error) {
	refuse := func(err error) (any, error) {
		if unverified(r.Context(), err) {
			s.Reads.CountUnverified()
		}
		return nil, err
	}
	began := time.Now()
	brief, cancel := context.WithTimeout(r.Context(), firstCheckTimeout)
	_, err := s.authorize(r.WithContext(brief), access.Query)
	undecided, spent := brief.Err() != nil && unverified(r.Context(), err), time.Since(began)
	cancel()
	if err != nil && !undecided {
		return refuse(err)
	}
	token, _ := bearer(r) // authorize has found it
	if body, ok := r.Body.(*pacedBody); ok {
		body.reauthorize = nil
		body.account = &bodyAccount{of: s.bodies, tenant: s.View.LastKnownOwner(token), ceiling: ceilingOf(r)}
		defer body.account.close()
	}
	req, err := readQuery(r)
	if err != nil {
		return nil, err
	}
	ctx, cancel := query.WithTimeout(r.Context(), req.Timeout, spent)
	defer cancel()
	var grant control.Grant
	if undecided {
		grant, err = s.authorize(r.WithContext(ctx), access.Query)
	} else {
		grant, err = permit(ctx, s.View, token, access.Query)
	}
	if err != nil {
		return refuse(err)
	}
	return s.query(ctx, grant, req)
}
