package client

import (
	"net/http"
	"testing"
	"time"
)

// deadlineOf is a transport that notes how long a try was given, and refuses it.
type deadlineOf struct{ left *time.Duration }

func (d deadlineOf) RoundTrip(r *http.Request) (*http.Response, error) {
	deadline, _ := r.Context().Deadline()
	*d.left = time.Until(deadline)
	return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
}

// CLI3.
func TestATryOutlastsItsDeletesTimeout(t *testing.T) {
	for given, least := range map[time.Duration]time.Duration{0: 30 * time.Second, 2 * time.Minute: 2 * time.Minute} {
		var left time.Duration
		c, err := New(Config{URLs: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: deadlineOf{&left}}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.DeleteEvents(t.Context(), "d", Deletion{Where: "true", Timeout: given}); err == nil || left < least {
			t.Errorf("with a timeout of %v, a try has %v: %v", given, left, err)
		}
	}
}
