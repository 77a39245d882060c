package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

const securityPage = "docs/tasks/secure.md"

// startSecured follows the page's first block, but starts its nodes on free ports. It returns the commands after that start.
func startSecured(t *testing.T) (_ *drill, rest string) {
	d := &drill{t: t, dir: t.TempDir()}
	issuing, rest, _ := strings.Cut(blocks(t, securityPage, "")[0], "waybill start ")
	_, rest, _ = strings.Cut(rest, "\n")
	paste(t, d.dir, strings.ReplaceAll(issuing, "10.0.0.1", "127.0.0.1")+
		"for i in 2 3; do waybill cert create --certs-dir ./certs --role node --out ./db$i; done")
	var err error
	d.Cluster, err = dev.Start(context.Background(), dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3, Cache: "8MiB", CertsDir: filepath.Join(d.dir, "db1")})
	require.NoError(t, err)
	t.Cleanup(d.Close)
	for i, n := range d.Nodes[1:] {
		n.Kill()
		n.Command[slices.Index(n.Command, "--certs-dir")+1] = filepath.Join(d.dir, fmt.Sprint("db", i+2))
		d.start(n)
	}
	return d, rest
}

// follow runs some of the page's commands, with the first node in place of the example's.
func (d *drill) follow(commands string) string {
	d.t.Helper()
	return d.run(strings.NewReplacer("10.0.0.1:7400", d.Nodes[0].Address, "10.0.0.1:8400", d.Nodes[0].HTTP, "10.0.0.", "127.0.0.").Replace(commands))
}

// count keeps adding to a key with a directory's certificate. It returns the adds so far, and a function that ends them and reports any failure.
func (d *drill) count(certs, key string) (added *atomic.Int64, stop func() error) {
	settings, err := waybill.LoadCerts(filepath.Join(d.dir, certs))
	require.NoError(d.t, err)
	db, err := waybill.Open(d.t.Context(), d.Endpoints(), waybill.WithTLS(settings))
	require.NoError(d.t, err)
	d.t.Cleanup(func() { _ = db.Close() })
	running, end := context.WithCancel(d.t.Context())
	var writers errgroup.Group
	added = new(atomic.Int64)
	for range 4 {
		writers.Go(func() error {
			for pace.Sleep(running, 5*time.Millisecond) {
				if _, err := db.Exec(d.t.Context(), waybill.NewTxn().Add([]byte(key), 1)); err != nil {
					return err
				}
				added.Add(1)
			}
			return nil
		})
	}
	return added, func() error { end(); return writers.Wait() }
}

func TestSecurityProceduresUnderLoad(t *testing.T) {
	t.Parallel()
	d, reading := startSecured(t)
	d.run("waybill put shipment/1 packed --certs-dir ./certs")
	require.Equal(t, "packed\n", d.follow(reading))
	if exec.Command("sh", "-c", "command -v curl && command -v openssl").Run() == nil {
		require.Contains(t, d.follow(strings.Replace(blocks(t, securityPage, "Roles")[0], "-export", "-export -passout pass:", 1)), "waybill_")
	}
	limiting := blocks(t, securityPage, "Prefixes")[0]
	d.follow(limiting)
	d.run("waybill put invoice/1 paid --certs-dir ./billing")
	d.refused("waybill put shipment/1 lost --certs-dir ./billing", "permission_denied")

	underLoad := func(certs, key string, steps ...string) {
		added, stop := d.count(certs, key)
		for _, step := range steps {
			d.follow(step)
		}
		require.NoError(t, stop())
		require.Equal(t, fmt.Sprintln(added.Load()), d.run("waybill get "+key+" --certs-dir ./auditor"))
	}
	// A second administrator's list is older, and reaches the blob server last, while that is stopped.
	d.run("cp -r certs second; waybill cert revoke --serial a1 --certs-dir ./second; waybill cert create --certs-dir ./certs --role read --out ./former")
	revoking := blocks(t, securityPage, "Revoking a certificate")
	underLoad("certs", "count", revoking[0], strings.Replace(revoking[0], "billing", "former", 1), revoking[1], strings.Replace(revoking[1], "certs", "second", 1))
	d.refused("waybill get invoice/1 --certs-dir ./billing --timeout 500ms", "unavailable")
	backup := "'s3://backups/ledger?endpoint=" + serveBlobs(t, t.TempDir(), "--certs-dir", filepath.Join(d.dir, "vault")) + "'"
	d.run("waybill backup create " + backup + " --certs-dir ./certs; waybill backup list " + backup + " --certs-dir ./auditor")
	d.refused("waybill backup list "+backup+" --certs-dir ./former", "certificate")

	d.follow(limiting)
	steps := strings.Split(blocks(t, securityPage, "Replacing certificates")[0], "\n\n")
	require.Len(t, steps, 3)
	backUp := "waybill backup create " + backup + " --certs-dir ./next"
	// The connections under the old authority last for up to 5 s more, and the load must outlast them.
	underLoad("billing", "invoice/count", steps[0], backUp, steps[1], backUp, steps[2], "sleep 5", backUp)
	d.refused("waybill get shipment/1 --certs-dir ./certs --timeout 500ms", "unavailable")
	d.run("until waybill status --certs-dir ./auditor; do sleep 0.2; done; waybill backup verify " + backup + " --certs-dir ./auditor")
}
