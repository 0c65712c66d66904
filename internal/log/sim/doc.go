// Package sim tests the log by deterministic simulation. It has only tests.
//
// One seed decides a whole run: the cluster's shape, its sizes and timings, the
// clients' calls, and the faults. The real protocol core and write-ahead log
// run on fake disks and a fake network. Every apply and every reply is checked
// as it happens. Then the faults end, and the cluster must converge.
//
//	SHARDLOG_SIM_SEEDS=100000 SHARDLOG_SIM_MEMBER_SEEDS=100000 SHARDLOG_SIM_REPLACEMENTS=100000 go test -timeout 0 -run Seeds ./internal/log/sim
//	SHARDLOG_SIM_FIRST=1000000 SHARDLOG_SIM_GIVE_UPS=10000 go test -timeout 0 -run AcceptedLosses ./internal/log/sim   # on one core
//	SHARDLOG_SIM_SEED=4711 go test -run Seeds ./internal/log/sim   # one run, with its story
//	SHARDLOG_SIM_BUGS=1 go test -v -timeout 0 -run Planted ./internal/log/sim
//	SHARDLOG_SIM_SWAMP_SEEDS=100 SHARDLOG_SIM_SWAMPED_WORLDS=10000 go test -timeout 0 -run "Slow|Swamp" ./internal/log/sim
package sim
