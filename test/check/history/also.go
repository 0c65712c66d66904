package history

// The further clients of a run. They act only if they are named, which keeps the workloads of earlier seeds.
const (
	Bulk        = "bulk"         // batches by Elasticsearch's protocol
	Exports     = "exports"      // Parquet files, judged as answers
	DryRuns     = "dry-runs"     // of deletes, judged as answers
	KnownFields = "known-fields" // queries and deletes that name a rare field, or one that no event has
	Passes      = "passes"       // a tenant whose queries have too little memory for one pass
	Backups     = "backups"      // restored at the end, and judged as answers
)

// FurtherClients lists them all.
var FurtherClients = []string{Bulk, Exports, DryRuns, KnownFields, Passes, Backups}
