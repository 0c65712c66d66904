package leaf

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/engine"
)

// Requests and finished results are part of the cluster version, so that nodes of two builds serve
// each other during an upgrade. Partial results are not: they pass only between nodes of one dialect.

// accent is a variable only so that tests can link a build of another dialect.
var accent string

var dialect = string(rune(engine.FormatVersion)) + accent

// ErrOtherDialect means that a node is well, but that its reply to this request would be of no use.
var ErrOtherDialect = errors.New("the node is of another build, which plans the query or encodes its partial result differently")

// NeedsPartial reports whether the reply is sure to be a partial result, if it has any.
func (q *Request) NeedsPartial() bool { return q.Op == Scan && !q.Finish && !q.ListOnly }
