package history

// A Promise is one of the checks in docs/internals/testing.md.
type Promise string

const (
	Durable   Promise = "durable"
	Once      Promise = "once"
	Whole     Promise = "whole"
	Exact     Promise = "exact"
	Covers    Promise = "covers"
	Forward   Promise = "forward"
	Deleted   Promise = "deleted"
	Names     Promise = "names"
	Keys      Promise = "keys"
	Deletes   Promise = "deletes"
	Refusals  Promise = "refusals"
	Retention Promise = "retention"
	InForce   Promise = "settings"
	Tenants   Promise = "tenants"
	Erased    Promise = "erased"
	Tokens    Promise = "tokens"
	Errors    Promise = "errors"
	Fresh     Promise = "fresh"
	Recovers  Promise = "recovers"
	Isolated  Promise = "isolated"
	NoGuess   Promise = "no-guess"
	Alerts    Promise = "alerts"
	Delivered Promise = "delivered"
	Timely    Promise = "timely"
	// Available is that calls succeed beside a half-alive host.
	Available Promise = "available"
	// Known is that a field, once saved, is never called unknown.
	Known Promise = "known-fields"
	// Restorable is all the promises on an answer, for a backup.
	Restorable Promise = "backups"
	// OnePosition is Exact for a statement that reads its shards more than once.
	OnePosition Promise = "one-position"
	// Valid is no promise of the cluster's: the run must have tested something.
	Valid Promise = "valid-run"
)
