package query

import (
	"context"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
)

// explainSummaries is relational.Request.Summaries.
func (c *composite) explainSummaries(of relational.Scan) (lines []string, _ error) {
	req := c.requestFor(of)
	req.explained = func(ctx context.Context, whole leaf.Request, plan *sql.Plan) (err error) {
		e := c.executionFor(whole, plan)
		e.req.Hold = leaf.Hold{}
		lines, err = e.explainBands(ctx)
		return err
	}
	err := c.wait(func() error {
		if _, err := c.node.query(c.ctx, c.tenant, req, c.req.ReadTimeout); err != nil {
			lines = []string{"Summaries: not known: " + err.Error()} // The rest of the plan is still worth showing.
		}
		return c.ctx.Err()
	})
	return lines, err
}

// explainBands is explainSummaries for each of the plan's bands, if they are read one by one.
func (e *execution) explainBands(ctx context.Context) (lines []string, _ error) {
	bands := e.plan.Bands()
	if bands == nil || e.req.NoResultCache {
		return e.explainSummaries(ctx, e.plan)
	}
	for i, band := range bands {
		own, err := e.explainSummaries(ctx, band)
		if err != nil {
			return nil, err
		}
		lines = append(lines, fmt.Sprintf("Band %d of %d of the window, from the latest, which is read as a query of its own", i+1, len(bands)))
		lines = append(lines, own...)
	}
	return lines, nil
}

// explainSummaries looks at the dataset's shards from this node, which reads only the summaries' directories.
func (e *execution) explainSummaries(ctx context.Context, plan *sql.Plan) ([]string, error) {
	notUsed := func(why any) []string { return []string{fmt.Sprint("Summaries: not used, so a scan is needed: ", why)} }
	need, err := summary.NeedOf(plan)
	if err != nil {
		return notUsed(err), nil
	}
	reply, release, err := e.openAll(ctx)
	defer release()
	if err != nil {
		return nil, err
	}
	job := &scan.Job{Dataset: e.req.Dataset, Plan: plan, CPU: e.cpu, Memory: e.memory, ReadTimeout: e.req.ReadTimeout, NoResultCache: e.req.NoResultCache}
	cover := e.node.scanner.Cover(ctx, job, reply.Listed)
	if cover.WhyNot != nil {
		return notUsed(cover.WhyNot), nil
	}
	lines := []string{
		fmt.Sprintf("Summaries: used for about %d events, from tables of %s", cover.Summarized, cover.Tables()),
		fmt.Sprintf("Left to scan: about %d events that are new or late, or lie at the window's ends", cover.Left),
	}
	if cover.Tables() == "" {
		lines = notUsed(fmt.Sprintf("none of these times has a table of %s, with cells that fit the query's window and buckets", need.Wish(0)))
	}
	return lines, nil
}
