package restore_test

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// served is a cluster with a blob server that an Archive can read.
type served struct {
	*cluster
	url string
}

func startServed(t *testing.T) served {
	endpoint, _ := s3test.Serve(t)
	c := &cluster{Cluster: servertest.Start(t, 1), t: t, record: state{}}
	var err error
	c.db, err = waybill.Open(t.Context(), c.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { c.db.Close() })
	return served{c, "s3://test/chain?endpoint=" + endpoint}
}

func (s served) link(options waybill.BackupOptions) waybill.Link {
	link, err := s.db.Backup(s.t.Context(), s.url, options)
	require.NoError(s.t, err)
	return link
}

func (s served) open() *waybill.Archive {
	archive, err := waybill.OpenArchive(s.t.Context(), s.url)
	require.NoError(s.t, err)
	return archive
}

// byKey checks that a feed keeps to its resolved times, and returns its versions by key, in their order.
func byKey(t *testing.T, events iter.Seq2[waybill.Event, error], until waybill.Timestamp) (versions []waybill.Row) {
	var resolved, newest waybill.Timestamp
	for event, err := range events {
		require.NoError(t, err)
		if event.Resolved != 0 {
			resolved = event.Resolved
			require.LessOrEqual(t, newest, resolved)
			continue
		}
		require.Greater(t, event.Timestamp, resolved)
		event.Value = append([]byte{}, event.Value...)
		versions, newest = append(versions, event.Row), max(newest, event.Timestamp)
	}
	require.Equal(t, until, resolved)
	slices.SortStableFunc(versions, func(a, b waybill.Row) int { return bytes.Compare(a.Key, b.Key) })
	return versions
}

func TestBackupGivesTheClustersChangesAndImports(t *testing.T) {
	s := startServed(t)
	s.write(numbered("k", 20, 1, "first"))
	times := []waybill.Timestamp{s.now("").at}
	step := func(full bool) {
		times = append(times, s.now("").at)
		s.write(state{"k001": "later", "k002": ""})
		times = append(times, s.link(waybill.BackupOptions{Full: full}).End)
	}
	aborted, committed := s.hold(numbered("k", 200, 1, "aborted")), s.hold(numbered("k", 20, 2, "imported"))
	step(false)
	require.NoError(t, s.db.AbortImport(t.Context(), aborted))
	step(false)
	at, err := s.db.CommitImport(t.Context(), committed)
	require.NoError(t, err)
	step(false)
	_, err = s.db.CompactBackup(t.Context(), s.url)
	require.NoError(t, err)
	step(true)
	undecided := s.hold(state{"z": "held"})
	step(false)

	archive := s.open()
	for i, since := range times {
		for _, until := range times[i:] {
			require.Equal(t, byKey(t, s.db.Changes(t.Context(), waybill.Span{}, since, until), until), byKey(t, archive.Changes(t.Context(), since, until, nil), until))
		}
	}
	for _, err := range archive.Changes(t.Context(), times[0], s.now("").at, nil) {
		require.ErrorIs(t, err, waybill.ErrNotCovered)
	}

	imports, err := archive.Imports()
	require.NoError(t, err)
	require.Less(t, imports[0].Timestamp, at)
	require.Equal(t, []waybill.ArchivedImport{
		{Job: aborted, State: waybill.ImportAborted, Timestamp: cmp.Or(imports[0].Timestamp, 1), Rows: new(uint64(200))},
		{Job: committed, State: waybill.ImportCommitted, Timestamp: at, Rows: new(uint64(10))},
		{Job: undecided, State: waybill.ImportUndecided, Rows: new(uint64(1))},
	}, imports)
	restored, err := s.db.Restore(t.Context(), s.url, waybill.RestoreOptions{AsOf: at, IntoPrefix: []byte("copy/")})
	require.NoError(t, err)
	s.link(waybill.BackupOptions{})
	imports, err = s.open().Imports()
	require.NoError(t, err)
	require.Equal(t, waybill.ArchivedImport{
		Job: restored.Job, State: waybill.ImportCommitted, Timestamp: restored.Timestamp, Rows: &restored.Rows, Restore: true,
	}, imports[2])

	var writers []waybill.JobID
	for row, err := range archive.History(t.Context(), waybill.Latest, []byte("k004")) {
		require.NoError(t, err)
		writers = append(writers, row.Import)
	}
	require.Equal(t, []waybill.JobID{committed, 0}, writers)
}

func TestBackupGivesAKeyLargerThanItsBufferOldestFirst(t *testing.T) {
	s := startServed(t)
	since := s.now("").at
	var want []waybill.Timestamp
	for i := range 36 {
		want = append(want, s.exec(waybill.NewTxn().Put([]byte("large"), bytes.Repeat([]byte{byte(i)}, waybill.MaxValueBytes))).Timestamp)
	}
	end := s.link(waybill.BackupOptions{}).End
	var got []waybill.Timestamp
	for _, row := range byKey(t, s.open().Changes(t.Context(), since, end, nil), end) {
		got = append(got, row.Timestamp)
	}
	require.Equal(t, want, got)
}

func TestManifestListsOnlyTheImportsThatChanged(t *testing.T) {
	c := seeded(t, 1)
	commit := func(key string) {
		_, err := c.db.CommitImport(t.Context(), c.hold(state{key: "imported"}))
		require.NoError(t, err)
		c.record[key] = "imported"
	}
	commit("i1")
	commit("i2")
	c.backUp()
	commit("i3")
	trimmed := c.backUp()
	c.backUp()
	var listed []int
	for _, link := range c.catalog().Links() {
		listed = append(listed, len(link.Ledger))
	}
	require.Equal(t, []int{2, 1, 0}, listed)
	c.requireRestores(c.at("the end", c.backUp().End))

	_, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: trimmed.End, Apply: true})
	require.NoError(t, err)
	require.Len(t, c.catalog().Links()[0].Ledger, 3, "a base lists all that its links did")
}
