package filesource

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// digestVersion leads a digest. Digests are stored in clusters, so neither their layout nor what they hash may change.
const digestVersion = 1

// A digest describes the first events of a file. It is kept as the metadata of the file's source, and must fit that.
type digest struct {
	Version uint8
	// Sum tells whether a file begins with just those events. The rest only helps to say what has become of one that does not.
	Sum sum
	// LastBytes is the length of the last event.
	LastBytes uint32
	// Sample has the highest hashes of single events, highest first: a MinHash. Unused places are zero.
	Sample [6]uint64
	// Prefixes has the start of the Sum of the first 1, 2, 4, ... events. Unused places are zero.
	Prefixes [28]uint32
}

type sum [16]byte

func (d *digest) String() string { return pack(d) }

func parseDigest(metadata string) (d digest, ok bool) {
	ok = unpack(metadata, &d)
	return d, ok && d.Version == digestVersion
}

// pack makes text of a struct whose fields have fixed sizes.
func pack(v any) string {
	packed, _ := binary.Append(nil, binary.LittleEndian, v)
	return base64.RawURLEncoding.EncodeToString(bytes.TrimRight(packed, "\x00"))
}

// unpack reverses pack.
func unpack(text string, into any) bool {
	packed, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		_, err = binary.Decode(append(packed, make([]byte, binary.Size(into))...), binary.LittleEndian, into)
	}
	return err == nil
}

// sharedEvents returns how many first events two files are known to have in common, which is over half of those that they do.
func (d *digest) sharedEvents(other *digest) (events uint64) {
	for i, prefix := range d.Prefixes {
		if prefix == 0 || prefix != other.Prefixes[i] {
			break
		}
		events = 1 << i
	}
	return events
}

// A digester follows a file's events.
type digester struct {
	events uint64
	hash   hash.Hash
	// partial lacks only its Sum.
	partial digest
	length  [4]byte
}

func newDigester() *digester {
	return &digester{hash: sha256.New(), partial: digest{Version: digestVersion}}
}

// add returns the event's own hash, as in Sample.
func (g *digester) add(event []byte) uint64 {
	d := &g.partial
	g.write(g.hash, event)
	g.events++
	d.LastBytes = uint32(len(event))
	if i := bits.TrailingZeros64(g.events); g.events == 1<<i && i < len(d.Prefixes) {
		d.Prefixes[i] = binary.LittleEndian.Uint32(g.hash.Sum(nil)) | 1
	}
	own := xxh3.Hash(event)
	if own > d.Sample[len(d.Sample)-1] && !slices.Contains(d.Sample[:], own) {
		i := slices.IndexFunc(d.Sample[:], func(other uint64) bool { return other < own })
		copy(d.Sample[i+1:], d.Sample[i:])
		d.Sample[i] = own
	}
	return own
}

func (g *digester) write(h hash.Hash, event []byte) {
	binary.LittleEndian.PutUint32(g.length[:], uint32(len(event)))
	h.Write(event)
	h.Write(g.length[:])
}

func (g *digester) sum() sum { return sum(g.hash.Sum(nil)) }

// sumWith returns what sum would be after one more event.
func (g *digester) sumWith(event []byte) sum {
	h, _ := g.hash.(hash.Cloner).Clone() // SHA-256 can always be cloned
	g.write(h, event)
	return sum(h.Sum(nil))
}

func (g *digester) digest() *digest {
	d := g.partial
	d.Sum = g.sum()
	return &d
}
