package shard

import (
	"bytes"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Arrivals follows one dataset through a stretch of a shard's log, for a reader that has no catalog.
// Without the state it cannot be given effects, so it refuses a kind of record that it does not know.
// The tests check each record's effects against what it concludes.
type Arrivals struct {
	Dataset DatasetID
	IsHome  bool

	// Deletes are those since the first block. Whatever empties the dataset here counts as one.
	Deletes []Predicate
	// Expired says that retention has been applied since the first block. Its records don't tell how far. So
	// the reader must ask, and then follow the log up to the answer, since a drop resets the expiry.
	Expired bool

	hasBlocks bool
	// version is the highest of the settings that have come since the first block.
	version uint64
}

// Follow takes the next entry, and returns the block that it adds from ingest, if any.
// isGap says that the entry stands for records which the log lacks, so that the reader must start afresh.
func (a *Arrivals) Follow(e logtypes.Entry) (added *Block, isGap bool, _ error) {
	if kind(e.Record[1]) == kindFor[Salvage]() {
		return nil, true, nil
	}
	if !bytes.Contains(e.Record, []byte(a.Dataset.Name)) {
		return nil, false, nil
	}
	verdict, err := DecodeVerdict(e.Verdict)
	if err != nil || !verdict.changedState() {
		return nil, false, err
	}
	record, err := Decode(e.Record)
	if err != nil {
		return nil, false, err
	}
	if r, ok := record.(*Reconcile); ok && r.Dataset == a.Dataset && r.Metadata.Settings.Generation != 0 {
		return nil, true, nil // its verdict does not say whether it has finished a replacement
	}
	if r, ok := record.(emptier); ok && verdict.Emptied {
		a.hideAll(r.dataset(), e)
	}
	added, err = a.follow(record, e)
	return added, false, err
}

func (a *Arrivals) follow(record Record, e logtypes.Entry) (added *Block, _ error) {
	switch r := record.(type) {
	case *Data:
		if r.Dataset == a.Dataset {
			added, a.hasBlocks = &Block{Upload: r.Block, Stamp: e.Position, Added: e.Time, Vintage: r.vintage(), History: e.Position.History()}, true
		}
	case *Delete:
		a.hide(r.Dataset, r.Predicate(e.Position, e.Time))
	case *Expire:
		a.Expired = a.Expired || a.concerns(r.Dataset)
	case *Reexpire:
		a.Expired = a.Expired || a.concerns(r.Dataset)
	case *Adopt:
		a.adopt(r, e)
	case *Open:
		a.adopt(&r.Adopt, e)
	case *TakeSources:
		a.adopt(&r.Adopt, e)
	case *Reconcile:
		a.adopt(&Adopt{Dataset: r.Dataset, Settings: r.Metadata.Settings}, e)
		if r.Clear {
			a.hideAll(r.Dataset, e)
		}
	case *Purge:
		a.hideAll(r.Dataset, e)
	case *Compaction, *Restamp, *Searched, *SaveSlice, *SaveSummary, *CorrectSummaries, *DropSummaries, *AddSummarySet, *WishTable,
		*StripTombstones, *EndTombstones, *NoteSamples, *NarrowRemoval, *NoteRepeated, *ForgetRepeated, *Announce, *Hasten, *ForgetFields, *Postpone,
		*Configure, *Converge, *Narrow, *Drop, *Enlist, *Advance, *ForgetSource, *ExpireSources, *Claim, *Abandon, *FenceClaims, *NoteSurvivors,
		*Mark, *Checkpoint, *Pin, *Evict, *Release, *Collected, *RequireList, *Heartbeat, *Stall, *NoteCall, *NoteFinalized, *AbortKey, *RuleRecord,
		*Suspend, *Salvage, *ReconcileSources, *Resume, *Spare, *Cleared, *BeginEpoch, *EndReplays, *HoldOrphans, *DiscardGivenUp, *LiftHold, *NoteRemoval:
	// These hide no row.
	default:
		return nil, fmt.Errorf("a tail does not know which rows a %T hides", record)
	}
	return added, nil
}

// adopt is how a shard that has left the read set hears of a drop, whose delete passes it by.
func (a *Arrivals) adopt(r *Adopt, e logtypes.Entry) {
	if a.IsHome || !a.concerns(r.Dataset) {
		return
	}
	if a.version != 0 && r.Settings.LastDrop > a.version {
		a.hideAll(r.Dataset, e)
	}
	a.version = max(a.version, r.Settings.Version)
}

func (a *Arrivals) concerns(id DatasetID) bool { return a.hasBlocks && id == a.Dataset }

func (a *Arrivals) hide(id DatasetID, p Predicate) {
	if a.concerns(id) {
		a.Deletes = append(a.Deletes, p)
	}
}

func (a *Arrivals) hideAll(id DatasetID, e logtypes.Entry) {
	a.hide(id, Predicate{Position: e.Position, Time: e.Time, Where: "true", Covers: Always})
}

// AskExpiry asks for a dataset's latest retention delete. It needs cluster version 3.
type AskExpiry struct {
	Dataset DatasetID

	Expiry Expiry
}

func (q *AskExpiry) ask(c *codec.Codec) { q.Dataset.code(c) }
func (q *AskExpiry) answer(m *Machine)  { q.Expiry = m.catalog.lookup(q.Dataset).Expiry }

func (q *AskExpiry) reply(c *codec.Codec) {
	codec.Number(c, &q.Expiry.Position)
	codec.Signed(c, &q.Expiry.Before)
}
