package eventfile

import (
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// shape is the set of ways in which a cell can be read.
type shape uint16

const (
	// plain is a number as programs write it. withPoint and withComma name the decimal mark, and allow thousands to be grouped.
	plain shape = 1 << iota
	withPoint
	withComma
	// numeric is any of those, and whatever else a person would take for a number, such as (12.50).
	numeric
	// marked has a point or a comma. measured is a plain number that is no id: it has a fraction or a minus.
	marked
	measured
	// doubtful is a plain number that may be an id or a phone number: 1e5 or +4930123.
	doubtful
	// padded is a plain number whose fraction ends in 0, which a version would lose.
	padded
	boolean
	// letterT and letterF are PostgreSQL's booleans.
	letterT
	letterF
	// missing stands for no value among numbers and booleans.
	missing
	shapes = iota
)

const anyDigit = "0123456789"

// isFigure reports whether a text begins as a number, a date or a postcode does, and as hardly a name does.
func isFigure(text string) bool {
	_, text = cutSign(text)
	return text != "" && text[0]-'0' < 10
}

const groupSpaces = "\u00a0\u202f'’"

var (
	pointNumber    = regexp.MustCompile(`^[-−]?(0|[1-9]\d*|[1-9]\d{0,2}([,` + groupSpaces + `]\d{3})+)(\.\d+)?$`)
	commaNumber    = regexp.MustCompile(`^[-−]?(0|[1-9]\d*|[1-9]\d{0,2}([.` + groupSpaces + `]\d{3})+)(,\d+)?([eE][-+]\d\d?)?$`)
	otherNumber    = regexp.MustCompile(`^[-+−–(]?\p{Sc}? ?[-−]?([1-9１-９][\d０-９]*|[0０])([.,．` + groupSpaces + ` ][\d０-９]{3})*([.,．][\d０-９]+)?[\x{a0} ]?[\p{Sc}%]?[-)]?$`)
	numberWithUnit = regexp.MustCompile(`^-?\d[\d.,]* ?([nuµm]?s|sec|min|[kKMGT]i?B)$`)
	missingWords   = wordSet("na n/a #n/a <na> nan null none nil - -- — #div/0! #value! #ref! #name? #num! #null!")
	infinities     = wordSet("inf +inf -inf infinity +infinity -infinity")
)

func wordSet(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

func shapeOf(text string) shape {
	if s := plainShape(text); s != 0 {
		return s
	}
	const longestWord, longestNumber = 9, 40
	if len(text) <= longestWord {
		switch word := strings.ToLower(text); {
		case word == "true" || word == "false":
			return boolean
		case text == "t":
			return letterT
		case text == "f":
			return letterF
		case missingWords[word]:
			return missing
		case infinities[word]:
			return numeric
		}
	}
	if _, err := netip.ParseAddr(text); err == nil || len(text) > longestNumber {
		return 0
	}
	var s shape
	if pointNumber.MatchString(text) {
		s |= withPoint
	}
	if commaNumber.MatchString(text) {
		s |= withComma
	}
	if s == 0 && !otherNumber.MatchString(text) {
		return 0
	}
	if strings.ContainsAny(text, ".,") {
		s |= marked
	}
	return s | numeric
}

func cutDigits(text string) (digits, rest string) {
	i := 0
	for i < len(text) && text[i]-'0' < 10 {
		i++
	}
	return text[:i], text[i:]
}

func cutSign(text string) (sign byte, rest string) {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		return text[0], text[1:]
	}
	return 0, text
}

// plainShape returns 0 for all but a plain number. 007 is none, since its zeros would be lost.
func plainShape(text string) shape {
	sign, rest := cutSign(text)
	whole, rest := cutDigits(rest)
	rest, hasPoint := strings.CutPrefix(rest, ".")
	fraction, rest := cutDigits(rest)
	if hasPoint && fraction == "" || !hasPoint && whole == "" || len(whole) > 1 && whole[0] == '0' {
		return 0
	}
	s := plain | withPoint | numeric
	if !hasPoint || len(fraction) == 3 && rest == "" && len(whole) <= 3 && whole > "0" {
		s |= withComma
	}
	if hasPoint {
		s |= marked | measured
	}
	if strings.HasSuffix(fraction, "0") {
		s |= padded
	}
	if sign == '-' {
		s |= measured
	}
	if rest != "" {
		exponentSign, exponent := cutSign(rest[1:])
		if digits, after := cutDigits(exponent); rest[0]|0x20 != 'e' || digits == "" || len(digits) > 3 || after != "" {
			return 0
		}
		if _, err := strconv.ParseFloat(text, 64); err != nil {
			return 0
		}
		if exponentSign != 0 {
			s |= measured
		}
	}
	if s&measured == 0 && (sign == '+' || rest != "") {
		s |= doubtful
	}
	return s
}

// kind is how a column is read, in the words of messages.
type kind string

const (
	exactText    kind = "exact text"
	texts        kind = "text"
	booleans     kind = "booleans"
	numbers      kind = "numbers"
	pointNumbers kind = "numbers with grouped thousands"
	commaNumbers kind = "numbers with a decimal comma"
)

var respellers = map[kind]*strings.Replacer{pointNumbers: respeller(",", "."), commaNumbers: respeller(".", ",")}

func respeller(groupMark, decimalMark string) *strings.Replacer {
	pairs := []string{groupMark, "", decimalMark, ".", "−", "-"}
	for _, space := range groupSpaces {
		pairs = append(pairs, string(space), "")
	}
	return strings.NewReplacer(pairs...)
}

type column struct {
	name string
	key  []byte
	kind kind
}

// appendMember adds a cell to an open object, unless it has no value.
func (c *column) appendMember(object []byte, from cell) []byte {
	text := from.value()
	if c.kind == exactText && from.text != `\N` {
		text = from.text
	}
	if c.kind == exactText || c.kind == texts {
		if text == "" {
			return object
		}
		return appendString(appendKey(object, c.key), text)
	}
	text = strings.TrimSpace(text)
	switch {
	case text == "" || text[len(text)-1]-'0' > 9 && missingWords[strings.ToLower(text)]:
		return object
	case c.kind == booleans:
		return strconv.AppendBool(appendKey(object, c.key), text[0]|0x20 == 't')
	case c.kind != numbers:
		text = respellers[c.kind].Replace(text)
	}
	return appendNumber(appendKey(object, c.key), text)
}

// appendNumber spells a plain number as JSON, with all of its digits. An integer past int64 is an id, and becomes a string.
func appendNumber(dst []byte, text string) []byte {
	const int64Digits = 19
	if len(text) >= int64Digits && !strings.ContainsAny(text, ".eE") {
		if _, err := strconv.ParseInt(text, 10, 64); err != nil {
			return appendString(dst, text)
		}
	}
	sign, text := cutSign(text)
	if sign == '-' {
		dst = append(dst, '-')
	}
	if strings.HasPrefix(text, ".") {
		dst = append(dst, '0')
	}
	return append(dst, text...)
}
