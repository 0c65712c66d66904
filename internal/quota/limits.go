// Package quota is the one table of what a tenant may make the cluster keep or
// compute, and the rate limiter that holds its rates across nodes. It does no I/O.
//
// To add a limit, add a constant and its row in the table, a row in
// docs/operations/quotas.md and a property in docs/reference/openapi.yaml. The API, the control log
// and the command line follow the table.
package quota

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// Limit names one limit. The numbers pass between nodes, so add only at the end.
type Limit uint8

// The limits. The table below says what each one bounds.
const (
	EventsPerSecond Limit = iota
	ConcurrentQueries
	QueryMemoryBytes
	BatchesPerSecond
	ValueBytes
	Datasets
	DatasetNames
	Partitions
	FieldNames
	FieldBytes
	DatasetChangesPerMinute
	DeletesPerSecond
	DeletesAtOnce
	DeleteConditionBytes
	PendingDeletes
	PendingDeleteBytes
	AlertRules
	AlertsPerRule
	AlertRuleBytes
	AlertEvaluationsPerMinute
	Dashboards
	DashboardBytes
	DefinitionChangesPerMinute
	AlertStateBytes
	StoredBytes
	RememberedKeys
	PartitionsUsed
	Sources
	AlertQueriesPerMinute
	QuerySeries
	QuerySamples

	limitCount
)

// MaxValue keeps sums and products of limits far from overflow, and each exact as a JSON number.
const MaxValue = 1 << 53

var table = [limitCount]struct {
	name string
	// fallback is the default. Zero leaves the choice to each node, by its size.
	fallback int64
	what     string
}{
	EventsPerSecond:            {"events_per_second", 50_000_000, "events saved in a second"},
	ConcurrentQueries:          {"concurrent_queries", 64, "queries at once on each query node"},
	QueryMemoryBytes:           {"query_memory_bytes", 0, "bytes that one query holds on one node"},
	BatchesPerSecond:           {"batches_per_second", 200_000, "batches saved in a second"},
	ValueBytes:                 {"value_bytes", 2 << 20, "bytes in one string value"},
	Datasets:                   {"datasets", 500, "datasets"},
	DatasetNames:               {"dataset_names", 10_000, "names ever given to datasets, dropped ones included"},
	Partitions:                 {"partitions", 32_768, "partitions that lie on different shards, summed over datasets"},
	PartitionsUsed:             {"partitions_used", 262_144, "shards that datasets have ever lain on, summed over their names"},
	FieldNames:                 {"field_names", 10_000, "field names in one dataset"},
	FieldBytes:                 {"field_bytes", 24 << 20, "bytes of field names that shards list"},
	DatasetChangesPerMinute:    {"dataset_changes_per_minute", 60, "changes of a dataset's partitions, or of a partitioned dataset's settings, in a minute"},
	DeletesPerSecond:           {"deletes_per_second", 10, "deletes in a second"},
	DeletesAtOnce:              {"deletes_at_once", 300, "deletes in a burst"},
	DeleteConditionBytes:       {"delete_condition_bytes", 32 << 10, "bytes in a delete's condition"},
	PendingDeletes:             {"pending_deletes", 8192, "deletes awaiting erasure in one dataset"},
	PendingDeleteBytes:         {"pending_delete_bytes", 16 << 20, "bytes of conditions awaiting erasure in one shard"},
	AlertRules:                 {"alert_rules", 2000, "alert rules"},
	AlertsPerRule:              {"alerts_per_rule", 1000, "alerts of one rule"},
	AlertRuleBytes:             {"alert_rule_bytes", 32 << 10, "bytes in one alert rule"},
	AlertEvaluationsPerMinute:  {"alert_evaluations_per_minute", 120_000, "evaluations of alert rules in a minute, summed over rules"},
	Dashboards:                 {"dashboards", 500, "dashboards"},
	DashboardBytes:             {"dashboard_bytes", 128 << 10, "bytes in one dashboard"},
	DefinitionChangesPerMinute: {"definition_changes_per_minute", 6000, "calls that set or remove a dataset, an alert rule or a dashboard in a minute"},
	AlertStateBytes:            {"alert_state_bytes", 256 << 20, "bytes of alert rules with their alerts, history and undelivered changes"},
	StoredBytes:                {"stored_bytes", 1 << 50, "bytes in one copy of the stored blocks"},
	RememberedKeys:             {"remembered_keys", 400_000_000, "idempotency keys of batches within the key window"},
	Sources:                    {"sources", 100_000, "sources"},
	AlertQueriesPerMinute:      {"alert_queries_per_minute", 1000, "queries with the priority of alerts in a minute, on each query node"},
	QuerySeries:                {"query_series", 500_000, "series in one PromQL query"},
	QuerySamples:               {"query_samples", 500_000_000, "samples in one PromQL query"},
}

// All yields every limit, in the table's order.
func All() iter.Seq[Limit] {
	return func(yield func(Limit) bool) {
		for l := range limitCount {
			if !yield(l) {
				return
			}
		}
	}
}

// String is the limit's name in the API.
func (l Limit) String() string { return table[l].name }

// Valid reports whether this build knows the limit.
func (l Limit) Valid() bool { return l < limitCount }

// MarshalText makes a Limit a key of JSON objects.
func (l Limit) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText refuses an unknown name, so that a misspelt limit is never acknowledged.
func (l *Limit) UnmarshalText(name []byte) error {
	for known := range All() {
		if known.String() == string(name) {
			*l = known
			return nil
		}
	}
	return fmt.Errorf("there is no limit %.64q", name)
}

// Limits is what the admin has set for one tenant. Zero stands for the default,
// so the zero Limits is all defaults.
type Limits [limitCount]int64

// Get returns the limit in force.
func (ls Limits) Get(l Limit) int64 { return cmp.Or(ls[l], table[l].fallback) }

// Check returns a apierr.QuotaExceeded that names the limit if a request would
// bring the tenant to that amount, and the amount is above the limit.
func (ls Limits) Check(l Limit, amount int64) error {
	if amount <= ls.Get(l) {
		return nil
	}
	return apierr.New(apierr.QuotaExceeded, "%d %s would pass the tenant's limit %s of %d: use less, or ask the admin to raise it",
		amount, table[l].what, l, ls.Get(l))
}

// InForce returns the limits with the defaults filled in.
func (ls Limits) InForce() Limits {
	for l := range All() {
		ls[l] = ls.Get(l)
	}
	return ls
}

// MarshalJSON writes the limits that are set, in the table's order.
func (ls Limits) MarshalJSON() ([]byte, error) {
	text := []byte("{")
	for l := range All() {
		if ls[l] != 0 {
			text = fmt.Appendf(text, "%q:%d,", l, ls[l])
		}
	}
	return append(bytes.TrimSuffix(text, []byte(",")), '}'), nil
}

// UnmarshalJSON undoes MarshalJSON.
func (ls *Limits) UnmarshalJSON(text []byte) error {
	var set Change
	err := json.Unmarshal(text, &set)
	*ls = set.ApplyTo(Limits{})
	return err
}

// Change sets the limits that it names, and leaves the others. Zero restores a default.
type Change map[Limit]int64

// MarshalJSON writes the limits in the table's order, as stored records have them.
func (c Change) MarshalJSON() ([]byte, error) {
	text := []byte("{")
	for l := range All() {
		amount, named := c[l]
		if named {
			text = fmt.Appendf(text, "%q:%d,", l, amount)
		}
	}
	return append(bytes.TrimSuffix(text, []byte(",")), '}'), nil
}

// UnmarshalJSON takes null for a limit that is left out.
func (c *Change) UnmarshalJSON(text []byte) error {
	var named map[Limit]*int64
	err := json.Unmarshal(text, &named)
	*c = Change{}
	for l, amount := range named {
		if amount != nil {
			(*c)[l] = *amount
		}
	}
	return err
}

// IsZero lets a record leave an empty change out.
func (c Change) IsZero() bool { return len(c) == 0 }

// Validate returns a apierr.BadRequest unless every amount is one that a limit can have.
func (c Change) Validate() error {
	for l, amount := range c {
		if amount < 0 || amount > MaxValue {
			return apierr.New(apierr.BadRequest, "%s must be from 1 to %d, or 0 for its default", l, int64(MaxValue))
		}
	}
	return nil
}

// ApplyTo returns the changed limits.
func (c Change) ApplyTo(ls Limits) Limits {
	for l, amount := range c {
		ls[l] = amount
	}
	return ls
}

// Refused reports whether err is a final refusal by this limit.
func (l Limit) Refused(err error) bool {
	return apierr.Is(err, apierr.QuotaExceeded) && strings.Contains(err.Error(), l.String())
}
