package shard

import "github.com/lanternwatch/shardlog/internal/base/logtypes"

// Effect returns an entry's record, or nil if its verdict says that it changed nothing. It is for readers that have no catalog.
func Effect(e logtypes.Entry) (Record, error) {
	verdict, err := DecodeVerdict(e.Verdict)
	if err != nil || !verdict.changedState() {
		return nil, err
	}
	return Decode(e.Record)
}
