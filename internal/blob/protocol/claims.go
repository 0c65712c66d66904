package protocol

import (
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/blob"
)

// MethodClaims takes claims to add, and is answered by those that the node has. There are none before cluster version 3.
const MethodClaims = "blob.claims"

// EncodeClaims returns the bytes of either message.
func EncodeClaims(claims blob.Claims) []byte { return Names(claims.Strings()).append(nil) }

// DecodeClaims is the inverse of EncodeClaims.
func DecodeClaims(b []byte) (blob.Claims, error) {
	r := wire.NewReader(b)
	claims := blob.ParseClaims(readNames(r))
	return claims, r.Done()
}
