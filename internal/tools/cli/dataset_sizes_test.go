package cli

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
)

func TestFieldsAreListedByTheirBytes(t *testing.T) {
	fields := []client.Field{{Name: "a", Types: []string{"number"}}, {Name: "b", Types: []string{"string"}}, {Name: "rare"}}
	sizes := func(read int64) *client.Sizes {
		return &client.Sizes{Blocks: 5000, BlocksRead: read, Bytes: 1 << 20, OtherBytes: 1<<18 - 10,
			Fields: []client.FieldSize{{Name: "b", Bytes: 3 << 18}, {Name: "a", Bytes: 10}, {Name: "rare"}}}
	}
	const largest, rest = "field types stored share b string 768 KiB 75.0% a number 10 B <0.1% rare ", " (headers, indexes and ids) 256 KiB 25.0%"
	for want, sizes := range map[string]*client.Sizes{
		"field types a number b string rare": nil,
		largest + "0 B 0.0%" + rest:          sizes(5000),
		largest + "- -" + rest + " The sizes are estimated from a sample of 256 of the 5,000 blocks.": sizes(256),
	} {
		var out strings.Builder
		writeFields(&out, fields, sizes)
		lines := strings.Split(out.String(), "\n")
		if got := strings.Join(strings.Fields(lines[0]+" "+strings.Join(lines[2:], " ")), " "); got != want {
			t.Errorf("got\n%s\nwant %s", out.String(), want)
		}
	}
}
