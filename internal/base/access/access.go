// Package access says what a token allows. Every port and call asks it, and it does no I/O.
package access

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// Scope is a kind of call that a token may make.
type Scope string

// The scopes.
const (
	Ingest Scope = "ingest"
	Query  Scope = "query"
	// Edit changes rules, silences and dashboards.
	Edit Scope = "edit"
	// Manage changes datasets and removes events, and includes Edit.
	Manage Scope = "manage"
	// Admin looks after the tenant's own tokens and groups, and reads its usage and audit list.
	Admin Scope = "admin"
)

// Scopes lists them all.
var Scopes = []Scope{Ingest, Query, Edit, Manage, Admin}

// Datasets are the only ones that exist for a token, sorted. Nil stands for all of its tenant's.
type Datasets []string

// Has reports whether a dataset is among them.
func (d Datasets) Has(name string) bool {
	if d == nil {
		return true
	}
	_, found := slices.BinarySearch(d, name)
	return found
}

// Cover reports whether some others are among them.
func (d Datasets) Cover(others Datasets) bool {
	return d == nil || others != nil && !slices.ContainsFunc(others, func(name string) bool { return !d.Has(name) })
}

// NoDataset is the error for a dataset that does not exist, for everyone or for the caller.
func NoDataset(name string) error {
	return apierr.New(apierr.NotFound, "there is no dataset named %.200q", name)
}

// CheckRead is for a call that needs the dataset to exist.
func (d Datasets) CheckRead(name string) error {
	if d.Has(name) {
		return nil
	}
	return NoDataset(name)
}

// CheckWrite is for a call that would create the dataset if need be. It says the same whether or not that exists.
func (d Datasets) CheckWrite(name string) error {
	if d.Has(name) {
		return nil
	}
	return apierr.New(apierr.Forbidden, "the token is limited to other datasets than %.200q", name)
}

// Rights are some scopes on some datasets. Both lists are read-only.
type Rights struct {
	Scopes   []Scope  `json:"scopes"`
	Datasets Datasets `json:"datasets,omitzero"`
}

// Has reports whether they include a scope.
func (r Rights) Has(scope Scope) bool {
	return slices.Contains(r.Scopes, scope) || scope == Edit && slices.Contains(r.Scopes, Manage)
}

// Check refuses a call unless they include one of the scopes that allow it.
func (r Rights) Check(anyOf ...Scope) error {
	if slices.ContainsFunc(anyOf, r.Has) {
		return nil
	}
	return apierr.New(apierr.Forbidden, "the token lacks the %s scope", anyOf[0])
}

// Cover reports whether they allow all that some others do.
func (r Rights) Cover(others Rights) bool {
	return r.Datasets.Cover(others.Datasets) && !slices.ContainsFunc(others.Scopes, func(s Scope) bool { return !r.Has(s) })
}

// WithinSum reports whether all that they allow is allowed by one of some others.
func (r Rights) WithinSum(others []Rights) bool {
	places := []Datasets{nil}
	if r.Datasets != nil {
		places = slices.Collect(slices.Chunk(r.Datasets, 1))
	}
	for _, place := range places {
		for scope := range slices.Chunk(r.Scopes, 1) {
			if !slices.ContainsFunc(others, func(o Rights) bool { return o.Cover(Rights{scope, place}) }) {
				return false
			}
		}
	}
	return true
}

// Meet returns the rights that allow just what both of two do. They are zero if that is nothing.
func (r Rights) Meet(other Rights) (both Rights) {
	both.Scopes = slices.DeleteFunc(union(r.Scopes, other.Scopes), func(s Scope) bool { return !r.Has(s) || !other.Has(s) })
	both.Datasets = slices.DeleteFunc(union(r.Datasets, other.Datasets), func(name string) bool { return !r.Datasets.Has(name) || !other.Datasets.Has(name) })
	if len(both.Scopes) == 0 || both.Datasets != nil && len(both.Datasets) == 0 {
		return Rights{}
	}
	return both
}

// Join returns the rights that allow just what either of two does, if there are any. Reading
// every dataset and managing one must not add up to managing all.
func (r Rights) Join(other Rights) (joined Rights, ok bool) {
	joined.Scopes = union(r.Scopes, other.Scopes)
	if r.Datasets != nil && other.Datasets != nil {
		joined.Datasets = union(r.Datasets, other.Datasets)
	}
	sameScopes := r.anywhere().Cover(other.anywhere()) && other.anywhere().Cover(r.anywhere())
	return joined, sameScopes || slices.Equal(r.Datasets, other.Datasets) || r.Cover(other) || other.Cover(r)
}

func (r Rights) anywhere() Rights { return Rights{Scopes: r.Scopes} }

// Sorted returns them as they are stored.
func (r Rights) Sorted() Rights { return Rights{union(r.Scopes, nil), union(r.Datasets, nil)} }

func union[S ~[]E, E ~string](a, b S) S {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
