package engine

import (
	"bytes"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	formatVersion = 9
	// prunedMark is added to the version of an encoding that says what it leaves
	// out, and numberedMark to that of one with sets in the reader's numbers.
	prunedMark   = 0x80
	numberedMark = 0x40
	// countedMark is added to that of a Counted plan's.
	countedMark = 0x20
	// fingerprintBytes is how much of the plan's fingerprint an encoding carries.
	fingerprintBytes = 8
)

// Append encodes the partial for MergeBytes on another node.
func (p *Partial) Append(dst []byte, ask Ask) ([]byte, error) {
	if p.env.Err != nil {
		return dst, p.env.Err
	}
	dst = p.append(dst, agg.Encoding{Pruned: ask.Pruned, Ask: ask, Spread: p.Spread})
	return dst, p.env.Err
}

func (p *Partial) append(dst []byte, how agg.Encoding) []byte {
	how.Pruned, how.Numbered, p.env.Lookups = how.Pruned || p.pruned, len(how.Ask.Numbering) > 0 || p.numbered, nil
	how.Counted = p.plan.Counted && !how.Numbered
	marks := prunedMark*vector.OneIf(how.Pruned) | numberedMark*vector.OneIf(how.Numbered) | countedMark*vector.OneIf(how.Counted)
	dst = append(append(dst, formatVersion|byte(marks)), p.fingerprint(how.Shared)...)
	return p.state.append(wire.AppendUvarint(dst, p.warnings), how)
}

func (p *Partial) fingerprint(shared bool) []byte {
	if shared {
		return p.shared.fingerprint[:fingerprintBytes]
	}
	return p.plan.Fingerprint[:fingerprintBytes]
}

// MergeBytes adds a partial that Append wrote, or fails with ErrMalformed. The
// partial may go on referring to data, so the caller must not reuse it.
func (p *Partial) MergeBytes(data []byte) error {
	return p.merge(agg.Input{Reader: *wire.NewReader(data)})
}

func (p *Partial) merge(from agg.Input) error {
	if p.env.Err != nil {
		return p.env.Err
	}
	in := &p.in
	*in = from
	version := in.Byte()
	in.Pruned, in.Numbered, in.Counted = version&prunedMark != 0, version&numberedMark != 0, version&countedMark != 0
	p.pruned, p.numbered = p.pruned || in.Pruned, p.numbered || in.Numbered
	if version&^(prunedMark|numberedMark|countedMark) != formatVersion || !bytes.Equal(in.Raw(fingerprintBytes), p.fingerprint(in.Shared)) {
		p.env.Fail(fmt.Errorf("%w: it is of another plan or version", ErrMalformed))
		return p.env.Err
	}
	p.warnings |= sql.Warnings(in.Uvarint())
	p.state.merge(in)
	if in.Done() != nil {
		p.env.Fail(ErrMalformed)
	}
	*in = agg.Input{}
	p.env.Charge(0)
	return p.env.Err
}

// FormatVersion is that of encoded partial results.
const FormatVersion = formatVersion
