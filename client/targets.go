package client

import (
	"context"
	"net/http"
	"net/url"
)

// Target has the type "webhook", "alertmanager", "slack" or "pagerduty". In a rule it may instead have only the Name of a named target.
// In replies, placeholders stand for its secrets.
type Target struct {
	Name string `json:"name,omitempty"`
	Type string `json:"type,omitempty"`
	URL  string `json:"url,omitempty"`
	// RoutingKey is PagerDuty's, for which URL is optional.
	RoutingKey string `json:"routing_key,omitempty" yaml:"routing_key"`
	// Headers are sent with a webhook's calls.
	Headers *map[string]string `json:"headers,omitempty"`
}

// UnmarshalYAML also takes a bare name, as in `notify: [oncall]`.
func (t *Target) UnmarshalYAML(unmarshal func(any) error) error {
	type target Target
	if unmarshal(&t.Name) == nil {
		return nil
	}
	return unmarshal((*target)(t))
}

// NamedTarget is a target that rules refer to by its name, with the rules that do.
type NamedTarget struct {
	Target
	Rules []string `json:"rules"`
}

func targetPath(name string) string { return "/v1/targets/" + url.PathEscape(name) }

// PutTarget creates or replaces a named target, for all the rules that refer to it.
func (c *Client) PutTarget(ctx context.Context, target Target) (saved Target, err error) {
	err = c.callJSON(ctx, call{method: http.MethodPut, path: targetPath(target.Name)}, target, &saved)
	return saved, err
}

// CheckTarget returns what PutTarget would, and saves nothing.
func (c *Client) CheckTarget(ctx context.Context, target Target) (saved Target, err error) {
	err = c.callJSON(ctx, call{method: http.MethodPut, path: targetPath(target.Name) + dryRun}, target, &saved)
	return saved, err
}

// Target returns a named target.
func (c *Client) Target(ctx context.Context, name string) (target NamedTarget, err error) {
	err = c.callJSON(ctx, call{method: http.MethodGet, path: targetPath(name)}, nil, &target)
	return target, err
}

// Targets lists the tenant's named targets by name.
func (c *Client) Targets(ctx context.Context) ([]NamedTarget, error) {
	var reply struct{ Targets []NamedTarget }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/targets"}, nil, &reply)
	return reply.Targets, err
}

// DeleteTarget deletes a named target. While a rule refers to it, the error's code is "conflict".
func (c *Client) DeleteTarget(ctx context.Context, name string) error {
	return c.remove(ctx, targetPath(name))
}
