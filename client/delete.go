package client

import (
	"cmp"
	"context"
	"net/http"
	"time"
)

// Deletion picks events to delete.
type Deletion struct {
	// Where is an SQL condition.
	Where string
	// Force accepts a field, or a type of a field, that the dataset has never had.
	Force bool
	// Key is a new one by default. Give one to finish a delete across calls.
	Key string
	// Positions repeats a delete that a restore or an accepted loss undid. They are those that it first returned.
	// The repeat takes only events that the first took, under any key and at any time, and returns the same positions.
	Positions map[int]uint64
	// Timeout bounds each try, with the queries that check the delete. It is 30 s by default.
	Timeout time.Duration
}

// Delete is DeleteEvents without Force. An empty key means a new one.
func (c *Client) Delete(ctx context.Context, dataset, where, key string) (map[int]uint64, error) {
	return c.DeleteEvents(ctx, dataset, Deletion{Where: where, Key: key})
}

// DeleteEvents removes the events that match, and returns the delete's position in each shard.
// Keep those, since they let you repeat the delete after a restore: see Deletion.Positions.
func (c *Client) DeleteEvents(ctx context.Context, dataset string, d Deletion) (map[int]uint64, error) {
	positions, _, err := c.DeleteWithWarnings(ctx, dataset, d)
	return positions, err
}

// DeleteWithWarnings is DeleteEvents, and also tells of events that were saved meanwhile and may have been missed.
func (c *Client) DeleteWithWarnings(ctx context.Context, dataset string, d Deletion) (positions map[int]uint64, warnings []string, err error) {
	k := call{method: http.MethodPost, path: datasetPath(dataset) + "/deletes", unacknowledged: d.Key == "", extraTime: cmp.Or(d.Timeout, defaultTimeout), header: http.Header{
		"Idempotency-Key": {cmp.Or(d.Key, NewKey())},
	}}
	request := struct {
		Where     string         `json:"where"`
		Force     bool           `json:"force,omitempty"`
		Positions map[int]uint64 `json:"positions,omitzero"`
		Timeout   string         `json:"timeout,omitempty"`
	}{Where: d.Where, Force: d.Force, Positions: d.Positions}
	if d.Timeout != 0 {
		request.Timeout = d.Timeout.String()
	}
	var reply Matches
	err = c.callJSON(ctx, k, request, &reply)
	return reply.Positions, reply.Warnings, err
}

// Matches is how many events a delete would have removed at Positions.
type Matches struct {
	Matched   int64          `json:"matched"`
	Positions map[int]uint64 `json:"positions"`
	// Warnings are those of a query with the same condition.
	Warnings []string `json:"warnings"`
}

// CountMatches is a delete's dry run. It is refused as the delete would be, and
// changes nothing. A timeout of zero leaves the deletion's.
func (c *Client) CountMatches(ctx context.Context, dataset string, d Deletion, timeout time.Duration) (Matches, error) {
	timeout = cmp.Or(timeout, d.Timeout, defaultTimeout)
	k := call{method: http.MethodPost, path: datasetPath(dataset) + "/deletes", extraTime: timeout}
	var m Matches
	err := c.callJSON(ctx, k, map[string]any{"where": d.Where, "force": d.Force, "dry_run": true, "timeout": timeout.String()}, &m)
	return m, err
}

// PendingDelete is a delete whose events are hidden, but may still be on the disks.
type PendingDelete struct {
	Where   string    `json:"where"`
	Created time.Time `json:"created"`
}

// Unerased lists a dataset's deletes that await erasure, oldest first.
func (c *Client) Unerased(ctx context.Context, dataset string) ([]PendingDelete, error) {
	var reply struct{ Deletes []PendingDelete }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: datasetPath(dataset) + "/deletes"}, nil, &reply)
	return reply.Deletes, err
}
