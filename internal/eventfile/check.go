package eventfile

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

// Checker reads events with the ingest nodes' own parser, which is quicker once it knows their keys.
type Checker struct {
	scratch block.Builder
	parser  event.Parser
	held    int
}

// NewChecker returns one that needs closing.
func NewChecker() *Checker {
	c := new(Checker)
	c.parser = event.NewParser(&c.scratch)
	return c
}

// Close frees the parser.
func (c *Checker) Close() { c.parser.Close() }

// Event says why an ingest node would refuse a line of JSON.
func (c *Checker) Event(json []byte) error {
	const mostHeld = 256 << 10
	err := c.parser.Add(event.Body{Data: json})
	alone := c.held == 0
	c.held += len(json)
	if err != nil || c.held > mostHeld {
		c.parser.Close()
		c.scratch.Reset()
		c.parser, c.held = event.NewParser(&c.scratch), 0
	}
	if err != nil && !alone { // the events before it may have used up a batch's names
		return c.Event(json)
	}
	if bad, ok := errors.AsType[*event.Error](err); ok {
		return errors.New(bad.Reason)
	}
	return err
}
