package event

// Scanner reads JSON piece by piece, for the decoders of protocols that are spelt in it. After
// a failure its methods read nothing. Close it.
type Scanner struct {
	p *parser
	// At is the index of the next byte, or negative after a failure. To set it is to go on from there.
	At int
}

// NewScanner starts at the beginning of data.
func NewScanner(data []byte) Scanner { return Scanner{p: scannerOf(data)} }

// Close ends the life of all texts that were read.
func (s *Scanner) Close() { s.p.release() }

// Failed reports whether anything has failed, and Reason says what.
func (s *Scanner) Failed() bool { return s.At < 0 }

// Reason is that of the last failure.
func (s *Scanner) Reason() string { return s.p.reason }

// Fail is for a fault that the caller has found. An earlier one stays.
func (s *Scanner) Fail(format string, args ...any) {
	if s.At >= 0 {
		s.At = s.p.fail(format, args...)
	}
}

func (s *Scanner) expected(what string) {
	if s.At >= 0 {
		s.At = s.p.expected(what, s.At)
	}
}

// Peek skips white space, and returns the next byte, or zero if there is none.
func (s *Scanner) Peek() byte {
	if c := s.p.at(s.At); c > ' ' {
		return c
	}
	return s.peekPastSpace()
}

func (s *Scanner) peekPastSpace() byte {
	if s.At >= 0 {
		s.At = s.p.skipSpace(s.At)
	}
	return s.p.at(s.At)
}

// End fails unless only white space is left.
func (s *Scanner) End() {
	s.Peek()
	if s.At != len(s.p.data) {
		s.expected("the end of the body")
	}
}

// Take reads exactly these bytes, if they come next.
func (s *Scanner) Take(literal string) bool {
	data, end := s.p.data, s.At+len(literal)
	if s.At < 0 || end > len(data) || string(data[s.At:end]) != literal {
		return false
	}
	s.At = end
	return true
}

// Null reads a null, if one comes next.
func (s *Scanner) Null() bool { return s.Peek() == 'n' && s.Take("null") }

// Open reads the bracket '{' or '[', and reports whether there is a first member. If not, it reads the closing one too.
func (s *Scanner) Open(bracket byte) bool {
	const toCloser = '}' - '{'
	if s.Peek() != bracket {
		s.expected("'" + string(bracket) + "'")
		return false
	}
	s.At++
	if s.Peek() == bracket+toCloser {
		s.At++
		return false
	}
	return true
}

// Next follows a member, and reports whether there is another before the closing bracket.
func (s *Scanner) Next(closer byte) bool {
	c := s.p.at(s.At)
	if c <= ' ' {
		c = s.peekPastSpace()
	}
	if c == ',' || c == closer {
		s.At++
	} else {
		s.expected("',' or '" + string(closer) + "'")
	}
	return c == ','
}

// Key reads a member's name and its colon. The text is good until the next is read.
func (s *Scanner) Key() (text []byte) {
	if s.p.at(s.At) != '"' {
		s.Peek()
	}
	if s.At >= 0 {
		text, s.At = s.p.keyText(s.At)
	}
	return text
}

// PlainMember is Key and then String for a member without spaces or escapes, in ASCII. It reads nothing of any other.
func (s *Scanner) PlainMember() (key, text []byte, ok bool) {
	const between = `":"`
	data := s.p.data
	if s.p.at(s.At) != '"' {
		return nil, nil, false
	}
	keyEnd := plainRun(data, s.At+1)
	start := keyEnd + len(between)
	if start > len(data) || string(data[keyEnd:][:len(between)]) != between {
		return nil, nil, false
	}
	end := plainRun(data, start)
	if s.p.at(end) != '"' {
		return nil, nil, false
	}
	key, s.At = data[s.At+1:keyEnd], end+1
	return key, data[start:end], true
}

// String reads a string. The text is good until the next is read, or for as long as the data if it had no escapes.
func (s *Scanner) String() (text []byte) {
	if s.p.at(s.At) != '"' && s.Peek() != '"' {
		s.expected("a string")
		return nil
	}
	text, s.At = s.p.string(s.At)
	return text
}

// Raw reads any value of up to so many levels, and returns it as it is written.
func (s *Scanner) Raw(levels int) []byte {
	s.Peek()
	start := s.At
	if start >= 0 {
		s.At = s.p.skipValue(start, MaxDepth-levels)
	}
	if s.At < 0 {
		return nil
	}
	return s.p.data[start:s.At]
}
