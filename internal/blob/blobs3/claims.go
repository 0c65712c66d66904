package blobs3

import (
	"context"
	"strings"

	"github.com/lanternwatch/shardlog/internal/blob"
)

const claimPrefix = "claims/"

// Claims implements blob.Claimable.
func (s *Store) Claims(ctx context.Context) (blob.Claims, error) {
	var texts []string
	for after, more := "", true; more; {
		page, err := s.List(ctx, claimPrefix, after, maxKeys)
		if err != nil {
			return nil, err
		}
		for _, after = range page.Names {
			texts = append(texts, strings.TrimPrefix(after, claimPrefix))
		}
		more = page.More
	}
	return blob.ParseClaims(texts), nil
}

// AddClaim implements blob.Claimable.
func (s *Store) AddClaim(ctx context.Context, claim blob.Claim, obsolete blob.Claims) error {
	if err := s.Put(ctx, claimPrefix+claim.String(), nil); err != nil || len(obsolete) == 0 {
		return err
	}
	names := obsolete.Strings()
	for i := range names {
		names[i] = claimPrefix + names[i]
	}
	_ = s.Delete(ctx, names) // the next claim removes what is left
	return nil
}
