package blobs3

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

var errNoCredentials = errors.New("there are no credentials for S3: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a profile or a role")

// chain tries the AWS tools' sources of credentials in their order. The library's own chain drops
// their errors and goes on unsigned, which hides the cause, and succeeds in a bucket that anyone may write to.
type chain struct {
	sources []source
	// Provider is the source that last gave credentials. Its IsExpired is the chain's.
	credentials.Provider
}

type source struct {
	name string
	credentials.Provider
	// chosen is set if the user has asked for this source, so that no later one may stand in for it.
	chosen bool
}

// newChain asks for a role's credentials through transport.
func newChain(transport http.RoundTripper) *chain {
	const roleTimeout = 5 * time.Second
	c := &chain{Provider: &credentials.EnvAWS{}, sources: []source{
		{"the environment", &credentials.EnvAWS{}, os.Getenv("AWS_ACCESS_KEY_ID")+os.Getenv("AWS_SECRET_ACCESS_KEY") != ""},
		{"the profile", &credentials.FileAWSCredentials{}, false},
	}}
	role := &credentials.IAM{Client: &http.Client{Transport: transport, Timeout: roleTimeout}}
	if os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE")+os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")+os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "" {
		c.sources = append(c.sources, source{"the container's role", role, true})
	} else if !isSet("AWS_EC2_METADATA_DISABLED") {
		role.Endpoint = os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT")
		c.sources = append(c.sources, source{"the machine's role", role, false})
	}
	return c
}

// RetrieveWithCredContext implements credentials.Provider.
func (c *chain) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	failure := errNoCredentials
	for _, s := range c.sources {
		v, err := s.RetrieveWithCredContext(cc)
		switch {
		case err == nil && v.AccessKeyID != "" && v.SecretAccessKey != "":
			c.Provider = s.Provider
			return v, nil
		case err == nil && s.chosen:
			return credentials.Value{}, fmt.Errorf("%w; %s lacks the key's id or its secret", failure, s.name)
		case err != nil && (s.chosen || !errors.Is(err, fs.ErrNotExist)):
			failure = fmt.Errorf("%w; %s: %v", failure, s.name, err)
		}
	}
	return credentials.Value{}, failure
}

// Retrieve implements credentials.Provider.
func (c *chain) Retrieve() (credentials.Value, error) { return c.RetrieveWithCredContext(nil) }
