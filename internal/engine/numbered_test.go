package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

// numbered returns a block's rows as a flow keeps them, with the dictionaries' numbers for their strings.
func numbered(t *testing.T, b Block, fields []string, lexicons map[string]*block.Lexicon) Block {
	a := block.Appender{LexiconOf: func(field string) *block.Lexicon { return lexicons[field] }}
	for row := range uint32(b.Header.Rows) {
		if err := a.Append([]block.Selection{{Header: b.Header, Columns: b.Columns, Rows: []uint32{row}}}, fields); err != nil {
			t.Fatal(err)
		}
	}
	table := a.Finish()
	return Block{Header: table.Header, Columns: table, Hidden: b.Hidden}
}

func TestNumberedTablesAgreeWithReference(t *testing.T) {
	var shape Shape
	for _, f := range fieldMakers {
		shape.Fields = append(shape.Fields, f.name)
	}
	slices.Sort(shape.Fields)
	for seed := range *datasets / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 17))
			events := randomRows(rng, []int{60, 600}[seed%2])
			dictionaries, lexicons := map[string]*Dictionary{}, map[string]*block.Lexicon{}
			for _, field := range shape.Fields {
				dictionaries[field] = NewDictionary(pick[int64](rng, 4000, 1<<30, 1<<30))
				lexicons[field] = &block.Lexicon{Numberer: dictionaries[field]}
			}
			var blocks []Block
			for _, b := range cutIntoBlocks(t, rng, events, len(events)/3) {
				blocks = append(blocks, numbered(t, b, shape.Fields, lexicons))
			}
			for i := range 400 {
				text := queryMaker{rng}.query()
				if field := pick(rng, shape.Fields...); i%4 == 0 {
					text = fmt.Sprintf("SELECT count(*), count(DISTINCT %[1]q) FROM e WHERE %[1]q %s IN ('no such', %s, %s)",
						field, pick(rng, "", "NOT"), literalOf(pick(rng, events...).Fields[field]), literalOf(pick(rng, events...).Fields[field]))
				}
				ref := reference{plan: planOf(t, text)}
				want := ref.answer(events, shape.Fields)
				if ref.overflow {
					continue
				}
				got, err := run(t, rng, ref.plan, blocks, shape, maps.Clone(dictionaries))
				if err != nil {
					t.Fatalf("%s: %v", text, err)
				}
				compareAnswers(t, text, &ref, got, want)
			}
		})
	}
}

func literalOf(v any) string {
	text, _ := v.(string)
	return "'" + strings.NewReplacer("'", "''", "\x00", "").Replace(text) + "'"
}
