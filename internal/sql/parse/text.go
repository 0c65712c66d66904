package parse

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/pressure"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// MaxTextBytes is the longest statement or condition.
const MaxTextBytes = 1 << 20

// PostgreSQL's parser is C, and writing out its tree recurses without a check,
// so a deep tree would overflow the stack and kill the process. Every level of a
// tree takes at least one token that is not a name, a constant or a comma, so
// counting those bounds the depth whatever the grammar allows.
const (
	maxStructureTokens = 4096
	maxTokens          = 200_000
	maxBrackets        = 256
)

// MaxParserName is the length at which the parser silently cuts a name short.
const MaxParserName = 63

// Reading a text takes up to 250 times its size, before any query's budget
// applies. So long texts take turns, in two queues, and ordinary ones never wait.
const longTextBytes, hugeTextBytes = 8 << 10, 128 << 10

var longPermits, hugePermits = make(chan struct{}, 4), make(chan struct{}, 1)

// acquirePermit waits until there is room to read text.
func acquirePermit(text string) (end func()) {
	permits := longPermits
	switch {
	case len(text) <= longTextBytes || len(text) > MaxTextBytes:
		return func() {}
	case len(text) > hugeTextBytes:
		permits = hugePermits
	}
	permits <- struct{}{}
	// About half of what reading takes is the parser's own, which Go's collector does not see.
	release := pressure.Outside(int64(min(mostTokens(text), maxTokens)*parseBytesPerToken+len(text)*parseBytesPerChar) / 2)
	return func() {
		release()
		<-permits
	}
}

// scan returns text's tokens, if that is safe.
func scan(text string) (*pg.ScanResult, error) {
	switch {
	case len(text) > MaxTextBytes:
		return nil, sql.Errorf("the SQL is longer than %d bytes", MaxTextBytes)
	case !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0:
		// C would stop reading at a NUL, and a delete could lose its last condition.
		return nil, sql.Errorf("the SQL holds a NUL or is not valid UTF-8")
	case rescanCost(text) > maxRescanCost:
		return nil, sql.Errorf("the SQL has too many operator characters in a row")
	}
	scanned, err := pg.Scan(text)
	if err != nil {
		return nil, parserError(err)
	}
	return scanned, nil
}

// scanForParser is scan, and refuses a text that is not safe to parse.
func scanForParser(text string, opens func(pg.Token) bool) (*pg.ScanResult, error) {
	if err := checkBeginning(text); err != nil {
		return nil, err
	}
	scanned, err := scan(text)
	return scanned, cmp.Or(err, checkSize(scanned.GetTokens()), checkGrammar(scanned.GetTokens(), opens))
}

// checkBeginning refuses a huge text whose first tokens are already too much. Huge texts are read one at a time, so it would hold up others.
func checkBeginning(text string) error {
	if len(text) <= hugeTextBytes || len(text) > MaxTextBytes {
		return nil
	}
	begun, _ := scan(text[:longTextBytes]) // It fails if the cut is within a string.
	tokens := begun.GetTokens()
	return checkSize(tokens[:max(len(tokens)-1, 0)]) // The last may be cut short.
}

func parseOne(text string) (*pg.ParseResult, error) {
	parsed, err := pg.Parse(text)
	if err != nil {
		return nil, parserError(err)
	}
	if len(parsed.Stmts) != 1 {
		return nil, sql.Errorf("expected one statement, but there are %d", len(parsed.Stmts))
	}
	return parsed, nil
}

// Split cuts a script at its semicolons. It drops empty statements, and the
// comments before and after the others.
func Split(script string) ([]string, error) {
	defer acquirePermit(script)()
	scanned, err := scan(script)
	if err != nil {
		return nil, err
	}
	var statements []string
	start, end := -1, -1
	finish := func(at int) {
		if end < 0 {
			end = at
		}
		if start >= 0 {
			statements = append(statements, strings.TrimSpace(script[start:end]))
		}
		start, end = -1, -1
	}
	for _, token := range scanned.Tokens {
		switch at := int(token.Start); {
		case token.Token == pg.Token_ASCII_59:
			finish(at)
		case token.Token == pg.Token_SQL_COMMENT || token.Token == pg.Token_C_COMMENT:
			if end < 0 {
				end = at
			}
		case start < 0:
			start, end = at, -1
		default:
			end = -1
		}
	}
	finish(len(script))
	return statements, nil
}

// QuoteName writes a name as a statement must, with quotes only if it needs them.
func QuoteName(name string) string {
	if strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") == "" {
		if s, err := scan(name); err == nil && len(s.Tokens) == 1 &&
			(s.Tokens[0].Token == pg.Token_IDENT || s.Tokens[0].KeywordKind == pg.KeywordKind_UNRESERVED_KEYWORD) {
			return name
		}
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// prepare checks that text is safe to parse, and rewrites the names that the
// parser would get wrong.
func (s *Statement) prepare(text string) (string, error) {
	scanned, err := scanForParser(text, opensQuery)
	if err != nil {
		return "", err
	}
	var out strings.Builder
	done := 0
	for i, token := range scanned.Tokens {
		word := text[token.Start:max(token.Start, min(token.End, int32(len(text))))]
		switch {
		case token.Token == pg.Token_PARAM:
			var n int
			if _, err := fmt.Sscanf(word, "$%d", &n); err != nil || n < 1 || n > maxParams {
				return "", sql.Errorf("parameters are numbered from $1 to $%d", maxParams)
			}
			s.Params = max(s.Params, n)
			continue
		case token.Token == pg.Token_UIDENT && len(word) > MaxParserName:
			return "", sql.Errorf(`a name written as U&"..." may be at most %d bytes long`, MaxParserName)
		case token.Token == pg.Token_IDENT && len(word) > MaxParserName:
			word = s.standIn(Unquote(word))
		case token.Token == pg.Token_XCONST && i > 0 && scanned.Tokens[i-1].Token == pg.Token_ASCII_46:
			name, err := hex.DecodeString(strings.TrimSuffix(word[min(2, len(word)):], "'")) // See QuoteField.
			if err != nil {
				return "", sql.Errorf("expected a name after the dot")
			}
			word, s.hexNames = s.standIn(string(name)), true
		case isFieldKeyword(scanned.Tokens, i):
			word = strings.ToLower(word)
		default:
			continue
		}
		out.WriteString(text[done:token.Start] + ` "` + word + `" `)
		done = int(token.End)
	}
	return out.String() + text[done:], nil
}

// maxRescanCost allows one run of 4,096 operator characters, or many shorter ones.
const maxRescanCost = 4096 * 4096 / 2

// rescanCost bounds the characters that the scanner reads again. It takes a
// whole run such as +-+-+- or /*/*/* and then gives back all but its start,
// which is quadratic, and a call into C can't be cancelled.
func rescanCost(text string) int {
	cost, run := 0, 0
	for i := range len(text) {
		run++
		if strings.IndexByte("~!@#^&|`?+-*/%<>=", text[i]) < 0 {
			run = 0
		}
		cost += run
	}
	return cost
}

func checkSize(tokens []*pg.ScanToken) error {
	structure, brackets := 0, 0
	for i, token := range tokens {
		switch token.Token {
		case pg.Token_IDENT, pg.Token_SCONST, pg.Token_ICONST, pg.Token_FCONST, pg.Token_PARAM,
			pg.Token_ASCII_44, pg.Token_SQL_COMMENT, pg.Token_C_COMMENT:
			continue
		case pg.Token_ASCII_45: // the sign of a number in a list
			if i > 0 && tokens[i-1].Token == pg.Token_ASCII_44 && i+1 < len(tokens) &&
				(tokens[i+1].Token == pg.Token_ICONST || tokens[i+1].Token == pg.Token_FCONST) {
				continue
			}
		case pg.Token_ASCII_40:
			brackets++
			if brackets > maxBrackets {
				return sql.Errorf("the SQL is nested too deeply: at most %d levels of brackets", maxBrackets)
			}
		case pg.Token_ASCII_41:
			brackets--
			continue
		}
		structure++
	}
	if structure > maxStructureTokens || len(tokens) > maxTokens {
		return sql.Errorf("the SQL is too complex: at most %d operators and keywords, and %d tokens; IN is cheaper than many ORs",
			maxStructureTokens, maxTokens)
	}
	return nil
}

// isFieldKeyword reports whether token i is a keyword that can only be meant as
// a name: the start of a dotted one, as in group.id, or user, which in
// PostgreSQL would silently be the name of the login.
func isFieldKeyword(tokens []*pg.ScanToken, i int) bool {
	if tokens[i].KeywordKind == pg.KeywordKind_NO_KEYWORD {
		return false
	}
	return tokens[i].Token == pg.Token_USER || i+1 < len(tokens) && tokens[i+1].Token == pg.Token_ASCII_46
}

// Unquote returns the name that an identifier stands for. As in PostgreSQL, only
// ASCII letters fold.
func Unquote(word string) string {
	if word[0] == '"' {
		return strings.ReplaceAll(word[1:len(word)-1], `""`, `"`)
	}
	return strings.Map(func(r rune) rune {
		if r >= 'A' && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, word)
}

// QuoteField writes a field's name, to follow a table's and a dot. Events may have names that no identifier
// can spell, and a * must still read them. Those are written as x'6100', which means nothing else after a dot.
func QuoteField(name string) string {
	if name == "" || strings.IndexByte(name, 0) >= 0 || !utf8.ValidString(name) {
		return fmt.Sprintf("x'%x'", name)
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// standIn returns a short name to give the parser in place of a long one.
func (s *Statement) standIn(name string) string {
	sum := sha256.Sum256([]byte(name))
	short := fmt.Sprintf("long name %x", sum[:16])
	if s.longNames == nil {
		s.longNames = map[string]string{}
	}
	s.longNames[short] = name
	return short
}

// Identifier returns the name that the user wrote, given the one that was parsed.
func (s *Statement) Identifier(parsed string) string {
	if name, ok := s.longNames[parsed]; ok {
		return name
	}
	return parsed
}

func parserError(err error) error {
	return sql.Errorf("%s", sql.Abbreviate(strings.ToValidUTF8(err.Error(), "?")))
}

// Memory that reading a text takes, as measured.
const scanBytesPerToken, parseBytesPerToken, parseBytesPerChar = 150, 1000, 8

// Charge charges a planning meter for parsing or splitting a text. The parser
// is C, and can be neither stopped nor counted while it runs. A short text is free.
func Charge(m *sql.Meter, text string) error {
	if len(text) <= longTextBytes || len(text) > MaxTextBytes || checkBeginning(text) != nil && !strings.Contains(text, ";") {
		return nil
	}
	scanBytes := int64(mostTokens(text)) * scanBytesPerToken
	err := cmp.Or(m.Pause(), m.Reserve(scanBytes))
	if err != nil {
		return err
	}
	scanned, err := scan(text)
	if err != nil || checkSize(scanned.Tokens) != nil && !strings.Contains(text, ";") {
		return nil // parsing stops as early, and says why
	}
	parseBytes := int64(len(scanned.Tokens)*parseBytesPerToken + len(text)*parseBytesPerChar)
	return cmp.Or(m.Reserve(max(parseBytes-scanBytes, 0)), m.Pause())
}

// mostTokens counts as if nothing were quoted.
func mostTokens(text string) (tokens int) {
	inWord := false
	for i := range len(text) {
		c := text[i]
		wordy := c >= utf8.RuneSelf || c == '_' || 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9'
		if c > ' ' && !(wordy && inWord) {
			tokens++
		}
		inWord = wordy
	}
	return tokens
}

// CastParams returns text with each parameter $n cast to types[n-1], unless that is "".
// A plan takes a parameter for a literal of its value, so this is how a protocol says that
// a string is only a string, a time a date, or a number a double precision.
func CastParams(text string, types []string) (string, error) {
	defer acquirePermit(text)()
	scanned, err := scan(text)
	if err != nil {
		return "", err
	}
	var out strings.Builder
	done := 0
	for i, token := range scanned.Tokens {
		if token.Token != pg.Token_PARAM {
			continue
		}
		param := text[token.Start:token.End]
		if n, err := strconv.Atoi(param[1:]); err == nil && n >= 1 && n <= len(types) && types[n-1] != "" {
			if slices.Contains(arraysOfJSONTypes, types[n-1]) && isQuantified(scanned.Tokens, i) {
				continue // Its elements keep their types there, and a cast of each would bound a list at some 10,000.
			}
			out.WriteString(text[done:token.Start] + "(" + param + "::" + types[n-1] + ")")
			done = int(token.End)
		}
	}
	return out.String() + text[done:], nil
}

// arraysOfJSONTypes are those whose elements show their type in JSON, as which an array is passed. A time or a uuid is a mere string there.
var arraysOfJSONTypes = []string{"bool[]", "int8[]", "float4[]", "float8[]", "numeric[]", "text[]", "bpchar[]"}

// isQuantified reports whether token i, with any cast of its own, is the array of ANY (...) or ALL (...).
func isQuantified(tokens []*pg.ScanToken, i int) bool {
	return i >= 2 && i+1 < len(tokens) && tokens[i-1].Token == pg.Token_ASCII_40 &&
		slices.Contains([]pg.Token{pg.Token_ANY, pg.Token_SOME, pg.Token_ALL}, tokens[i-2].Token) &&
		(tokens[i+1].Token == pg.Token_ASCII_41 || tokens[i+1].Token == pg.Token_TYPECAST)
}

// Deparse returns the text of the statement's tree, which may have been changed.
func (s *Statement) Deparse(parsed *pg.ParseResult) (string, error) {
	text, err := pg.Deparse(parsed)
	if err != nil {
		return "", parserError(err)
	}
	var pairs []string
	for standIn, name := range s.longNames {
		quoted := QuoteName(name)
		pairs = append(pairs, `"`+standIn+`"`, quoted, standIn, quoted)
	}
	return strings.NewReplacer(pairs...).Replace(text), nil
}
