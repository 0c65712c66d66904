package main

// The longer text of each command's --help. Indented lines are printed as they are.

const overview = `A real-time event analytics store with exact answers.

Try it, and open the link that it prints:

    shardlog up --dir data --demo

Then, with your own events:

    export SHARDLOG_TOKEN=$(shardlog tenant create acme --cluster data)
    echo '{"service": "cart", "status": 200}' | shardlog send requests
    shardlog sql "SELECT service, count(*) FROM requests GROUP BY 1"`

func (*upCommand) Help() string {
	return `Every node is a process of its own, and stops when this does. DIR/cluster.json has the addresses and the admin token, and DIR/logs the nodes' output.

    shardlog up --dir data --demo                # sample events, a dashboard and an alert
    shardlog up --dir data --listen :7400 --tls  # for other machines, which trust data/tls/ca.crt`
}

func (*planCommand) Help() string {
	return `This is the first of three steps, which docs/operations/cluster.md explains. Hosts on a network need --tls, or else --insecure-network.

    shardlog plan --cluster cluster.json --hosts a,b,c --ingest 3 --query 3 --tls
    shardlog init --cluster cluster.json --host a   # on each host, only the first time
    shardlog host --cluster cluster.json --host a   # on each host`
}

func (*certsCommand) Help() string {
	return `The cluster has its own authority, in the folder tls beside its file. Run this there after adding a host, and once a year: it makes only the certificates that are missing or have under 90 days left. Nodes read them as they start.`
}

func (*initCommand) Help() string {
	return "Never run this on a disk that replaces a lost one. Leave that empty, and its node will catch up."
}

func (*hostCommand) Help() string {
	return `It stays in the foreground, as systemd wants: deploy/shardlog.service is a unit for it. The nodes' output goes to the folder logs, beside their data.

    shardlog host --cluster cluster.json --host a --listen :7400
    shardlog host --cluster cluster.json --host d --join blob,ingest,query,compactor   # a new host, with a copy of the file`
}

func (*roleCommand) Help() string {
	return "'up' and 'host' run this for you. Use it to give a node its own container or service."
}
