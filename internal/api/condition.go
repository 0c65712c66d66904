package api

import (
	"net/http"

	"github.com/lanternwatch/shardlog/internal/operator"
)

func (s *server) condition(*http.Request) (any, error) {
	c := operator.Condition{Ready: s.health() == nil, MemoryBytes: s.MemoryBytes}
	if s.Cordon != nil && s.Stalled != nil {
		c.Cordon, c.Stalled = s.Cordon(), s.Stalled()
	}
	if s.Machine != nil {
		c.Machine = s.Machine()
	}
	if s.Spare != nil {
		c.Spare = new(s.Spare())
	}
	return c, nil
}
