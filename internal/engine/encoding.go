package engine

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
	"github.com/lanternwatch/shardlog/internal/wire"
)

const (
	formatVersion = 6
	// abridgedMark is added to the version of an encoding that says what it leaves
	// out, and numberedMark to that of one with sets in the reader's numbers.
	abridgedMark = 0x80
	numberedMark = 0x40
	// fingerprintBytes is how much of the plan's fingerprint an encoding carries.
	fingerprintBytes = 8
)

// ErrMalformed means that bytes are not an encoded partial of this plan.
var ErrMalformed = errors.New("malformed partial result")

// encoding is how a partial is written.
type encoding struct {
	// withoutBags leaves out the numbers of exact percentiles, for a reader that
	// can take them from the partial itself and so save sorting them.
	withoutBags bool
	// shared lets values be written as their numbers in the partial's dictionaries.
	shared bool
	// only, unless it is nil, has the groups to write. If shared is set, none may
	// be in a dictionary, unless the keys are written apart.
	only []uint32
	// abridged adds what has been left out, here or before. ask may allow more to
	// be, except from the groups in whole.
	abridged bool
	ask      Ask
	whole    map[uint32]bool
	// numbered adds sets in another node's numbers.
	numbered bool
}

// groups yields those to write, out of n.
func (how *encoding) groups(n int) iter.Seq[uint32] {
	only := how.only
	if only != nil {
		n = len(only)
	}
	return func(yield func(uint32) bool) {
		for i := range uint32(n) {
			if only != nil {
				i = only[i]
			}
			if !yield(i) {
				return
			}
		}
	}
}

// Append encodes the partial for MergeBytes on another node.
func (p *Partial) Append(dst []byte, ask Ask) ([]byte, error) {
	if p.err != nil {
		return dst, p.err
	}
	dst = p.append(dst, encoding{abridged: ask.Abridged, ask: ask})
	return dst, p.err
}

func (p *Partial) append(dst []byte, how encoding) []byte {
	p.inPlace = 0
	how.abridged, how.numbered, p.lessons = how.abridged || p.abridged, len(how.ask.Numbering) > 0 || p.numbered, nil
	dst = append(append(dst, formatVersion|byte(abridgedMark*oneIf(how.abridged)|numberedMark*oneIf(how.numbered))), p.fingerprint(how.shared)...)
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
func (p *Partial) MergeBytes(data []byte) error { return p.merge(input{Reader: *wire.NewReader(data)}) }

func (p *Partial) merge(from input) error {
	if p.err != nil {
		return p.err
	}
	in := &p.in
	*in = from
	version := in.Byte()
	in.abridged, in.numbered = version&abridgedMark != 0, version&numberedMark != 0
	p.abridged, p.numbered = p.abridged || in.abridged, p.numbered || in.numbered
	if version&^(abridgedMark|numberedMark) != formatVersion || !bytes.Equal(in.Raw(fingerprintBytes), p.fingerprint(in.shared)) {
		p.fail(fmt.Errorf("%w: it is of another plan or version", ErrMalformed))
		return p.err
	}
	p.warnings |= sql.Warnings(in.Uvarint())
	p.state.merge(in)
	if in.Done() != nil {
		p.fail(ErrMalformed)
	}
	*in = input{}
	p.charge(0)
	return p.err
}

// input is an encoded partial that is being merged.
type input struct {
	wire.Reader
	// trusted bytes came from Freeze in this process. Others are also put
	// through the checks that cost more than merging does.
	trusted                    bool
	shared, abridged, numbered bool // as in encoding
	// from has the bags that were left out, if they were.
	from *Partial
}

// value reads what value.AppendBinary wrote. A string may share the input's memory.
func (in *input) value() value.Value {
	v, rest, ok := readValue(in.Rest())
	if !ok {
		in.Fail()
		return value.Null
	}
	in.Reader = *wire.NewReader(rest)
	return v
}

// keys fills dst as by Bytes, with a shortcut for short ones.
func (in *input) keys(dst [][]byte) {
	rest := in.Reader
	b, at := rest.Rest(), 0
	for len(dst) > 0 && at < len(b) && b[at] < 0x80 && at+int(b[at]) < len(b) {
		end := at + 1 + int(b[at])
		dst[0], dst, at = b[at+1:end], dst[1:], end
	}
	in.Raw(at)
	for i := range dst {
		dst[i] = in.Bytes()
	}
}

func holdsValues(b []byte, n int) bool {
	for ok := true; n > 0; n-- {
		if _, b, ok = readValue(b); !ok {
			return false
		}
	}
	return len(b) == 0
}

// readValue is value.Decode, except that a short string shares b's memory,
// which must not change while the value is in use.
func readValue(b []byte) (v value.Value, rest []byte, ok bool) {
	if len(b) > 2 && value.Kind(b[0]) == value.KindString && b[1] < 0x80 && int(b[1]) <= len(b)-2 {
		return value.String(unsafe.String(&b[2], b[1])), b[2+b[1]:], true
	}
	v, rest, err := value.Decode(b)
	return v, rest, err == nil
}
