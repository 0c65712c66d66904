package harness

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// S3 is a real S3 server with one empty bucket. Unlike a fake, it checks signatures.
type S3 struct {
	// Folder holds the bucket's objects, one file for each.
	Folder  string
	address string
}

// StartS3 runs versitygw until the test ends, or skips the test if it is not installed.
// It puts the credentials in the environment, so the test can't be a parallel one.
func StartS3(t *testing.T) *S3 {
	t.Helper()
	program, err := exec.LookPath("versitygw")
	if err != nil {
		t.Skip("it needs versitygw, which .ci/run installs")
	}
	const keyID, secret = "test-key", "test-secret"
	t.Setenv("AWS_ACCESS_KEY_ID", keyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)

	root := t.TempDir()
	s := &S3{Folder: filepath.Join(root, "bucket"), address: freeAddress(t)}
	if err := os.Mkdir(s.Folder, 0o700); err != nil {
		t.Fatal(err)
	}
	BackgroundProgram(t, filepath.Join(t.TempDir(), "versitygw.log"),
		program, "--port", s.address, "--access", keyID, "--secret", secret, "--region", "test", "--keep-alive", "--quiet", "posix", root)
	Eventually(t, "versitygw listens", func() error {
		conn, err := net.Dial("tcp", s.address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return s
}

// URL names a prefix in the bucket.
func (s *S3) URL(prefix string) string {
	return "s3://bucket/" + prefix + "?region=test&endpoint=http://" + s.address
}

func freeAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}
