package shard

import "github.com/lanternwatch/shardlog/internal/base/logtypes"

// Effect returns an entry's record, or nil if it changed nothing, and the dataset that it emptied, if any. It is for readers that have no catalog.
func Effect(e logtypes.Entry) (r Record, emptied DatasetID, _ error) {
	verdict, err := DecodeVerdict(e.Verdict)
	if err != nil || !verdict.changedState() {
		return nil, emptied, err
	}
	r, err = Decode(e.Record)
	if r, ok := r.(emptier); ok && verdict.Emptied {
		emptied = r.dataset()
	}
	return r, emptied, err
}
