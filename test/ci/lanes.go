//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A lane is steps that run in turn, on cores that no other lane competes for.
type lane struct {
	name, about string
	// cores is how many the lane waits for. On a machine with fewer, it waits for all.
	cores int
	needs []program
	steps func(setting) []step
}

// lanes start in this order, as cores come free. On 32 cores the first four start at once.
// The order packs them by their usual times, which are in journal/bugs/ci15-a-crowded-lane.md.
//
// The checker's promise of fresh answers is for nodes that have the cores they need, so it has lanes to itself.
// Its load nearly fills the cores of "race-checker" and "faults": see journal/fresh-under-the-checker.md.
var lanes = []lane{
	{name: "test", cores: 6, steps: testAll, needs: []program{shardlog, versitygw},
		about: "go test ./..."},
	{name: "race", cores: 8, steps: raceOthers,
		about: "the other packages, with the race detector"},
	{name: "race-cluster", cores: 9, steps: raceClusters, needs: []program{shardlogRace, versitygw},
		about: "the packages under test/, with the race detector"},
	{name: "sim", cores: 4, steps: simulate,
		about: "the log's simulator on more seeds, and its planted bugs"},
	{name: "race-starved", cores: 1, steps: raceStarved, needs: []program{shardlogRace, contractRace},
		about: "two tests of long statements, with the race detector, on a third of a core"},
	{name: "lint", cores: 2, steps: lint, needs: []program{staticcheck},
		about: "gofmt, vet, staticcheck, shellcheck, and the page's types, format and built files"},
	{name: "race-query", cores: 5, steps: raceQuery,
		about: "internal/query, with the race detector"},
	{name: "faults", cores: 8, steps: checkFaults, needs: []program{shardlog},
		about: "the checker, under every kind of fault"},
	{name: "checker", cores: 6, steps: testChecker, needs: []program{shardlog, versitygw},
		about: "the checker's short runs"},
	{name: "race-checker", cores: 12, steps: raceChecker, needs: []program{shardlogRace, versitygw},
		about: "the checker's short runs, with the race detector"},
	{name: "coded-faults", cores: 12, steps: checkCodedFaults, needs: []program{shardlog},
		about: "the checker, on coded blobs, with shippers, exports and backups"},
	{name: "modules", cores: 4, steps: testModules, needs: []program{shardlog, versitygw},
		about: "the tests in nested modules"},
	{name: "features", cores: 8, steps: checkFeatures, needs: []program{shardlog},
		about: "the checker, on search, tails, sources and the like, with the default timers"},
	{name: "planted", cores: 4, steps: plantBugs,
		about: "the checker, on builds with bugs that it must catch"},
	{name: "hosts", cores: 16, steps: checkHosts, needs: []program{shardlog},
		about: "the checker, on hosts with a hung disk or a blocked port, and on a join"},
	{name: "coding", cores: 4, steps: checkCoding,
		about: "coded blobs under a random operator"},
}

// A program is built once, into the scratch folder, before the lanes start.
type program string

const (
	shardlog     program = "shardlog"
	shardlogRace program = "race/shardlog"
	contractRace program = "race/contract.test"
	staticcheck  program = "honnef.co/go/tools/cmd/staticcheck@v0.8.2"
	versitygw    program = "github.com/versity/versitygw/cmd/versitygw@v1.8.0" // a real S3 server
)

func (p program) build(s setting) step {
	if p == shardlog {
		return command("go", "build", "-o", p.path(s), "./cmd/shardlog")
	}
	if p == shardlogRace { // Without the profile, it shares its compiled packages with the tests.
		return command("go", "build", "-race", "-pgo=off", "-o", p.path(s), "./cmd/shardlog")
	}
	if p == contractRace {
		return command("go", "test", "-race", "-c", "-o", p.path(s), "./test/contract")
	}
	return command("go", "install", string(p)).with("GOBIN=" + s.scratch)
}

func (p program) path(s setting) string { return filepath.Join(s.scratch, "built", string(p)) }

// forHarness is the variable that has test/harness use this build.
func (p program) forHarness(s setting) string { return "SHARDLOG_BINARY=" + p.path(s) }

const (
	query   = "./internal/query"
	checker = "./test/check"
	// shortRuns are the checker's tests that check freshness.
	shortRuns = "^(TestPromises|TestPromisesOnS3|TestRecoveryByAnOperator)$"
	// The simulator runs each seed on one goroutine, so the race detector has nothing to find there.
	simulator = "./internal/log/sim"
)

// slowest start first, so that no lane ends with one long package. The summary of a run names them.
var slowest = []string{
	"./test/upgrade", "./test/scenario", "./test/reference", "./test/composite", "./test/contract", "./test/howto", "./test/backup", "./test/simulation",
	"./internal/engine", "./internal/blob/blobserver", "./internal/sql", "./internal/event", "./internal/ingest", "./internal/block",
	"./internal/dataset", "./internal/log/logserver", "./internal/shard",
}

func checkFaults(s setting) []step {
	return []step{command("go", "run", checker, "--seed", "2", "--duration", "0s", "--hold", "2s", "--rate", "1000", "--doom", "blobs-lost",
		"--then", "mixed-versions,kill", "--binary", shardlog.path(s))}
}

func testChecker(s setting) []step {
	return []step{s.goTest(len(s.cores), checker).with(shardlog.forHarness(s)),
		command("go", "run", checker, "--seed", "1", "--duration", "0s", "--hold", "1s", "--rate", "1000", "--shards", "6", "--nodes", "5,5,2,3,2,2",
			"--faults", "cut-zone,kill-zone", "--require", "log_client_witnessed_reads_total:prompt", "--binary", shardlog.path(s)),
		command("go", "run", checker, "--seed", "1", "--duration", "0s", "--hold", "1s", "--rate", "1000", "--shards", "6", "--nodes", "3,3,2,2,2,1", "--memory", "128MiB",
			"--faults", "write-flood,kill", "--no-erasure", "--require", "ingest_door_refusals_total,ingest_paced_refusals_total,ingest_door_batches_total,ingest_ticked_batches_total", "--binary", shardlog.path(s)),
		command("go", "run", checker, "--seed", "1", "--duration", "80s", "--hold", "1s", "--rate", "1000", "--shards", "6", "--nodes", "3,3,2,2,2,1",
			"--faults", "kill,kill-sequencer,pause", "--key-window", "12s", "--also", "marks,summaries,crowds", "--binary", shardlog.path(s))}
}

// With the default timers it takes minutes for logs to be trimmed and blobs collected, and erasure takes too long to wait for.
func checkFeatures(s setting) []step {
	return []step{command("go", "run", checker, "--seed", "1", "--duration", "150s", "--hold", "2s", "--rest", "3s", "--rate", "1000", "--shards", "6", "--nodes", "3,3,2,2,2,1",
		"--faults", "kill,kill-all,kill-sequencer,pause,cut-minority,cut-one-way,empty-disk",
		"--also", "search,derived,weights,tails,sources,replacements,samples", "--no-hurry", "--no-erasure", "--binary", shardlog.path(s))}
}

func checkCodedFaults(s setting) []step {
	return []step{command("go", "run", checker, "--seed", "1", "--duration", "0s", "--hold", "1s", "--rate", "1000", "--shards", "6", "--nodes", "3,10,3,3,3,3",
		"--faults", "lose-coded-hosts,damaged-fragments,power-cut-in-coding", "--also", "all", "--rest", "10s", // A dataset must grow before a query of it takes passes.
		"--require", "blob_coded_copies_total,blob_client_degraded_reads_total", "--binary", shardlog.path(s))}
}

func checkHosts(s setting) []step {
	if os.Geteuid() != 0 {
		return []step{command("echo", "SKIPPED: it needs root")}
	}
	return []step{command("go", "run", checker, "hosts", "--rate", "1000", "--hold", "15s",
		"--faults", "hung-disk,log-rpc-deaf,log-rpc-out,blob-rpc-out,join", "--binary", shardlog.path(s))}
}

func checkCoding(s setting) []step {
	return []step{s.goTest(1, "./internal/blob/blobserver", "-run=^TestARandomOperatorLosesNothing$", "-operator-seeds=4")}
}

func plantBugs(s setting) []step {
	return []step{s.goTest(1, checker, "-parallel=1", "-run=^TestPlantedBugsAreCaught$/(first_millisecond|only_crosses_it|SQL_counts_a_repeated_sample)$").with("SHARDLOG_CHECK_BUGS=1")}
}

func raceChecker(s setting) []step {
	return []step{s.goTest(len(s.cores), "-race", checker).with(shardlogRace.forHarness(s))}
}

// Each package's tests use every core, and many wait for a cluster to do something
// in time. With go test's defaults they starve each other, so each core gets two tests at a time.
func raceClusters(s setting) []step {
	clusters, _ := racePackages(s.tree)
	packages := max(1, len(s.cores)/3)
	flags := []string{"-race", fmt.Sprint("-parallel=", max(1, 2*len(s.cores)/packages))}
	return []step{s.goTest(packages, append(flags, clusters...)...).with(shardlogRace.forHarness(s))}
}

// Work that a statement wastes shows as a timeout only when processors are short. So three copies
// share each core, and their nodes believe that they have nine: see journal/bugs/ci15-a-crowded-lane.md.
func raceStarved(s setting) []step {
	const script = `seq "$1" | xargs -P "$1" -I COPY "$2" -test.run "$3" -test.parallel 1 -test.v -test.timeout 45m`
	const tests = "^(TestAnswersGoByOneRecentDefinitionWhileNodesFail|TestDeletesAreExactForLongValuesAndObjects)$"
	return []step{command("sh", "-c", script, "sh", fmt.Sprint(3*len(s.cores)), contractRace.path(s), tests).
		with(shardlogRace.forHarness(s), "GOMAXPROCS=9").in("test/contract")}
}

func raceQuery(s setting) []step { return []step{s.goTest(len(s.cores), "-race", query)} }

func raceOthers(s setting) []step {
	_, others := racePackages(s.tree)
	return []step{s.goTest(len(s.cores), append([]string{"-race"}, others...)...)}
}

func racePackages(t tree) (clusters, others []string) {
	rank := func(pkg string) int { return slices.Index(append(slices.Clone(slowest), pkg), pkg) }
	for _, pkg := range slices.SortedStableFunc(slices.Values(t.tested), func(a, b string) int { return rank(a) - rank(b) }) {
		switch {
		case pkg == checker || pkg == query || pkg == simulator:
		case strings.HasPrefix(pkg, "./test/"):
			clusters = append(clusters, pkg)
		default:
			others = append(others, pkg)
		}
	}
	return clusters, others
}

func simulate(s setting) []step {
	return []step{s.goTest(len(s.cores), simulator).with("SHARDLOG_SIM_SEEDS=3000", "SHARDLOG_SIM_BUGS=1")}
}

func testAll(s setting) []step {
	return []step{s.goTest(len(s.cores)*2/3, "./...", "-skip="+shortRuns).with(shardlog.forHarness(s))}
}

func testModules(s setting) (steps []step) {
	for _, module := range s.tree.modules {
		steps = append(steps, s.goTest(len(s.cores), "./...").with(shardlog.forHarness(s)).in(module))
	}
	return steps
}

func lint(s setting) []step {
	steps := []step{
		command("sh", "-c", `unformatted=$(gofmt -l .) && echo "$unformatted" && [ -z "$unformatted" ]`),
		command("sh", "-c", `git grep -lE '^#!.*\b(ba)?sh$' -- ':!*.go' ':!*.md' | xargs shellcheck`),
		command("npm", "run", "--silent", "check").in("internal/web/ui"),
	}
	for _, module := range append([]string{"."}, s.tree.modules...) {
		steps = append(steps, command("go", "vet", "./...").in(module), command("staticcheck", "./...").in(module))
	}
	return steps
}

// goTest tests up to atOnce packages at a time.
func (s setting) goTest(atOnce int, args ...string) step {
	flags := []string{"-count=1", "-timeout=45m", fmt.Sprint("-p=", max(1, atOnce)), fmt.Sprintf("-exec='%s' %s '%s'", s.self, measureVerb, s.costs)}
	if s.verbose {
		flags = append(flags, "-v")
	}
	return command(slices.Concat([]string{"go", "test"}, args, flags)...)
}
