package shard

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
)

// MaxFields is how many field names a shard lists for one dataset.
const MaxFields = 16384

// BlockID counts the blocks that a shard has added. It is never reused.
type BlockID uint64

// Upload describes a block that has been put in the blob store.
type Upload struct {
	Blob             BlobID
	Rows, Bytes      uint32
	HeaderBytes      uint32        // how much of the blob's start is needed to open it
	MinTime, MaxTime logtypes.Time // both inclusive
	Level            uint8         // 0 from ingest; the compactor chooses the rest
	// Series and Keys are as in block.Header: see samples.go.
	Series uint32
	Keys   block.KeyRange
}

// UploadOf describes a block, but for its name and its level.
func UploadOf(b *block.Block) Upload {
	headerBytes, _ := block.HeaderBytes(b.Data()) // it has been opened
	return Upload{
		Rows: uint32(b.Rows), Bytes: uint32(b.Bytes), HeaderBytes: uint32(headerBytes),
		MinTime: logtypes.Time(b.MinTime), MaxTime: logtypes.Time(b.MaxTime), Series: uint32(b.Series), Keys: b.Keys,
	}
}

// BlobsOf returns the names of some uploads.
func BlobsOf(uploads []Upload) []BlobID {
	blobs := make([]BlobID, len(uploads))
	for i, u := range uploads {
		blobs[i] = u.Blob
	}
	return blobs
}

// Block is a live block. It never changes.
type Block struct {
	Upload
	ID BlockID
	// Stamp is the position up to which no delete or expiry hides any row here.
	Stamp logtypes.Position
	Added logtypes.Time
	// Vector is nil until the block has been searched for a delete's rows.
	Vector  *Vector
	Vintage Vintage
	// History is the Catalog's when the block's events were saved: see rollback_lineage.go.
	History uint64
	// HasIDs is set if the block may have marks, of events or of batches, and so may need a tombstone.
	HasIDs bool
}

// DescribeTimes gives the times of the block's events exactly, for an operator who must delete just those.
func (b *Block) DescribeTimes() string {
	return "from " + b.MinTime.Std().UTC().Format(time.RFC3339Nano) + " to " + b.MaxTime.Std().UTC().Format(time.RFC3339Nano)
}

// Interval is the times from From up to but not including To.
type Interval struct{ From, To logtypes.Time }

// Always covers every event.
var Always = Interval{math.MinInt64, math.MaxInt64}

// Has reports whether t is in the interval.
func (i Interval) Has(t logtypes.Time) bool { return i.From <= t && t < i.To }

func (i Interval) covers(u *Upload) bool { return i.From <= u.MinTime && u.MaxTime < i.To }

// Expiry is the latest retention delete. Before never falls, so it hides all
// that the earlier ones did. Position is zero if there has been none.
type Expiry struct {
	Position logtypes.Position
	Before   logtypes.Time
}

// Types is a set of the types that a field has held.
type Types uint8

// The members of Types.
const (
	Boolean Types = 1 << iota
	Number
	String
	// Unlisted is never stored. It says that a shard has more than MaxFields, so
	// its events may have the field, with any type, although it lists none.
	Unlisted
	// Miscased is never stored. It says that some shards lack the field, but have one that differs from it only in case.
	Miscased
)

// Names returns the API's words for the types, in the API's order.
func (t Types) Names() (names []string) {
	for i, name := range []string{"boolean", "number", "string"} {
		if t&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// Field is a name that events have used.
type Field struct {
	Name  string
	Types Types
}

// Definitions change what queries mean, and nothing that is stored.
type Definitions struct {
	// Derived is a JSON object of names and their expressions, or empty.
	Derived string
	// Weight is the field that says how many times each event counts, or empty.
	Weight string
}

// Settings are chosen in the home shard, and copied to the others.
type Settings struct {
	Version   uint64
	Retention time.Duration // zero keeps events for ever
	// RetentionHeld stops expiry. It is set after a restore, or an accepted loss in the home shard, since the lost
	// records may have lengthened Retention, or ended it with a drop. Expiry can't be undone, so only a person
	// clears it, by putting the retention again or by confirming it, and no lapse of time does.
	RetentionHeld bool
	Autoscale     bool
	// KeepsEqual has a shipper's request saved each time that it comes, unless it is sure to be a retry. It is off because
	// retries then count twice. Turn it on for messages that repeat within a second: see journal/equal-requests.md.
	KeepsEqual bool
	Requested  Width // what the user last asked for; autoscaling stays at or above it
	// EraseWithin is how long deleted events may stay on the disks. Zero stands for the default.
	EraseWithin time.Duration
	Definitions Definitions
	// Generation is the Version that the latest replacement made, or zero. A shard has no events from before it.
	Generation uint64
	// Table is what that replacement put in the home, or zero under cluster version 2.
	Table TableNote

	// LastDrop is the Version at which the latest drop began, or zero. Dropping is set until
	// that is finished, which any node may do.
	LastDrop uint64
	Dropping bool
	// BarsBatches makes new batches Busy, until a replacement or a drop's delete. Any node lifts a bar that was left up.
	BarsBatches bool
	// FenceLease, unless zero, is how long a replacement whose appends are slow asks others to leave that bar up.
	FenceLease time.Duration
	// DroppedBy is the caller of the drop that is under way.
	DroppedBy string
	// DropKey is the latest drop's Call.Key. It is for a home that has lost records: see drops.go.
	DropKey Key
	// doubts were set only by cluster version 1: see rollback_v1.go.
	doubts doubts
}

// RetentionInForce is the retention by which events expire now, or zero if none do.
func (s Settings) RetentionInForce() time.Duration {
	if s.RetentionHeld {
		return 0
	}
	return s.Retention
}

// ErasureBound is EraseWithin, with the default filled in.
func (s Settings) ErasureBound() time.Duration { return cmp.Or(s.EraseWithin, DefaultEraseWithin) }

// DefaultSettings are those of a dataset that its first batch created.
var DefaultSettings = Settings{Autoscale: true, Requested: 1}

// Route is the latest change of width that a shard knows of. From equals To
// once the shard knows that the change is finished.
type Route struct {
	Change   uint64
	From, To Width
}

// Changing reports whether keys may still be on their way to new shards.
func (r Route) Changing() bool { return r.From != r.To }

// Metadata is the small part of a dataset's state, which writers ask for.
type Metadata struct {
	Settings Settings
	Route    Route

	// These mean something only in the home shard.
	Exists bool
	// Span is the size of the read set: see [Layout.ReadSet].
	Span uint32
	// Converged is the latest Settings.Version that the whole read set holds.
	Converged uint64

	// Listed means something only in the tenant's directory shard.
	Listed bool
}

// Converging reports whether a change of settings or width is unfinished.
func (s Metadata) Converging() bool { return s.Converged != s.Settings.Version }

// Dataset is one shard's part of a dataset. A copy is a snapshot: the elements
// of its slices never change, and must not be changed.
type Dataset struct {
	Metadata
	Blocks  []*Block    // by ID
	Deletes []Predicate // by Position
	Retired []Retired   // by Position
	Slices  []*Slice    // in the order that they were saved
	// Summaries are by set, and then as SummariesOf gives them. SummarySets are by ID.
	Summaries   []*Summary
	SummarySets []*SummarySet
	wishes      rareList[Wish]
	tombstones  rareList[*Tombstone]
	protection  *protection // or nil
	// Hastened is the position up to which deletes are to be erased without waiting.
	Hastened logtypes.Position
	// Announcement is a delete that is expected soon, or nil. It hides nothing.
	Announcement *Predicate
	Expiry       Expiry

	// Fields, by Name, are those that any batch here has had, also if its events are
	// gone. The home shard also has those of the shards that left the read set.
	Fields []Field
	// RowsIngested only grows, so two readings give a rate.
	RowsIngested uint64
	// FieldsTruncated is set if there are more than MaxFields.
	FieldsTruncated bool

	// keepsFields is set by every record of this build that can remove the last block.
	// Earlier builds forgot Fields with that block, and their records replay as they did.
	keepsFields bool
	// nameBytes is the length of all the names in Fields.
	nameBytes   int32
	fieldsSince logtypes.Position        // since when no field has been doubted or dropped; zero before the first batch
	opened      rareList[logtypes.Shard] // givers whose keys have arrived in this Route.Change
	forgotten   logtypes.Position        // the latest delete dropped from Deletes
	emptiedBy   uint64                   // the latest generation that took blocks from here
	origin      *origin                  // or nil
	// doubtedFields, ascending, are among Fields, and no batch since fieldsSince has had them: see ForgetFields.
	doubtedFields rareList[string]
	// hidden lists blocks that left because all their rows were deleted, so
	// that a compaction which read them can still commit.
	hidden rareList[hiddenBlock] // by ID
	// zones index Blocks by time. Whoever changes Blocks in a copy may only leave some out.
	zones   rareList[zone]
	sources *sourceTable // or nil
}

type hiddenBlock struct {
	id BlockID
	at logtypes.Position
}

func newDataset() *Dataset {
	return &Dataset{Metadata: Metadata{Settings: DefaultSettings, Route: Route{From: 1, To: 1}, Span: 1}}
}

// DeletesFor returns the deletes that must be applied to b's rows.
func (d *Dataset) DeletesFor(b *Block) []Predicate {
	i := sort.Search(len(d.Deletes), func(i int) bool { return d.Deletes[i].Position > b.Stamp })
	return d.Deletes[i:]
}

// ExpiredIn reports whether retention hides rows of b: those below Expiry.Before.
func (d *Dataset) ExpiredIn(b *Block) bool {
	return b.Stamp < d.Expiry.Position && b.MinTime < d.Expiry.Before
}

// Straggles reports whether b has rows below Expiry.Before that came after that expiry.
func (d *Dataset) Straggles(b *Block) bool { return b.MinTime < d.Expiry.Before && !d.ExpiredIn(b) }

// Stragglers returns the blocks that straggle, and whose time range meets within.
func (d *Dataset) Stragglers(within Interval) (blocks []*Block) {
	for _, b := range d.Blocks {
		if d.Straggles(b) && b.MinTime < within.To && b.MaxTime >= within.From {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// Rows counts the rows of the live blocks, hidden ones too.
func (d *Dataset) Rows() uint64 { return rowsOf(d.Blocks) }

// Block returns a live block, or nil.
func (d *Dataset) Block(id BlockID) *Block {
	if i, ok := d.find(id); ok {
		return d.Blocks[i]
	}
	return nil
}

// FieldTypes returns the types that events in this shard are known to have given a field.
func (d *Dataset) FieldTypes(name string) Types {
	if i, ok := slices.BinarySearchFunc(d.Fields, name, compareField); ok {
		return d.Fields[i].Types
	}
	if d.FieldsTruncated {
		return Unlisted
	}
	return 0
}

// MemberTypes returns the types of one of the fields whose names begin with name and a dot, or none.
func (d *Dataset) MemberTypes(name string) Types {
	i, _ := slices.BinarySearchFunc(d.Fields, name+".", compareField)
	if i < len(d.Fields) && strings.HasPrefix(d.Fields[i].Name, name+".") {
		return d.Fields[i].Types
	}
	return 0
}

func compareField(f Field, name string) int { return cmp.Compare(f.Name, name) }

func (d *Dataset) find(id BlockID) (int, bool) {
	return slices.BinarySearchFunc(d.Blocks, id, compareBlock)
}

func compareBlock(b *Block, id BlockID) int { return cmp.Compare(b.ID, id) }

func (d *Dataset) wasHidden(id BlockID) bool {
	_, ok := slices.BinarySearchFunc(d.hidden.all(), id, func(h hiddenBlock, id BlockID) int { return cmp.Compare(h.id, id) })
	return ok
}

// WhollyHidden reports whether b's time range proves that no row is visible.
func (d *Dataset) WhollyHidden(b *Block) bool {
	if d.whollyExpired(b) {
		return true
	}
	return slices.ContainsFunc(d.DeletesFor(b), func(p Predicate) bool { return p.Covers.covers(&b.Upload) })
}

func (d *Dataset) whollyExpired(b *Block) bool { return d.ExpiredIn(b) && b.MaxTime < d.Expiry.Before }

// addFields merges a sorted list into Fields.
func (d *Dataset) addFields(fields []Field) {
	if len(fields) == 0 {
		return
	}
	d.liftDoubts(fields)
	var added []Field
	merged, shared := d.Fields, true
	for _, f := range fields {
		i, known := slices.BinarySearchFunc(merged, f.Name, compareField)
		switch {
		case known && f.Types&^merged[i].Types != 0:
			if shared {
				merged, shared = slices.Clone(merged), false
			}
			merged[i].Types |= f.Types
		case known:
		case len(merged)+len(added) < MaxFields:
			added = append(added, f)
		default:
			d.FieldsTruncated = true
		}
	}
	if len(added) > 0 {
		merged = slices.Concat(merged, added)
		slices.SortFunc(merged, func(a, b Field) int { return compareField(a, b.Name) })
	}
	d.Fields, d.nameBytes = merged, d.nameBytes+nameBytes(added)
}

func nameBytes(fields []Field) (bytes int32) {
	for _, f := range fields {
		bytes += int32(len(f.Name))
	}
	return bytes
}

// tidy drops what the live blocks no longer need, for the record at a position.
func (d *Dataset) tidy(at logtypes.Position) {
	if len(d.Blocks) == 0 {
		d.Blocks = nil
		if len(d.repeated()) > 0 {
			d.changeProtection(func(p *protection) { p.repeated = nil })
		}
		if !d.keepsFields {
			d.forgetFields()
		}
	}
	d.retireDeletes(at)
}

func (d *Dataset) forgetFields() {
	d.Fields, d.nameBytes, d.FieldsTruncated, d.fieldsSince = nil, 0, false, 0
	d.doubtedFields.set(nil)
}
