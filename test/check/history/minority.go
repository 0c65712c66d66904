package history

import "time"

// With one host of three half alive, alerts are within their limit again after AlertsAfter, and all calls succeed after ServedAfter.
const (
	AlertsAfter = 5 * time.Second
	ServedAfter = 10 * time.Second
	// SentWithin is the limit that docs/reference/alerts.md gives for a change of a rule that runs every second.
	SentWithin = 6 * time.Second
)

// Minority marks a fault of one host, beside which the cluster must go on serving.
type Minority struct {
	// Harmless means that no call may fail at all, as while a host joins.
	Harmless bool `json:",omitzero"`
	// CutsOff means that the victim hears neither the logs nor the webhooks, so it cannot know whether its notices arrived.
	CutsOff bool `json:",omitzero"`
	// Shunned are the routes that said that they were not ready, from ServedAfter on. Only their calls may still fail.
	Shunned []Route `json:",omitzero"`
}

// A Route is a host's port for HTTP, or the one for PostgreSQL.
type Route struct {
	Node     string
	Postgres bool `json:",omitzero"`
}
