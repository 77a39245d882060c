package importer_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const indexedRows = manyFiles * rowsInFile

var indexedFields = []string{"depot", "kilos"}

// importIndexed starts an import under two indexes. Each partition of its rows has entries all over both.
func (e *env) importIndexed() waybill.JobID {
	for _, field := range indexedFields {
		_, err := e.db.CreateIndex(e.ctx, waybill.Index{Name: field, Prefix: []byte("row/"), Fields: []string{field}}, waybill.IndexOptions{})
		require.NoError(e, err)
	}
	var urls []string
	for file := range manyFiles {
		text := new(strings.Builder)
		text.WriteString("id,depot,kilos\n")
		for line := range rowsInFile {
			fmt.Fprintf(text, "%05d,depot %d,%d\n", line*manyFiles+file, rand.IntN(100), rand.IntN(1000))
		}
		urls = append(urls, e.blob(fmt.Sprintf("%d.csv", file), text.String()))
	}
	result, err := e.db.ImportFiles(e.ctx, urls, waybill.ImportOptions{KeyTemplate: "row/{id}", Detach: true})
	require.NoError(e, err)
	return result.Job
}

func (e *env) requireIndexed(job waybill.JobID) {
	result, err := e.db.WaitImport(e.ctx, job, nil)
	require.NoError(e, err)
	require.EqualValues(e, indexedRows, result.Rows)
	for _, field := range indexedFields {
		found := 0
		for _, err := range e.db.Lookup(e.ctx, waybill.Where(field)) {
			require.NoError(e, err)
			found++
		}
		require.Equal(e, indexedRows, found, field)
	}
}

func TestImportSplitsTheRangesOfItsEntries(t *testing.T) {
	e := start(t, 3)
	e.requireIndexed(e.importIndexed())
	ranges := 0
	for _, err := range e.cluster.Node(0).KV().Router().Ranges(e.ctx, keys.Entries) {
		require.NoError(t, err)
		ranges++
	}
	require.Greater(t, ranges, 2*len(indexedFields))
}

// pacedScratch makes each phase of an import last some seconds, since its progress shows only once a second.
type pacedScratch struct{ vfs.FS }

func (fs pacedScratch) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.Contains(name, "/sort/") {
		time.Sleep(100 * time.Millisecond)
	}
	return fs.FS.Open(name, options...)
}

// N1: the rows that the lost node has staged are not staged again, but their entries were on its disk.
func TestEntriesThatALostNodeKeptAreDerivedAgain(t *testing.T) {
	moments := map[string]func(waybill.Progress) bool{
		"among the rows":    func(p waybill.Progress) bool { return p.Phase == "ingesting" && p.Done > indexedRows/2 },
		"among the entries": func(p waybill.Progress) bool { return p.Phase == "indexing" },
	}
	for moment, reached := range moments {
		for node, after := range map[string]int{"the job's node": 0, "another": 1} {
			t.Run(node+" "+moment, func(t *testing.T) {
				e := start(t, 3, func(cfg *server.Config) { cfg.FS = pacedScratch{cfg.FS} }).replicated()
				id := e.importIndexed()
				var job waybill.Job
				require.Eventually(t, func() bool {
					job = e.newestJob()
					return reached(job.Progress)
				}, servertest.Patience, 100*time.Millisecond)
				e.cluster.Crash((job.Node - 1 + after) % 3)
				e.requireIndexed(id)
			})
		}
	}
}
