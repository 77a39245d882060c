package importer_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const manyFiles, rowsInFile = 12, 500

// manyBlobs returns files that repeat each other's keys, one of them very often, and the last value of each key.
func (e *env) manyBlobs() (urls []string, last map[string]string) {
	last = map[string]string{}
	for file := range manyFiles {
		var text strings.Builder
		text.WriteString("key,value\n")
		for line := range rowsInFile {
			key := fmt.Sprintf("row/%05d", rand.IntN(manyFiles*rowsInFile))
			if line%5 == 0 {
				key = "row/02000"
			}
			last[key] = fmt.Sprintf("file %d line %d", file, line)
			fmt.Fprintf(&text, "%s,%s\n", key, last[key])
		}
		urls = append(urls, e.blob(fmt.Sprintf("%d.csv", file), text.String()))
	}
	return urls, last
}

// slowScratch makes the reading of sorted rows very slow once its allowance of reads is spent.
type slowScratch struct {
	vfs.FS
	m *midway
}

// scratchFile names a file on one node's disk.
type scratchFile struct {
	disk vfs.FS
	name string
}

func (fs slowScratch) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.Contains(name, "/sort/") {
		_, again := fs.m.opened.LoadOrStore(scratchFile{fs.FS, name}, false)
		fs.m.opened.Store(scratchFile{fs.FS, name}, again)
		if fs.m.allowance.Add(-1) < 0 {
			time.Sleep(500 * time.Millisecond)
		}
	}
	return fs.FS.Open(name, options...)
}

// midway is an import of many blobs, some of whose partitions are ingested.
type midway struct {
	*env
	job       waybill.Job
	want      map[string]string
	allowance atomic.Int32
	reads     sync.Map // of each file's name to an *atomic.Int32
	opened    sync.Map // of each scratchFile to whether it was opened again
}

func startMidway(t *testing.T) *midway {
	m := new(midway)
	m.env = start(t, 3, func(cfg *server.Config) { cfg.FS = slowScratch{cfg.FS, m} }).replicated()
	urls, want := m.manyBlobs()
	m.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpGetRange && !call.Applied {
			count, _ := m.reads.LoadOrStore(call.Name, new(atomic.Int32))
			count.(*atomic.Int32).Add(1)
		}
		return nil
	})
	m.allowance.Store(180) // The whole import takes from about 240 up.
	_, err := m.db.ImportFiles(m.ctx, urls, waybill.ImportOptions{Detach: true, OnDuplicate: waybill.KeepLast})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		m.job = m.newestJob()
		return m.job.Progress.Phase == "ingesting" && m.job.Progress.Done > 0
	}, servertest.Patience, 20*time.Millisecond)
	for i := range 3 {
		require.NotEmpty(t, m.scratch(i), "every node sorts")
	}
	m.want = want
	return m
}

// finish checks the outcome, and returns how many files were read more than once.
func (m *midway) finish() (again int) {
	m.allowance.Store(math.MaxInt32)
	result, err := m.db.WaitImport(m.ctx, m.job.ID, nil)
	require.NoError(m, err)
	require.Equal(m, m.want, m.state())
	require.Equal(m, []int{len(m.want), manyFiles*rowsInFile - len(m.want)}, []int{int(result.Rows), int(result.Duplicates)})
	for _, count := range m.reads.Range {
		if count.(*atomic.Int32).Load() > 1 {
			again++
		}
	}
	return again
}

func TestLostNodeCostsOnlyTheFilesThatItSorted(t *testing.T) {
	for name, after := range map[string]int{"the job's node": 0, "another": 1} {
		t.Run(name, func(t *testing.T) {
			m := startMidway(t)
			m.cluster.Crash((m.job.Node - 1 + after) % 3)
			again := m.finish()
			require.Positive(t, again)
			require.Less(t, again, manyFiles)
		})
	}
}

func TestDamagedScratchIsSortedAgain(t *testing.T) {
	m := startMidway(t)
	for _, name := range m.scratch(1) {
		// Every partition reads the sorted inputs. A partition's own files are read once, and damage to them fails the import.
		name = servertest.Dir + "/sort/" + name
		if again, _ := m.opened.Load(scratchFile{m.cluster.Disk(1), name}); again != true {
			continue
		}
		file, err := m.cluster.Disk(1).OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, info.Size()), 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.Positive(t, m.finish())
}

func TestFileThatChangesBeforeItIsReadAgainFailsTheImport(t *testing.T) {
	m := startMidway(t)
	m.manyBlobs()
	m.cluster.Crash(m.job.Node % 3)
	m.allowance.Store(math.MaxInt32)
	_, err := m.db.WaitImport(m.ctx, m.job.ID, nil)
	require.ErrorContains(t, err, "an input changed")
	require.Empty(t, m.state())
}
