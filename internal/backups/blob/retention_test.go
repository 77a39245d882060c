package blob

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// bucket is a mock with the objects free, retained and held.
type bucket struct {
	versioned, lockable bool
	// denied are the subresources that the credentials may not read.
	denied []string
}

func (b bucket) serve(w http.ResponseWriter, r *http.Request) {
	switch query, name := r.URL.Query(), path.Base(r.URL.Path); {
	case slices.ContainsFunc(b.denied, query.Has):
		refuse(w, http.StatusForbidden, "AccessDenied")
	case query.Has("versioning") && b.versioned:
		fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	case query.Has("versioning"):
		fmt.Fprint(w, "<VersioningConfiguration/>")
	case query.Has("object-lock") && b.lockable:
		fmt.Fprint(w, "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
	case query.Has("object-lock"):
		refuse(w, http.StatusNotFound, "ObjectLockConfigurationNotFoundError")
	case len(query) > 0 && !b.lockable:
		refuse(w, http.StatusBadRequest, "InvalidRequest")
	case query.Has("retention") && name != "held":
		// The locks' end is judged by the server's clock, whatever this machine's says.
		w.Header().Set("Date", map[string]string{"retained": "Sun, 31 Dec 2000 00:00:00 GMT", "free": "Tue, 02 Jan 2001 00:00:00 GMT"}[name])
		fmt.Fprint(w, "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>2001-01-01T00:00:00Z</RetainUntilDate></Retention>")
	case query.Has("legal-hold") && name == "held":
		fmt.Fprint(w, "<LegalHold><Status>ON</Status></LegalHold>")
	case len(query) > 0:
		refuse(w, http.StatusNotFound, "NoSuchObjectLockConfiguration")
	default:
		if b.versioned {
			w.Header().Set("X-Amz-Version-Id", "1")
		}
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(w, "x")
	}
}

// Bug 2111.
func TestLockThatMayNotBeReadIsNeverTakenForNone(t *testing.T) {
	settings, all := []string{"versioning", "object-lock"}, []string{"versioning", "object-lock", "retention", "legal-hold"}
	plain, hidden := make([]Retention, 3), slices.Repeat([]Retention{{Versioned: true}}, 3)
	locked := []Retention{{Versioned: true}, {true, time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)}, {true, Forever}}
	for _, c := range []struct {
		bucket
		want []Retention
	}{
		{bucket{}, plain},
		{bucket{denied: all}, plain},
		{bucket{true, false, all[2:]}, hidden},
		{bucket{true, false, settings}, hidden},
		{bucket{true, true, nil}, locked},
		{bucket{true, true, settings}, locked},
		{bucket{true, true, all[2:3]}, nil},
		{bucket{true, true, all[3:]}, nil},
		{bucket{true, false, all}, nil},
	} {
		got, err := storeAt(t, mock(t, c.serve), false).Retentions(t.Context(), "free", "retained", "held")
		if c.want == nil {
			require.ErrorContains(t, err, "s3:GetObjectRetention", c.bucket)
			require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
		} else {
			require.NoError(t, err, c.bucket)
			require.Equal(t, c.want, got, c.bucket)
		}
	}
}

// Bug 4080.
func TestLockReplacesOneInGovernanceModeAndNeverShortensIt(t *testing.T) {
	end := time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		mode     string
		until    time.Time
		want     error
		replaced bool
	}{
		{"COMPLIANCE", end.Add(-time.Hour), nil, false},
		{"GOVERNANCE", end.Add(-time.Hour), ErrGoverned, false},
		{"GOVERNANCE", end, nil, true},
	} {
		var replaced atomic.Bool
		endpoint := mock(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodGet:
				fmt.Fprintf(w, "<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", c.mode, end.Format(time.RFC3339))
			case r.Header.Get("X-Amz-Bypass-Governance-Retention") == "true":
				replaced.Store(true)
			default:
				refuse(w, http.StatusForbidden, "AccessDenied")
			}
		})
		require.ErrorIs(t, storeAt(t, endpoint, false).Lock(t.Context(), c.until, "x"), c.want, c)
		require.Equal(t, c.replaced, replaced.Load(), c)
	}
}

func TestArchivedObjectDoesNotBlameTheCredentials(t *testing.T) {
	endpoint := mock(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusForbidden, "InvalidObjectState") })
	_, err := storeAt(t, endpoint, false).Get(t.Context(), "x")
	require.ErrorContains(t, err, "storage class")
	require.True(t, api.HasCode(err, api.Code_REFUSED), err)
}
