package api

import (
	"net/http"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

func (s *server) putZones(r *http.Request) (any, error) {
	var body struct {
		Zones cluster.Zones `json:"zones"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	return done{}, s.admin.SetZones(r.Context(), body.Zones)
}
