package cli

import (
	"context"
	"fmt"
	"os"
	"time"
)

// Audit is `shardlog audit`.
type Audit struct {
	Connection
	Subject string `arg:"" optional:"" help:"Show only the changes to this tenant or node."`
}

// Run prints the audit log, oldest first.
func (c *Audit) Run(ctx context.Context) error {
	api, err := c.asAdmin()
	if err != nil {
		return err
	}
	log, err := api.Audit(ctx, c.Subject)
	if err != nil {
		return err
	}
	rows := [][]string{{"time", "action", "subject", "detail"}}
	for _, e := range log.Entries {
		rows = append(rows, []string{e.Time.UTC().Format(time.RFC3339), e.Action, e.Subject, e.Detail})
	}
	writeTable(os.Stdout, rows, func(int) bool { return false })
	if log.Dropped > 0 {
		fmt.Fprintf(os.Stderr, "%d earlier entries are not shown.\n", log.Dropped)
	}
	if len(log.MissingShards) > 0 {
		return fmt.Errorf("the entries of the datasets in shards %v are missing, since those cannot be read", log.MissingShards)
	}
	return nil
}
