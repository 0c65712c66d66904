package shard

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// Record is one of the pointer types that kinds.go lists. Each is safe to order any
// number of times, however late.
type Record interface {
	code(*codec.Codec)
	// apply changes the catalog if, and only if, the outcome is Applied.
	apply(*Catalog) Verdict
}

// Batch identifies the events of one request.
type Batch struct {
	// Key picks the shard. A batch without an idempotency key has a random one.
	Key Key
	// Keyed is set if Key is to be remembered.
	Keyed bool
	// KeyTime is the age that a UUIDv7 key tells (at least 1), or zero.
	KeyTime logtypes.Time
	// Content and Tail are the hash of the decompressed body: see content.go.
	Content uint64
	Tail    Tail
	Date    idempotency.Date
	// Source is set if the batch is one of a source: see sources.go.
	Source *Offsets
	// Mark is zero unless the record has Marks.
	Mark BatchMark
}

// Data adds one fresh block, which holds all the events of its batches. No two
// of them may share a key, but for a source's, in order. It counts for all of them or for none.
//
// Outcomes: Applied, Stale, WrongShard, StaleFields, KeyConflict, EraClosed, OldList, EpochRequired, OldVersion.
type Data struct {
	Dataset   DatasetID
	Batches   []Batch
	Block     Upload
	KeyWindow time.Duration
	// Fields, sorted by name, are the block's fields other than time. With
	// FieldsSince from an earlier verdict, those which applied records with
	// that same FieldsSince have listed may be left out. With zero, none may.
	Fields      []Field
	FieldsSince logtypes.Position
	// ListVersion is at most that of the list of blob nodes by which the block was put: see bloblist.go.
	ListVersion logtypes.Position
	// Witnessed is the sender's witnessed time: see clock.Witness. It is zero in the records of earlier builds.
	Witnessed logtypes.Time
	Clearance Clearance
	// Replaces is set if the block takes the place of all the dataset's events: see replace.go.
	Replaces *Replacement
	// Vintage is the block's. Only cluster version 3 sets it.
	Vintage *Vintage
	// Marks is set if the block has any: see forgotten.go. It needs cluster version 4.
	Marks *MarkCheck
	// HasIDs is as in Block. It needs cluster version 4.
	HasIDs bool
	// Screened is set for samples, from cluster version 5: see protection.go.
	Screened *Screened
	// Finalized says that the writer knew cluster version 4 to be active. See finalized.go.
	Finalized bool
	// Version is the cluster version that the block was prepared for: see version.go.
	Version version.Cluster
}

// Compaction swaps blocks for others that hold the same visible rows.
//
// Outcomes: Applied, Stale, InputGone, DeleteForgotten, EraClosed, OldList.
type Compaction struct {
	Dataset DatasetID
	// Stamp is the position at which the inputs were live, and up to which
	// deletes were applied to the outputs.
	Stamp   logtypes.Position
	Inputs  []BlockID // ascending
	Outputs []Upload
	// ListVersion is as in Data.
	ListVersion logtypes.Position
	// Tombstones have the marks of the rows that recent deletes hide in the inputs: see tombstones.go. They need cluster version 4.
	Tombstones []Upload
	// Renews, unless zero, is the History of the last output: see rollback_repeated.go. It needs cluster version 5.
	Renews uint64
}

// Restamp says that no delete up to Stamp hides any row of these blocks, which
// lets a delete be forgotten without rewriting what it did not touch.
type Restamp struct {
	Dataset DatasetID
	Stamp   logtypes.Position
	Blocks  []BlockID // ascending
}

// Delete hides matching rows. It goes to the home shard first, with a Key and
// no Origin. That verdict fixes the Span, and its Position is the Origin for
// the copies that go to the rest of that span.
//
// Outcomes: Applied, NoDataset, Busy, KeyConflict, Stale, Late, EpochRequired.
type Delete struct {
	Dataset   DatasetID
	Where     string
	Covers    Interval
	Key       Key
	KeyTime   logtypes.Time
	KeyWindow time.Duration
	Origin    logtypes.Position
	Meaning   Meaning
	// ForgetFields is for a dataset that is being dropped.
	ForgetFields bool
	// Caller, if set, is for the home shard's audit trail.
	Caller string
	Call   Call
	// DropVersion is set in the delete of a drop, to the version of the settings that began it.
	DropVersion uint64
	// LastDrop is set in the copies of any other delete, to Settings.LastDrop of the dataset that it was
	// accepted for. A shard that knows of a later drop leaves the job to that, and says NoDataset.
	// The home shard ignores it. There it is the last drop that had ended when the delete was checked.
	LastDrop uint64
	// VoidFrom may be set in those copies too, from cluster version 3. A shard that has reached
	// that generation says NoDataset, since a replacement has taken all that the delete was for.
	VoidFrom uint64
	// WholeHash has the receipt keep the whole hash of Where. Only earlier builds left it out of a caller's delete.
	WholeHash bool
	// ByKey is set in the copies of a delete whose caller chose Key. The shard then remembers that too. If the home
	// loses the delete, its repeat gets a new Origin, and only the key keeps it from the events that have come since.
	ByKey bool
	// UnlessAfter, if set, makes a new delete Busy if the home shard has another of the dataset above that
	// position. So of several that come together to slow logs, only one has to be copied to every shard.
	UnlessAfter logtypes.Position
	// Epoch is the one that the request named, or zero.
	Epoch Epoch
	// Before is set in the repeat of a delete that was acknowledged before that epoch. It spares some blocks, so Covers counts for nothing.
	Before Epoch
	// Repeat is set if that repeat goes by position. It hides rows only in blocks whose History is below BeforeHistory,
	// which differs between shards, and it is Late in any other epoch than Before: see rollback_lineage.go.
	Repeat        bool
	BeforeHistory uint64
	// Unmatched has times at which no event matches that repeat: see Repeated.Unlisted. It needs cluster version 5.
	Unmatched TimeRanges
	// Acknowledged is only in stored records, which have Before without Repeat: see rollback_replay.go.
	Acknowledged logtypes.Time
	// UnlessResumed is only in stored records: see rollback_v1.go.
	UnlessResumed logtypes.Time
	// RenewsSpan has the home shard remember a span that the delete inherits for the delete's own life: see
	// rememberKeyless. Only earlier builds left it out of a delete without a key.
	RenewsSpan bool
	// Protects is set from cluster version 5: see protection.go.
	Protects bool
}

// Expire applies retention, as of the earlier of its stamp and Witnessed. The period comes
// from the log, so a worker with a wrong clock or old settings does no harm.
//
// Outcomes: Applied, Stale.
type Expire struct {
	Dataset DatasetID
	// Witnessed is as in Data.
	Witnessed logtypes.Time
	// KeepFields keeps fields known after their last block. Only earlier builds left it out.
	KeepFields bool
	// UnlessUnreconciled voids it between an accepted loss and the end of the round that follows,
	// when the shard's settings may be stale and are not held yet. Only earlier builds left it out.
	UnlessUnreconciled bool
}

// Reexpire repeats the last expiry, for events that have come since, while a
// lengthened retention has yet to catch up with it. It counts only if it takes no
// event that retention now keeps: each block that might hold one must be in Clear.
//
// Outcomes: Applied, Stale.
type Reexpire struct {
	Dataset DatasetID
	// Clear lists blocks that were read, and have no event within Kept.
	Kept  Interval
	Clear []BlockID // ascending
	// The rest are as in Expire.
	KeepFields, UnlessUnreconciled bool
	Witnessed                      logtypes.Time
}

// Configure changes settings and width in the home shard, creating the dataset
// if need be. Settings.Version must be one above the current one.
//
// With Settings.Dropping it begins a drop.
//
// Outcomes: Applied, Stale, Busy, Late, KeyConflict, EpochRequired.
type Configure struct {
	Dataset  DatasetID
	Settings Settings
	Width    Width
	// Caller, if set, is for the audit trail.
	Caller string
	Call   Call
	// Epoch is the one that a drop's request named, or zero.
	Epoch Epoch
}

// Adopt copies the home shard's settings and route to another shard. It is
// also the fence: from here on the shard refuses the keys that are leaving it.
//
// Outcomes: Applied, Stale.
type Adopt struct {
	Dataset  DatasetID
	Settings Settings
	Route    Route
}

// Open hands a fenced giver's receipts to the shard that takes those keys. It
// may come in parts. The shard accepts the keys after the Last, which must not
// be sent until the others are applied.
//
// Outcomes: Applied, Stale.
type Open struct {
	Adopt
	Giver    logtypes.Shard
	Receipts []Receipt
	// Horizon is how far back the giver had forgotten.
	Horizon logtypes.Time
	Last    bool
	// Cursor is where this part begins, as in AskHandover. The sender vouches that
	// every taker has the giver's receipts before it.
	Cursor uint64
	// Reached is a stamp that the giver had reached by then.
	Reached logtypes.Time
	// Keyless is zero unless the giver lacks some receipts: see memory.keyless.
	Keyless logtypes.Time
	// Forgotten is the giver's. It is zero before cluster version 4.
	Forgotten ForgottenKeys
}

// Converge tells the home shard that the whole read set holds a version of the
// settings, and that every key has reached its shard.
type Converge struct {
	Dataset DatasetID
	Version uint64
}

// Narrow takes shards out of the read set. They must have been seen empty
// after the given change had finished, when nothing could be added to them.
type Narrow struct {
	Dataset DatasetID
	Change  uint64
	Span    uint32
	// Fields, sorted by name, are those of the shards that leave. They stay known.
	Fields []Field
	// Version is that of the settings when those shards were read, and voids the record once they have changed.
	// A drop of a dataset that has one partition leaves Change as it is, and the next dataset must not get its
	// fields. It is zero in the records of earlier builds.
	Version uint64
}

// Drop makes a dataset not exist. It must have one partition, converged at
// Version, and no blocks in any shard. If the settings say Dropping, it resets them and
// raises their version, and blocks that have come since the drop's delete make a new dataset.
type Drop struct {
	Dataset DatasetID
	Version uint64
}

// Enlist names a dataset in its tenant's directory shard, before it is created.
type Enlist struct{ Dataset DatasetID }

// Purge forgets all about a dataset whose tenant was dropped.
type Purge struct {
	Dataset DatasetID
	// Noted has the shard remember the tenant's drop, and is also as Collected.AfterDrop. Only cluster version 2 leaves it out.
	Noted bool
}

// Mark has everyone who replays it hash the catalog and compare with the
// verdict. The catalog as it stands here may become a checkpoint.
type Mark struct{}

// Checkpoint names a blob that holds the catalog at a Mark, and was read back.
//
// Outcomes: Applied, Stale, WrongDigest, EraClosed, OldList.
type Checkpoint struct {
	At     logtypes.Position
	Blob   BlobID
	Digest Digest
	// Records is the catalog's count at the mark. It only paces checkpoints.
	Records uint64
	// ListVersion is as in Data. The catalog does not keep it.
	ListVersion logtypes.Position
	// Files become the catalog's ReceiptFiles. They need cluster version 4.
	Files []ReceiptFile
}

// Pin holds trimming and collection at or below a position, for a reader that
// still needs what follows it. A position below the floor pins the floor.
//
// Outcomes: Applied, Busy.
type Pin struct {
	Reader   string
	Position logtypes.Position
}

// TailPinPrefix begins the Reader of a pin that is for all tails. It is never renewed.
const TailPinPrefix = "tails "

// Evict removes a reader's pin, unless it was renewed after Renewed.
type Evict struct {
	Reader  string
	Renewed logtypes.Position
}

// Release raises the floor as far as checkpoints and pins allow, and closes the
// eras that lie more than Grace in the past.
type Release struct {
	Grace time.Duration
	// Witnessed is as in Data.
	Witnessed logtypes.Time
}

// Collected says that garbage removed at or below Through has been deleted.
type Collected struct {
	Through logtypes.Position
	// KeepRetired leaves the retired deletes listed, since their events' bytes may still be on the disks.
	KeepRetired bool
	// AfterDrop says that a drop may have taken the erase_within of those deletes. Their text then goes as soon as any could ask.
	AfterDrop bool
	// Except lists the datasets whose deletes stay listed all the same. It needs cluster version 4.
	Except []DatasetID
}
