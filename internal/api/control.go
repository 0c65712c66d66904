package api

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
)

// lendControl leaves out a state that the caller has already. While the control log is down, every node keeps asking.
func (s *server) lendControl(r *http.Request) (any, error) {
	after, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("after"), "0"), 10, 64)
	if err != nil {
		return nil, apierr.New(apierr.BadRequest, "after must be a position")
	}
	if pos := s.View.Position(); pos > 0 && pos <= logtypes.Position(after) {
		return control.Copy{Position: pos, State: []byte{}}, nil
	}
	return s.View.Copy()
}
