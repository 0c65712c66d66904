package shard

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

// AskTailed asks whether a shard has a pin for tails. It needs cluster version 3.
type AskTailed struct{ Tailed bool }

func (*AskTailed) ask(*codec.Codec)       {}
func (q *AskTailed) reply(c *codec.Codec) { c.Flag(&q.Tailed) }

func (q *AskTailed) answer(m *Machine) {
	q.Tailed = slices.ContainsFunc(m.catalog.Pins, func(h Hold) bool { return strings.HasPrefix(h.Reader, TailPinPrefix) })
}
