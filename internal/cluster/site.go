package cluster

import (
	"cmp"
	"fmt"
	"net/url"
)

// Site is how people reach the cluster. It is both a part of the cluster file and flags, which win.
type Site struct {
	PublicURL string `json:"public_url,omitempty" name:"public-url" placeholder:"URL" help:"Where people reach the web page, such as https://shardlog.example.com. Notifications link to it."`
}

// Or fills in what is unset from another.
func (s Site) Or(other Site) Site {
	return Site{PublicURL: cmp.Or(s.PublicURL, other.PublicURL)}
}

// Args returns the flags that set it.
func (s Site) Args() (args []string) {
	if s.PublicURL != "" {
		args = append(args, "--public-url="+s.PublicURL)
	}
	return args
}

// Check refuses what can't work.
func (s Site) Check() error {
	const maxURLBytes = 256
	u, err := url.Parse(s.PublicURL)
	if s.PublicURL != "" && (err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || u.User != nil ||
		u.RawQuery+u.Fragment != "" || len(s.PublicURL) > maxURLBytes) {
		return fmt.Errorf("--public-url: %.256q is not a plain http or https address, such as https://shardlog.example.com", s.PublicURL)
	}
	return nil
}
