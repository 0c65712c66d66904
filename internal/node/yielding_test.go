package node

import (
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/query"
)

func TestStatusExcusesOnlyWhatStolenTimeHasCaused(t *testing.T) {
	for name, c := range map[string]struct {
		wasRobbed, slow, warming bool
		other                    error
		want                     bool
	}{
		"robbed":                      {wasRobbed: true, slow: true, want: true},
		"warming after that":          {wasRobbed: true, warming: true, want: true},
		"well again":                  {wasRobbed: true},
		"stalling":                    {slow: true},
		"warming after its start":     {warming: true},
		"robbed, and with a bad disk": {wasRobbed: true, slow: true, other: errors.New("hung")},
	} {
		n := &node{warming: func() bool { return c.warming }}
		n.lameDuck.Cordon = n.cordon
		n.wasRobbed.Store(c.wasRobbed)
		n.slow.Store(c.slow)
		n.checks = append(n.checks, func() error { return map[bool]error{true: query.ErrWarming}[c.warming] })
		n.problems = append(n.problems, func() error { return map[bool]error{true: errSlow}[c.slow] }, func() error { return c.other })
		if got := n.yielding(); got != c.want {
			t.Errorf("%s: yielding is %v", name, got)
		}
	}
}
