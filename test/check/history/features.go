package history

// The features that a run can check, on datasets of their own. Each must be named, since "all" keeps the
// workloads of earlier seeds. Its name is also that of the Promise that it breaks.
const (
	Search  = "search"  // queries for words, prefixes and phrases
	Derived = "derived" // derived fields that keep changing
	Weights = "weights" // a weight that keeps changing
)

// Features lists them all.
var Features = []string{Search, Derived, Weights}
