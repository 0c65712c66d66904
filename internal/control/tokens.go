package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// Every node holds every token. Replicas must agree on the numbers of tokens, so those are part of the stored format.
const (
	maxTokensPerTenant   = 1000
	maxSessionsPerTenant = 2000
	maxSessionsPerPerson = 10
	maxDatasetsPerToken  = 32
	maxNameBytes         = 128
)

// Token describes a token without giving it away.
type Token struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant"`
	access.Rights
	Created logtypes.Time `json:"created"`
	// Name says what the token is for.
	Name string `json:"name,omitempty"`
	// End, if set, is when nodes stop taking it.
	End
	// Person is set in a session: the token of someone who has signed in, with the rights of some Groups.
	Person string   `json:"person,omitempty"`
	Groups []string `json:"groups,omitempty"`
	// Account is the person's issuer and subject. Sessions from before cluster version 3 have none.
	Account string `json:"account,omitempty"`
	// Maker is zero for a session, a token of the cluster's admin, and one from before cluster version 3.
	Maker Maker `json:"maker,omitzero"`
}

// samePerson reports whether two sessions are one person's. Two people may go by one name.
func (t Token) samePerson(other Token) bool {
	return t.Account == other.Account && (t.Account != "" || t.Person == other.Person)
}

// TokenSpec is what an admin chooses about a token.
type TokenSpec struct {
	access.Rights
	Name string
	// Lifetime is zero for a token that lasts until it is revoked.
	Lifetime time.Duration
}

// Grant is what a caller may do. For the cluster's admin it has no token, and every scope.
type Grant struct {
	Tenant
	access.Rights
	TokenID string
	// Person and Expires are the token's.
	Person  string
	Expires logtypes.Time

	hash string
}

// AdminOf returns the grant of the cluster's admin in a tenant.
func AdminOf(t Tenant) Grant { return Grant{Tenant: t, Rights: access.Rights{Scopes: access.Scopes}} }

// Caller is how audit trails name whoever holds the grant, after "token=".
func (g Grant) Caller() string {
	if g.Person == "" {
		return g.TokenID
	}
	return fmt.Sprintf("%s person=%q", g.TokenID, g.Person)
}

// record begins that of a change to the grant's tenant. It is void once the grant's token is revoked.
func (g Grant) record(op op) record {
	return record{Op: op, Tenant: g.Name, CallerHash: g.hash, caller: g.Caller()}
}

func checkName(of, name string) error {
	if len(name) > maxNameBytes || strings.ContainsFunc(name, unicode.IsControl) {
		return apierr.New(apierr.BadRequest, "a %s's name may have %d bytes, and no control characters", of, maxNameBytes)
	}
	return nil
}

// checkGiving refuses rights that make no sense, or that the grant does not have itself.
func (g Grant) checkGiving(r access.Rights) error {
	unknown := func(s access.Scope) bool { return !slices.Contains(access.Scopes, s) }
	switch {
	case len(r.Scopes) == 0 || slices.ContainsFunc(r.Scopes, unknown):
		return apierr.New(apierr.BadRequest, "scopes must list some of %q", access.Scopes)
	case r.Datasets != nil && len(r.Datasets) == 0 || len(r.Datasets) > maxDatasetsPerToken:
		return apierr.New(apierr.BadRequest, "datasets must list 1 to %d of them, or be left out to allow all", maxDatasetsPerToken)
	case !g.Cover(r):
		return apierr.New(apierr.Forbidden, "a token can give only what it has, which is %s", describeRights(g.Rights))
	}
	return nil
}

func describeRights(r access.Rights) string {
	if r.Datasets == nil {
		return fmt.Sprint("scopes=", r.Scopes)
	}
	return fmt.Sprintf("scopes=%v datasets=%v", r.Scopes, r.Datasets)
}

// CreateToken returns a new token and its id. Only the token's hash is kept. It ends no later than its maker's rights.
func (a *Admin) CreateToken(ctx context.Context, by Grant, spec TokenSpec) (id, token string, err error) {
	const maxLifetime = 100 * 365 * 24 * time.Hour
	if spec.Lifetime < 0 || spec.Lifetime > maxLifetime {
		return "", "", apierr.New(apierr.BadRequest, "expires_in must be above zero, and at most 100 years")
	}
	if err := cmp.Or(checkName("token", spec.Name), checkTenantName(by.Name), by.checkGiving(spec.Rights)); err != nil {
		return "", "", err
	}
	return a.addToken(ctx, by.record(opAddToken), spec)
}

func (a *Admin) addToken(ctx context.Context, r record, spec TokenSpec) (id, token string, err error) {
	id, token = strings.ToLower(rand.Text()[:16]), "slt_"+rand.Text()
	r.TokenID, r.TokenHash, r.TokenName, r.TokenLifetime = id, cluster.HashToken(token), spec.Name, spec.Lifetime
	r.setRights(spec.Sorted())
	if err := a.submit(ctx, r); err != nil {
		return "", "", err
	}
	return id, token, nil
}

// RevokeToken ends a token. Those that are MadeBy it end too on request, or if it is someone else's session.
func (a *Admin) RevokeToken(ctx context.Context, by Grant, id string, withMade bool) error {
	if err := checkTenantName(by.Name); err != nil {
		return err
	}
	r := by.record(opRevokeToken)
	r.TokenID, r.WithMade = id, withMade
	return a.submit(ctx, r)
}

func (m *Machine) addToken(at logtypes.Time, r record) verdict {
	token := Token{
		ID: r.TokenID, Tenant: r.Tenant, Rights: r.rights(), Created: cmp.Or(r.Call.Latest, at), Name: r.TokenName, Person: r.Person, Groups: r.Groups, Account: r.Account,
	}
	if r.TokenLifetime > 0 {
		token.Expires = token.Created.Add(r.TokenLifetime)
	}
	if r.Tick != nil {
		token.RunsOut = m.Running.Total + r.TokenLifetime
	}
	maker := m.Tokens[r.CallerHash]
	token.End = earlier(token.End, m.endOfGift(maker, token.Rights))
	if r.isV3() {
		token.Maker = maker.asMaker()
	}
	if r.Person != "" {
		token.End = earlier(token.End, m.endOfGroups(token, moment{token.Created, m.Running.Total}))
		if v := m.admitSession(token, r.isV3()); v.Code != "" {
			return v
		}
	} else if own := m.tokensBy[r.Tenant]; len(own) >= maxTokensPerTenant && len(own)-len(m.sessionsOf(r.Tenant)) >= maxTokensPerTenant {
		return refuse(apierr.Conflict, "tenant %q has %d tokens: revoke some", r.Tenant, maxTokensPerTenant)
	}
	m.Tokens[r.TokenHash] = token
	m.indexToken(r.Tenant, r.TokenHash)
	return verdict{}
}

func (m *Machine) indexToken(tenant, hash string) {
	own := m.tokensBy[tenant]
	lazymap.Put(&own, hash, true)
	m.tokensBy[tenant] = own
	m.accessBytes += m.Tokens[hash].snapshotBytes()
}

// endTokens removes those of a tenant that match.
func (m *Machine) endTokens(tenant string, match func(Token) bool) {
	makerOfEnded := map[string]string{}
	for hash := range m.tokensBy[tenant] {
		if t := m.Tokens[hash]; match(t) {
			m.accessBytes -= t.snapshotBytes()
			delete(m.Tokens, hash)
			delete(m.tokensBy[tenant], hash)
			makerOfEnded[t.ID] = t.Maker.ID
		}
	}
	m.passOnMade(tenant, makerOfEnded)
}

func (m *Machine) revokeToken(r record) verdict {
	caller, tokens := m.Tokens[r.CallerHash], m.tokensOf(r.Tenant)
	i := slices.IndexFunc(tokens, func(t Token) bool { return t.ID == r.TokenID && caller.Datasets.Cover(t.Datasets) })
	if i < 0 {
		return refuse(apierr.NotFound, "tenant %q has no such token", r.Tenant)
	}
	ending := []string{r.TokenID}
	if revoked := tokens[i]; r.WithMade || r.isV3() && revoked.Person != "" && !caller.comesFrom(revoked) {
		ending = append(ending, MadeBy(revoked, tokens)...)
	}
	m.endTokens(r.Tenant, func(t Token) bool { return slices.Contains(ending, t.ID) && caller.Datasets.Cover(t.Datasets) })
	return verdict{}
}

// tokensOf returns a tenant's tokens, oldest first.
func (m *Machine) tokensOf(tenant string) (tokens []Token) {
	for hash := range m.tokensBy[tenant] {
		tokens = append(tokens, m.Tokens[hash])
	}
	slices.SortFunc(tokens, func(a, b Token) int { return cmp.Or(cmp.Compare(a.Created, b.Created), cmp.Compare(a.ID, b.ID)) })
	return tokens
}

// Tokens lists a tenant's tokens, oldest first.
func (v *View) Tokens(tenant string) []Token {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.machine.tokensOf(tenant)
}
