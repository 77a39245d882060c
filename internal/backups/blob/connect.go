package blob

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallowmere/waybill/internal/network/auth"
)

// stallLimit is how long a connection may carry nothing. Unlike a limit on the whole request, it
// lets a large object cross a slow link.
const stallLimit = 30 * time.Second

// sharedTransport is used by many stores, so that they reuse connections and need no closing.
var sharedTransport = newTransport(nil)

func newTransport(config *tls.Config) http.RoundTripper {
	return s3Replies{&http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         dial,
		TLSClientConfig:     config,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     stallLimit / 2,
		DisableCompression:  true,
	}}
}

// OpenWith returns an [Opener] that also reaches a blob server under the authority of certs, unless they are nil.
func OpenWith(certs *auth.Certs) Opener {
	var transports sync.Map // by endpoint
	return func(_ context.Context, raw string) (Store, error) {
		return open(raw, func(endpoint string) http.RoundTripper {
			server, _ := url.Parse(endpoint) // ParseURL has checked it.
			if certs == nil || server.Scheme != "https" {
				return sharedTransport
			}
			transport, _ := transports.LoadOrStore(endpoint, newTransport(certs.BlobClient(server.Hostname())))
			return transport.(http.RoundTripper)
		})
	}
}

// connection returns the host and the client options for a location.
func connection(loc Location, transport http.RoundTripper) (string, *minio.Options) {
	options := &minio.Options{
		Creds:      credentials.NewChainCredentials(credentialSources(loc, os.Getenv)),
		Region:     cmp.Or(loc.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Secure:     true,
		Transport:  transport,
		MaxRetries: 1,
	}
	if loc.Endpoint == "" {
		return "s3.amazonaws.com", options
	}
	scheme, host, _ := strings.Cut(loc.Endpoint, "://")
	options.Secure = scheme == "https"
	options.Region = cmp.Or(options.Region, "us-east-1")
	// The library remembers credentials but not their absence, and would search its files for every request.
	if found, err := options.Creds.GetWithContext(nil); err == nil && found.SignerType.IsAnonymous() {
		options.Creds = credentials.NewStatic("", "", "", credentials.SignatureAnonymous)
	}
	return host, options
}

// credentialSources lists where to look, in order. With no result, requests are anonymous.
//
// A machine's or a container's role is only for Amazon's own servers: asking for it elsewhere
// stalls, and its session token would be sent to whichever endpoint the URL names.
func credentialSources(loc Location, getenv func(string) string) []credentials.Provider {
	sources := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if loc.Endpoint != "" {
		return sources
	}
	// The library turns to the instance metadata service only when none of these is set.
	roleElsewhere := cmp.Or(
		getenv("AWS_WEB_IDENTITY_TOKEN_FILE"),
		getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"),
		getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"),
	) != ""
	if roleElsewhere || !strings.EqualFold(getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		sources = append(sources, &credentials.IAM{Client: &http.Client{Timeout: 5 * time.Second}})
	}
	return sources
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 10 * time.Second}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return impatientConn{conn}, nil
}

// impatientConn fails once nothing has moved in either direction for stallLimit.
type impatientConn struct{ net.Conn }

func (c impatientConn) Read(p []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(stallLimit)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(stallLimit)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
