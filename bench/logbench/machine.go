package main

import (
	"fmt"
	"os"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

// stateVariable tells the nodes the number of logs, and the megabytes of state that the last few have.
const stateVariable = "SHARDLOG_LOGBENCH_STATE"

const largeLogs = 4

// largeMachine is a hash chain whose snapshot is padded with varints, which cost about what a shard's receipts do.
type largeMachine struct {
	logtest.Chain
	bytes int
}

func newMachine(shard logtypes.Shard) log.Machine {
	var shards, megabytes int
	_, _ = fmt.Sscan(os.Getenv(stateVariable), &shards, &megabytes)
	if megabytes == 0 || shard == logtypes.Control || int(shard) < shards-largeLogs {
		return logtest.NewChain(shard)
	}
	return &largeMachine{bytes: megabytes << 20}
}

func (m *largeMachine) SnapshotBytes() int { return m.bytes }

func (m *largeMachine) Snapshot(dst []byte) []byte {
	dst = m.Chain.Snapshot(dst)
	for end := len(dst) + m.bytes; len(dst) < end; {
		dst = wire.AppendUvarint(dst, uint64(len(dst))<<20)
	}
	return dst
}

func (m *largeMachine) Freeze() func([]byte) []byte {
	frozen := *m
	return frozen.Snapshot
}

func (m *largeMachine) Restore(snapshot []byte) error { return m.Chain.Restore(snapshot[:8]) }
