package composite

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/reference"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestAgainstPostgres(t *testing.T) {
	t.Parallel()
	pair := reference.Start(t)
	Load(t, pair)
	t.Run("written", func(t *testing.T) { testWritten(t, pair) })
	t.Run("idioms", func(t *testing.T) { testIdioms(t, pair) })
	t.Run("generated", func(t *testing.T) { testGenerated(t, pair) })
}

// testWritten runs testdata/queries.sql. A blank line ends each statement, and
// its first line says what it is for. Where that ends in (ordered), so are its rows.
func testWritten(t *testing.T, pair *reference.Pair) {
	text, err := os.ReadFile("testdata/queries.sql")
	if err != nil {
		t.Fatal(err)
	}
	statements := strings.Split(strings.TrimSpace(string(text)), "\n\n")
	for _, statement := range statements {
		purpose, _, _ := strings.Cut(statement, "\n")
		outcome := pair.Compare(t, reference.Query{SQL: statement, Ordered: strings.HasSuffix(purpose, "(ordered)")})
		if outcome.Verdict != reference.Agrees {
			t.Errorf("%s\n%v", purpose, outcome)
		} else if len(outcome.Answer.Rows) == 0 && !strings.Contains(purpose, "no rows") {
			t.Errorf("%s\nhas no rows, and so shows little", purpose)
		} else {
			expectSameAgain(t, pair, statement, outcome.Answer)
		}
	}
	t.Logf("%d statements", len(statements))
}

// testIdioms runs testdata/idioms.sql, which has a statement on each line. One that ends in a semicolon has its rows in order.
func testIdioms(t *testing.T, pair *reference.Pair) {
	text, err := os.ReadFile("testdata/idioms.sql")
	if err != nil {
		t.Fatal(err)
	}
	for statement := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n") {
		outcome := pair.Compare(t, reference.Query{SQL: statement, Ordered: strings.HasSuffix(statement, ";")})
		if outcome.Verdict != reference.Agrees {
			t.Errorf("%s\n%v", statement, outcome)
		}
	}
}

// expectSameAgain asks until a node that keeps the statement's plan has used it.
func expectSameAgain(t *testing.T, pair *reference.Pair, statement string, first *client.Answer) {
	const runsToKeep, nodes = 2, 2
	for range runsToKeep * nodes {
		again, err := pair.Client.Query(t.Context(), client.Query{SQL: statement})
		if err != nil || !reflect.DeepEqual(again.Rows, first.Rows) || !slices.Equal(again.Warnings, first.Warnings) {
			t.Errorf("%s\ngave %v, and then %v, %v", statement, first, again, err)
			return
		}
	}
}
