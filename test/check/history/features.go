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
	Marks        = "marks"        // events with ids and keyed requests that come again, however late
	Samples      = "samples"      // of metrics, which come again by remote write and OTLP, and are read in PromQL and SQL
	Crowds       = "crowds"       // panels that differ only in a filter, and answers in instalments
	Windows      = "windows"      // senders that lag, and rules whose windows are as long as their periods
	Summaries    = "summaries"    // aggregations that summaries answer, with derived fields and weights
)

// Features lists them all.
var Features = []string{Search, Derived, Weights, Tails, Sources, Replacements, Marks, Samples, Summaries, Crowds, Windows}

// FromSummaries is the Message of an Explain that was told of summaries.
const FromSummaries = "from summaries"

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

// A Resend is one call about the events of the feature Marks. Each has a number, and a time of its own.
type Resend struct {
	// In names the dataset.
	In string
	// Sent are a write's events, and Refused those of them that it was told may have been deleted.
	Sent, Refused []int `json:",omitempty"`
	// DeletesBelow is set in a delete. That takes the events below it for which MayBeDeleted holds.
	// Outside ResentDataset it may be a replacement, and takes at least the even ones.
	DeletesBelow int `json:",omitzero"`
	// IsRead says that the call counted the events. Found has each as often as it is there.
	IsRead bool  `json:",omitzero"`
	Found  []int `json:",omitempty"`
}

// ResentDataset is the one that lasts for the whole run.
const ResentDataset = "resent"

// KeyMargin is how long a key outlives its window in a cluster that is not slow: two lives of a request, and the error of clocks.
const KeyMargin = 36 * time.Second

// DeletedEvery is the distance between the events that a Resend's delete may take.
const DeletedEvery = 5

// MayBeDeleted reports whether any delete takes the event with that number.
func MayBeDeleted(event int) bool { return event%DeletedEvery == 0 }

// Offsets are those of a source from First up to Next.
type Offsets struct {
	Source      string
	First, Next int
}
