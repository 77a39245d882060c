//go:build clients

package clients

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 4223.
func TestUpdateThatOnlyReadsWorksOnAStandby(t *testing.T) {
	t.Parallel()
	primary, standby, key := startCluster(t, 1), startCluster(t, 1), []byte("k")
	command(t, "put", "k", "v", "--endpoints", primary.Endpoints[0])
	command(t, "backup", "create", primary.BackupURL, "--endpoints", primary.Endpoints[0])
	command(t, "standby", "start", primary.BackupURL, "--endpoints", standby.Endpoints[0])
	require.Eventually(t, func() bool {
		_, err := standby.db.Get(t.Context(), key)
		return err == nil
	}, longestWait, 50*time.Millisecond)

	eachLanguage(t, languages, func(t *testing.T, d *driver) {
		db := d.open(t, standby.addresses(d), patient, time.Second, "")
		update := func(then func(*run) error) error {
			_, err := db.transact("update", func(r *run) error {
				value, err := r.read("get", key)
				if err != nil {
					return err
				}
				require.Equal(t, "v", string(value))
				return then(r)
			})
			return err
		}
		require.NoError(t, update(func(*run) error { return nil }))
		require.Equal(t, "thrown", codeOf(update(func(*run) error { return errThrow })))
		require.Equal(t, "read_only", codeOf(update(func(r *run) error { return r.Put(key, key) })))
	})
}
