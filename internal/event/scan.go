package event

import "errors"

// scannerOf returns a parser that can read JSON, but has no builder to keep it in. Release it.
func scannerOf(data []byte) *parser {
	p := parsers.Get()
	p.data, p.lines, p.keys = data, false, p.keys[:0]
	return p
}

// ErrTrailing is what Members returns for a text that only begins with an object.
var ErrTrailing = errors.New("more follows the event's closing brace")

// Members calls visit with the name and the JSON value of each member of an object.
// A value is a part of object, and a name is good only during the call.
func Members(object []byte, visit func(name, value []byte)) error {
	p := scannerOf(object)
	defer p.release()
	switch brace := p.visitMembers(p.skipSpace(0), visit); {
	case brace < 0:
		return errors.New(p.reason)
	case p.skipSpace(brace+1) < len(object):
		return ErrTrailing
	}
	return nil
}

// visitMembers returns the index of the closing brace.
func (p *parser) visitMembers(i int, visit func(name, value []byte)) int {
	if p.at(i) != '{' {
		return p.expected("an object", i)
	}
	if p.at(p.skipSpace(i+1)) == '}' {
		return p.skipSpace(i + 1)
	}
	for {
		name, colon := p.keyText(p.skipSpace(i + 1))
		if colon < 0 {
			return colon
		}
		p.scratch = append(p.scratch[:0], name...) // since a value with escapes takes p.text
		start := p.skipSpace(colon)
		end := p.skipValue(start, 1)
		if end < 0 {
			return end
		}
		visit(p.scratch, p.data[start:end])
		i = p.skipSpace(end)
		switch p.at(i) {
		case ',':
		case '}':
			return i
		default:
			return p.expected("',' or '}'", i)
		}
	}
}
