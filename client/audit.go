package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// AuditLog is the latest deletes, and changes to datasets, rules, tenants, limits, tokens and nodes, oldest first.
type AuditLog struct {
	Entries []AuditEntry `json:"entries"`
	// Dropped counts the earlier entries that are no longer kept, or that the reply had no room for.
	Dropped int64 `json:"dropped"`
	// MissingShards could not be read, so the entries of their datasets are missing.
	MissingShards []int `json:"missing_shards"`
}

// AuditEntry is one change that took effect.
type AuditEntry struct {
	// Position is the change's in the control log, or for a dataset's in Shard, which is its home.
	Position uint64    `json:"position"`
	Shard    *int      `json:"shard"`
	Time     time.Time `json:"time"`
	Action   string    `json:"action"`
	// Subject is the tenant or the node that was changed.
	Subject string `json:"subject"`
	Detail  string `json:"detail"`
}

// Audit returns the audit log: all of it, or the entries of the tenant or the node that is the subject.
// A tenant's token with the admin scope gets that tenant's.
func (c *Client) Audit(ctx context.Context, subject string) (AuditLog, error) {
	var log AuditLog
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/audit?subject=" + url.QueryEscape(subject)}, nil, &log)
	return log, err
}
