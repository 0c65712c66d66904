package blobserver

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

const nodeVariable = "SHARDLOG_TEST_BLOB_NODE"

var processRPC = rpc.Config{Cluster: "test", Secret: "hush"}

type nodeSpec struct {
	Name, Dir string
	Members   []blob.Member
}

// runNode is the test binary as a blob node. It ends when its parent does.
func runNode(encoded string) error {
	var spec nodeSpec
	if err := json.Unmarshal([]byte(encoded), &spec); err != nil {
		return err
	}
	dir, err := disk.OpenDir(spec.Dir)
	if err != nil {
		return err
	}
	l, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	s, err := New(Config{Name: spec.Name, Dir: dir, Listener: l, RPC: processRPC, Members: spec.Members, Replicas: 3, Hurry: true, Pace: testPace}, quiet, nil)
	if err != nil {
		return err
	}
	s.SetMembers(spec.Members, 0)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { io.Copy(io.Discard, os.Stdin); cancel() }()
	return s.Run(ctx)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// TestKillRealProcesses uses SIGKILL and real files, where the others use fakes.
func TestKillRealProcesses(t *testing.T) {
	t.Parallel()
	var specs [3]nodeSpec
	var sockets [3]*os.File
	var running [3]*exec.Cmd
	var members []blob.Member
	for i := range specs {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		specs[i], sockets[i] = nodeSpec{Name: fmt.Sprint("blob-", i), Dir: t.TempDir()}, must(l.(*net.TCPListener).File())
		members = append(members, blob.Member{Name: specs[i].Name, Addr: l.Addr().String()})
		l.Close()
		t.Cleanup(func() { sockets[i].Close() })
		if err := Format(must(disk.OpenDir(specs[i].Dir)), "test", specs[i].Name); err != nil {
			t.Fatal(err)
		}
	}
	start := func(nodes ...int) {
		for _, i := range nodes {
			specs[i].Members = members
			cmd := exec.Command(must(os.Executable()))
			cmd.Env = append(os.Environ(), nodeVariable+"="+string(must(json.Marshal(specs[i]))))
			cmd.ExtraFiles, cmd.Stderr = sockets[i:i+1], os.Stderr
			must(cmd.StdinPipe())
			running[i] = must(cmd, cmd.Start())
		}
	}
	kill := func(nodes ...int) {
		for _, i := range nodes {
			running[i].Process.Kill()
		}
		for _, i := range nodes {
			running[i].Wait()
			if running[i].ProcessState.Exited() {
				t.Errorf("node %d ended by itself: %v", i, running[i].ProcessState)
			}
		}
	}
	start(0, 1, 2)
	defer kill(0, 1, 2)
	client := must(blobclient.New(blobclient.Config{RPC: processRPC, Members: members, Replicas: 3}, quiet, nil))
	defer client.Close()
	l := startLoad(t, client, false)
	defer l.stop()
	for _, victims := range [][]int{{0}, {0, 1, 2}, {1, 2}, {2}, {0, 1, 2}, {0, 1, 2}} {
		kill(victims...)
		start(victims...)
		l.advance()
	}
	(&cluster{t: t}).readAll(client, l.stop())
}
