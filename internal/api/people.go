package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const groupPath = "/v1/tenants/{tenant}/groups/{group...}"

func (s *server) routePeopleWrites() {
	s.handleTenantAdmin("POST /v1/tenants/{tenant}/tokens", s.createToken)
	s.handleTenantAdmin("DELETE /v1/tenants/{tenant}/tokens/{id}", func(r *http.Request, g control.Grant) (any, error) {
		withMade, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("with_made"), "false"))
		if err != nil {
			return nil, apierr.New(apierr.BadRequest, "with_made must be true or false")
		}
		return s.revokeToken(r, g, r.PathValue("id"), withMade)
	})
	s.handleTenantAdmin("PUT "+groupPath, s.putGroup)
	s.handleTenantAdmin("DELETE "+groupPath, func(r *http.Request, g control.Grant) (any, error) {
		if err := s.chargeGroupCall(r, g); err != nil {
			return nil, err
		}
		return s.confirmRevocation(r.Context(), s.admin.DropGroup(r.Context(), g, r.PathValue("group")))
	})
	s.handle("POST "+signInPath, s.signIn)
	s.handleGrantOfAny("DELETE /v1/me", access.Scopes, func(r *http.Request, g control.Grant) (any, error) {
		if g.Person == "" { // others may be using it
			return nil, apierr.New(apierr.Forbidden, "only someone who has signed in can sign out: an admin revokes other tokens")
		}
		return s.revokeToken(r, g, g.TokenID, false)
	})
}

func (s *server) routePeopleReads() {
	s.handleTenantAdmin("GET /v1/tenants/{tenant}/tokens", s.listTokens)
	s.handleTenantAdmin("GET /v1/tenants/{tenant}/groups", s.listGroups)
	s.handle("GET "+signInPath, s.describeSignIn)
	s.handleGrantOfAny("GET /v1/me", access.Scopes, func(_ *http.Request, g control.Grant) (any, error) {
		reply := tokenReply{ID: g.TokenID, Tenant: g.Name, Rights: g.Rights, Person: g.Person, Expires: optionalTime(g.Expires)}
		reply.Limits = map[quota.Limit]int64{quota.AlertsPerRule: g.Limits.Get(quota.AlertsPerRule), quota.AlertStateBytes: g.Limits.Get(quota.AlertStateBytes)}
		return reply, nil
	})
}

type tokenReply struct {
	ID     string `json:"id"`
	Token  string `json:"token,omitempty"`
	Tenant string `json:"tenant,omitempty"`
	access.Rights
	Name   string `json:"name,omitempty"`
	Person string `json:"person,omitempty"`
	// Maker and MadeBy are the token and the person that it comes from.
	Maker   string    `json:"maker,omitempty"`
	MadeBy  string    `json:"made_by,omitempty"`
	Created time.Time `json:"created,omitzero"`
	Expires time.Time `json:"expires,omitzero"`
	// Limits has those of the tenant's that a test of a rule needs.
	Limits map[quota.Limit]int64 `json:"limits,omitempty"`
}

func optionalTime(t logtypes.Time) time.Time {
	if t == 0 {
		return time.Time{}
	}
	return t.Std()
}

// charge counts a tenant's own call against its rate, since every node applies each record of the control log.
func (s *server) charge(g control.Grant) error {
	if g.TokenID == "" {
		return nil
	}
	return s.Alerts.Charge(g.Tenant)
}

// chargeGroupCall has a refusal stop the call's earlier tries. Those of a call on a token can undo nothing.
func (s *server) chargeGroupCall(r *http.Request, g control.Grant) error {
	if refusal := s.charge(g); refusal != nil {
		return s.admin.ShedGroupCall(r.Context(), g, r.PathValue("group"), refusal)
	}
	return nil
}

func checkDatasetNames(rights access.Rights) error {
	for _, name := range rights.Datasets {
		if err := writer.CheckName(name); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) createToken(r *http.Request, g control.Grant) (any, error) {
	var body struct {
		access.Rights
		Name      string `json:"name"`
		ExpiresIn string `json:"expires_in"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	spec := control.TokenSpec{Rights: body.Rights, Name: body.Name}
	if body.ExpiresIn != "" {
		lifetime, err := duration.Parse(body.ExpiresIn)
		if err != nil || lifetime <= 0 {
			return nil, apierr.New(apierr.BadRequest, `expires_in must be a duration such as "720h"`)
		}
		spec.Lifetime = lifetime
	}
	if err := checkDatasetNames(body.Rights); err != nil {
		return nil, err
	}
	if err := s.charge(g); err != nil {
		return nil, err
	}
	id, token, err := s.admin.CreateToken(r.Context(), g, spec)
	return tokenReply{ID: id, Token: token, Rights: body.Rights}, err
}

// revokeToken charges only for a token that is unknown, so that whoever has stolen one can't use up the rate that would end it.
func (s *server) revokeToken(r *http.Request, g control.Grant, id string, withMade bool) (any, error) {
	if _, known := s.tokensFor(g)[id]; !known {
		if err := cmp.Or(s.charge(g), checkTokenID(id)); err != nil {
			return nil, err
		}
	}
	if err := s.View.Sync(r.Context()); err != nil {
		return nil, err
	}
	before := s.tokensFor(g)
	reply, err := s.confirmRevocation(r.Context(), s.admin.RevokeToken(r.Context(), g, id, withMade))
	revoked, known := before[id]
	if err != nil || !known {
		return reply, err
	}
	after := s.tokensFor(g)
	for _, made := range slices.Sorted(slices.Values(control.MadeBy(revoked, slices.Collect(maps.Values(before))))) {
		if _, works := after[made]; !works {
			reply.Ended = append(reply.Ended, made)
		} else if revoked.Person == "" {
			reply.Made = append(reply.Made, made)
		}
	}
	return reply, nil
}

// tokensFor returns those that exist for a grant, by id.
func (s *server) tokensFor(g control.Grant) map[string]control.Token {
	tokens := map[string]control.Token{}
	for _, t := range s.View.Tokens(g.Name) {
		if g.Datasets.Cover(t.Datasets) {
			tokens[t.ID] = t
		}
	}
	return tokens
}

// checkTokenID keeps long ones out of the control log.
func checkTokenID(id string) error {
	const maxBytes = 64
	if len(id) > maxBytes {
		return apierr.New(apierr.NotFound, "there is no such token")
	}
	return nil
}

func (s *server) listTokens(r *http.Request, g control.Grant) (any, error) {
	err := s.View.Sync(r.Context())
	list, visible := []tokenReply{}, s.tokensFor(g)
	for _, t := range s.View.Tokens(g.Name) {
		if g.Datasets.Cover(t.Datasets) {
			list = append(list, tokenReply{ID: t.ID, Rights: t.Rights, Name: t.Name, Person: t.Person,
				Maker: visible[t.Maker.ID].ID, MadeBy: t.Maker.Person, Created: t.Created.Std(), Expires: optionalTime(t.Expires)})
		}
	}
	return map[string]any{"tokens": list}, err
}

func (s *server) putGroup(r *http.Request, g control.Grant) (any, error) {
	var rights access.Rights
	if err := readJSON(r, &rights); err != nil {
		return nil, err
	}
	if err := checkDatasetNames(rights); err != nil {
		return nil, err
	}
	if err := s.chargeGroupCall(r, g); err != nil {
		return nil, err
	}
	return s.confirmRevocation(r.Context(), s.admin.PutGroup(r.Context(), g, r.PathValue("group"), rights))
}

func (s *server) listGroups(r *http.Request, g control.Grant) (any, error) {
	type groupReply struct {
		Name string `json:"name"`
		access.Rights
		Expires    time.Time     `json:"expires,omitzero"`
		Afterwards access.Rights `json:"afterwards,omitzero"`
	}
	err := s.View.Sync(r.Context())
	list, groups := []groupReply{}, s.View.Groups(g.Name)
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if g.Datasets.Cover(groups[name].Datasets) {
			list = append(list, groupReply{name, groups[name].Rights, optionalTime(groups[name].Expires), groups[name].Afterwards})
		}
	}
	return map[string]any{"groups": list}, err
}
