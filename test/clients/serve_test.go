//go:build clients

package clients

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// serveBackup returns a server of a backup, as a cluster of one node.
func serveBackup(t *testing.T, url string) *cluster {
	cmd := exec.CommandContext(t.Context(), binary, "backup", "serve", url, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0", "--json")
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	line, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(t, err)
	served := &cluster{}
	require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"nodes":[%s]}`, line), served))
	return served
}

func TestServedBackup(t *testing.T) {
	t.Parallel()
	c, ctx, first := startCluster(t, 1), t.Context(), []byte("k/0000")
	var all []string
	txn := waybill.NewTxn()
	for i := range 2500 {
		all = append(all, fmt.Sprintf("k/%04d", i))
		txn.Put([]byte(all[i]), []byte("old"))
	}
	_, err := c.db.Exec(ctx, txn)
	require.NoError(t, err)
	full, err := c.db.Backup(ctx, c.BackupURL, waybill.BackupOptions{})
	require.NoError(t, err)
	_, err = c.db.Put(ctx, first, []byte("new"))
	require.NoError(t, err)
	last, err := c.db.Backup(ctx, c.BackupURL, waybill.BackupOptions{})
	require.NoError(t, err)

	served := serveBackup(t, c.BackupURL)
	eachLanguage(t, allLanguages, func(t *testing.T, d *driver) {
		s := &stage{T: t, client: d.open(t, served.addresses(d), patient, 5*time.Second, "")}
		require.Equal(t, "new", string(unhex(s.ok("get", first, "-")[0])))
		require.Equal(t, []string{"x6e6577", "-"}, s.ok("many", "-", first, []byte("absent")))
		require.Equal(t, []string{"2500"}, s.ok("count", []byte("k/")))
		for _, order := range []string{"forward", "reverse"} {
			var keys []string
			_, err := s.start("scan", []byte("k/"), []byte("k0"), 0, order).end(func(item []string) { keys = append(keys, string(unhex(item[0]))) })
			require.NoError(t, err)
			if order == "reverse" {
				slices.Reverse(keys)
			}
			require.Equal(t, all, keys)
		}
		s.fails("read_only", "put", first, marked)
		s.fails("refused", "cursor", []byte("k/"))
		_, err := s.transact("update", func(r *run) error { return r.Put(first, marked) })
		require.Equal(t, "read_only", codeOf(err))
		if d.language == golang {
			return // Its driver has no more, and package restore tests the rest.
		}
		require.EqualValues(t, last.End, number(s.ok("now")[0]))
		require.Equal(t, "old", string(unhex(s.ok("get", first, uint64(full.End))[0])))
		s.fails("not_covered", "get", first, uint64(last.End+1))
		_, err = s.start("lookup", "any", depot, 0, 0, "forward").end(func([]string) {})
		require.Equal(t, "refused", codeOf(err))
		_, err = s.transact("view", func(r *run) error {
			for _, key := range all[1:3] {
				if value, err := r.read("get", []byte(key)); err != nil || string(value) != "old" {
					return errThrow
				}
			}
			return nil
		})
		require.NoError(t, err)
	})
}
