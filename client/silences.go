package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Silence keeps the alerts that have some labels from being sent. Their changes are still recorded.
type Silence struct {
	Name string `json:"name"`
	// Match has the labels' values, and under "alertname" a rule's name.
	Match   map[string]string `json:"match"`
	Until   time.Time         `json:"until"`
	Comment string            `json:"comment,omitempty"`
}

func silencePath(name string) string { return "/v1/silences/" + url.PathEscape(name) }

// PutSilence creates or replaces a silence.
func (c *Client) PutSilence(ctx context.Context, silence Silence) error {
	return c.callJSON(ctx, call{method: http.MethodPut, path: silencePath(silence.Name)}, silence, nil)
}

// Silences lists the tenant's silences that have not ended, by name.
func (c *Client) Silences(ctx context.Context) ([]Silence, error) {
	var reply struct{ Silences []Silence }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/silences"}, nil, &reply)
	return reply.Silences, err
}

// DeleteSilence ends a silence. The alerts that it held back are sent, if they still fire.
func (c *Client) DeleteSilence(ctx context.Context, name string) error {
	return c.remove(ctx, silencePath(name))
}
