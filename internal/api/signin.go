package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/signin"
)

const (
	signInPath = "/v1/sign-in"
	// maxSignInBytes is small, since anyone may send such a body.
	maxSignInBytes = 64 << 10
)

var errNoSignIn = apierr.New(apierr.NotFound, "this cluster has no identity provider: see --oidc-issuer")

func (s *server) describeSignIn(r *http.Request) (any, error) {
	if s.SignIn == nil {
		return done{}, nil
	}
	address, err := s.SignIn.AuthorizationURL(r.Context())
	return map[string]string{"authorization_url": address}, err
}

// signIn makes a session. If the person has several roles, it lists them instead, with the ID token for a second call that picks one.
func (s *server) signIn(r *http.Request) (any, error) {
	var body struct {
		signin.Proof
		Tenant string `json:"tenant"`
		Group  string `json:"group"`
	}
	if s.SignIn == nil {
		return nil, errNoSignIn
	}
	if r.ContentLength < 0 || r.ContentLength > maxSignInBytes {
		return nil, apierr.New(apierr.TooLarge, "the body must have a Content-Length of %d at most", maxSignInBytes)
	}
	if err := cmp.Or(refuseUnasked(r), readJSON(r, &body)); err != nil {
		return nil, err
	}
	who, err := s.SignIn.Identify(r.Context(), body.Proof)
	if err == nil {
		httpserver.NoteValidToken(r.Context())
		err = s.View.Sync(r.Context())
	}
	if err != nil {
		return nil, err
	}
	now, err := s.View.Clock.Now(r.Context())
	if err != nil {
		return nil, err
	}
	roles := slices.DeleteFunc(s.View.Roles(who.Groups, now), func(role control.Role) bool {
		return body.Tenant != "" && body.Tenant != role.Tenant || body.Group != "" && !slices.Contains(role.Groups, strings.TrimPrefix(body.Group, "/"))
	})
	switch {
	case len(who.Groups) == 0:
		return nil, apierr.New(apierr.Forbidden, "%s has no role, because %s", who.Person, who.WhyNoGroups)
	case len(roles) == 0:
		return nil, apierr.New(apierr.Forbidden, "%s has no such role: a tenant's admin gives one with 'shardlog group set', to one of the groups %.200q",
			who.Person, who.Groups[:min(len(who.Groups), 20)])
	case len(roles) > 1:
		var groups []string
		for _, role := range s.View.Roles(who.Groups, now) {
			groups = append(groups, role.Groups...)
		}
		proof, err := s.SignIn.ProofForChoice(who, groups)
		return map[string]any{"roles": roles, "id_token": proof}, err
	}
	tenant, _ := s.View.Tenant(roles[0].Tenant)
	if err := s.Alerts.Charge(tenant); err != nil {
		return nil, err
	}
	account := who.Issuer + "#" + who.Subject // An issuer has no fragment.
	id, token, err := s.admin.SignIn(r.Context(), who.Person, account, roles[0])
	return tokenReply{ID: id, Token: token, Tenant: tenant.Name, Rights: roles[0].Rights, Person: who.Person}, err
}
