package shard

import "github.com/lanternwatch/shardlog/internal/base/codec"

// The tags of all sections: see format_doc.go. They are stored, so a number is never reused.
// Package rules has 17, 100, 101 and 120 to 123.
const (
	tagDatasets           codec.Tag = 1
	tagEraseWithin        codec.Tag = 2
	tagKeepFields         codec.Tag = 3
	tagForgetFields       codec.Tag = 4
	tagFields             codec.Tag = 5
	tagMeaning            codec.Tag = 6
	tagRetired            codec.Tag = 7
	tagMemories           codec.Tag = 8
	tagHastened           codec.Tag = 9
	tagTextDropped        codec.Tag = 10
	tagTenants            codec.Tag = 11
	tagVectors            codec.Tag = 12
	tagTickets            codec.Tag = 13
	tagAnnouncement       codec.Tag = 14
	tagCaller             codec.Tag = 15
	tagAudits             codec.Tag = 16
	tagReconciliation     codec.Tag = 18
	tagSlices             codec.Tag = 19
	tagCursor             codec.Tag = 20
	tagSalvage            codec.Tag = 21
	tagHomeLosses         codec.Tag = 22
	tagCall               codec.Tag = 23
	tagDates              codec.Tag = 24
	tagDrop               codec.Tag = 25
	tagReached            codec.Tag = 26
	tagKeyless            codec.Tag = 27
	tagListVersion        codec.Tag = 28
	tagV1Hold             codec.Tag = 29
	tagSeen               codec.Tag = 30
	tagLastDrop           codec.Tag = 31
	tagWholeHash          codec.Tag = 32
	tagIdentical          codec.Tag = 33
	tagDropKey            codec.Tag = 34
	tagDoubts             codec.Tag = 35
	tagCarriedDrop        codec.Tag = 36
	tagByKey              codec.Tag = 37
	tagUnlessAfter        codec.Tag = 39
	tagRetentionHeld      codec.Tag = 44
	tagUnlessUnreconciled codec.Tag = 45
	tagV1Rollbacks        codec.Tag = 46
	tagDoubtedBatches     codec.Tag = 47
	tagCleared            codec.Tag = 48
	tagSettingsVersion    codec.Tag = 50
	tagHasIDs             codec.Tag = 51
	tagTombstones         codec.Tag = 52
	tagHorizon            codec.Tag = 53
	tagProtection         codec.Tag = 54
	tagRepeated           codec.Tag = 55
	tagJoins              codec.Tag = 56
	tagDeletedAfter       codec.Tag = 57
	tagUnlistedKeys       codec.Tag = 59
	tagSets               codec.Tag = 60
	tagConfirms           codec.Tag = 61
	tagByDataset          codec.Tag = 70
	tagRenewsSpan         codec.Tag = 71
	tagBarsBatches        codec.Tag = 72
	tagReceiptFiles       codec.Tag = 73
	tagEpoch              codec.Tag = 80
	tagExtent             codec.Tag = 81
	tagHolds              codec.Tag = 82
	tagRemovedInAbsence   codec.Tag = 83
	tagService            codec.Tag = 90
	tagWitnessed          codec.Tag = 91
	tagKeepsEqual         codec.Tag = 92
	tagSources            codec.Tag = 110
	tagDefinitions        codec.Tag = 124
	tagReplacement        codec.Tag = 125
	tagEmptiedBy          codec.Tag = 126

	tagWithoutCollected codec.Tag = 136

	tagKeepRetired   codec.Tag = 102
	tagDoubtedFields codec.Tag = 103

	tagFenced      codec.Tag = 140
	tagIncarnation codec.Tag = 141
	tagSourceEnds  codec.Tag = 142
	tagFenceLease  codec.Tag = 143

	tagFinalized codec.Tag = 150

	tagLineage     codec.Tag = 160
	tagGaps        codec.Tag = 161
	tagLostDeletes codec.Tag = 162
	tagHoldTimes   codec.Tag = 163
	tagExcept      codec.Tag = 164

	tagOnlyOutlines codec.Tag = 170

	tagAfterDrop   codec.Tag = 180
	tagPurged      codec.Tag = 181
	tagRecentCalls codec.Tag = 182
	tagTable       codec.Tag = 183
	tagReinstates  codec.Tag = 184
	tagVintage     codec.Tag = 185
	tagPatchworks  codec.Tag = 186
	tagOrigin      codec.Tag = 191
	tagSharp       codec.Tag = 192

	tagPastTables codec.Tag = 195

	tagStalled codec.Tag = 205

	tagSummaries   codec.Tag = 211
	tagSummarySets codec.Tag = 212
	tagWishes      codec.Tag = 213

	tagClaims        codec.Tag = 237
	tagThinnedClaims codec.Tag = 238

	tagMarks           codec.Tag = 240
	tagForgottenKeys   codec.Tag = 241
	tagForgottenClaims codec.Tag = 242
	tagClaimRoom       codec.Tag = 243
	tagEventTimes      codec.Tag = 244
	tagVersion         codec.Tag = 245
	tagAliases         codec.Tag = 246
)
