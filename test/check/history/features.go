package history

import "time"

// The features that a run can check, on datasets of their own. Each must be named, since "all" keeps the
// workloads of earlier seeds. Its name is also that of the Promise that it breaks.
const (
	Search       = "search"       // queries for words, prefixes and phrases
	Derived      = "derived"      // derived fields that keep changing
	Weights      = "weights"      // a weight that keeps changing
	Tails        = "tails"        // two tails, whose cursors go from node to node
	Sources      = "sources"      // senders that race for the same offsets
	Replacements = "replacements" // of all events, beside batches and each other
)

// Features lists them all.
var Features = []string{Search, Derived, Weights, Tails, Sources, Replacements}

// A Page is one call of a tail, and its reply. The first that succeeds has no cursor, and so begins the tail.
type Page struct {
	// OddTags says that the tail has a condition, which keeps those.
	OddTags bool `json:",omitzero"`
	// Last says that the writers had stopped, and the tail has reached the end.
	Last bool `json:",omitzero"`

	Events []TailedEvent `json:",omitempty"`
	More   bool          `json:",omitzero"`
	Missed int           `json:",omitzero"`
}

// A TailedEvent is an event as a tail gave it.
type TailedEvent struct {
	Time       time.Time
	Batch, Tag int
	Mask       uint64
	Note       string
}

// Offsets are those of a source from First up to Next.
type Offsets struct {
	Source      string
	First, Next int
}
