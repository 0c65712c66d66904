package parse

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// everyNode has each kind of node, and each of the parser's constants that a plan can use.
const everyNode = `SELECT DISTINCT NULL, true, -7, 2.50, 'a', '', $2, t."a.b", - t.a, t.a = ANY (ARRAY[1]), t.a < ALL (t.b), t.a IS DISTINCT FROM 1,
	t.a IS NOT DISTINCT FROM 1, nullif(t.a, 1), t.a NOT IN (1, 2), t.a LIKE 'b' ESCAPE '!', t.a ILIKE 'b', t.a SIMILAR TO 'b', t.a BETWEEN 1 AND 2,
	t.a NOT BETWEEN 1 AND 2, t.a BETWEEN SYMMETRIC 1 AND 2, t.a NOT BETWEEN SYMMETRIC 1 AND 2, t.a AND t.b OR NOT t.c, count(*) FILTER (WHERE t.a),
	string_agg(DISTINCT t.a, ',' ORDER BY t.a DESC NULLS LAST), mode() WITHIN GROUP (ORDER BY t.a ASC NULLS FIRST), t.a::numeric(5, 2)[],
	CASE t.a WHEN 1 THEN 2 ELSE 3 END, CASE WHEN t.a THEN 1 END, coalesce(t.a, '0'), greatest(t.a, 1), least(t.a, 1), t.a IS NULL, t.a IS NOT NULL,
	t.a IS TRUE, t.a IS NOT TRUE, t.a IS FALSE, t.a IS NOT FALSE, t.a IS UNKNOWN, t.a IS NOT UNKNOWN, current_date, current_timestamp,
	current_timestamp(2), localtime, localtime(1), localtimestamp, localtimestamp(3), t.a COLLATE "C", (t.a)[1][:2], make_interval(secs => 1)
	WHERE t.time > '2027-01-04T09:00:00Z' AND t.time < '2027-01-05' GROUP BY (), t.a HAVING true ORDER BY 1 LIMIT 1 OFFSET 2`

func fragmentOf(t testing.TB, text string) (Fragment, *Statement) {
	s, err := Query(text)
	if err != nil {
		t.Fatal(err)
	}
	f, err := NewFragment("d", s.Tree)
	if err != nil {
		t.Fatal(err)
	}
	return f, s
}

// bare clears what no plan depends on, and fills in the times.
func bare(s *Statement) *pg.SelectStmt {
	Walk(s.Tree, func(part any) {
		m := part.(proto.Message).ProtoReflect()
		for _, name := range []protoreflect.Name{"location", "funcformat", "typemod", "argnumber", "limit_option"} {
			if field := m.Descriptor().Fields().ByName(name); field != nil {
				m.Clear(field)
			}
		}
		if text, ok := m.Interface().(*pg.String); ok {
			if i, isBlank := s.Placeholders[text.Sval]; isBlank {
				text.Sval = s.Times[i]
			}
		}
	})
	return s.Tree
}

func TestAFragmentGivesBackItsStatement(t *testing.T) {
	f, want := fragmentOf(t, everyNode)
	got, err := f.Decode(nil)
	if err != nil {
		t.Fatal(err)
	}
	got = f.Template().Fill(got)
	if !proto.Equal(bare(got), bare(want)) {
		t.Errorf("got  %v\nwant %v", got.Tree, want.Tree)
	}
	if got.Dataset != "d" || got.Params != 2 || !slices.Equal(got.DecidingFields(), want.DecidingFields()) || len(got.DecidingFields()) == 0 {
		t.Errorf("it reads %q with %d parameters, and asks about %q", got.Dataset, got.Params, got.DecidingFields())
	}
	later, _ := fragmentOf(t, strings.ReplaceAll(everyNode, "2027", "2028"))
	if later.Code != f.Code || slices.Equal(later.Times, f.Times) {
		t.Errorf("other times give other code, or are lost: %q", later.Times)
	}
}

// A fragment has the numbers of the parser's constants. If another version of that changes them, translate them in the codec.
func TestTheBytesOfAFragmentStayTheSame(t *testing.T) {
	f, _ := fragmentOf(t, everyNode)
	if got := fmt.Sprintf("%.8x", sha256.Sum256([]byte(f.Code))); got != "de215d26c6a5acaa" {
		t.Errorf("nodes of other builds would misread this one's fragments, whose hash is %s", got)
	}
}

func TestAFragmentRefusesWhatItCannotHold(t *testing.T) {
	deep := Field("a")
	for range maxFragmentDepth {
		deep = pg.MakeBoolExprNode(pg.BoolExprType_NOT_EXPR, []*pg.Node{deep}, 0)
	}
	for want, where := range map[string]*pg.Node{
		"SubLink":    {Node: &pg.Node_SubLink{}},
		"too deeply": deep,
		"too large":  pg.MakeAConstStrNode(strings.Repeat("a", MaxTextBytes), 0),
	} {
		if _, err := NewFragment("d", &pg.SelectStmt{WhereClause: where}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzFragment(f *testing.F) {
	whole, _ := fragmentOf(f, everyNode)
	for length := 0; length <= len(whole.Code); length += 37 {
		f.Add(whole.Code[:length])
	}
	f.Add(whole.Code)
	f.Fuzz(func(t *testing.T, code string) {
		s, err := Fragment{Code: code, Times: whole.Times}.Decode(nil)
		if err != nil {
			return
		}
		if _, err := NewFragment(s.Dataset, s.Tree); err != nil {
			t.Errorf("it was decoded, and can't be encoded: %v", err)
		}
	})
}
