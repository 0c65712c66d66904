package reference

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/lanternwatch/shardlog/test/harness"
)

// server is a PostgreSQL installation with a data folder of its own.
type server struct {
	programs string // the folder that holds initdb and postgres
	dir      string
	password string
	owner    *syscall.Credential // nil to run as the test's user
}

// StartPostgres starts a PostgreSQL server on loopback, and returns a connection
// to it. The server works in UTC and orders strings by their bytes, as Shardlog
// does. The test is skipped if PostgreSQL is not installed.
func StartPostgres(t testing.TB) *pgconn.PgConn {
	t.Helper()
	s := &server{programs: findPrograms(), password: rand.Text()}
	if s.programs == "" {
		t.Skip("SKIPPED: there is no PostgreSQL server to compare with; install Debian's package postgresql")
	}
	err := s.create(t)
	if err != nil {
		t.Fatal(err)
	}
	// Another process can take the port between choosing it and listening on it.
	for range 5 {
		var conn *pgconn.PgConn
		conn, err = s.serve(t)
		if err == nil {
			return conn
		}
	}
	t.Fatal(err)
	return nil
}

func findPrograms() string {
	// Debian keeps the server's programs off the path.
	installed, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(installed) > 0 {
		return filepath.Dir(installed[len(installed)-1])
	}
	path, err := exec.LookPath("initdb")
	if err != nil {
		return ""
	}
	return filepath.Dir(path)
}

// create makes the data folder.
func (s *server) create(t testing.TB) error {
	// Not t.TempDir, whose parent only the test's own user can enter.
	dir, err := os.MkdirTemp("", "shardlog-postgres-")
	if err != nil {
		return err
	}
	s.dir = dir
	t.Cleanup(func() { os.RemoveAll(dir) })
	passwordFile := filepath.Join(dir, "password")
	err = os.WriteFile(passwordFile, []byte(s.password), 0o644)
	if err != nil {
		return err
	}
	if os.Geteuid() == 0 {
		err = s.handToNobody()
		if err != nil {
			return err
		}
	}
	out, err := s.command("initdb", "--no-sync", "--username=reference", "--auth=scram-sha-256", "--pwfile="+passwordFile,
		"--encoding=UTF8", "--locale=C", "--lc-ctype=C.UTF-8").CombinedOutput()
	if err != nil {
		return fmt.Errorf("initdb: %w\n%s", err, out)
	}
	return nil
}

// handToNobody has the server run as the user nobody, since it refuses to run as root.
func (s *server) handToNobody() error {
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	s.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return os.Chown(s.dir, uid, gid)
}

func (s *server) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.programs, program), args...)
	cmd.Dir = s.dir
	cmd.Env = []string{"PGDATA=" + filepath.Join(s.dir, "data"), "PATH=" + os.Getenv("PATH")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: s.owner}
	quitWithTest(cmd.SysProcAttr)
	return cmd
}

// serve starts the server on a free port, and connects to it.
func (s *server) serve(t testing.TB) (*pgconn.PgConn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	port := listener.Addr().(*net.TCPAddr).Port
	listener.Close()

	logPath := filepath.Join(t.TempDir(), "postgres.log")
	logFile, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	cmd := s.command("postgres", "-h", "127.0.0.1", "-p", strconv.Itoa(port), "--unix_socket_directories=", "--fsync=off", "--jit=off",
		"--timezone=UTC", "--max_parallel_workers_per_gather=0", "--dynamic_shared_memory_type=mmap", "--log_min_messages=fatal")
	cmd.Stdout, cmd.Stderr = logFile, logFile
	err = cmd.Start()
	if err != nil {
		return nil, err
	}
	ended := make(chan struct{})
	go func() {
		_ = cmd.Wait() // the log says why
		close(ended)
	}()
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGQUIT) // it may have ended already
		<-ended
	})

	url := fmt.Sprintf("postgres://reference:%s@127.0.0.1:%d/postgres?sslmode=disable&connect_timeout=30", s.password, port)
	deadline := time.Now().Add(harness.Patience)
	for time.Now().Before(deadline) {
		conn, err := pgconn.Connect(t.Context(), url)
		if err == nil {
			t.Cleanup(func() { conn.Close(context.Background()) })
			return conn, nil
		}
		select {
		case <-ended:
			log, _ := os.ReadFile(logPath)
			return nil, fmt.Errorf("postgres ended with %v:\n%s", cmd.ProcessState, log)
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil, fmt.Errorf("postgres did not accept a connection within %v", harness.Patience)
}
