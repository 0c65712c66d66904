package proxy

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestAFrontRefusesItsOwnClustersNotifications(t *testing.T) {
	url := "http://" + serve(t, New(nil, nil, nil, quiet).Of(&cluster.File{ID: "ours"}))
	for id, want := range map[string]int{"ours": http.StatusForbidden, "another": http.StatusServiceUnavailable} {
		request, _ := http.NewRequest(http.MethodPost, url+writePath, strings.NewReader("{}"))
		request.Header.Set(notify.SenderHeader, notify.SenderOf(id))
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		reply.Body.Close()
		if reply.StatusCode != want {
			t.Errorf("a call from cluster %q got %d, want %d", id, reply.StatusCode, want)
		}
	}
}
