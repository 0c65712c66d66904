package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// Tail asks for the events that were saved after a cursor, whatever their times.
type Tail struct {
	// Cursor is that of the last page. Without one the page is empty, and its cursor is the present.
	Cursor string `json:"cursor,omitempty"`
	// Where is an SQL condition on one event.
	Where string `json:"where,omitempty"`
	// Limit bounds a page's events: 10,000 by default, and 50,000 at most.
	Limit int `json:"limit,omitempty"`
}

// TailPage is a tail's next events, each shard's in the order that they were saved.
type TailPage struct {
	Events []json.RawMessage `json:"events"`
	Cursor string            `json:"cursor"`
	// More says that events are waiting beyond Cursor, so that the next call need not wait.
	More bool `json:"more"`
	// Missed counts the events that the tail has fallen too far behind to read, whether or not they match.
	Missed   uint64   `json:"missed"`
	Warnings []string `json:"warnings"`
}

// Tail returns at once, also if there are no new events.
func (c *Client) Tail(ctx context.Context, dataset string, t Tail) (TailPage, error) {
	var page TailPage
	err := c.callJSON(ctx, call{method: http.MethodPost, path: datasetPath(dataset) + "/tail", isRead: true}, t, &page)
	return page, err
}
