package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
)

// Delete is `shardlog delete`.
type Delete struct {
	Connection
	Dataset      string        `arg:"" help:"The dataset to delete from."`
	Where        string        `arg:"" help:"An SQL condition, such as \"user_id = 'u7'\"."`
	Yes          bool          `short:"y" help:"Do not ask before deleting."`
	DryRun       bool          `help:"Only print how many events match."`
	Force        bool          `help:"Accept a condition that looks like a mistake, such as one with a field that the dataset has never had, or whose events can't be counted."`
	Key          string        `help:"Finish the delete that was begun under this idempotency key."`
	Positions    string        `placeholder:"JSON" help:"Repeat a delete that a restore or an accepted loss undid, and take only what it took. Give the positions that it printed, or @FILE for a file that has them."`
	Acknowledged string        `hidden:""`
	Timeout      time.Duration `default:"5m" help:"How long counting the events may take. If that is slow, the delete and its checks have as long."`
}

// A delete makes its count's checks twice, so past slowCount it needs more than the default time.
// Only then is it given a timeout, which a node of cluster version 4 refuses.
const slowCount = 10 * time.Second

// Run prints the count and the positions to standard output, and everything else to standard error.
func (c *Delete) Run(ctx context.Context) error {
	if c.Acknowledged != "" {
		return errors.New("--acknowledged is no longer taken. To repeat a lost delete, give --positions with those that it printed. " +
			"Without them, make a new delete whose condition spares later events, such as AND time < '2027-01-04T08:11:00Z'")
	}
	first, err := parsePositions(c.Positions)
	if err != nil {
		return err
	}
	api, err := c.asTenant(interactiveRetry)
	if err != nil {
		return err
	}
	d := client.Deletion{Where: c.Where, Force: c.Force, Positions: first, Key: c.Key}
	began := time.Now()
	matches, err := api.CountMatches(ctx, c.Dataset, d, c.Timeout)
	if time.Since(began) > slowCount {
		d.Timeout = c.Timeout
	}
	switch refusal, refused := errors.AsType[*client.Error](err); {
	case err == nil:
		fmt.Printf("%s events match in %s\n", humanize.Comma(matches.Matched), c.Dataset)
	case refused && (refusal.Code == "bad_query" || refusal.Code == "not_found" || refusal.Code == "quota_exceeded") && (c.Key != "" || first != nil) && !c.DryRun:
		// A repeat is not checked again, and a new delete gets the same checks as its count.
		fmt.Fprintln(os.Stderr, "the events that match can't be counted:", printable(refusal.Message))
	case refused && refusal.Code == "shards_unavailable" && !c.DryRun:
		// A block that is gone can't be counted, and the way to give it up is a delete.
		if !c.Force {
			return fmt.Errorf("the events that match can't be counted, so nothing was deleted: %s\nTo delete them without a count, give --force", printable(refusal.Message))
		}
		fmt.Fprintln(os.Stderr, "the events that match can't be counted:", printable(refusal.Message))
	default:
		return inFlags(err)
	}
	if c.DryRun {
		return nil
	}
	if !c.Yes {
		question := "Delete them for good, with any that match and arrive meanwhile? [y/N] "
		if first != nil {
			question = "Delete them for good, but for those that were saved after those positions? [y/N] "
		}
		if err := confirm(ctx, question, "y", "yes", "Y"); err != nil {
			return err
		}
	}
	d.Key = cmp.Or(c.Key, client.NewKey()) // only now, since a key tells when its call was first sent
	positions, warnings, err := api.DeleteWithWarnings(ctx, c.Dataset, d)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Epoch != "" && c.Key == "" {
		// The key was made just now, so this is no replay.
		positions, warnings, err = api.WithEpoch(refusal.Epoch).DeleteWithWarnings(ctx, c.Dataset, d)
	}
	if refusal, ok := errors.AsType[*client.Error](err); err != nil && (!ok || refusal.Status >= 500) {
		if first != nil {
			return fmt.Errorf("%w\nSome shards may have the repeat already. To finish it, run this again", err)
		}
		return fmt.Errorf("%w\nSome shards may have the delete already. To finish it, run this again with --key %s", err, d.Key)
	}
	if err != nil {
		return inFlags(err)
	}
	fmt.Fprintf(os.Stderr, "deleted, in %d shards\n", len(positions))
	text, _ := json.Marshal(positions) // they are numbers
	fmt.Printf("positions: %s\n", text)
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "warning:", printable(warning))
	}
	return nil
}

// parsePositions returns nil for no flag.
func parsePositions(flag string) (positions map[int]uint64, err error) {
	if flag == "" {
		return nil, nil
	}
	if path, isFile := strings.CutPrefix(flag, "@"); isFile {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("--positions: %w", err)
		}
		flag = string(text)
	}
	if err := json.Unmarshal([]byte(flag), &positions); err != nil || len(positions) == 0 {
		return nil, errors.New(`--positions must be those that the delete printed, in quotes, as in --positions '{"3":17,"4":20}'`)
	}
	return positions, nil
}

func inFlags(refusal error) error {
	return errors.New(strings.Replace(refusal.Error(), `"force": true`, "--force", 1))
}

// confirm returns an error unless the next line of standard input is one of the answers.
func confirm(ctx context.Context, question string, answers ...string) error {
	fmt.Fprint(os.Stderr, question)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // the end of the input is no answer
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		for _, answer := range answers {
			if line == answer {
				return nil
			}
		}
	case <-ctx.Done():
	}
	fmt.Fprintln(os.Stderr)
	return errors.New("nothing was changed; in a script, give --yes")
}
