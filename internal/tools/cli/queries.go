package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/client"
)

// Queries is `shardlog queries`.
type Queries struct {
	Connection
	Tenant string `help:"As the admin, see to this tenant's queries."`
	Cancel string `placeholder:"ID" help:"End this query."`
}

// Run lists the tenant's running and recent slow queries, or cancels one.
func (c *Queries) Run(ctx context.Context) error {
	queries, err := c.call(ctx)
	if err != nil || c.Cancel != "" {
		return err
	}
	rows := [][]string{{"id", "state", "seconds", "sql"}}
	for _, q := range queries {
		state := cmp.Or(q.Error, "done")
		if q.Running {
			state = "running"
		}
		rows = append(rows, []string{q.ID, state, fmt.Sprintf("%.1f", q.ElapsedMS/1000), fmt.Sprintf("%.100s", strings.Join(strings.Fields(q.SQL), " "))})
	}
	writeTable(os.Stdout, rows, func(col int) bool { return col == 2 })
	return nil
}

func (c *Queries) call(ctx context.Context) ([]client.ListedQuery, error) {
	if c.Tenant != "" {
		admin, err := c.asAdmin()
		if err != nil {
			return nil, err
		}
		if c.Cancel != "" {
			return nil, admin.CancelQueryOf(ctx, c.Tenant, c.Cancel)
		}
		return admin.QueriesOf(ctx, c.Tenant)
	}
	api, err := c.asTenant(10 * time.Second)
	if err != nil {
		return nil, err
	}
	if c.Cancel != "" {
		return nil, api.CancelQuery(ctx, c.Cancel)
	}
	return api.Queries(ctx)
}
