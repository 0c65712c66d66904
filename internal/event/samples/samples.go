// Package samples reads Prometheus's remote write, in versions 1 and 2, straight into the columns of a block. It does no I/O.
package samples

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/protobuf"
)

// DefaultDataset takes the samples of a request that names no other.
const DefaultDataset = "metrics"

// The tags of the two versions' messages.
const (
	tagSeries1  = protobuf.Tag(1<<3 | protowire.BytesType)
	tagSymbol   = protobuf.Tag(4<<3 | protowire.BytesType)
	tagSeries2  = protobuf.Tag(5<<3 | protowire.BytesType)
	tagLabels   = protobuf.Tag(1<<3 | protowire.BytesType)
	tagLabelRef = protobuf.Tag(1<<3 | protowire.VarintType)
	tagSample   = protobuf.Tag(2<<3 | protowire.BytesType)
	// These two are of version 1. Version 2 has them the other way round.
	tagExemplar  = protobuf.Tag(3<<3 | protowire.BytesType)
	tagHistogram = protobuf.Tag(4<<3 | protowire.BytesType)

	tagName  = protobuf.Tag(1<<3 | protowire.BytesType)
	tagText  = protobuf.Tag(2<<3 | protowire.BytesType)
	tagValue = protobuf.Tag(1<<3 | protowire.Fixed64Type)
	tagTime  = protobuf.Tag(2<<3 | protowire.VarintType)
)

const (
	// maxLabels leaves an event room for the sample's own fields.
	maxLabels = event.MaxEventFields - 2
	// reserveStep is the most memory that is used before it is reserved, and partSamples bounds the samples that wait for the builder.
	reserveStep, partSamples = 256 << 10, 1 << 14
)

// ErrMalformed refuses a whole request.
var ErrMalformed = errors.New("the body is not a request of remote write in protobuf")

// Tally counts what a request had.
type Tally struct {
	// Saved counts the samples that were taken, repeats included.
	Saved int
	// Rejected counts those that were left out, and Reason is that of the first.
	Rejected int
	Reason   string
	// Histograms and Exemplars are not taken.
	Histograms, Exemplars int
}

// Body is a request, decompressed.
type Body struct {
	Format event.Format
	Data   []byte
	// MaxValueBytes bounds a label's value.
	MaxValueBytes int
	// Reserve is told as the builder comes to need more memory. Its error ends the parse.
	Reserve func(bytes int) error
}

type parser struct {
	Body
	Tally
	to       *block.SeriesBuilder
	reserved int
	symbols  [][]byte

	// These describe the series being read.
	labels  []block.RawLabel
	refs    []uint64
	samples block.Samples
	fault   error
}

// Parse adds a request's samples to a builder. A bad series or sample is left out, and counted. After an error,
// which is ErrMalformed, event.ErrTooLarge or what Reserve returned, the builder may only be reset.
func Parse(to *block.SeriesBuilder, body Body) (Tally, error) {
	p := parser{Body: body, to: to, reserved: to.Bytes()}
	wanted := tagSeries1
	if body.Format == event.RemoteWrite2 {
		wanted = tagSeries2
		if err := each(body.Data, tagSymbol, p.addSymbol); err != nil {
			return Tally{}, err
		}
	}
	err := each(body.Data, wanted, p.addSeries)
	return p.Tally, err
}

// each visits a message's fields that have a tag.
func each(message []byte, wanted protobuf.Tag, visit func(content []byte) error) error {
	for len(message) > 0 {
		tag, _, content, rest := protobuf.Next(message)
		if tag == 0 {
			return ErrMalformed
		}
		message = rest
		if tag == wanted {
			if err := visit(content); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *parser) addSymbol(text []byte) error {
	const bytesPerSymbol = 48
	p.symbols = append(p.symbols, text)
	if len(p.symbols)%(reserveStep/bytesPerSymbol) == 0 {
		return p.Reserve(reserveStep)
	}
	return nil
}

func (p *parser) addSeries(message []byte) error {
	p.labels, p.refs, p.fault = p.labels[:0], p.refs[:0], nil
	p.samples.Truncate(0)
	many, second := false, p.Format == event.RemoteWrite2
	for rest := message; len(rest) > 0; {
		tag, number, content, next := protobuf.Next(rest)
		ok := tag != 0
		rest = next
		switch {
		case tag == tagLabels && !second:
			ok = p.readLabel(content)
		case tag == tagLabels:
			ok = p.readRefs(content)
		case tag == tagLabelRef && second:
			p.addRef(number)
		case tag == tagSample && len(message) > partSamples:
			many = true
		case tag == tagSample:
			ok = p.readSample(content)
		case tag == tagExemplar && !second, tag == tagHistogram && second:
			p.Exemplars++
		case tag == tagExemplar, tag == tagHistogram:
			p.Histograms++
		}
		if !ok {
			return ErrMalformed
		}
	}
	p.resolveRefs()
	if many { // in parts, once all the labels are known
		if err := each(message, tagSample, p.addSample); err != nil {
			return err
		}
	}
	return p.flush()
}

func (p *parser) addSample(message []byte) error {
	if !p.readSample(message) {
		return ErrMalformed
	}
	if p.samples.Len() < partSamples {
		return nil
	}
	return p.flush()
}

func (p *parser) readLabel(message []byte) bool {
	name, text, ok := protobuf.ShortPair(message)
	if !ok {
		name, text = nil, nil
	}
	for !ok && len(message) > 0 {
		tag, _, content, rest := protobuf.Next(message)
		message = rest
		switch tag {
		case 0:
			return false
		case tagName:
			name = content
		case tagText:
			text = content
		}
	}
	p.addLabel(name, text)
	return true
}

func (p *parser) addLabel(name, text []byte) {
	if len(p.labels) < maxLabels && len(text) <= p.MaxValueBytes {
		p.labels = append(p.labels, block.RawLabel{Name: name, Value: text})
	} else if p.fault == nil {
		p.fault = fmt.Errorf("it has more than %d labels, or one that is longer than the tenant's limit value_bytes of %d", maxLabels, p.MaxValueBytes)
	}
}

func (p *parser) readRefs(packed []byte) bool {
	for len(packed) > 0 {
		ref, n := protowire.ConsumeVarint(packed)
		if n < 0 {
			return false
		}
		p.addRef(ref)
		packed = packed[n:]
	}
	return true
}

func (p *parser) addRef(ref uint64) {
	if len(p.refs) < 2*(maxLabels+1) {
		p.refs = append(p.refs, ref)
	}
}

func (p *parser) resolveRefs() {
	for refs := p.refs; len(refs) > 0; refs = refs[2:] {
		if len(refs) == 1 || max(refs[0], refs[1]) >= uint64(len(p.symbols)) {
			p.fault = errors.New("its labels are not pairs of the request's symbols")
			return
		}
		p.addLabel(p.symbols[refs[0]], p.symbols[refs[1]])
	}
}

func (p *parser) readSample(message []byte) bool {
	var bits, time uint64
	for len(message) > 0 {
		tag, number, _, rest := protobuf.Next(message)
		message = rest
		switch tag {
		case 0:
			return false
		case tagValue:
			bits = number
		case tagTime:
			time = number
		}
	}
	if time <= block.MaxMillis {
		p.samples.Append(int64(time), math.Float64frombits(bits))
		return true
	}
	p.Rejected++
	if p.Reason == "" {
		p.Reason = fmt.Sprintf("a sample has the time %d, which is not from 1970 to 2261 in milliseconds", int64(time))
	}
	return true
}

// flush hands the samples so far to the builder.
func (p *parser) flush() error {
	n, fault := p.samples.Len(), p.fault
	if n > 0 && fault == nil {
		fault = p.to.Add(p.labels, p.samples)
	}
	p.samples.Truncate(0)
	if fault == nil {
		p.Saved += n
	} else {
		p.Rejected += n
	}
	if fault != nil && n > 0 && p.Reason == "" {
		p.Reason = fmt.Sprintf("a series of %.200q was left out because %v", p.metricName(), fault)
	}
	if p.to.Labels() > event.MaxBatchFields {
		return event.ErrTooLarge
	}
	if lacking := p.to.Bytes() - p.reserved; lacking > reserveStep {
		p.reserved += lacking
		return p.Reserve(lacking)
	}
	return nil
}

func (p *parser) metricName() (name string) {
	for _, l := range p.labels {
		if string(l.Name) == block.NameLabel {
			name = cmp.Or(name, string(l.Value))
		}
	}
	return name
}
