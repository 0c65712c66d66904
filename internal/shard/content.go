package shard

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Content stands for what was sent under a key, so that a repeat can be told from other content.
type Content struct {
	// Hash is the start of its SHA-256, and is what a new receipt keeps.
	Hash uint64
	// Earlier is its XXH3, which the receipts of version 0.1.0 and before have. Collisions of that can be written down.
	Earlier uint64
}

// ContentOf hashes a decompressed body, or a delete's condition. Both hashes are stored formats.
func ContentOf(data []byte) Content {
	sum := sha256.Sum256(data)
	return Content{binary.LittleEndian.Uint64(sum[:]), xxh3.Hash(data)}
}

// firstHashedDialect is the first SQL dialect whose deletes are remembered by Hash. A record so says
// itself which it is, and replaying an old one gives the receipt that it first gave.
const firstHashedDialect = 2

// ofDelete returns the hash by which a delete of that meaning is remembered.
func (c Content) ofDelete(m Meaning) uint64 {
	if m.Dialect < firstHashedDialect {
		return c.Earlier
	}
	return c.Hash
}
