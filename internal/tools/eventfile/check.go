package eventfile

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

// NoTime stands for the time of arrival.
const NoTime = -1

// AsSaved returns what an ingest node would make of a line of JSON.
func AsSaved(json []byte) (block.Row, error) {
	var b block.Builder
	if err := event.Parse(&b, event.Body{Data: json, Arrival: NoTime}); err != nil {
		return block.Row{}, err
	}
	data, err := b.Encode(block.Fast)
	if err != nil {
		return block.Row{}, err
	}
	saved, err := block.Open(data)
	if err != nil {
		return block.Row{}, err
	}
	rows, err := saved.ReadRows()
	if err != nil {
		return block.Row{}, err
	}
	return rows[0], nil
}

// Checker reads events with the ingest nodes' own parser, which is quicker once it knows their keys.
type Checker struct {
	scratch block.Builder
	parser  event.Parser
	held    int
	// names has those of the events since the last that began a batch.
	names map[string]bool
}

// A Verdict is what an ingest node would make of an event.
type Verdict struct {
	// Undated says that it would get the time of arrival.
	Undated bool
	// BeginsBatch says that it may have too many names to share a batch with the events before it.
	BeginsBatch bool
}

// NewChecker returns one that needs closing.
func NewChecker() *Checker {
	c := &Checker{names: map[string]bool{}}
	c.parser = event.NewParser(&c.scratch)
	return c
}

// Close frees the parser.
func (c *Checker) Close() { c.parser.Close() }

func (c *Checker) restart() {
	c.parser.Close()
	c.scratch.Reset()
	c.parser, c.held = event.NewParser(&c.scratch), 0
}

// Event fails with the reason for which an ingest node would refuse a line of JSON.
func (c *Checker) Event(json []byte) (Verdict, error) {
	const mostHeld = 256 << 10
	if c.held > mostHeld {
		c.restart()
	}
	alone, first, known := c.held == 0, len(c.names) == 0, c.parser.Keys()
	c.held += len(json)
	if err := c.parser.Add(event.Body{Data: json, Arrival: NoTime}); err != nil {
		c.restart()
		if !alone { // the events before it may have used up a batch's names
			return c.Event(json)
		}
		if bad, ok := errors.AsType[*event.Error](err); ok {
			err = errors.New(bad.Reason)
		}
		return Verdict{}, err
	}
	for i := known; i < c.parser.Keys(); i++ {
		c.names[string(c.parser.KeyName(i))] = true
	}
	if len(c.names) > event.MaxBatchFields && !first {
		c.restart()
		clear(c.names)
		v, err := c.Event(json)
		v.BeginsBatch = true
		return v, err
	}
	return Verdict{Undated: c.scratch.Time(c.scratch.Rows()-1) == NoTime}, nil
}
