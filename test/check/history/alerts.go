package history

import (
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
)

// The alerts' tenant has one dataset, whose events each move one key's level up or down.
// Every rule has an alert for each key whose level is above zero.
const (
	LevelsSQL    = "SELECT key, sum(step) AS level FROM levels GROUP BY key HAVING sum(step) > 0"
	LevelsShards = 4
	// InstantRule and HeldRule stand throughout, the second with a "for" of HeldFor.
	// ChurnRule is put and deleted over and over.
	InstantRule, HeldRule, ChurnRule = "instant", "held", "churn"
	HeldFor                          = 2 * time.Second
)

// Alerting is what an op of the kind Alert saw. One of its parts is set.
type Alerting struct {
	// Step is a batch over all of its tries. The op has its receipt, if it got one.
	Step *Step `json:",omitzero"`
	// Delivery is a webhook's body as it came to Receiver, which answered 2xx if Taken.
	Delivery string `json:",omitzero"`
	Receiver string `json:",omitzero"`
	Taken    bool   `json:",omitzero"`
	// Call takes the place of Delivery for PagerDuty and an Alertmanager, whose state the driver keeps and checks.
	Call string `json:",omitzero"`
	// History has the changes of a GET of a rule's history.
	History []string `json:",omitzero"`
	// Report is the reply to a GET of InstantRule.
	Report *Report `json:",omitzero"`
	// Job is one that was acknowledged, and JobChange what the webhook of the feature Windows got.
	Job       *Job       `json:",omitzero"`
	JobChange *JobChange `json:",omitzero"`
}

// The feature Windows has two rules, with JobWindow for their window and their period. Each job that one of them sees is an alert.
const (
	JobsInSQL, JobsInPromQL = "sql", "promql"
	JobWindow               = 6 * time.Second
)

// A Job is an event or a sample for one of those.
type Job struct {
	Rule, Name string
	Time       time.Time
}

// A JobChange is a change of one of them.
type JobChange struct {
	Rule, State string
	Labels      struct{ Job string }
	Seq         int
	Now         time.Time
}

// A Step moves a key's level.
type Step struct{ Key, By int }

// An AlertState is an alert, in a report or a change.
type AlertState struct {
	Labels struct{ Key string }
	Values struct{ Level int }
	State  string
}

// A Report is how a rule stands.
type Report struct {
	State       string
	EvaluatedAt time.Time `json:"evaluated_at"`
	Positions   map[oracle.Shard]oracle.Position
	Alerts      []AlertState
}

// A Change is what a webhook gets.
type Change struct {
	AlertState
	ID, Rule, Reason string
	Seq              int
	Now              time.Time
	Positions        map[oracle.Shard]oracle.Position
}
