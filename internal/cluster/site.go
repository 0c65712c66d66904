package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
)

// Site is how people reach the cluster. It is both a part of the cluster file and flags, which win.
type Site struct {
	PublicURL string `json:"public_url,omitempty" name:"public-url" placeholder:"URL" help:"Where people reach the web page, such as https://shardlog.example.com. Notifications link to it."`
	OIDC      OIDC   `json:"oidc,omitzero" embed:"" prefix:"oidc-"`
}

// OIDC is the identity provider that people sign in with.
type OIDC struct {
	Issuer      string `json:"issuer" placeholder:"URL" help:"An OpenID Connect provider for people to sign in with."`
	ClientID    string `json:"client_id" placeholder:"ID" help:"The cluster's client id there. If that has a secret, put it in SHARDLOG_OIDC_CLIENT_SECRET."`
	GroupsClaim string `json:"groups_claim,omitempty" placeholder:"NAME" help:"The claim that lists a person's groups: groups by default."`
}

// Or fills in what is unset from another.
func (s Site) Or(other Site) Site {
	return Site{cmp.Or(s.PublicURL, other.PublicURL), cmp.Or(s.OIDC, other.OIDC)}
}

// Args returns the flags that set it.
func (s Site) Args() (args []string) {
	for _, flag := range [][2]string{
		{"public-url", s.PublicURL}, {"oidc-issuer", s.OIDC.Issuer}, {"oidc-client-id", s.OIDC.ClientID}, {"oidc-groups-claim", s.OIDC.GroupsClaim},
	} {
		if flag[1] != "" {
			args = append(args, "--"+flag[0]+"="+flag[1])
		}
	}
	return args
}

// Check refuses what can't work.
func (s Site) Check() error {
	if s.PublicURL != "" && plainURL(s.PublicURL) == nil {
		return fmt.Errorf("--public-url: %.256q is not a plain http or https address, such as https://shardlog.example.com", s.PublicURL)
	}
	switch issuer := plainURL(s.OIDC.Issuer); {
	case s.OIDC == OIDC{}:
		return nil
	case issuer == nil || s.OIDC.ClientID == "":
		return errors.New("signing in needs both --oidc-issuer, such as https://accounts.example.com, and --oidc-client-id")
	case issuer.Scheme != "https":
		if ip, _ := netip.ParseAddr(issuer.Hostname()); !ip.IsLoopback() && issuer.Hostname() != "localhost" {
			return errors.New("--oidc-issuer must use https, or anyone on the network could sign in as anyone")
		}
	}
	return nil
}

// plainURL returns nil unless the text is a short http or https address, with nothing after its path.
func plainURL(text string) *url.URL {
	const maxBytes = 256
	u, err := url.Parse(text)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || u.RawQuery+u.Fragment != "" || len(text) > maxBytes {
		return nil
	}
	return u
}
