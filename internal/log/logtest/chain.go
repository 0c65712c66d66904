package logtest

import (
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log"
)

// Chain is a machine whose state is a hash of every record, position and stamp
// so far. That is also its verdict and its answer, so a replica that has lost,
// doubled or reordered anything shows it at once.
type Chain uint64

// NewChain returns the machine of an empty log.
func NewChain(logtypes.Shard) log.Machine { return new(Chain) }

// Then returns the state after one more record.
func (c Chain) Then(pos logtypes.Position, at logtypes.Time, record []byte) Chain {
	return Chain(xxh3.HashSeed(record, uint64(c)^uint64(pos)<<40^uint64(at)))
}

// ParseChain reads a verdict or an answer.
func ParseChain(b []byte) Chain { return Chain(wire.NewReader(b).Uint64()) }

// Check refuses an empty record.
func (c *Chain) Check(record []byte) error {
	if len(record) == 0 {
		return errors.New("empty record")
	}
	return nil
}

// Apply implements log.Machine.
func (c *Chain) Apply(pos logtypes.Position, at logtypes.Time, record []byte) ([]byte, error) {
	*c = c.Then(pos, at, record)
	return c.Snapshot(nil), nil
}

// Inspect implements log.Machine.
func (c *Chain) Inspect([]byte) ([]byte, error) { return c.Snapshot(nil), nil }

// Snapshot implements log.Machine.
func (c *Chain) Snapshot(dst []byte) []byte { return wire.AppendUint64(dst, uint64(*c)) }

// Restore implements log.Machine.
func (c *Chain) Restore(snapshot []byte) error {
	r := wire.NewReader(snapshot)
	*c = Chain(r.Uint64())
	return r.Done()
}
