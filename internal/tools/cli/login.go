package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"github.com/lanternwatch/shardlog/client"
)

// Login is `shardlog login`.
type Login struct {
	Connection
	Tenant  string `help:"The tenant, if you have a role in several."`
	Group   string `help:"The group, if you have several roles in the tenant."`
	Port    uint16 `default:"7409" help:"The port of 127.0.0.1 that the browser comes back to: 7409 by default, or 0 for any."`
	IDToken string `name:"id-token" env:"SHARDLOG_ID_TOKEN" help:"An ID token for the cluster's client id, in place of a browser."`
}

// Help is the longer text of --help.
func (*Login) Help() string {
	return `It prints an address to open in a browser on this machine, and then a token that lasts 12 hours.

    export SHARDLOG_TOKEN=$(shardlog login --url https://shardlog.example.com)`
}

// Run prints only the token on standard output.
func (c *Login) Run(ctx context.Context) error {
	cfg, _, err := c.config(interactiveRetry)
	if err != nil {
		return err
	}
	api, err := client.New(cfg)
	request := client.SignIn{IDToken: c.IDToken, Tenant: c.Tenant, Group: c.Group}
	if err == nil && c.IDToken == "" {
		err = c.askBrowser(ctx, api, &request)
	}
	if err != nil {
		return err
	}
	session, err := api.SignIn(ctx, request)
	if err != nil {
		return err
	}
	if len(session.Roles) > 0 {
		choices := "you have several roles, so choose one:"
		for _, r := range session.Roles {
			choices += fmt.Sprintf("\n  --tenant %s --group %q   %s on %s", r.Tenant, r.Groups[0], strings.Join(r.Scopes, ","), describeDatasets(r.Datasets))
		}
		return errors.New(choices)
	}
	fmt.Fprintf(os.Stderr, "%s is signed in to %s, with %s on %s.\n", session.Person, session.Tenant, strings.Join(session.Scopes, ","), describeDatasets(session.Datasets))
	fmt.Println(session.Token.Token)
	return nil
}

// askBrowser fills in a request's code, as RFC 8252 has native programs do.
func (c *Login) askBrowser(ctx context.Context, api *client.Client, request *client.SignIn) error {
	address, err := api.AuthorizationURL(ctx)
	if err != nil || address == "" {
		return cmp.Or(err, errors.New("this cluster has no identity provider: ask an admin for a token"))
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", c.Port))
	if err != nil {
		return fmt.Errorf("%w: give another --port", err)
	}
	state, replies := rand.Text(), make(chan url.Values, 1)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("state") != state {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintln(w, "You can close this tab, and go back to the terminal.")
		select {
		case replies <- r.URL.Query():
		default:
		}
	})}
	go func() { _ = server.Serve(listener) }() // it ends with Shutdown
	defer func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second) // a browser may hold a spare connection open
		defer cancel()
		_ = server.Shutdown(ctx)
	}()

	request.CodeVerifier, request.RedirectURI = oauth2.GenerateVerifier(), "http://"+listener.Addr().String()+"/"
	fmt.Fprintf(os.Stderr, "Open this in a browser:\n\n%s&%s\n\n", address, url.Values{
		"redirect_uri": {request.RedirectURI}, "state": {state},
		"code_challenge": {oauth2.S256ChallengeFromVerifier(request.CodeVerifier)}, "code_challenge_method": {"S256"},
	}.Encode())
	select {
	case <-ctx.Done():
		return ctx.Err()
	case reply := <-replies:
		request.Code = reply.Get("code")
		if request.Code == "" {
			return fmt.Errorf("the identity provider refused: %q %q", reply.Get("error"), reply.Get("error_description"))
		}
		return nil
	}
}
