package eventfile

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

// checker reads events with the ingest nodes' own parser, which is quicker once it knows their keys.
type checker struct {
	scratch block.Builder
	parser  event.Parser
	held    int
}

func newChecker() *checker {
	c := new(checker)
	c.parser = event.NewParser(&c.scratch)
	return c
}

func (c *checker) close() { c.parser.Close() }

func (c *checker) event(json []byte) error {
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
		return c.event(json)
	}
	if bad, ok := errors.AsType[*event.Error](err); ok {
		return errors.New(bad.Reason)
	}
	return err
}
