package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServingABackupWorksWhenPasted(t *testing.T) {
	t.Parallel()
	d := startAlone(t)
	d.run(`waybill put shipment/1 packed; waybill backup create "$URL"; waybill put shipment/2 weighed`)
	at := d.now()
	d.run(`waybill put shipment/1 loaded; waybill put shipment/3 new; waybill backup create "$URL"`)
	// The page's ports are free on an address that nobody else has.
	own := fmt.Sprintf("127.%d.%d.1:", 1+rand.IntN(250), rand.IntN(250))
	printed := d.run(strings.ReplaceAll(all(t, "docs/tasks/serve-a-backup.md"), "127.0.0.1:", own), at)
	require.Contains(t, printed, "packed\nshipment/2\tweighed\nshipment/1\tpacked\n"+`{"rows":2}`)
}
