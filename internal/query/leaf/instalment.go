package leaf

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Stage is a request's place among those for an answer in instalments.
type Stage uint8

// The stages. A request with any but the first goes by a method of its own, which a node of an earlier release lacks.
const (
	// NoInstalments is that of any other request.
	NoInstalments Stage = iota
	// Sizing wants no result, but the reply's Slabs.
	Sizing
	// Newest leaves out the events before Since.
	Newest
	// Whole is the last, for all of the window.
	Whole
)

// Instalment makes a Scan part of an answer in instalments.
type Instalment struct {
	Stage Stage
	Since int64
}

// Narrow returns the plan that a request is for, given its statement's.
func (i Instalment) Narrow(plan *sql.Plan) *sql.Plan {
	if i.Stage != Newest {
		return plan
	}
	narrowed := *plan
	narrowed.Range.Min = max(plan.Range.Min, i.Since)
	return &narrowed
}

// AppendStaged is Append for a request that has a Stage.
func (q *Request) AppendStaged(dst []byte) []byte {
	return q.Append(wire.AppendVarint(append(dst, byte(q.Instalment.Stage)), q.Instalment.Since))
}

// DecodeStaged reads what AppendStaged wrote.
func DecodeStaged(b []byte) (*Request, error) {
	r := wire.NewReader(b)
	i := Instalment{Stage(r.Byte()), r.Varint()}
	if i.Stage == NoInstalments || i.Stage > Whole {
		r.Fail()
	}
	q, err := DecodeRequest(r.Rest())
	q.Instalment = i
	return q, errors.Join(err, r.Err())
}

// DecodeStagedReply is DecodeReply for a request that has a Stage. That reply begins with its Slabs.
func DecodeStagedReply(b []byte, plan *sql.Plan) (p *Reply, partial []byte, err error) {
	r := wire.NewReader(b)
	slabs := scan.ReadSlabs(r)
	if r.Err() != nil {
		return nil, nil, r.Err()
	}
	p, partial, err = DecodeReply(r.Rest(), plan)
	if err == nil {
		p.Slabs = slabs
	}
	return p, partial, err
}
