package pgwire

import (
	"bytes"
	"cmp"
	"context"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// copyFormat is how COPY ... TO STDOUT writes rows.
type copyFormat struct {
	csv, header, forceQuote  bool
	delimiter, quote, escape byte
	null                     string
}

func newCopyFormat(options map[string]string) (*copyFormat, error) {
	f := &copyFormat{delimiter: '\t', null: `\N`, quote: '"'}
	switch format := strings.ToLower(options["format"]); format {
	case "csv":
		f.csv, f.delimiter, f.null = true, ',', ""
	case "", "text":
	default:
		return nil, errorf(notSupported, "COPY writes text or csv, not %.63q", format)
	}
	characters := map[string]*byte{"delimiter": &f.delimiter, "quote": &f.quote, "escape": &f.escape}
	for name, given := range options {
		lower := strings.ToLower(given)
		switch {
		case name == "format", name == "encoding" && strings.ReplaceAll(lower, "-", "") == "utf8":
		case name == "header":
			f.header = lower == "true" || lower == "on"
		case name == "null":
			f.null = given
		case name == "force_quote" && f.csv:
			f.forceQuote = true
		case characters[name] != nil && len(given) == 1 && !strings.ContainsAny(given, "\r\n"):
			*characters[name] = given[0]
		default:
			return nil, errorf(notSupported, "COPY does not take the option %.63s %.63q here", name, given)
		}
	}
	f.escape = cmp.Or(f.escape, f.quote)
	return f, nil
}

var textEscapes = map[byte]byte{'\\': '\\', '\n': 'n', '\r': 'r', '\t': 't', '\b': 'b', '\f': 'f', '\v': 'v'}

func (f *copyFormat) appendField(line, field []byte, forceQuote bool) []byte {
	if !f.csv {
		for _, c := range field {
			if c < ' ' && textEscapes[c] != 0 || c == '\\' || c == f.delimiter {
				line, c = append(line, '\\'), cmp.Or(textEscapes[c], c)
			}
			line = append(line, c)
		}
		return line
	}
	special := bytes.ContainsAny(field, string([]byte{f.delimiter, f.quote, '\n', '\r'}))
	if !forceQuote && !special && string(field) != f.null && string(field) != `\.` {
		return append(line, field...)
	}
	line = append(line, f.quote)
	for _, c := range field {
		if c == f.quote || c == f.escape {
			line = append(line, f.escape)
		}
		line = append(line, c)
	}
	return append(line, f.quote)
}

// sendCopy sends all of a portal's rows as the data of a COPY.
func (s *session) sendCopy(ctx context.Context, p *portal) error {
	f := p.statement.copy
	s.wire.Send(&pgproto3.CopyOutResponse{ColumnFormatCodes: make([]uint16, len(p.columns))})
	var line, field []byte
	capacity := rowCapacity{session: s}
	defer capacity.free()
	send := func() {
		line = append(line[:max(len(line)-1, 0)], '\n') // in place of the last delimiter
		s.wire.Send(&pgproto3.CopyData{Data: line})
		s.sent(len(line) + 5)
		line = line[:0]
	}
	if f.header {
		for _, c := range p.columns {
			line = append(f.appendField(line, []byte(c.name), false), f.delimiter)
		}
		send()
	}
	for _, row := range p.rows {
		for i, v := range row {
			if err := capacity.fit(len(line)); err != nil {
				return err
			}
			if v.IsNull() {
				line = append(append(line, f.null...), f.delimiter)
				continue
			}
			var err error
			field, err = s.encode(field[:0], p.columns[i], pgtype.TextFormatCode, v)
			if err != nil {
				return err
			}
			line = append(f.appendField(line, field, f.forceQuote), f.delimiter)
		}
		send()
		if err := cmp.Or(s.writeErr, ctx.Err()); err != nil {
			return err
		}
	}
	s.wire.Send(&pgproto3.CopyDone{})
	s.wire.Send(&pgproto3.CommandComplete{CommandTag: []byte("COPY " + strconv.Itoa(len(p.rows)))})
	p.release()
	p.rows = nil
	return s.writeErr
}
