package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
)

// sizesOf returns nil if they can't be had soon. The rest of a dataset's description needs no block, and is wanted in an outage too.
func sizesOf(ctx context.Context, api *client.Client, dataset string) *client.Sizes {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	sizes, err := api.Sizes(ctx, dataset)
	if err != nil {
		fmt.Fprintln(os.Stderr, "the fields' sizes are left out:", err)
		return nil
	}
	return &sizes
}

// writeFields lists a dataset's fields: largest first if there are sizes, and otherwise as they come.
func writeFields(w io.Writer, fields []client.Field, sizes *client.Sizes) {
	rows := [][]string{{"field", "types"}}
	for _, f := range fields {
		rows = append(rows, []string{f.Name, strings.Join(f.Types, ", ")})
	}
	if sizes == nil || sizes.Bytes == 0 {
		writeTable(w, rows, nil)
		return
	}
	bytesOf := map[string]int64{}
	for _, f := range sizes.Fields {
		bytesOf[f.Name] = f.Bytes
	}
	isSample := sizes.BlocksRead < sizes.Blocks
	cells := func(bytes int64) []string {
		share := fmt.Sprintf("%.1f%%", 100*float64(bytes)/float64(sizes.Bytes))
		switch {
		case bytes == 0 && isSample:
			return []string{"-", "-"}
		case bytes > 0 && share == "0.0%":
			share = "<0.1%"
		}
		return []string{humanize.IBytes(uint64(bytes)), share}
	}
	slices.SortStableFunc(rows[1:], func(a, b []string) int { return cmp.Compare(bytesOf[b[0]], bytesOf[a[0]]) })
	rows[0] = append(rows[0], "stored", "share")
	for i := 1; i < len(rows); i++ {
		rows[i] = append(rows[i], cells(bytesOf[rows[i][0]])...)
	}
	rows = append(rows, append([]string{"(headers, indexes and ids)", ""}, cells(sizes.OtherBytes)...))
	writeTable(w, rows, func(column int) bool { return column >= 2 })
	if isSample {
		fmt.Fprintf(w, "\nThe sizes are estimated from a sample of %d of the %s blocks.\n", sizes.BlocksRead, humanize.Comma(sizes.Blocks))
	}
}
