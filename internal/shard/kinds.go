package shard

import (
	"reflect"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// A kind is the second byte of a record or a question. Records have those below 128.
type kind uint8

// kinds lists every message. Records' numbers are stored, so one is never reused.
var kinds = [256]kindInfo{
	1:  record[Data](logtypes.Adds),
	2:  record[Compaction](logtypes.Adds),
	3:  record[Restamp](logtypes.Adds),
	4:  record[Delete](logtypes.Removes),
	5:  record[Expire](logtypes.Removes),
	6:  record[Configure](logtypes.Removes), // with the next four and NoteCall, the steps of a change of retention
	7:  record[Adopt](logtypes.Removes),
	8:  record[Open](logtypes.Removes),
	9:  record[Converge](logtypes.Removes),
	10: record[Narrow](logtypes.Removes),
	11: record[Drop](logtypes.Removes),
	12: record[Enlist](logtypes.Removes),
	13: record[Purge](logtypes.Removes),
	14: record[Mark](logtypes.Trims),
	15: record[Checkpoint](logtypes.Trims),
	16: record[Pin](logtypes.Reclaims),
	17: record[Evict](logtypes.Trims),
	18: record[Release](logtypes.Trims),
	19: record[Collected](logtypes.Reclaims),
	20: record[Reexpire](logtypes.Removes),
	21: record[Hasten](logtypes.Removes),
	22: record[rules.PutRule](logtypes.Adds),
	23: record[rules.Evaluation](logtypes.Adds),
	24: record[rules.Delivered](logtypes.Adds),
	25: record[rules.PutDashboard](logtypes.Adds),
	26: record[rules.PurgeTenant](logtypes.Removes),
	27: record[Announce](logtypes.Adds),
	28: record[Searched](logtypes.Adds),
	29: record[rules.EraseLabels](logtypes.Adds),
	30: record[Suspend](logtypes.Reclaims),
	31: record[Reconcile](logtypes.Reclaims),
	32: record[Resume](logtypes.Reclaims),
	33: record[Postpone](logtypes.Reclaims),
	34: record[SaveSlice](logtypes.Adds),
	35: record[Salvage](logtypes.Reclaims),
	36: record[NoteCall](logtypes.Removes),
	37: record[RequireList](logtypes.Reclaims), // a blob node must be replaceable on full disks too
	38: record[Spare](logtypes.Reclaims),
	39: record[rules.Watch](logtypes.Adds),
	40: record[Cleared](logtypes.Adds),
	41: record[AbortKey](logtypes.Adds),
	42: record[BeginEpoch](logtypes.Reclaims),
	43: record[EndReplays](logtypes.Reclaims),
	44: record[HoldOrphans](logtypes.Reclaims),
	45: record[DiscardGivenUp](logtypes.Reclaims),
	46: record[NoteRemoval](logtypes.Removes),
	48: record[Heartbeat](logtypes.Adds),
	58: record[Advance](logtypes.Adds),
	59: record[TakeSources](logtypes.Removes), // a step of a drop
	60: record[ForgetSource](logtypes.Removes),
	61: record[ExpireSources](logtypes.Removes),
	62: record[ReconcileSources](logtypes.Reclaims),
	63: record[LiftHold](logtypes.Reclaims),
	87: record[Claim](logtypes.Adds),
	88: record[Abandon](logtypes.Adds),
	89: record[FenceClaims](logtypes.Adds),
	90: record[NoteSurvivors](logtypes.Adds),
	95: record[Stall](logtypes.Adds),

	101: record[NoteFinalized](logtypes.Reclaims),
	102: record[StripTombstones](logtypes.Reclaims),
	103: record[EndTombstones](logtypes.Reclaims),
	104: record[NoteSamples](logtypes.Adds),
	105: record[NoteRepeated](logtypes.Adds),
	106: record[ForgetRepeated](logtypes.Removes),
	107: record[NarrowRemoval](logtypes.Removes),

	112: record[SaveSummary](logtypes.Adds),
	113: record[CorrectSummaries](logtypes.Adds),
	114: record[DropSummaries](logtypes.Removes),
	115: record[AddSummarySet](logtypes.Adds),
	116: record[WishTable](logtypes.Adds),

	52: record[rules.ForgetEnds](logtypes.Removes),
	53: record[ForgetFields](logtypes.Reclaims),
	70: record[rules.PutSilence](logtypes.Adds),
	71: record[rules.ResolvesTaken](logtypes.Removes),
	72: record[rules.SkipOutage](logtypes.Adds),
	73: record[rules.RollCall](logtypes.Adds),

	128: question[AskMetadata](),
	129: question[AskHandover](),
	130: question[AskListed](),
	131: question[AskStart](),
	132: question[AskCatalog](),
	133: question[AskOrphans](),
	134: question[AskBacklog](),
	135: question[AskFields](),
	136: question[AskDelete](),
	137: question[AskUnerased](),
	138: question[AskDeleteLoad](),
	139: question[rules.AskRules](),
	140: question[rules.AskRule](),
	141: question[rules.AskDashboards](),
	142: question[AskSearch](),
	143: question[AskSnapshot](),
	144: question[AskAudit](),
	145: question[AskDeleteTimes](),
	146: question[AskRoutes](),
	147: question[AskStrayReceipts](),
	148: question[AskSurvivor](),
	149: question[AskCall](),
	150: question[AskRecentKeys](),
	152: question[AskRequiredList](),
	160: question[AskStanding](),
	171: question[AskGuard](),
	172: question[AskConditions](),
	173: question[AskLater](),
	174: question[AskTailed](),
	175: question[AskService](),
	182: question[AskSource](),
	183: question[AskSources](),
	207: question[AskSamples](),
	220: question[AskForgotten](),
	227: question[AskClaims](),
	228: question[AskClaimRoom](),
	229: question[AskRemovals](),
	230: question[AskOlderKeys](),
	231: question[AskDrops](),
	232: question[AskBlocks](),
	233: question[AskV1Rollback](),
	234: question[AskFirstTry](),
	235: question[AskFiledKeys](),
	236: question[AskRecentRemovals](),
	237: question[AskRepeated](),
	240: question[AskSpread](),
	178: question[rules.AskEnds](),
	210: question[rules.AskSilences](),
	192: question[AskHoldings](),
	193: question[AskReceipt](),
	194: question[AskLacking](),
	195: question[AskProgress](),
	196: question[AskFieldBytes](),
	197: question[AskCapacity](),
	198: question[AskExpiry](),
	244: question[AskCrowding](),
}

type kindInfo struct {
	// blank makes an empty message. It is nil for a kind that this build lacks.
	blank   func() any
	purpose logtypes.Purpose
}

func record[T any](purpose logtypes.Purpose) kindInfo {
	return kindInfo{func() any { return new(T) }, purpose}
}

func question[T any]() kindInfo { return kindInfo{blank: func() any { return new(T) }} }

var kindByType = func() map[reflect.Type]kind {
	byType := map[reflect.Type]kind{}
	for k, info := range kinds {
		if info.blank != nil {
			byType[reflect.TypeOf(info.blank())] = kind(k)
		}
	}
	return byType
}()

func kindOf(message any) kind {
	k, ok := kindByType[reflect.TypeOf(unwrapped(message))]
	if !ok {
		panic("shard: " + reflect.TypeOf(message).String() + " is not in the table of kinds")
	}
	return k
}

func kindFor[T any]() kind { return kindOf((*T)(nil)) }

// Purpose tells the log which records to go on taking as its disks fill.
func (m *Machine) Purpose(record []byte) logtypes.Purpose {
	if len(record) < 2 {
		return logtypes.Adds
	}
	if removesDefinition(record) {
		return logtypes.Removes
	}
	if m.lengthensDefinitions(record) {
		return logtypes.Adds
	}
	return kinds[record[1]].purpose
}

// lengthensDefinitions reports whether a record is a change of settings that does so.
func (m *Machine) lengthensDefinitions(record []byte) bool {
	if kind(record[1]) != kindFor[Configure]() {
		return false
	}
	decoded, _ := Decode(record) // it has passed Check
	r, ok := decoded.(*Configure)
	return ok && len(r.Settings.Definitions.Derived) > len(m.catalog.lookup(r.Dataset).Settings.Definitions.Derived)
}

// removesDefinition reports whether a record deletes a rule, a dashboard or a silence. The same kinds define those.
func removesDefinition(record []byte) bool {
	if k := kind(record[1]); k != kindFor[rules.PutRule]() && k != kindFor[rules.PutDashboard]() && k != kindFor[rules.PutSilence]() {
		return false
	}
	decoded, _ := Decode(record) // it has passed Check
	switch r := unwrapped(decoded).(type) {
	case *rules.PutRule:
		return r.Definition == ""
	case *rules.PutDashboard:
		return r.Document == ""
	case *rules.PutSilence:
		return r.Silence.Until == 0
	}
	return false
}
