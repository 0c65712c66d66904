package cli

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
)

// SQL is `shardlog sql`.
type SQL struct {
	Connection
	Query        string        `arg:"" optional:"" help:"The query. Standard input by default."`
	Format       string        `short:"f" enum:"table,csv,json" default:"table" help:"One of table, csv and json, which is the whole answer with its positions."`
	AllowPartial bool          `help:"Print an answer even if shards are missing. The exit status is then 3."`
	Unweighted   bool          `help:"Count each event once, in a dataset that has weights."`
	Timeout      time.Duration `default:"30s" help:"How long the query may take."`
}

// partialAnswer makes sure that no script takes a partial answer for a whole one.
type partialAnswer []int

func (p partialAnswer) Error() string {
	return fmt.Sprintf("PARTIAL ANSWER: the events of shards %v are missing from it", []int(p))
}

func (partialAnswer) ExitCode() int { return 3 }

// Run prints rows to standard output, and everything else to standard error.
func (c *SQL) Run(ctx context.Context) error {
	api, err := c.asTenant(interactiveRetry)
	if err != nil {
		return err
	}
	if c.Query == "" {
		text, err := io.ReadAll(os.Stdin)
		if err != nil {
			return err
		}
		c.Query = string(text)
	}
	a, err := api.Query(ctx, client.Query{SQL: c.Query, AllowPartial: c.AllowPartial, Unweighted: c.Unweighted, Timeout: c.Timeout})
	if err != nil {
		return err
	}
	out := bufio.NewWriter(os.Stdout)
	switch c.Format {
	case "json":
		err = json.NewEncoder(out).Encode(a)
	case "csv":
		err = csv.NewWriter(out).WriteAll(cells(a, ""))
	default:
		writeTable(out, cells(a, "NULL"), func(col int) bool { return a.Columns[col].Type == "number" })
	}
	if err == nil {
		err = out.Flush()
	}
	if err != nil {
		return err
	}
	if c.Format == "table" {
		fmt.Fprintf(os.Stderr, "\nrows: %d, scanned: %s, shards: %d, %.1f ms%s\n",
			len(a.Rows), humanize.Comma(a.Stats.RowsScanned), len(a.Positions), a.Stats.ElapsedMS, map[bool]string{true: ", weighted"}[a.Weighted])
	}
	for _, w := range a.Warnings {
		fmt.Fprintln(os.Stderr, "warning:", printable(w))
	}
	if a.Partial {
		return partialAnswer(a.MissingShards)
	}
	return nil
}

// cells returns the column names and then the rows, as text.
func cells(a *client.Answer, null string) [][]string {
	table := make([][]string, 1+len(a.Rows))
	for _, c := range a.Columns {
		table[0] = append(table[0], c.Name)
	}
	for i, row := range a.Rows {
		for _, v := range row {
			if v == nil {
				v = null
			}
			table[1+i] = append(table[1+i], fmt.Sprint(v))
		}
	}
	return table
}

// writeTable aligns rows under the first one. It changes them.
func writeTable(w io.Writer, rows [][]string, alignRight func(col int) bool) {
	widths := make([]int, len(rows[0]))
	for _, row := range rows {
		for i := range row {
			row[i] = printable(row[i])
			widths[i] = max(widths[i], utf8.RuneCountInString(row[i]))
		}
	}
	rule := make([]string, len(widths))
	for i, width := range widths {
		rule[i] = strings.Repeat("-", width)
	}
	for _, row := range append([][]string{rows[0], rule}, rows[1:]...) {
		for i, cell := range row {
			pad := strings.Repeat(" ", widths[i]-utf8.RuneCountInString(cell))
			row[i] = cell + pad
			if alignRight != nil && alignRight(i) {
				row[i] = pad + cell
			}
		}
		fmt.Fprintln(w, strings.TrimRight(strings.Join(row, "  "), " "))
	}
}

// printable keeps an event's text from driving the terminal.
func printable(s string) string {
	if strings.ContainsFunc(s, unicode.IsControl) {
		return strconv.Quote(s)
	}
	return s
}
