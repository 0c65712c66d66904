package contract

import (
	"bufio"
	"cmp"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

// logIn runs `shardlog login`, and is its browser.
func logIn(t *testing.T, c *harness.Cluster, flags ...string) (token, messages string) {
	t.Helper()
	var out strings.Builder
	cmd := exec.CommandContext(t.Context(), harness.Binary(t), append([]string{"login", "--url", c.URL, "--port", "0"}, flags...)...)
	cmd.Stdout = &out
	stderr, err := cmd.StderrPipe()
	if err := cmp.Or(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(stderr); lines.Scan(); messages += lines.Text() + "\n" {
		if strings.HasPrefix(lines.Text(), "http://") {
			caller{t: t}.call("GET", lines.Text(), "") // if this fails, so does the command
		}
	}
	_ = cmd.Wait() // it has printed a token, or not
	return strings.TrimSpace(out.String()), messages
}

func TestSigningIn(t *testing.T) {
	t.Parallel()
	provider := standin.NewIdentityProvider(t)
	c := harness.Start(t, append(provider.Flags(), "--replicas", "1", "--log", "1", "--blob", "1", "--shards", "2")...)
	me, ctx := newTeam(t, c, "acme"), t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	owner := c.Client(me.issue(strings.Fields(anyScope)).Token)
	must(owner.PutGroup(ctx, "acme", client.Group{Name: "/eng/on call", Scopes: []string{"edit"}, Datasets: []string{"shown"}}))
	must(owner.PutGroup(ctx, "acme", client.Group{Name: "leads", Scopes: []string{"admin", "ingest"}}))

	provider.Expect("ada@example.com", "shown", "/eng/on call", "unrelated")
	token, messages := logIn(t, c)
	ada := me.as(token)
	who := decode[client.Token](ada.call("GET", "/v1/me", ""))
	if fmt.Sprint(who.Person, who.Tenant, who.Scopes, who.Datasets) != "ada@example.comacme[edit query] [shown]" || time.Until(who.Expires) > 13*time.Hour {
		t.Fatalf("%s\n%+v", messages, who)
	}
	ada.query("SELECT 1 FROM hidden").refused(http.StatusNotFound, "not_found")
	for range 2 {
		ada.call("DELETE", "/v1/alerts/shown", "", "Idempotency-Key", "k").ok()
	}
	_, err := me.connect(token)
	must(err)
	log, err := owner.Audit(ctx, "")
	must(err)
	var hers []string
	for _, e := range log.Entries {
		if strings.Contains(e.Detail, `person="ada@example.com"`) {
			hers = append(hers, e.Action)
		}
	}
	if !slices.Equal(hers, []string{"sign_in", "delete_rule"}) {
		t.Errorf("the audit list has %v of hers", hers)
	}

	// Rights that don't add up to one token are a choice.
	provider.Expect("bob@example.com", "hidden", "leads")
	if token, messages := logIn(t, c); token != "" || !strings.Contains(messages, `--tenant acme --group "leads"`) {
		t.Errorf("got %q and %s", token, messages)
	}
	token, _ = logIn(t, c, "--group", "leads")
	bob := me.as(token)
	made := decode[client.Token](bob.call("POST", "/v1/tenants/acme/tokens", `{"scopes": ["ingest"]}`))
	bob.call("DELETE", "/v1/me", "").ok()
	bob.call("GET", "/v1/me", "").refused(http.StatusUnauthorized, "unauthorized")
	if lasting := decode[client.Token](me.as(made.Token).call("GET", "/v1/me", "")); !lasting.Expires.IsZero() {
		t.Errorf("what he made is %+v", lasting)
	}
	me.call("DELETE", "/v1/me", "").refused(http.StatusForbidden, "forbidden")
	must(owner.DeleteGroup(ctx, "acme", "/eng/on call"))
	ada.call("GET", "/v1/me", "").refused(http.StatusUnauthorized, "unauthorized")

	stranger := me.as("")
	signIn := func(idToken string) reply { return stranger.call("POST", "/v1/sign-in", `{"id_token": "`+idToken+`"}`) }
	for _, claims := range []map[string]any{{"aud": "another"}, {"iss": "http://127.0.0.1"}, {"exp": 1}, {"sub": ""}} {
		claims["groups"] = "leads"
		signIn(provider.IDToken(claims)).refused(http.StatusUnauthorized, "unauthorized")
	}
	signIn(standin.NewIdentityProvider(t).IDToken(map[string]any{"iss": provider.URL, "groups": "leads"})).refused(http.StatusUnauthorized, "unauthorized")
	signIn(provider.IDToken(map[string]any{"groups": []any{"unrelated", 7}})).refused(http.StatusForbidden, "forbidden")
	signIn("").refused(http.StatusBadRequest, "bad_request")
	signIn(strings.Repeat("x", 70_000)).refused(http.StatusRequestEntityTooLarge, "too_large")
	stranger.call("POST", "/v1/sign-in", `{"code": "c", "code_verifier": "v", "redirect_uri": "r"}`).refused(http.StatusUnauthorized, "unauthorized")
	if session := decode[client.Token](signIn(provider.IDToken(map[string]any{"groups": "leads", "email": "ada@example.com", "email_verified": false}))); session.Person != "u1" {
		t.Errorf("with an address that nobody has checked: %+v", session)
	}
	if session := decode[client.Token](signIn(provider.IDToken(map[string]any{"groups": "leads", "email": "ada@example.com", "xms_edov": false}))); session.Person != "u1" {
		t.Errorf("with an address that Entra ID has not checked: %+v", session)
	}

	// A namesake's sessions don't count as hers.
	as := func(subject string) string {
		return decode[client.Token](signIn(provider.IDToken(map[string]any{"groups": "leads", "email": "ann@example.com", "sub": subject}))).Token
	}
	ann, namesake := as("ann"), as("guest")
	for range 10 {
		as("guest")
	}
	must(owner.DeleteGroup(ctx, "acme", "shown")) // It returns once every node has all earlier changes too.
	me.as(namesake).call("GET", "/v1/me", "").refused(http.StatusUnauthorized, "unauthorized")
	me.as(ann).call("GET", "/v1/me", "").ok()
}
