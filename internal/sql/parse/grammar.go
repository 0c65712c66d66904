package parse

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// maxNegatedBytes bounds the minus signs of a text times the length of its longest number.
const maxNegatedBytes = 8 << 20

// checkGrammar keeps from the parser the texts on which it takes far more memory than
// their length explains. That memory is C's, so no budget sees it and no timeout stops it.
//
// The grammar gives one subtree to several parents in a few places, and writing the tree out
// copies it for each. Only one of those can occur inside a query: the value of an UPDATE's
// SET (a, b) = x, by way of WITH. So it is enough to refuse that, and every statement of
// another kind. opens says which first tokens are of the right kind.
func checkGrammar(tokens []*pg.ScanToken, opens func(pg.Token) bool) error {
	var (
		statements, minuses, longestNumber int
		// before is the last token that is not a comment.
		before = pg.Token_ASCII_59
		// updates has an entry for each open bracket, and one for the top level.
		updates = []updateProgress{noUpdate}
	)
	for _, token := range tokens {
		kind := token.Token
		if kind == pg.Token_SQL_COMMENT || kind == pg.Token_C_COMMENT {
			continue
		}
		if before == pg.Token_ASCII_59 && kind != pg.Token_ASCII_59 {
			statements++
			// No statement begins with a name, so the parser stops there, and shows the misspelling.
			if statements == 1 && !opens(kind) && kind != pg.Token_IDENT {
				return sql.Errorf("only SELECT is supported")
			}
		}
		update := &updates[len(updates)-1]
		switch {
		case kind == pg.Token_UPDATE && *update == noUpdate:
			*update = afterUpdate
		case kind == pg.Token_SET && *update == afterUpdate:
			*update = afterSet
		case kind == pg.Token_ASCII_40 && *update == afterSet && (before == pg.Token_SET || before == pg.Token_ASCII_44):
			return sql.Errorf(`only SELECT is supported: if "update" and "set" are fields, put them in double quotes`)
		case kind == pg.Token_ASCII_40:
			updates = append(updates, noUpdate)
		case kind == pg.Token_ASCII_41 && len(updates) > 1:
			updates = updates[:len(updates)-1]
		case kind == pg.Token_ASCII_45:
			minuses++
		case kind == pg.Token_FCONST:
			longestNumber = max(longestNumber, int(token.End-token.Start))
		}
		before = kind
	}
	if statements > 1 {
		return sql.Errorf("expected one statement, but there are %d", statements)
	}
	// The parser copies a number for each sign before it, and frees nothing until it ends.
	// Only those signs can repeat that count against maxStructureTokens.
	if min(minuses, maxStructureTokens)*longestNumber > maxNegatedBytes {
		return sql.Errorf("the SQL has a number of %d digits: write it with fewer", longestNumber)
	}
	return nil
}

// updateProgress is how much of UPDATE ... SET has been seen inside one pair of brackets.
type updateProgress uint8

const (
	noUpdate updateProgress = iota
	afterUpdate
	afterSet
)

func opensQuery(kind pg.Token) bool {
	switch kind {
	case pg.Token_SELECT, pg.Token_ASCII_40, pg.Token_WITH, pg.Token_VALUES, pg.Token_TABLE, pg.Token_EXPLAIN:
		return true
	}
	return false
}

func opensUtility(kind pg.Token) bool {
	switch kind {
	case pg.Token_DECLARE, pg.Token_FETCH, pg.Token_MOVE, pg.Token_CLOSE, pg.Token_COPY:
		return true
	}
	return false
}
