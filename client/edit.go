package client

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// EditRule reads a rule, and saves what change makes of it. If someone changes or
// deletes the rule in between, nothing is saved, and the error's code is "conflict".
func (c *Client) EditRule(ctx context.Context, name string, change func(*Rule) error) error {
	return edit(ctx, c, rulePath(name), change)
}

// EditDashboard is [Client.EditRule] for a dashboard.
func (c *Client) EditDashboard(ctx context.Context, name string, change func(*json.RawMessage) error) error {
	return edit(ctx, c, dashboardPath(name), change)
}

func edit[T any](ctx context.Context, c *Client, path string, change func(*T) error) error {
	var content T
	condition := http.Header{}
	read := func(resp *http.Response) error {
		condition.Set("Shardlog-If-Revision", resp.Header.Get("Shardlog-Revision"))
		return json.NewDecoder(resp.Body).Decode(&content)
	}
	if err := c.callJSON(ctx, call{method: http.MethodGet, path: path, stream: read}, nil, nil); err != nil {
		return err
	}
	if err := change(&content); err != nil {
		return err
	}
	return c.callJSON(ctx, call{method: http.MethodPut, path: path, header: condition, extraTime: 30 * time.Second}, content, nil)
}
