package history

import "github.com/lanternwatch/shardlog/bench/oracle"

// The feature Samples writes scrapes. Each has a number, a second of its own, and one sample for each of SampleSeries series.
// A scrape has two editions, of which the second has the greater values.

// SampleSeries is how many series there are. Deletes take samples only from DeletedSeries.
const SampleSeries, DeletedSeries = 4, 0

// A Scrape is one edition of one.
type Scrape struct{ Number, Edition int }

// What a read may find of one series in one scrape, besides the digit of an edition.
const (
	NoSample    = '0'
	SeveralRows = '+'
	WrongValue  = '?'
)

// A Sampling is one call of the feature Samples.
type Sampling struct {
	// Sent are a write's scrapes.
	Sent []Scrape `json:",omitempty"`
	// LeftOut is set in a write that was told of deleted samples. It counts those of Sent whose sample of DeletedSeries was left out.
	LeftOut int `json:",omitzero"`
	// DeletesBelow is set in a delete, which takes the scrapes below that number.
	DeletesBelow int `json:",omitzero"`
	// Found has a text for each series, with a character for each scrape.
	Found []string `json:",omitempty"`
	// Steps, if set, are the first and the last scrape of the range query that Found is from.
	Steps [2]int `json:",omitzero"`
	// Positions has the place of a write that was told it, or else those of an answer.
	Positions map[oracle.Shard]oracle.Position `json:",omitempty"`
	// Count is that of all the samples.
	Count *int `json:",omitzero"`
	// Differences are between the counts of two series, which one query read by a selector each.
	Differences []string `json:",omitempty"`
	// RuleStates are those that a rule was in, or changed to. Its query has a series at every position since it was put.
	RuleStates []string `json:",omitempty"`
}
