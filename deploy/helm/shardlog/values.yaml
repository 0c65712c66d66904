# docs/operations/cluster.md has the steps. Each pod is one host of the cluster file.
image: shardlog:latest
hosts: 3
# Values of the nodes' label topology.kubernetes.io/zone. The hosts are then divided evenly between
# them, and named RELEASE-ZONE-NUMBER. Like their number, this is fixed at the first install.
zones: []

# The Secret with cluster.json and, for TLS, ca.crt and each host's .crt and .key.
secret: shardlog
tls: true

# True only for the first install, which formats the disks and starts nothing. A disk that
# replaces a lost one must stay empty, so no pod ever formats one as it starts.
found: false

storage:
  size: 100Gi
  class: ""
resources:
  requests: {cpu: "4", memory: 16Gi}
  limits: {memory: 16Gi}
