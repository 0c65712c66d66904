package parse

import (
	"math"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// Utility is a statement for a PostgreSQL session: one about a cursor, or COPY.
type Utility struct {
	Kind UtilityKind
	// Query is the SELECT of a Declare or a Copy.
	Query string
	// Cursor is empty for CLOSE ALL.
	Cursor string
	// Hold is set if the cursor outlives its transaction.
	Hold bool

	// Count is how many rows Fetch and Move go forward, or back if it is negative.
	// With Jump they go to just one row, that far from the current one. With
	// Absolute too, it is counted from the start, or from the end if it is negative.
	Count          int64
	Jump, Absolute bool

	// Options are those of a Copy, by their names in lower case.
	Options map[string]string
}

// UtilityKind is a Utility's first word.
type UtilityKind uint8

// The kinds.
const (
	Declare UtilityKind = iota
	Fetch
	Move
	Close
	Copy
)

// UtilityOf parses a statement that begins with DECLARE, FETCH, MOVE, CLOSE or COPY.
func UtilityOf(text string) (*Utility, error) {
	defer acquirePermit(text)()
	scanned, err := scanForParser(text, opensUtility)
	if err != nil {
		return nil, err
	}
	u := &Utility{}
	if start, end, found := queryIn(scanned.Tokens, len(text)); found {
		u.Query, text = text[start:end], text[:start]+" SELECT "+text[end:]
	}
	if len(text) > longTextBytes {
		return nil, sql.Errorf("apart from its query, the statement may be at most %d bytes long", longTextBytes)
	}
	parsed, err := parseOne(text)
	if err != nil {
		return nil, err
	}
	switch n := parsed.Stmts[0].Stmt.Node.(type) {
	case *pg.Node_DeclareCursorStmt:
		const binary, hold = 0x1, 0x20
		if n.DeclareCursorStmt.Options&binary != 0 {
			return nil, sql.Errorf("BINARY cursors are not supported: ask for binary results when you fetch")
		}
		u.Kind, u.Cursor, u.Hold = Declare, n.DeclareCursorStmt.Portalname, n.DeclareCursorStmt.Options&hold != 0
	case *pg.Node_FetchStmt:
		u.readFetch(n.FetchStmt)
	case *pg.Node_ClosePortalStmt:
		u.Kind, u.Cursor = Close, n.ClosePortalStmt.Portalname
	case *pg.Node_CopyStmt:
		return u, u.readCopy(n.CopyStmt)
	default:
		return nil, sql.Errorf("only SELECT is supported")
	}
	return u, nil
}

// queryIn finds what follows DECLARE's FOR, or is in the brackets that follow COPY.
func queryIn(tokens []*pg.ScanToken, length int) (start, end int, found bool) {
	if len(tokens) < 2 {
		return 0, 0, false
	}
	brackets := 0
	for _, token := range tokens {
		switch {
		case tokens[0].Token == pg.Token_DECLARE && token.Token == pg.Token_FOR:
			return int(token.End), length, true
		case tokens[0].Token != pg.Token_COPY || tokens[1].Token != pg.Token_ASCII_40:
		case token.Token == pg.Token_ASCII_40:
			brackets++
		case token.Token == pg.Token_ASCII_41 && brackets == 1:
			return int(tokens[1].End), int(token.Start), true
		case token.Token == pg.Token_ASCII_41:
			brackets--
		}
	}
	return 0, 0, false
}

func (u *Utility) readFetch(n *pg.FetchStmt) {
	u.Kind, u.Cursor, u.Count = Fetch, n.Portalname, min(n.HowMany, math.MaxInt32)
	if n.Ismove {
		u.Kind = Move
	}
	u.Absolute = n.Direction == pg.FetchDirection_FETCH_ABSOLUTE
	u.Jump = u.Absolute || n.Direction == pg.FetchDirection_FETCH_RELATIVE || u.Count == 0
	if n.Direction == pg.FetchDirection_FETCH_BACKWARD {
		u.Count = -u.Count
	}
}

func (u *Utility) readCopy(n *pg.CopyStmt) error {
	if n.IsFrom || n.Filename != "" {
		return sql.Errorf("only COPY ... TO STDOUT is supported: send events to an ingest node, and save results with psql's \\copy")
	}
	u.Kind, u.Options = Copy, map[string]string{}
	if table := n.Relation; table != nil {
		columns := []string{"*"}
		for i, column := range n.Attlist {
			columns = append(columns[:i], QuoteName(column.GetString_().GetSval()))
		}
		name := QuoteName(table.Relname)
		if table.Schemaname != "" {
			name = QuoteName(table.Schemaname) + "." + name
		}
		u.Query = "SELECT " + strings.Join(columns, ", ") + " FROM " + name
	}
	for _, node := range n.Options {
		option := node.GetDefElem()
		switch arg := option.Arg.GetNode().(type) {
		case *pg.Node_String_:
			u.Options[option.Defname] = arg.String_.Sval
		case *pg.Node_AStar:
			u.Options[option.Defname] = "*"
		case *pg.Node_List:
			return sql.Errorf("the option %s of COPY takes no list of columns here", option.Defname)
		case nil:
			u.Options[option.Defname] = "true"
		default:
			on := option.Arg.GetBoolean().GetBoolval() || option.Arg.GetInteger().GetIval() != 0
			u.Options[option.Defname] = map[bool]string{true: "true", false: "false"}[on]
		}
	}
	return nil
}
