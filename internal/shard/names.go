// Package shard is what one shard's log means: its records, the state that
// they build, and the verdict on each. It reads no clock and does no I/O.
//
// Anyone may append anything at any time. Replay decides whether it counts,
// and a writer acts only on the verdict.
//
// The state has two layers. A [Catalog] holds datasets, blocks, deletes, pins
// and checkpoints, and every reader keeps one. A [Machine] runs on the log's
// replicas, and adds the memory that tells repeats from news: keys and blob
// names. Readers take that part of each verdict on trust, and check the rest.
package shard

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// TenantID names a tenant.
type TenantID = logtypes.TenantID

// DatasetID names a dataset across the cluster.
type DatasetID struct {
	Tenant TenantID
	Name   string
}

func (d DatasetID) String() string { return fmt.Sprintf("%d/%s", d.Tenant, d.Name) }

func (d DatasetID) compare(o DatasetID) int {
	return cmp.Or(cmp.Compare(d.Tenant, o.Tenant), cmp.Compare(d.Name, o.Name))
}

// These are parts of records. A batch's Key also picks its partition.
type (
	Key     = idempotency.Key
	Content = idempotency.Content
	Tail    = idempotency.Tail
	Receipt = idempotency.Receipt
	Call    = idempotency.Call
)

// KeyOf is idempotency.KeyOf.
func KeyOf(key string) Key { return idempotency.KeyOf(key) }

// Width is a number of partitions: a power of two up to MaxWidth.
type Width uint32

// MaxWidth is the most partitions that a dataset can have.
const MaxWidth Width = 8192

// Valid reports whether a dataset can have w partitions.
func (w Width) Valid() bool { return w >= 1 && w <= MaxWidth && w&(w-1) == 0 }

// Layout places datasets on a cluster's shards. It is fixed for the cluster's life.
type Layout struct{ Shards uint32 }

// Home is the shard of partition 0, which also holds the dataset's settings.
func (l Layout) Home(d DatasetID) logtypes.Shard {
	return logtypes.Shard(xxh3.HashStringSeed(d.Name, d.Tenant.Seed()) % uint64(l.Shards))
}

// Directory is the shard that lists a tenant's datasets.
func (l Layout) Directory(t TenantID) logtypes.Shard { return l.Home(DatasetID{Tenant: t}) }

// Partition is the shard of partition p.
func (l Layout) Partition(d DatasetID, p uint32) logtypes.Shard {
	return logtypes.Shard((uint32(l.Home(d)) + p) % l.Shards)
}

// Offset is how many shards after a dataset's home a shard comes.
func (l Layout) Offset(d DatasetID, s logtypes.Shard) uint32 {
	return (uint32(s) + l.Shards - uint32(l.Home(d))) % l.Shards
}

// Owner is the shard in which all tries under a key meet, at a width.
func (l Layout) Owner(d DatasetID, key Key, w Width) logtypes.Shard {
	return l.Partition(d, binary.LittleEndian.Uint32(key[:])&uint32(w-1))
}

// WithPartition returns a random key that Owner gives to partition n, modulo any width.
func WithPartition(random Key, n uint32) Key {
	binary.LittleEndian.PutUint32(random[:], n)
	return random
}

// Span is how many shards w partitions take up.
func (l Layout) Span(w Width) uint32 { return min(uint32(w), l.Shards) }

// ReadSet lists the spa shards that start at the dataset's home.
func (l Layout) ReadSet(d DatasetID, span uint32) []logtypes.Shard {
	home, shards := uint32(l.Home(d)), make([]logtypes.Shard, span)
	for i := range shards {
		shards[i] = logtypes.Shard((home + uint32(i)) % l.Shards)
	}
	return shards
}

// Era is the second in which an uploader believes that it named a blob. A
// shard closes eras by a record, and after that no record can add their blobs.
// That record, not any clock, is what makes an orphan safe to collect.
type Era uint32

// EraOf returns the era that t falls in.
func EraOf(t logtypes.Time) Era { return Era(max(0, t) / logtypes.Time(time.Second)) }

// Start returns the era's first time.
func (e Era) Start() logtypes.Time { return logtypes.Time(e) * logtypes.Time(time.Second) }

// BlobID names a block or a checkpoint within a shard.
type BlobID struct {
	Era    Era
	Unique [12]byte // random, but for an Owner and the writer's serial number
}

// Owner is a 28-bit hash of a dataset's name, which the names of its blocks carry. It is all that tells whose
// a block is once the record that added it has been lost (see rollback_hold.go). Its saved slices do too. Other blobs have zero.
//
// Earlier builds left those bits random. So they count only where they equal the Owner of a dataset that is known.
// The 56 or more other bits keep apart the names of one dataset in one shard and one second.
type Owner uint32

const ownerBits = 1<<28 - 1

// OwnerOf is never zero. It is stored, so it must not change.
func OwnerOf(d DatasetID) Owner {
	return Owner(1 + xxh3.HashStringSeed(d.Name, ^uint64(d.Tenant))%ownerBits)
}

// Owner reads bytes that nothing else uses: compaction draws lots with the first two, and blob.Advisor sets the last two.
func (b BlobID) Owner() Owner { return Owner(binary.BigEndian.Uint32(b.Unique[2:]) & ownerBits) }

// OwnedBy returns the name with another Owner.
func (b BlobID) OwnedBy(o Owner) BlobID {
	binary.BigEndian.PutUint32(b.Unique[2:], binary.BigEndian.Uint32(b.Unique[2:])&^ownerBits|uint32(o))
	return b
}

// Unstored returns a name that no blob has, for a checkpoint that there was no room to store.
// It keeps some of b's random bytes, since a shard takes each name only once.
func (b BlobID) Unstored() BlobID {
	copy(b.Unique[:], "unstored")
	return b
}

// IsUnstored reports whether the name is one that Unstored gives.
func (b BlobID) IsUnstored() bool { return b == b.Unstored() }

// BlobPrefix starts the name of every blob that a shard can own.
const BlobPrefix = "s/"

// BlobPrefixOf starts the name of every blob of one shard.
func BlobPrefixOf(s logtypes.Shard) string { return fmt.Sprintf("%s%05x/", BlobPrefix, uint32(s)) }

// Name is the blob's name in the store.
func (b BlobID) Name(s logtypes.Shard) string {
	return fmt.Sprintf("%s%05x/%08x/%x", BlobPrefix, uint32(s), uint32(b.Era), b.Unique[:])
}

// EraOfName returns the era in a blob's name, or zero for another name. It is far cheaper than ParseBlobName.
func EraOfName(name string) Era {
	const from, to = len(BlobPrefix + "00000/"), len(BlobPrefix + "00000/00000000")
	if len(name) < to || !strings.HasPrefix(name, BlobPrefix) {
		return 0
	}
	era, _ := strconv.ParseUint(name[from:to], 16, 32)
	return Era(era)
}

// ParseBlobName undoes [BlobID.Name].
func ParseBlobName(name string) (s logtypes.Shard, b BlobID, ok bool) {
	parts := strings.Split(name, "/")
	if len(parts) != 4 {
		return 0, BlobID{}, false
	}
	// Any mistake here fails the comparison below.
	number, _ := strconv.ParseUint(parts[1], 16, 32)
	era, _ := strconv.ParseUint(parts[2], 16, 32)
	unique, _ := hex.DecodeString(parts[3])
	s, b.Era = logtypes.Shard(number), Era(era)
	copy(b.Unique[:], unique)
	return s, b, b.Name(s) == name
}

// Digest is a hash of an encoded [Catalog].
type Digest [16]byte

func digestOf(image []byte) Digest { return xxh3.Hash128(image).Bytes() }
