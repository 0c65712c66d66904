package cli

// Help is the longer text of --help. Indented lines are printed as they are.
func (*Send) Help() string {
	return `An event is any JSON object. Without a "time" it gets its time of arrival. Each batch is retried under a key, so none counts twice; running the command twice does.

    echo '{"service": "cart", "status": 200}' | shardlog send requests
    shardlog send requests monday.ndjson.gz tuesday.csv wednesday.parquet
    tail -f app.log | shardlog send logs --format lines`
}

// Help is the longer text of --help.
func (*SQL) Help() string {
	return `The dialect is PostgreSQL's, in UTC. docs/reference/sql.md has all of it.

    shardlog sql "SELECT * FROM requests ORDER BY time DESC LIMIT 10"
    shardlog sql -f csv "SELECT date_trunc('minute', time), count(*) FROM requests
                         WHERE time > now() - interval '1 hour' GROUP BY 1 ORDER BY 1"`
}

// Help is the longer text of --help.
func (*Status) Help() string {
	return `It fails unless every node is ready, so a script can wait on it between restarts.

    shardlog status --cluster data`
}

// Help is the longer text of --help.
func (*Tenant) Help() string {
	return `A tenant owns datasets, and sees no other's. Its token says who is calling.

    export SHARDLOG_TOKEN=$(shardlog tenant create acme --cluster data)
    shardlog tenant limit acme --events-per-second 50000 --cluster data`
}

// Help is the longer text of --help.
func (*Token) Help() string {
	return `Give each service only what it needs: ingest to send, query to read, manage to delete and to change settings.

    shardlog token create acme --scopes query --cluster data`
}

// Help is the longer text of --help.
func (*Node) Help() string {
	return `To replace a node, one at a time (docs/operations/cluster.md has more):

    export SHARDLOG_CLUSTER=cluster.json
    shardlog node add blob-4      # listed in the file, and running
    shardlog node drain blob-1    # then watch 'shardlog status'
    shardlog node remove blob-1`
}

// Help is the longer text of --help.
func (*Delete) Help() string {
	return `It shows how many events match, and asks before it deletes them. They are hidden at once, and leave the disks within the dataset's erase-within. A delete can't be undone.

    shardlog delete requests "user_id = 'u7'"
    shardlog delete requests "time < '2027-01-01'" --yes`
}

// Help is the longer text of --help.
func (*Dataset) Help() string {
	return `A dataset's first events create it. 'set' never does, so a mistyped name is an error.

    shardlog dataset show requests
    shardlog dataset set requests --retention 336h --erase-within 24h`
}
