package blob

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A Claim says that a process used the store for its cluster at some time. See package fence.
type Claim struct {
	Time logtypes.Time `json:"time"`
	// Run is random, and new each time that the process starts.
	Run uint64 `json:"run,string"`
}

const claimFormat = "%016x-%016x"

// String is the form in which a claim is stored and sent.
func (c Claim) String() string { return fmt.Sprintf(claimFormat, int64(c.Time), c.Run) }

// Claims are ordered from the latest to the earliest.
type Claims []Claim

// KeptClaims is how many runs' claims a blob node keeps. They fit in one sector.
const KeptClaims = 12

// ParseClaims undoes Strings. It skips what is no claim.
func ParseClaims(texts []string) (claims Claims) {
	for _, text := range texts {
		var c Claim
		if _, err := fmt.Sscanf(text, claimFormat, (*int64)(&c.Time), &c.Run); err == nil && c.String() == text {
			claims = append(claims, c)
		}
	}
	slices.SortFunc(claims, laterFirst)
	return claims
}

func laterFirst(a, b Claim) int {
	return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Run, a.Run))
}

// Strings returns the String of each.
func (cs Claims) Strings() (texts []string) {
	for _, c := range cs {
		texts = append(texts, c.String())
	}
	return texts
}

// Latest is zero if there are none.
func (cs Claims) Latest() Claim {
	if len(cs) == 0 {
		return Claim{}
	}
	return cs[0]
}

// Merge returns a new list with the last claim of each of the latest runs, up to a limit.
func (cs Claims) Merge(more Claims, limit int) Claims {
	all, seen := slices.Concat(cs, more), map[uint64]bool{}
	slices.SortFunc(all, laterFirst)
	all = slices.DeleteFunc(all, func(c Claim) bool {
		superseded := seen[c.Run]
		seen[c.Run] = true
		return superseded
	})
	return all[:min(len(all), limit)]
}

// Claimable is a Store that keeps the latest claims on it.
type Claimable interface {
	Store
	// Claims returns them.
	Claims(ctx context.Context) (Claims, error)
	// AddClaim stores one. It may forget those that are obsolete.
	AddClaim(ctx context.Context, claim Claim, obsolete Claims) error
}

// Ownership is what a cluster's control log remembers of its claims.
type Ownership struct {
	// Claims has the last of each run. It is replaced, never changed.
	Claims Claims `json:"claims,omitempty"`
	// Since is the time up to which every claim counts as the cluster's own.
	Since logtypes.Time `json:"since,omitempty"`
	// Lapsed is set if the log may have forgotten claims, until the cluster has taken the store over.
	Lapsed bool `json:"lapsed,omitempty"`
}

// Foreign returns those of the claims that the cluster has not made.
func (o Ownership) Foreign(claims Claims) Claims {
	return slices.DeleteFunc(slices.Clone(claims), func(c Claim) bool {
		return c.Time <= o.Since || slices.ContainsFunc(o.Claims, func(own Claim) bool { return own.Run == c.Run && own.Time >= c.Time })
	})
}
