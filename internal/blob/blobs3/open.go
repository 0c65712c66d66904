package blobs3

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Open takes s3://BUCKET/PREFIX, with ?region=NAME and, for a server other than Amazon's,
// ?endpoint=https://HOST:PORT or AWS_ENDPOINT_URL. The bucket must exist, and nothing else
// may write under the prefix. Credentials come from the usual AWS environment variables,
// credentials file or role. Only ?anonymous=true sends requests unsigned. Open makes no request.
func Open(address string) (*Store, error) {
	return open(address, credentials.New(newChain(http.DefaultTransport)))
}

func open(address string, creds *credentials.Credentials) (*Store, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil {
		return nil, errors.New("the blob store must be s3://BUCKET/PREFIX, without credentials")
	}
	query := u.Query()
	for option := range query {
		if option == "anonymous" && query.Get(option) == "true" {
			creds = credentials.NewStatic("", "", "", credentials.SignatureAnonymous)
		} else if option != "endpoint" && option != "region" {
			return nil, fmt.Errorf("blob store option %q is none of endpoint, region and anonymous=true", option)
		}
	}
	endpoint, region, err := locate(query)
	if err != nil {
		return nil, err
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, fmt.Errorf("blob store: %w", err)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: creds, Secure: secure, Region: region, MaxRetries: maxTries, Transport: noWebPages{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("blob store: %w", err)
	}
	s := &Store{client: minio.Core{Client: client}, bucket: u.Host}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" {
		s.prefix = prefix + "/"
	}
	return s, nil
}

// locate takes the environment's region only with its endpoint. At Amazon a bucket may
// lie in another region than the machine, and is asked for its own.
func locate(query url.Values) (endpoint *url.URL, region string, err error) {
	address, region := query.Get("endpoint"), query.Get("region")
	if address == "" && !isSet("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS") {
		address = cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
		if address != "" {
			region = cmp.Or(region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
		}
	}
	endpoint, err = url.Parse(cmp.Or(address, "https://s3.amazonaws.com"))
	switch {
	case err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https":
		return nil, "", fmt.Errorf("blob store endpoint %q is not an http or https URL", address)
	case strings.Trim(endpoint.Path, "/") != "":
		return nil, "", fmt.Errorf("blob store endpoint %s has the path %s, which is not supported: the S3 API must be at the root of its host, "+
			"and the bucket and prefix go after s3://", endpoint.Redacted(), endpoint.Path)
	case endpoint.User != nil:
		return nil, "", fmt.Errorf("blob store endpoint %s has credentials: put them in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", endpoint.Redacted())
	}
	return endpoint, region, nil
}

func isSet(variable string) bool { return strings.EqualFold(os.Getenv(variable), "true") }

// noWebPages fails a success that is HTML, such as a console's or a proxy's sign-in page.
// The client would take it for a saved object, or an empty listing.
type noWebPages struct{ http.RoundTripper }

func (t noWebPages) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(r)
	if err != nil || reply.StatusCode != http.StatusOK || reply.ContentLength == 0 ||
		!strings.HasPrefix(reply.Header.Get("Content-Type"), "text/html") || reply.Header.Get("X-Amz-Request-Id") != "" {
		return reply, err
	}
	reply.Body.Close()
	return nil, errors.New("the endpoint answered with a web page, so it is not an S3 API")
}
