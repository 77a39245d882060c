package blob

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/retry"
)

func mock(t *testing.T, h http.HandlerFunc) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"mock"`)
		h(w, r)
	}))
	t.Cleanup(s.Close)
	return s.URL
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

// storeAt returns a store with no credentials but those of the sources.
func storeAt(t *testing.T, endpoint string, expected bool, sources ...credentials.Provider) Store {
	loc := Location{Bucket: "bucket", Endpoint: endpoint}
	s, err := newServer(loc, nil, &credentialChain{sources: sources, expected: expected})
	require.NoError(t, err)
	return &s3Store{server: s, loc: loc}
}

// role is a container's role, served on loopback. Its key is named after the fetch that gave it.
type role struct {
	fetches atomic.Int32
	fails   func(fetch int32) bool
	lasts   time.Duration
}

func (r *role) source(t *testing.T) credentials.Provider {
	for _, name := range []string{"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "AWS_CONTAINER_AUTHORIZATION_TOKEN"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", mock(t, func(w http.ResponseWriter, _ *http.Request) {
		if n := r.fetches.Add(1); r.fails(n) {
			w.WriteHeader(http.StatusTooManyRequests)
		} else {
			fmt.Fprintf(w, `{"AccessKeyId":"key%d","SecretAccessKey":"b","Token":"c","Expiration":%q}`, n, time.Now().Add(r.lasts).Format(time.RFC3339))
		}
	}))
	return &credentials.IAM{}
}

func signedOnly(t *testing.T) string {
	return mock(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "" {
			refuse(w, http.StatusForbidden, "AccessDenied")
		}
	})
}

func TestThrottledFetchOfARoleIsRetriedAndItsResultKept(t *testing.T) {
	for _, expected := range []bool{true, false} {
		r := &role{fails: func(fetch int32) bool { return fetch <= 2 }, lasts: time.Hour}
		store := storeAt(t, signedOnly(t), expected, r.source(t))
		for range 10 {
			require.NoError(t, store.Put(t.Context(), "x", []byte("x")))
		}
		require.EqualValues(t, 3, r.fetches.Load())
	}
}

func TestCredentialsServeWhileTheyCannotBeRenewed(t *testing.T) {
	r := &role{fails: func(fetch int32) bool { return fetch > 1 }, lasts: time.Hour}
	store := storeAt(t, signedOnly(t), true, r.source(t))
	require.NoError(t, store.Put(t.Context(), "x", nil))
	store.(*s3Store).credentials.Expire()
	for range 10 {
		require.NoError(t, store.Put(t.Context(), "x", nil))
	}
	require.EqualValues(t, 2, r.fetches.Load())
}

func TestCredentialsThatTheServerRejectsAreFetchedAgain(t *testing.T) {
	for code, status := range map[string]int{"ExpiredToken": http.StatusBadRequest, "InvalidAccessKeyId": http.StatusForbidden} {
		var revoked atomic.Bool
		r := &role{fails: func(int32) bool { return false }, lasts: time.Hour}
		store := storeAt(t, mock(t, func(w http.ResponseWriter, req *http.Request) {
			if revoked.Load() && strings.Contains(req.Header.Get("Authorization"), "key1/") {
				refuse(w, status, code)
			}
		}), true, r.source(t))
		require.NoError(t, store.Put(t.Context(), "x", nil))
		revoked.Store(true)
		require.NoError(t, store.Put(t.Context(), "x", nil))
		require.EqualValues(t, 2, r.fetches.Load())
	}
}

func TestStoresOfOneOpenerShareTheirCredentials(t *testing.T) {
	open := OpenWith(nil)
	a, err := open(t.Context(), "s3://bucket/a?endpoint=http://127.0.0.1:1")
	require.NoError(t, err)
	b, err := open(t.Context(), "s3://other/b?endpoint=http://127.0.0.1:1")
	require.NoError(t, err)
	require.Same(t, a.(*s3Store).credentials, b.(*s3Store).credentials)
}

// Two single 503s, further apart than a call's patience.
func TestListingThatGetsOnOutlastsAnyNumberOfFailures(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	store := storeAt(t, mock(t, func(w http.ResponseWriter, _ *http.Request) {
		if n := requests.Add(1); n == 2 || n == 4 {
			refuse(w, http.StatusServiceUnavailable, "SlowDown")
		} else {
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>t</NextContinuationToken>"+
				"<Contents><Key>data/%d</Key></Contents></ListBucketResult>", n < 5, n)
		}
	}), false)
	var names []string
	for object, err := range store.List(t.Context(), "data/") {
		require.NoError(t, err)
		if names = append(names, object.Name); len(names) == 2 {
			time.Sleep(patience + time.Second)
		}
	}
	require.Equal(t, []string{"data/1", "data/3", "data/5"}, names)
}

func TestJobOutlastsAnOutageButNotAWrongAddress(t *testing.T) {
	t.Parallel()
	back, job := time.Now().Add(patience+3*time.Second), retry.LongWork(t.Context())
	store := storeAt(t, mock(t, func(w http.ResponseWriter, _ *http.Request) {
		if time.Now().Before(back) {
			refuse(w, http.StatusServiceUnavailable, "SlowDown")
		}
	}), false)
	nowhere := storeAt(t, mock(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }), false)
	wrong := make(chan error, 1)
	go func() { wrong <- nowhere.Put(job, "x", nil) }()
	require.NoError(t, store.Put(job, "x", nil))
	require.True(t, api.HasCode(<-wrong, api.Code_UNAVAILABLE))
	require.Less(t, time.Since(back), 2*patience)
}

// Whoever gets DISK_FULL may delete what the file would have referred to.
func TestFullStorageIsNoSureRefusalAfterATryOfUnknownFate(t *testing.T) {
	var calls atomic.Int32
	store := storeAt(t, mock(t, func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) == 1 {
			refuse(w, http.StatusGatewayTimeout, "Timeout")
		} else {
			refuse(w, http.StatusInsufficientStorage, "InsufficientStorage")
		}
	}), false)
	for _, want := range []api.Code{api.Code_UNAVAILABLE, api.Code_DISK_FULL} {
		require.Equal(t, want, api.AsError(store.PutIfAbsent(t.Context(), "x", nil)).Code)
	}
}

func TestRefusalAfterAnUnansweredTrySettlesNothing(t *testing.T) {
	var tries atomic.Int32
	store := storeAt(t, mock(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && tries.Add(1) == 1 {
			refuse(w, http.StatusGatewayTimeout, "GatewayTimeout")
		} else {
			refuse(w, http.StatusForbidden, "AccessDenied")
		}
	}), false)
	for _, want := range []api.Code{api.Code_UNAVAILABLE, api.Code_PERMISSION_DENIED} {
		err := store.PutIfAbsent(t.Context(), "name", []byte("data"))
		require.True(t, api.HasCode(err, want), "%v", err)
	}
}

func TestUsedUpQuotaIsFullStorageAndAnyOtherRefusalIsNot(t *testing.T) {
	for code, want := range map[string]api.Code{"QuotaExceeded": api.Code_DISK_FULL, "AccessDenied": api.Code_PERMISSION_DENIED} {
		store := storeAt(t, mock(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusForbidden, code) }), false)
		require.Equal(t, want, api.AsError(store.Put(t.Context(), "x", nil)).Code)
	}
}
