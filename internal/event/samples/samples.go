// Package samples reads Prometheus's remote write, in versions 1 and 2, straight into the columns of a block. It does no I/O.
package samples

import (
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
	tagSeries1   = protobuf.Tag(1<<3 | protowire.BytesType)
	tagMetadata1 = protobuf.Tag(3<<3 | protowire.BytesType)
	tagSymbol    = protobuf.Tag(4<<3 | protowire.BytesType)
	tagSeries2   = protobuf.Tag(5<<3 | protowire.BytesType)
	tagLabels    = protobuf.Tag(1<<3 | protowire.BytesType)
	tagLabelRef  = protobuf.Tag(1<<3 | protowire.VarintType)
	tagSample    = protobuf.Tag(2<<3 | protowire.BytesType)
	// These two are of version 1. Version 2 has them the other way round.
	tagExemplar  = protobuf.Tag(3<<3 | protowire.BytesType)
	tagHistogram = protobuf.Tag(4<<3 | protowire.BytesType)

	tagName  = protobuf.Tag(1<<3 | protowire.BytesType)
	tagText  = protobuf.Tag(2<<3 | protowire.BytesType)
	tagValue = protobuf.Tag(1<<3 | protowire.Fixed64Type)
	tagTime  = protobuf.Tag(2<<3 | protowire.VarintType)
	// tagStartTime is of version 2.
	tagStartTime = protobuf.Tag(3<<3 | protowire.VarintType)
)

const (
	// maxLabels leaves an event room for the sample's own fields.
	maxLabels = event.MaxEventFields - 2
	// reserveStep is the most memory that is used before it is reserved, and partSamples bounds the samples that wait for the builder.
	reserveStep, partSamples = 256 << 10, 1 << 14
	// pauseStep is the work between two pauses, in bytes of text that may have been read. Labels and series have costs besides.
	pauseStep, workPerLabel, workPerSeries = 8 << 20, 64, 256
)

// ErrMalformed refuses a whole request.
var ErrMalformed = errors.New("the body is not a request of remote write in protobuf")

// ErrOtherVersion is ErrMalformed for a request whose series would all be passed over.
var ErrOtherVersion = fmt.Errorf("%w of the version that its Content-Type names", ErrMalformed)

var errBadRefs = errors.New("its labels are not pairs of the request's symbols")

// Tally counts what a request had.
type Tally struct {
	// Saved counts the samples that were taken, repeats included.
	Saved int
	// Rejected counts those that were left out, and Reason is that of the first.
	Rejected int
	Reason   string
	// Histograms, Exemplars and StartTimes are not taken.
	Histograms, Exemplars, StartTimes int
	// Undated counts the samples whose time is zero, which the protocol can't tell from none.
	Undated int
}

// Body is a request, decompressed.
type Body struct {
	Format event.Format
	Data   []byte
	// MaxValueBytes bounds a label's value.
	MaxValueBytes int
	// Reserve is told as the builder comes to need more memory. Its error ends the parse.
	Reserve func(bytes int) error
	// Pause, if it is set, is called after every few milliseconds of work. Its error ends the parse.
	Pause func() error
}

type parser struct {
	Body
	Tally
	to       *block.SeriesBuilder
	reserved int
	work     int
	symbols  [][]byte
	// ended is the error of Pause.
	ended error

	// These describe the series being read.
	nameRef    uint64 // waits for its value if hasNameRef is set
	hasNameRef bool
	samples    block.Samples
	fault      error
}

// Parse adds a request's samples to a builder. A bad series or sample is left out, and counted. After an error,
// which is ErrMalformed, event.ErrTooLarge or what Reserve or Pause returned, the builder may only be reset.
func Parse(to *block.SeriesBuilder, body Body) (Tally, error) {
	p := parser{Body: body, to: to, reserved: to.Bytes()}
	defer to.EndRequest()
	wanted := tagSeries1
	if body.Format == event.RemoteWrite2 {
		wanted = tagSeries2
		if err := each(body.Data, tagSymbol, p.addSymbol); err != nil {
			return Tally{}, err
		}
	}
	hasSeries := false
	err := each(body.Data, wanted, func(series []byte) error {
		hasSeries = true
		return p.addSeries(series)
	})
	if err == nil && !hasSeries {
		err = checkEmpty(body)
	}
	return p.Tally, err
}

// checkEmpty refuses a request without series, if it has the other version's, or nothing of its own version.
func checkEmpty(body Body) error {
	allowed := tagMetadata1
	if body.Format == event.RemoteWrite2 {
		allowed = tagSymbol
	}
	isKnown := len(body.Data) == 0
	for rest := body.Data; len(rest) > 0; {
		var tag protobuf.Tag
		tag, _, _, rest = protobuf.Next(rest)
		if tag == tagSeries1 || tag == tagSeries2 {
			return ErrOtherVersion
		}
		isKnown = isKnown || tag == allowed
	}
	if !isKnown {
		return ErrOtherVersion
	}
	return nil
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
	p.to.Begin()
	p.samples.Truncate(0)
	p.fault, p.hasNameRef = nil, false
	many, second := false, p.Format == event.RemoteWrite2
	for rest := message; ; {
		if !second {
			rest = p.to.Repeat(rest)
		}
		if len(rest) == 0 {
			break
		}
		tag, number, content, next := protobuf.Next(rest)
		ok, field := tag != 0, rest[:len(rest)-len(next)]
		rest = next
		switch {
		case tag == tagLabels && !second:
			ok = p.readLabel(content, field)
		case tag == tagLabels:
			ok = p.readRefs(content)
		case tag == tagLabelRef && second:
			p.addRef(number, nil)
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
	if n := p.to.Pending(); p.fault == nil && p.hasNameRef {
		p.fault = errBadRefs
	} else if p.fault == nil && (n == 0 || n > maxLabels) {
		p.fault = fmt.Errorf("it has %d labels, and must have from 1 to %d", n, maxLabels)
	}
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

func (p *parser) readLabel(message, spelling []byte) bool {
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
	p.addLabel(name, text, spelling)
	return true
}

func (p *parser) spend(work int) {
	p.work += work
	if p.work > pauseStep && p.Pause != nil && p.ended == nil {
		p.work, p.ended = 0, p.Pause()
	}
}

func (p *parser) addLabel(name, text, spelling []byte) {
	p.spend(workPerLabel + len(name) + len(text))
	switch {
	case p.fault != nil || p.ended != nil || p.to.Pending() > maxLabels:
	case len(text) > p.MaxValueBytes:
		p.fault = fmt.Errorf("the value of its label %.300q is longer than the tenant's limit value_bytes of %d", name, p.MaxValueBytes)
	case len(text) > block.MaxLabelBytes:
		p.fault = fmt.Errorf("the value of its label %.300q has 16 MiB or more, which PromQL can't read", name)
	default:
		p.fault = p.to.Label(name, text, spelling)
	}
}

func (p *parser) readRefs(packed []byte) bool {
	var pair []byte
	for {
		if !p.hasNameRef {
			packed = p.to.Repeat(packed)
			pair = packed
		}
		if len(packed) == 0 {
			return true
		}
		ref, n := protowire.ConsumeVarint(packed)
		if n < 0 {
			return false
		}
		packed = packed[n:]
		p.addRef(ref, pair[:max(len(pair)-len(packed), 0)])
	}
}

// addRef takes the number of a symbol, which is in turn a label's name and its value.
func (p *parser) addRef(ref uint64, spelling []byte) {
	p.hasNameRef = !p.hasNameRef
	switch {
	case ref >= uint64(len(p.symbols)):
		p.fault = errBadRefs
	case p.hasNameRef:
		p.nameRef = ref
	case p.fault == nil:
		p.addLabel(p.symbols[p.nameRef], p.symbols[ref], spelling)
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
		case tagStartTime:
			p.StartTimes += int(min(number, 1))
		}
	}
	isInSeconds := time >= event.Year2000/1e9 && time <= block.MaxMillis/1000
	if time <= block.MaxMillis && !isInSeconds {
		if time == 0 {
			p.Undated++
		}
		p.samples.Append(int64(time), math.Float64frombits(bits))
		return true
	}
	p.Rejected++
	if p.Reason == "" && isInSeconds {
		p.Reason = fmt.Sprintf("a sample has the time %d, which is in seconds: send milliseconds", time)
	} else if p.Reason == "" {
		p.Reason = fmt.Sprintf("a sample has the time %d, which is not from 1970 to 2261 in milliseconds", int64(time))
	}
	return true
}

// flush hands the samples so far to the builder.
func (p *parser) flush() error {
	n, fault := p.samples.Len(), p.fault
	p.spend(workPerSeries)
	if p.ended != nil {
		return p.ended
	}
	if err := p.reserve(); err != nil { // for the labels' text, before it is copied
		return err
	}
	if n > 0 && fault == nil {
		p.to.Add(p.samples)
	}
	p.samples.Truncate(0)
	if fault == nil {
		p.Saved += n
	} else {
		p.Rejected += n
	}
	if fault != nil && n > 0 && p.Reason == "" {
		p.Reason = fmt.Sprintf("a series was left out because %v", fault)
	}
	if p.to.Labels() > event.MaxBatchFields {
		return event.ErrTooLarge
	}
	return p.reserve()
}

func (p *parser) reserve() error {
	if lacking := p.to.Bytes() - p.reserved; lacking > reserveStep {
		p.reserved += lacking
		return p.Reserve(lacking)
	}
	return nil
}
