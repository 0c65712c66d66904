package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// Rule is a query that the cluster keeps running. Each row of its answer is an alert.
type Rule struct {
	Name string `json:"name"`
	// A rule has either SQL or PromQL.
	SQL    string `json:"sql,omitempty"`
	PromQL string `json:"promql,omitempty"`
	// Dataset has the samples that PromQL reads, and is "metrics" by default. QueryOffset evaluates it so long before now, and is "15s" by default.
	Dataset     string `json:"dataset,omitempty"`
	QueryOffset string `json:"query_offset,omitempty" yaml:"query_offset"`
	// Every is "1m" by default, and For "0s".
	Every string `json:"every,omitempty"`
	For   string `json:"for,omitempty"`
	// KeepFiringFor is how long an alert goes on firing once its row has gone.
	KeepFiringFor string `json:"keep_firing_for,omitempty" yaml:"keep_firing_for"`
	// Limit, if set, makes the rule unknown while its answer has more rows.
	Limit int `json:"limit,omitempty"`
	// UnknownFields is "error" by default, or "null".
	UnknownFields string            `json:"unknown_fields,omitempty" yaml:"unknown_fields"`
	Labels        map[string]string `json:"labels,omitempty"`
	Annotations   map[string]string `json:"annotations,omitempty"`
	Notify        []Target          `json:"notify,omitempty"`
	// EraseLabels, if false, keeps the labels of deleted events in the rule's history.
	EraseLabels *bool `json:"erase_labels,omitempty" yaml:"erase_labels"`
	// Weighted, if false, counts each event once in a dataset that has weights.
	Weighted *bool `json:"weighted,omitempty"`
	// A Paused rule is not evaluated, and its alerts keep their states.
	Paused bool `json:"paused,omitempty"`
	// PutWarnings are set by PutRule and CheckRule, and are never sent.
	PutWarnings []string `json:"-" yaml:"-"`
}

// Target has the type "webhook", "alertmanager", "slack" or "pagerduty".
type Target struct {
	Type string `json:"type"`
	URL  string `json:"url,omitempty"`
	// RoutingKey is PagerDuty's, for which URL is optional.
	RoutingKey string `json:"routing_key,omitempty" yaml:"routing_key"`
}

// RuleStatus is a rule and how it stands.
type RuleStatus struct {
	Rule
	// State is "ok", "pending", "firing", "unknown" or "paused". Error says why it is unknown.
	State string `json:"state"`
	Error string `json:"error"`
	// EvaluatedAt is zero if no whole answer is known.
	EvaluatedAt time.Time      `json:"evaluated_at"`
	Positions   map[int]uint64 `json:"positions"`
	Alerts      []Alert        `json:"alerts"`
	Warnings    []string       `json:"warnings"`
	Undelivered []Backlog      `json:"undelivered"`
	// AlertsOmitted counts the alerts that a list of rules had no room for.
	AlertsOmitted int `json:"alerts_omitted"`
}

// Alert has the state "pending" or "firing".
type Alert struct {
	Labels map[string]string      `json:"labels"`
	Values map[string]json.Number `json:"values"`
	State  string                 `json:"state"`
	Since  time.Time              `json:"since"`
	// Silenced says that it fires, and that no target has been told.
	Silenced bool `json:"silenced,omitempty"`
}

// Backlog is what a target has yet to take, and why the last try failed.
type Backlog struct {
	Target
	Changes int    `json:"changes"`
	Error   string `json:"error"`
}

// Change is what a webhook gets. State is "firing" or "resolved" for an alert, and
// "unknown" or "known" for the rule. One with a Seq of 0 is a notice: the rule is unknown, and its log is down.
// If it is "known", it ends a notice that the log did not bear out.
type Change struct {
	ID          string                 `json:"id"`
	Seq         uint64                 `json:"seq"`
	Tenant      string                 `json:"tenant"`
	Rule        string                 `json:"rule"`
	State       string                 `json:"state"`
	Labels      map[string]string      `json:"labels"`
	Values      map[string]json.Number `json:"values"`
	Annotations map[string]string      `json:"annotations,omitempty"`
	Now         time.Time              `json:"now"`
	Positions   map[int]uint64         `json:"positions,omitzero"`
	Error       string                 `json:"error,omitempty"`
	Reason      string                 `json:"reason,omitempty"`
	// Erased is set in a history, once labels that came from deleted events have been replaced by "[erased]".
	Erased bool `json:"erased,omitempty"`
	// Silenced is set in a history, for a change that was not sent.
	Silenced bool `json:"silenced,omitempty"`
	// URL is the rule's page at that time, if the cluster has a public URL.
	URL string `json:"url,omitempty"`
}

func rulePath(name string) string      { return "/v1/alerts/" + url.PathEscape(name) }
func dashboardPath(name string) string { return "/v1/dashboards/" + url.PathEscape(name) }

// PutRule creates or replaces a rule, and returns it with its defaults filled in, and any warnings.
func (c *Client) PutRule(ctx context.Context, rule Rule) (Rule, error) {
	return c.putRule(ctx, rule, "")
}

// CheckRule returns what PutRule would, and saves nothing.
func (c *Client) CheckRule(ctx context.Context, rule Rule) (Rule, error) {
	return c.putRule(ctx, rule, "?dry_run=true")
}

func (c *Client) putRule(ctx context.Context, rule Rule, parameters string) (Rule, error) {
	var reply struct {
		Rule
		Warnings []string `json:"warnings"`
	}
	err := c.callJSON(ctx, call{method: http.MethodPut, path: rulePath(rule.Name) + parameters, extraTime: 30 * time.Second}, rule, &reply)
	reply.PutWarnings = reply.Warnings
	return reply.Rule, err
}

// Rule returns a rule's state.
func (c *Client) Rule(ctx context.Context, name string) (RuleStatus, error) {
	var status RuleStatus
	err := c.callJSON(ctx, call{method: http.MethodGet, path: rulePath(name)}, nil, &status)
	return status, err
}

// Rules returns the states of all the tenant's rules, by name.
func (c *Client) Rules(ctx context.Context) ([]RuleStatus, error) {
	var reply struct{ Rules []RuleStatus }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/alerts"}, nil, &reply)
	return reply.Rules, err
}

// RuleHistory returns a rule's latest changes, oldest first.
func (c *Client) RuleHistory(ctx context.Context, name string) ([]Change, error) {
	var reply struct{ Changes []Change }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: rulePath(name) + "/history"}, nil, &reply)
	return reply.Changes, err
}

// DeleteRule deletes a rule, which resolves its alerts.
func (c *Client) DeleteRule(ctx context.Context, name string) error {
	return c.remove(ctx, rulePath(name))
}

// PutDashboard saves a JSON object under a name.
func (c *Client) PutDashboard(ctx context.Context, name string, document json.RawMessage) error {
	return c.callJSON(ctx, call{method: http.MethodPut, path: dashboardPath(name)}, document, nil)
}

// Dashboard returns a saved dashboard.
func (c *Client) Dashboard(ctx context.Context, name string) (json.RawMessage, error) {
	var document json.RawMessage
	err := c.callJSON(ctx, call{method: http.MethodGet, path: dashboardPath(name)}, nil, &document)
	return document, err
}

// ListedDashboard describes a saved dashboard.
type ListedDashboard struct {
	Name    string    `json:"name"`
	Bytes   int       `json:"bytes"`
	Updated time.Time `json:"updated"`
}

// Dashboards lists the tenant's dashboards by name.
func (c *Client) Dashboards(ctx context.Context) ([]ListedDashboard, error) {
	var reply struct{ Dashboards []ListedDashboard }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/dashboards"}, nil, &reply)
	return reply.Dashboards, err
}

// DeleteDashboard deletes a dashboard.
func (c *Client) DeleteDashboard(ctx context.Context, name string) error {
	return c.remove(ctx, dashboardPath(name))
}
