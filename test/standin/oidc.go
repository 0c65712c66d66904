package standin

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/oauth2"
)

// ClientID is the one client that an IdentityProvider knows.
const ClientID = "shardlog"

// IdentityProvider speaks OpenID Connect, and demands PKCE. Whoever comes to it is the person last named to Expect.
type IdentityProvider struct {
	URL string

	t   testing.TB
	key atomic.Pointer[ecdsa.PrivateKey]
	// KeysDown has requests for its keys fail.
	KeysDown atomic.Bool

	mu      sync.Mutex
	visitor map[string]any
	// userInfo is what the visitor's access token is told, or else a status.
	userInfo any
	codes    map[string]url.Values
}

// NewIdentityProvider serves until the test ends.
func NewIdentityProvider(t testing.TB) *IdentityProvider {
	p, mux := &IdentityProvider{t: t, codes: map[string]url.Values{}}, http.NewServeMux()
	p.ReplaceKey()
	server := httptest.NewUnstartedServer(mux)
	p.URL = "http://" + server.Listener.Addr().String()
	mux.HandleFunc("GET /.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		reply(w, http.StatusOK, map[string]any{
			"issuer": p.URL, "authorization_endpoint": p.URL + "/authorize", "token_endpoint": p.URL + "/token", "jwks_uri": p.URL + "/keys",
			"userinfo_endpoint":                     p.URL + "/userinfo",
			"id_token_signing_alg_values_supported": []jose.SignatureAlgorithm{jose.ES256},
		})
	})
	mux.HandleFunc("GET /keys", func(w http.ResponseWriter, _ *http.Request) {
		if p.KeysDown.Load() {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		reply(w, http.StatusOK, jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: p.key.Load().Public(), Algorithm: string(jose.ES256)}}})
	})
	mux.HandleFunc("GET /authorize", p.authorize)
	mux.HandleFunc("POST /token", p.exchange)
	mux.HandleFunc("GET /userinfo", p.describe)
	server.Start()
	t.Cleanup(server.Close)
	return p
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // the caller has left
}

// Flags has a cluster use the provider.
func (p *IdentityProvider) Flags() []string {
	return []string{"--oidc-issuer", p.URL, "--oidc-client-id", ClientID}
}

// Expect says who signs in from now on.
func (p *IdentityProvider) Expect(email string, groups ...string) {
	subject := "id of " + email
	p.ExpectClaims(map[string]any{"sub": subject, "email": email, "groups": groups}, map[string]any{"sub": subject})
}

// ExpectClaims is Expect with the ID token's claims, and UserInfo's claims or else its HTTP status.
func (p *IdentityProvider) ExpectClaims(inToken map[string]any, userInfo any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.visitor, p.userInfo = inToken, userInfo
}

const accessToken = "opaque"

func (p *IdentityProvider) describe(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.Header.Get("Authorization") != "Bearer "+accessToken {
		w.WriteHeader(http.StatusUnauthorized)
	} else if status, isStatus := p.userInfo.(int); isStatus {
		w.WriteHeader(status)
	} else {
		reply(w, http.StatusOK, p.userInfo)
	}
}

// Code does what the visitor's browser would, and returns the code with its verifier and redirect address.
func (p *IdentityProvider) Code() (code, verifier, redirectURI string) {
	code, verifier, redirectURI = rand.Text(), oauth2.GenerateVerifier(), p.URL+"/back"
	p.mu.Lock()
	defer p.mu.Unlock()
	p.codes[code] = url.Values{
		"id_token": {p.IDToken(p.visitor)}, "redirect_uri": {redirectURI}, "code_challenge": {oauth2.S256ChallengeFromVerifier(verifier)},
	}
	return code, verifier, redirectURI
}

// ReplaceKey withdraws the signing key, for a new one.
func (p *IdentityProvider) ReplaceKey() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		p.t.Fatal(err)
	}
	p.key.Store(key)
}

// IDToken returns a good one, but for some claims.
func (p *IdentityProvider) IDToken(claims map[string]any) string { return p.Token("JWT", claims) }

// Token is IDToken with another type in its header. A claim that is nil is left out.
func (p *IdentityProvider) Token(kind jose.ContentType, claims map[string]any) string {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: p.key.Load()}, new(jose.SignerOptions).WithType(kind))
	if err != nil {
		p.t.Error(err)
		return ""
	}
	all := map[string]any{"iss": p.URL, "aud": ClientID, "sub": "u1", "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(all, claims)
	maps.DeleteFunc(all, func(_ string, claim any) bool { return claim == nil })
	token, err := jwt.Signed(signer).Claims(all).Serialize()
	if err != nil {
		p.t.Error(err)
	}
	return token
}

func (p *IdentityProvider) authorize(w http.ResponseWriter, r *http.Request) {
	asked, code := r.URL.Query(), rand.Text()
	if asked.Get("client_id") != ClientID || asked.Get("response_type") != "code" || asked.Get("code_challenge_method") != "S256" {
		http.Error(w, "bad request", http.StatusBadRequest)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	asked.Set("id_token", p.IDToken(p.visitor))
	p.codes[code] = asked
	http.Redirect(w, r, asked.Get("redirect_uri")+"?"+url.Values{"code": {code}, "state": asked["state"]}.Encode(), http.StatusFound)
}

func (p *IdentityProvider) exchange(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	asked := p.codes[r.FormValue("code")]
	delete(p.codes, r.FormValue("code"))
	if r.FormValue("client_id") != ClientID || r.FormValue("redirect_uri") != asked.Get("redirect_uri") ||
		oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) != asked.Get("code_challenge") {
		reply(w, http.StatusBadRequest, map[string]string{"error": "invalid_grant"})
		return
	}
	reply(w, http.StatusOK, map[string]string{"access_token": accessToken, "token_type": "Bearer", "id_token": asked.Get("id_token")})
}
