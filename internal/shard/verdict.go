package shard

import (
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Outcome says whether a record counted. All but Applied leave it void.
type Outcome uint8

// The outcomes. Their numbers are stored, so add only at the end.
const (
	Applied Outcome = iota
	// Stale: the record rests on a state that has passed. Read again.
	Stale
	// Busy: something unfinished is in the way. Finish it, or wait.
	Busy
	// NoDataset: there is nothing to delete from.
	NoDataset
	// WrongShard: a key does not belong here, or not yet. Ask the home shard.
	WrongShard
	// StaleFields: send the block again with all of its fields listed.
	StaleFields
	// KeyConflict: see Verdict.Conflicts. The other batches may go again.
	KeyConflict
	// EraClosed: the blob was named too long ago. The shard no longer knows
	// whether an earlier copy of this record counted.
	EraClosed
	// InputGone: another compaction took an input, or all were deleted.
	InputGone
	// DeleteForgotten: the outputs would need a delete that has been dropped.
	DeleteForgotten
	// WrongDigest: the checkpoint is not the state that the log had.
	WrongDigest
	// OverQuota: the record would keep more than the limit that it carries.
	OverQuota
	// Suspended: the shard waits to be reconciled after an accepted loss. Try again later.
	Suspended
	// Late: the request has outlived its life, or a later call has overtaken it. Its sender may send it again.
	Late
	// OldList: the blobs were put by a list of blob nodes from before a forced removal. Put them again by a later one.
	OldList
	// EpochRequired: the request may be a harmful replay from before a rollback: see rollback_epoch.go.
	EpochRequired
	// OldVersion: the record was prepared for an earlier cluster version than the shard has heard of. Prepare it again.
	OldVersion
	outcomes
)

var outcomeNames = [outcomes]string{
	"applied", "stale", "busy", "no_dataset", "wrong_shard", "stale_fields", "key_conflict",
	"era_closed", "input_gone", "delete_forgotten", "wrong_digest", "over_quota", "suspended", "late", "old_list", "epoch_required",
	"old_version",
}

func (o Outcome) String() string { return outcomeNames[o] }

// Abandoned reports whether the record's blobs can never become live, so that
// their uploader may delete them. To go again, upload under a new name.
func (o Outcome) Abandoned() bool { return o != Applied && o != EraClosed }

// Clash says why a key stopped a record.
type Clash uint8

// The ways in which a key can stop a record.
const (
	// Duplicate: the same content was saved before, at Shard and Position.
	Duplicate Clash = iota
	// Reused: other content was saved under this key.
	Reused
	// Expired: the key's own age says that it may have been forgotten.
	Expired
	// Outlived: the batch is past its life, so the key of an earlier try may have been forgotten.
	Outlived
	// Keyless: the batch may be one that a checkpoint or a backup has brought back without its key.
	Keyless
	// Outdated follows only a recovery by cluster version 1: see doubts.
	Outdated
	// Misplaced: the batch is not the next of its source.
	Misplaced
	// Claimed: another block has claimed one of the batch's events.
	Claimed
	// Forgotten: the batch or its events may be saved, and only a lookup in the blocks can tell.
	Forgotten
)

// Conflict is the verdict on one batch's key.
type Conflict struct {
	Batch    uint32 // index in Data.Batches
	Clash    Clash
	Shard    logtypes.Shard
	Position logtypes.Position
}

// Verdict is what the log's replicas made of a record.
type Verdict struct {
	Outcome Outcome
	// First is set if this record repeats an earlier one, to that one's
	// position. The repeat changed nothing, and the rest is the first verdict.
	First logtypes.Position

	Conflicts   []Conflict        // with KeyConflict, and of a Claim that counts
	FieldsSince logtypes.Position // of Data
	Span        uint32            // of a Delete in the home shard
	Meaning     Meaning           // of a repeated Delete in the home shard: the first one's
	Raced       bool              // of a Compaction: a delete hit its inputs meanwhile
	Emptied     bool              // of Data or an Adopt: it began a generation
	Digest      Digest            // of a Mark
	Keys        KeyDigest         // of a Mark, for the log's replicas to compare
}

// At returns where the record took effect, given where this copy was ordered.
func (v *Verdict) At(ordered logtypes.Position) logtypes.Position {
	if v.First != 0 {
		return v.First
	}
	return ordered
}

func (v *Verdict) changedState() bool { return v.Outcome == Applied && v.First == 0 }

func void(o Outcome) Verdict { return Verdict{Outcome: o} }

func clash(conflicts ...Conflict) Verdict { return Verdict{Outcome: KeyConflict, Conflicts: conflicts} }

// DecodeVerdict reads the verdict that the log returned.
func DecodeVerdict(b []byte) (Verdict, error) {
	var v Verdict
	c := codec.Decoder(b)
	v.code(&c)
	if err := c.Done(); err != nil {
		return Verdict{}, fmt.Errorf("verdict: %w", err)
	}
	return v, nil
}

func (v *Verdict) code(c *codec.Codec) {
	codec.Number(c, &v.Outcome)
	c.Require(v.Outcome < outcomes)
	codec.Number(c, &v.First)
	codec.List(c, &v.Conflicts, func(c *codec.Codec, k *Conflict) {
		codec.Number(c, &k.Batch)
		codec.Number(c, &k.Clash)
		codec.Number(c, &k.Shard)
		codec.Number(c, &k.Position)
	})
	codec.Number(c, &v.FieldsSince)
	codec.Number(c, &v.Span)
	c.Flag(&v.Raced)
	hasDigest := v.Digest != Digest{}
	c.Flag(&hasDigest)
	if hasDigest {
		c.Raw(v.Digest[:])
		codec.Number(c, &v.Keys)
	}
	if v.Meaning.Dialect != 0 || v.Emptied || c.More() { // spares nearly every verdict an allocation
		c.Sections(v.Meaning.section(), codec.FlagSection(tagReplacement, &v.Emptied))
	}
}
