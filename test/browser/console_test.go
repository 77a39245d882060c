//go:build browser

package browser

import (
	"fmt"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const (
	chainURL = "s3://test/chain"
	// markup is a key that would add an element if a page took it for HTML.
	markup = `a"><img src=/missing>&amp;`
)

func TestAnOperatorLooksAround(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	site, blobs := "http://"+listener.Addr().String(), blobtest.NewMemory()
	c := servertest.Start(t, 3, func(cfg *server.Config) { cfg.Blobs, cfg.HTTP, listener = blobs.Open, listener, nil })
	fill(t, c)

	b := openTab(t)
	b.must("Page.navigate", object{"url": site + "/?paused"})
	b.await(`getComputedStyle(document.querySelector("header")).display == "flex"`)
	b.click(`header small a`)
	b.awaitText("Healthy")
	b.await(`document.querySelector("path.line.write").getTotalLength() > 0`)
	b.click(`header small a`)
	b.awaitText("resume")

	b.click(`nav a[href="/ranges"]`)
	b.awaitText("The busiest")
	b.click(".map a")
	b.awaitText("All keys")
	b.awaitText(strconv.Quote(markup))
	b.click(`input[name="from"]`)
	b.must("Input.insertText", object{"text": markup})
	b.click("button")
	b.await(fmt.Sprintf(`new URLSearchParams(location.search).get("from") == %[1]q && document.forms[0].from.value == %[1]q`, markup))
	b.await(`document.images.length == 0`)

	b.click(`nav a[href="/backups"]`)
	b.awaitText("Restorable to any moment")
	for _, class := range []string{"window", "full", "link", "introduced", "committed", "commit", "aborted", "undecided"} {
		b.await(fmt.Sprintf(`document.querySelector(".timeline .%s").getBoundingClientRect().width > 1`, class))
	}
	// The later import that is still undecided does not cover the aborted one.
	b.await(`(m => (r => document.elementFromPoint(r.x + r.width/2, r.y + r.height/2) == m)(m.getBoundingClientRect()))(document.querySelector(".timeline .aborted"))`)
	b.await(`document.querySelector(".schedules").innerText.includes("7d")`)
	b.click("summary")
	b.awaitText("Introduces")
	b.click(`nav a[href="/jobs"]`)
	b.awaitText("awaits commit or abort")
	b.awaitText("dry run")
	b.click(`a[rel="next"]`)
	b.awaitText("Newest")
	b.awaitText("cancelled")
	b.click(`nav a[href="/imports"]`)
	b.await(`[...document.querySelectorAll("td b")].map(b => b.innerText).sort().join() == "aborted,committed,undecided"`)

	// These pages fit a phone.
	b.must("Emulation.setDeviceMetricsOverride", object{"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": false})
	for _, page := range []string{"latency", "events", "setup"} {
		b.click(fmt.Sprintf(`nav a[href="/%s"]`, page))
		b.await(fmt.Sprintf(`location.pathname == "/%s" && document.images.length == 0`, page))
		b.await(`[document.documentElement, ...document.querySelectorAll("section")].every(e => e.scrollWidth <= e.clientWidth)`)
	}

	// So does the overview, which notices by itself that a node has gone.
	b.must("Page.navigate", object{"url": site})
	b.awaitText("Healthy")
	b.await(`document.documentElement.scrollWidth <= 390`)
	c.Stop(2)
	b.awaitText("Node 3 at")

	// A page that is not replaced stops claiming health.
	c.Restart(2)
	b.awaitText("Healthy")
	b.must("Page.navigate", object{"url": site + "/?paused"})
	b.awaitText("resume")
	b.await(`document.body.innerText.includes("Healthy") && !document.body.innerText.includes("says nothing of the present")`)
	b.await(`document.getAnimations().forEach(a => a.finish()) ?? true`)
	b.await(`!document.body.innerText.includes("Healthy") && document.body.innerText.includes("says nothing of the present")`)
	b.await(`document.querySelector(".outdated").getBoundingClientRect().bottom <= document.querySelector("section").getBoundingClientRect().top`)
	require.Empty(t, b.complaints)
}

// fill makes more ranges than the map has columns, a scheduled chain with an import of each outcome,
// and more jobs than fit a page.
func fill(t *testing.T, c *servertest.Cluster) {
	ctx := t.Context()
	db, err := waybill.Open(ctx, c.Endpoints())
	require.NoError(t, err)
	defer db.Close()
	bounds := [][]byte{[]byte(markup)}
	for i := range 130 {
		bounds = append(bounds, fmt.Appendf(nil, "shipment/%03d", i))
	}
	require.NoError(t, db.Split(ctx, bounds...))
	_, err = db.Backup(ctx, chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	var held []waybill.JobID
	for _, key := range bounds[:3] {
		row := func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: key, Value: key}, nil) }
		result, err := db.ImportRows(ctx, row, waybill.ImportOptions{Hold: true})
		require.NoError(t, err)
		held = append(held, result.Job)
	}
	_, err = db.CommitImport(ctx, held[0])
	require.NoError(t, err)
	require.NoError(t, db.AbortImport(ctx, held[1]))
	_, err = db.Backup(ctx, chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	for range 100 {
		row := func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte("trial")}, nil) }
		_, err := db.ImportRows(ctx, row, waybill.ImportOptions{DryRun: true})
		require.NoError(t, err)
	}
	_, err = db.SetBackupSchedule(ctx, waybill.BackupSchedule{URL: chainURL, Every: time.Hour, FullEvery: 7 * 24 * time.Hour})
	require.NoError(t, err)
}
