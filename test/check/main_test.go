//go:build linux

package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

const asCommand = "SHARDLOG_CHECK_AS_COMMAND"

// TestMain lets the test binary stand in for the command, which runs itself again to get a mount namespace.
func TestMain(m *testing.M) {
	if os.Getenv(asCommand) != "" {
		main()
		return
	}
	harness.Main(m)
}

// check runs the command on a binary, and returns what it printed.
func check(t *testing.T, binary string, flags ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], append([]string{"--binary", binary, "--dir", t.TempDir()}, flags...)...)
	cmd.Env = append(os.Environ(), asCommand+"=1")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// TestPromises is the short form. .ci/run goes on to every kind of fault.
func TestPromises(t *testing.T) {
	out, err := check(t, harness.Binary(t), "--seed=1", "--duration=0s", "--hold=1500ms", "--rate=1000", "--shards=6", "--nodes=3,3,2,2,1,1",
		"--faults=kill-all,pause-sequencer,cut-sequencer,cut-one-way,empty-disk,full-disk", "--doom=log-majority-lost")
	t.Log(out)
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(out, "SKIPPED") {
		t.Run("full-disk", func(t *testing.T) { t.Skip("it needs root") })
	}
}

// TestPromisesOnS3 leaves out the faults that need blob nodes.
func TestPromisesOnS3(t *testing.T) {
	s3 := harness.StartS3(t)
	out, err := check(t, harness.Binary(t), "--seed=1", "--duration=0s", "--hold=1s", "--rate=1000", "--shards=6", "--nodes=3,0,2,2,1,1",
		"--faults=kill-all,pause-sequencer", "--blob-store", s3.URL("check"), "--blob-files", s3.Folder)
	t.Log(out)
	if err != nil {
		t.Fatal(err)
	}
}

func TestRecoveryByAnOperator(t *testing.T) {
	out, err := check(t, harness.Binary(t), "--seed=1", "--duration=0s", "--hold=1s", "--rate=1000", "--shards=6", "--nodes=3,3,1,1,1,1",
		"--faults=power-cut-and-vouch", "--doom=log-majority-silent-or-lost")
	t.Log(out)
	if err != nil {
		t.Fatal(err)
	}
}
