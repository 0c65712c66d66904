package cluster

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
)

// HashToken needs no salt or stretching, since tokens are 128 random bits.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// AdminHashes returns the hashes of the tokens that run the cluster. The file's list holds only
// while it has AdminToken's, so that changing that token ends them all.
func (f *File) AdminHashes() []string {
	own := HashToken(f.AdminToken)
	if slices.Contains(f.AdminTokenHashes, own) {
		return f.AdminTokenHashes
	}
	return []string{own}
}
