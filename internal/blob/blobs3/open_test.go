package blobs3

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/lanternwatch/shardlog/internal/blob"
)

// mock is a server, and the only place that its stores can ask for credentials.
type mock struct {
	*httptest.Server
	t *testing.T
}

func newMock(t *testing.T, serve http.HandlerFunc) mock {
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", t.TempDir())
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	m := mock{httptest.NewServer(serve), t}
	t.Cleanup(m.Close)
	return m
}

func (m mock) RoundTrip(r *http.Request) (*http.Response, error) {
	if "http://"+r.URL.Host != m.URL {
		m.t.Errorf("credentials would have been sought at %s", r.URL)
		return nil, errors.ErrUnsupported
	}
	return m.Client().Transport.RoundTrip(r)
}

func (m mock) store(options string) *Store {
	s, err := open("s3://events?region=test&endpoint="+m.URL+options, credentials.New(newChain(m)))
	if err != nil {
		m.t.Fatal(err)
	}
	return s
}

func everyCall(t *testing.T, s *Store) map[string]error {
	_, getErr := s.Get(t.Context(), "a", 0, blob.ToEnd)
	_, emptyErr := s.Get(t.Context(), "a", 0, 0)
	_, listErr := s.List(t.Context(), "", "", 10)
	return map[string]error{"get": getErr, "empty get": emptyErr, "list": listErr,
		"put": s.Put(t.Context(), "a", nil), "delete": s.Delete(t.Context(), []string{"a"})}
}

func TestAProxysAnswerSaysNothingOfAnObject(t *testing.T) {
	for name, serve := range map[string]http.HandlerFunc{
		"404":       http.NotFound,
		"empty 404": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNotFound) },
		"a page":    func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html><body>Sign in</body></html>") },
	} {
		for call, err := range everyCall(t, newMock(t, serve).store("&anonymous=true")) {
			if !errors.Is(err, blob.ErrUnavailable) {
				t.Errorf("%s, %s: %v", name, call, err)
			}
		}
	}
}

func TestAWrongKeyIsDenied(t *testing.T) {
	m := newMock(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>InvalidAccessKeyId</Code></Error>", http.StatusForbidden)
	})
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for call, err := range everyCall(t, m.store("")) {
		if !errors.Is(err, ErrDenied) {
			t.Errorf("%s: %v", call, err)
		}
	}
}

func TestNothingIsSentUnsignedWhenCredentialsFail(t *testing.T) {
	var roleWorks atomic.Bool
	m := newMock(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/role" && roleWorks.Load():
			fmt.Fprint(w, `{"AccessKeyId": "role", "SecretAccessKey": "secret", "Expiration": "2200-01-01T00:00:00Z"}`)
		case r.URL.Path == "/role":
			w.WriteHeader(http.StatusTeapot)
		case !strings.Contains(r.Header.Get("Authorization"), "Credential=role/"):
			t.Errorf("%s %s came with %q", r.Method, r.URL, r.Header.Get("Authorization"))
		}
	})
	denied := func(s *Store, cause string) {
		t.Helper()
		for call, err := range everyCall(t, s) {
			if !errors.Is(err, ErrDenied) || !strings.Contains(err.Error(), cause) {
				t.Errorf("%s: got %v, want %q", call, err, cause)
			}
		}
	}
	denied(m.store(""), "no credentials")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", m.URL+"/role")
	s := m.store("")
	denied(s, "418")
	roleWorks.Store(true)
	if err := s.Put(t.Context(), "a", nil); err != nil {
		t.Errorf("once the role is back: %v", err)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	denied(m.store(""), "the environment lacks")
}

func TestEndpoints(t *testing.T) {
	newMock(t, http.NotFound)
	check := func(query map[string][]string, want string) {
		t.Helper()
		if got := fmt.Sprintln(locate(query)); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	t.Setenv("AWS_REGION", "north")
	check(nil, "https://s3.amazonaws.com  <nil>")
	t.Setenv("AWS_ENDPOINT_URL", "http://all.invalid/")
	check(nil, "http://all.invalid/ north")
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://s3.invalid")
	check(nil, "http://s3.invalid north")
	check(map[string][]string{"endpoint": {"http://given.invalid"}}, "http://given.invalid  <nil>")
	check(map[string][]string{"endpoint": {"http://given.invalid/storage/v1/s3"}}, "has the path /storage/v1/s3")
}
