package block

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/words"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// rowsWithWords has strings of every shape. Ids are distinct enough for filters of their own, except "few".
func rowsWithWords(seed uint64) []Row {
	r := rand.New(rand.NewPCG(seed, 19))
	uuid := func() string {
		return fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", r.Uint32(), r.IntN(1<<16), r.IntN(1<<16), r.IntN(1<<16), r.Int64N(1<<48))
	}
	rows := make([]Row, minFilterEntries+100)
	for i := range rows {
		rows[i] = Row{Time: 1.8e18 + int64(i), Fields: map[string]any{
			"hex": fmt.Sprintf("%016x", r.Uint64()), "joined": fmt.Sprintf("Req/x%08x", r.Uint32()), "uuid": "urn:" + uuid(),
			"few": fmt.Sprintf("k%d-%08x", seed, seed<<8+r.Uint64N(9)), "text": fmt.Sprintf("User u%d saw École", r.Uint32()), "n": i,
			"name": fmt.Sprintf("n%dz", r.Uint32()),
		}}
	}
	return rows
}

func lacks(t *testing.T, b *Block, search string) bool {
	terms, err := words.Parse(search)
	if err != nil {
		t.Fatal(err)
	}
	hits, err := b.FindTerm(terms[0], b.get)
	if err != nil {
		t.Fatal(err)
	}
	return hits.Columns == nil
}

// checkWordFilter searches for many pieces of the block's own strings.
func checkWordFilter(t *testing.T, b *Block) {
	for i := range b.NumColumns() {
		c, err := b.Column(i)
		if err != nil {
			t.Fatal(err)
		}
		for v := 0; c.Kind == String && v < c.Count; v += 997 {
			text := []rune(c.Text(v))
			for from := range text {
				for to := from + 1; to <= len(text); to++ {
					for _, end := range []string{"", "*"} {
						search := `"` + string(text[from:to]) + end + `"`
						terms, _ := words.Parse(search)
						if len(terms) == 1 && terms[0].Matcher().Match(string(text)) && (lacks(t, b, search) || !b.MayMatch(i, terms[0])) {
							t.Fatalf("%s is ruled out, though %s has %q", search, b.Info(i).Name, string(text))
						}
					}
				}
			}
		}
	}
}

func TestWordFiltersMissNothingAndRuleOutNearlyAllElse(t *testing.T) {
	// The two outputs of one merge share an encoder, and most of their tokens.
	first, second := rowsWithWords(1), rowsWithWords(2)
	for i := range second {
		second[i].Time += 1e9
	}
	merge, err := NewMerge([]MergeInput{{Block: mustBuild(t, first, Fast)}, {Block: mustBuild(t, second, Fast)}})
	if err != nil {
		t.Fatal(err)
	}
	blocks, err := merge.Write(nil, len(first), Small)
	if err != nil || len(blocks) != 2 {
		t.Fatal(len(blocks), err)
	}
	erased, _, err := Erase(MergeInput{blocks[0], []uint64{1}}, Small)
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range append(blocks, erased) {
		if !b.HasWords() {
			t.Fatal("the block has no word index")
		}
		checkWordFilter(t, b)
	}
	// Those of "joined" and "text" could be the start of a UUID, for all that a header tells.
	for _, field := range []string{"hex", "uuid", "few", "name"} {
		ruledOut := 0
		for _, row := range second[:200] {
			if lacks(t, blocks[0], `"`+row.Fields[field].(string)+`"`) {
				ruledOut++
			}
		}
		if ruledOut < 170 {
			t.Errorf("only %d of another block's 200 values of %s are ruled out", ruledOut, field)
		}
	}
}

func TestNoIndexHidesAWordBehindAnEscape(t *testing.T) {
	rows := make([]Row, minIndexedRows)
	for i := range rows {
		rows[i] = Row{Time: 1.8e18 + int64(i), Fields: map[string]any{"events": `["failed\nCaused by"]`, "body": "\x1b[31mERROR"}}
	}
	own := mustBuild(t, rows, Small)
	earlier, err := Open(fixture.File(t, "v4-unmarked-words.block", own.Data))
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range []*Block{own, earlier} {
		if !b.HasWords() || lacks(t, b, "caused") || lacks(t, b, "error") || lacks(t, b, "absent") != (b == own) {
			t.Errorf("the index is missing or misleads, in the block that this build wrote: %t", b == own)
		}
	}
}

func TestStoredBlocksOfVersion3(t *testing.T) {
	b, err := Open(fixture.File(t, "v3-words.block", func() []byte { return mustBuild(t, rowsWithWords(3), Small).Data() }))
	if err != nil {
		t.Fatal(err)
	}
	checkPromises(t, b)
	checkWordFilter(t, b)
	rows, err := b.ReadRows()
	if err != nil {
		t.Fatal(err)
	}
	fixture.Lines(t, "v3-words.values", digestByField(rows))
}
