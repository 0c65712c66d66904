package shard

import "github.com/lanternwatch/shardlog/internal/base/logtypes"

// Purpose tells the log which records to go on taking as its disks fill.
func (*Machine) Purpose(record []byte) logtypes.Purpose {
	if len(record) < 2 {
		return logtypes.Adds
	}
	switch kind(record[1]) {
	case kindMark, kindCheckpoint, kindPin, kindPostpone, kindEvict, kindRelease, kindCollected, kindSuspend, kindSalvage, kindReconcile, kindSpare, kindResume:
		return logtypes.Reclaims
	case kindRequireList: // a blob node must be replaceable on full disks too
		return logtypes.Reclaims
	case kindDelete, kindHasten, kindExpire, kindReexpire, kindDrop, kindEnlist, kindPurge, kindPurgeTenant:
		return logtypes.Removes
	case kindConfigure, kindNoteCall, kindAdopt, kindOpen, kindSettle, kindNarrow: // the steps of a change of retention
		return logtypes.Removes
	}
	return logtypes.Adds
}
