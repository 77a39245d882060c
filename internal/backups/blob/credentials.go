package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// Credentials that never expire, and the lack of any, are looked for again after this long.
	staticFor = time.Minute
	// refetchGap separates the attempts to renew credentials that still work.
	refetchGap = 10 * time.Second
	// quickSearch is how long a search for credentials may hold up all requests. Then it goes on in the background.
	quickSearch = time.Second
)

// credentialSources lists where to look, in order. With no result, requests are anonymous.
//
// A machine's or a container's role is only for Amazon's own servers: asking for it elsewhere
// stalls, and its session token would be sent to whichever endpoint the URL names.
func credentialSources(loc Location, getenv func(string) string) []credentials.Provider {
	sources := []credentials.Provider{&envSource{}, &profileSource{}}
	if isAmazons(loc.Endpoint) && (namesRole(getenv) || !strings.EqualFold(getenv("AWS_EC2_METADATA_DISABLED"), "true")) {
		sources = append(sources, &credentials.IAM{Client: &http.Client{Timeout: 5 * time.Second}})
	}
	return sources
}

// amazonEndpoint matches S3's own hosts: global, regional, FIPS, dual-stack and private ones. Others under amazonaws.com may be anybody's.
var amazonEndpoint = regexp.MustCompile(`^https://(bucket\.vpce-[a-z0-9-]+\.)?s3(-fips)?(\.dualstack)?(\.[a-z]{2}(-[a-z]+)+-\d(\.vpce)?)?\.amazonaws\.com(\.cn)?(:443)?$`)

func isAmazons(endpoint string) bool { return endpoint == "" || amazonEndpoint.MatchString(endpoint) }

// identityError says that a source was meant to give credentials, and gave none. A later one would be another identity.
type identityError struct{ error }

// envSource is the library's reader of the environment. That takes half a key for none, or for anonymous access.
type envSource struct{ credentials.EnvAWS }

func (e *envSource) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	value, err := e.EnvAWS.RetrieveWithCredContext(cc)
	if err != nil || (value.AccessKeyID == "") == (value.SecretAccessKey == "") {
		return value, err
	}
	missing := "AWS_SECRET_ACCESS_KEY"
	if value.AccessKeyID == "" {
		missing = "AWS_ACCESS_KEY_ID"
	}
	return credentials.Value{}, identityError{fmt.Errorf("the environment has half a key: set %s too, or unset the other half to use another source", missing)}
}

// namesRole reports whether the environment says where a role is. If not, the library asks the instance metadata service.
func namesRole(getenv func(string) string) bool {
	return cmp.Or(
		getenv("AWS_WEB_IDENTITY_TOKEN_FILE"),
		getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"),
		getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"),
	) != ""
}

// credentialChain takes the place of the library's chain, which hides a failed fetch by going on without credentials.
// The library calls it under a lock, and keeps its result until IsExpired.
type credentialChain struct {
	sources []credentials.Provider
	// expected says that there are credentials to be had, so that a failure to fetch them is only that.
	expected bool
	value    credentials.Value
	until    time.Time
	pending  *pendingSearch

	// latest may be read at any time.
	latest atomic.Pointer[credentialFetch]
}

type credentialFetch struct {
	at time.Time
	// failure is that of a source which might have had credentials.
	failure error
}

// pendingSearch is a search that runs outside the library's lock, which heeds no request's context.
type pendingSearch struct {
	began time.Time
	// value and failure are set once done is closed.
	done    chan struct{}
	value   credentials.Value
	failure error
}

// pendingError tells a request what to wait for.
type pendingError struct{ done <-chan struct{} }

func (pendingError) Error() string { return "its credentials are still being fetched" }

func (c *credentialChain) IsExpired() bool { return !time.Now().Before(c.until) }

func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialChain) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	if c.pending == nil {
		search := &pendingSearch{began: time.Now(), done: make(chan struct{})}
		c.pending = search
		if cc != nil {
			cc = &credentials.CredContext{Client: cc.Client, Endpoint: cc.Endpoint} // The search may outlive this request.
		}
		go func() {
			defer close(search.done)
			search.value, search.failure = c.search(cc)
		}()
	}
	if !c.pending.endsQuickly() {
		if c.value.Expiration.After(time.Now().Add(refetchGap)) {
			return c.value, nil
		}
		return credentials.Value{}, pendingError{c.pending.done}
	}
	value, failure := c.pending.value, c.pending.failure
	c.pending = nil
	now := time.Now()
	c.latest.Store(&credentialFetch{now, failure})
	switch {
	case failure == nil:
		c.value, c.until, c.expected = value, now.Add(staticFor), c.expected || !value.Expiration.IsZero()
		if !value.Expiration.IsZero() {
			c.until = now.Add(value.Expiration.Sub(now) / 2)
		}
	case c.value.Expiration.After(now.Add(refetchGap)):
		c.until = now.Add(refetchGap)
	case errors.As(failure, new(identityError)) && c.value.Expiration.IsZero():
		return credentials.Value{}, failure
	case errors.Is(failure, errProcessHung):
		return credentials.Value{}, failure
	case c.expected:
		// A source that has worked, or is known to be there, is tried again, so the kind of its failure is dropped.
		return credentials.Value{}, errors.New("fetching credentials: " + failure.Error())
	default:
		c.value, c.until = value, now.Add(staticFor)
	}
	return c.value, nil
}

// endsQuickly reports whether the search has ended, and waits for that only in its first moments.
func (s *pendingSearch) endsQuickly() bool {
	select {
	case <-s.done:
	case <-time.After(quickSearch - time.Since(s.began)):
	}
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// withCredentials makes an attempt at a request, once there are credentials to make it with.
func withCredentials(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		pending, waits := errors.AsType[pendingError](err)
		if !waits {
			return err
		}
		select {
		case <-pending.done:
		case <-ctx.Done():
			return err
		}
	}
}

func (c *credentialChain) search(cc *credentials.CredContext) (_ credentials.Value, failure error) {
	for _, source := range c.sources {
		value, err := source.RetrieveWithCredContext(cc)
		if err == nil && value.AccessKeyID != "" {
			return value, nil
		}
		// The next source would be another identity.
		if err != nil {
			failure = err
			break
		}
	}
	return credentials.Value{SignerType: credentials.SignatureAnonymous}, failure
}
