package launch

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALogIsRotatedWhileItsNodeWrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.log")
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	for _, text := range []string{"abc", "defg", "hi"} {
		out.WriteString(text)
		rotateLog(path, 5)
	}
	now, _ := os.ReadFile(path)
	old, _ := os.ReadFile(path + ".old")
	if string(now) != "hi" || string(old) != "cdefg" {
		t.Errorf("the log has %q, and the old one %q", now, old)
	}
}
