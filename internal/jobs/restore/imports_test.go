package restore_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// doctor copies the chain to a URL of its own, as a writer with a bug would have made it.
func (c *cluster) doctor(url string, edits ...func(*chainpb.Manifest)) string {
	ctx, from, to := c.t.Context(), c.store(chainURL), c.store(url)
	for object, err := range from.List(ctx, "data/") {
		require.NoError(c.t, err)
		data, err := from.Get(ctx, object.Name)
		require.NoError(c.t, err)
		require.NoError(c.t, to.Put(ctx, object.Name, data))
	}
	catalog, err := archive.Load(ctx, from)
	require.NoError(c.t, err)
	var parent []byte
	for _, link := range catalog.Links() {
		link.Parent = parent
		for _, edit := range edits {
			edit(link.Manifest)
		}
		published, err := archive.Publish(ctx, to, link.Manifest)
		require.NoError(c.t, err)
		parent = published.Hash
	}
	return url
}

// withUndecidedRows returns an edit that adds an import's rows to a link, as a writer that exported them
// before their outcome would have. They must sort after the link's own.
func (c *cluster) withUndecidedRows(link waybill.Link, job waybill.JobID, imported state) func(*chainpb.Manifest) {
	ctx, prefix := c.t.Context(), "data/undecided-"
	w := pack.NewWriter(c.store(chainURL), prefix, pack.Limits{})
	for _, key := range slices.Sorted(maps.Keys(imported)) {
		row := rows.Entry{Key: keys.User([]byte(key)), Value: []byte(imported[key]), Timestamp: uint64(link.Start) + 1, Import: uint64(job)}
		require.NoError(c.t, w.Add(ctx, row))
	}
	refs, err := w.EndRun(ctx)
	require.NoError(c.t, err)
	_, err = w.Close(ctx)
	require.NoError(c.t, err)
	return func(m *chainpb.Manifest) {
		if m.End == uint64(link.End) {
			m.Root, m.Writers = append(m.Root, refs...), append(m.Writers, prefix)
		}
	}
}

func requireIntroduced(t *testing.T, link waybill.Link, rows state) {
	for key := range rows {
		require.True(t, slices.ContainsFunc(link.Introduced, func(s waybill.Span) bool { return s.Contains([]byte(key)) }), "%s in %q", key, link.Introduced)
	}
}

// P6, B4, B5, B7. An abort leaves no deletions for a later link to hold, so a link that held the import's
// rows would revive them. Three guards stand against that: no link holds them, the span is introduced
// again, and the status table hides them. The test leaves each guard by itself, and then none, to show that the
// check finds the rows.
func TestOldLinksNeverReplayAnAbortedImportsRows(t *testing.T) {
	t.Parallel()
	const aborted = "aborted"
	source := start(t, 3, s3test.Start(t))
	source.split("m/", "m/020", "m/040", "z")
	source.write(state{"a": "outside", "z": "outside"})
	source.write(numbered("m/", 60, 3, "live"))
	source.write(numbered("m/", 60, 9, ""))
	early := []moment{source.now("before the full backup")}
	source.backUp()

	imported := numbered("m/", 60, 2, aborted)
	job := source.hold(imported)
	source.write(state{"a": "written during the import"})
	during := []moment{source.now("during the import")}
	middle := source.backUp()
	require.Empty(t, middle.Introduced)
	during = append(during, source.at("the end of the link taken during the import", middle.End))

	late := []moment{source.at("just after that link", middle.End+1), source.now("just before the abort")}
	require.NoError(t, source.db.AbortImport(t.Context(), job))
	late = append(late, source.now("just after the abort"))
	source.write(state{"m/002": "written over a cleared row", "m/006": ""})
	after := source.backUp()
	requireIntroduced(t, after, imported)
	require.False(t, after.Introduced[0].Contains([]byte("a")), "keys outside the import are not copied again")
	source.write(state{"m/004": "later still"})
	last := source.backUp()
	require.Empty(t, last.Introduced, "one introduction is enough")
	late = append(late, source.at("the end", last.End))

	for i := range 3 {
		source.Stop(i)
	}
	noIntroductions := func(m *chainpb.Manifest) {
		if m.Link > 0 {
			m.Introduced = nil
		}
	}
	statusSaysCommitted := func(m *chainpb.Manifest) {
		for _, outcome := range m.Ledger {
			outcome.Committed = uint64(during[0].at)
		}
	}
	undecidedRows := source.withUndecidedRows(middle, job, imported)
	for _, chain := range []struct {
		name, url      string
		exact, leaking []moment
	}{
		{"all guards", chainURL, slices.Concat(early, during, late), nil},
		{"the export alone", source.doctor("s3://test/export", noIntroductions, statusSaysCommitted), slices.Concat(during, late), nil},
		{"the status table alone", source.doctor("s3://test/ledger", undecidedRows, noIntroductions), slices.Concat(during, late), nil},
		// No link up to a time during the import knows of the abort, so there only the status table can help.
		{"introduction alone", source.doctor("s3://test/introduction", undecidedRows, statusSaysCommitted), late, during},
		{"no guard", source.doctor("s3://test/none", undecidedRows, noIntroductions, statusSaysCommitted), early, slices.Concat(during, late)},
	} {
		t.Run(chain.name, func(t *testing.T) {
			t.Parallel()
			target := start(t, 1, source.blobs)
			for _, m := range chain.exact {
				require.Equal(t, m.rows, target.restored(chain.url, m.at), m.name)
			}
			for _, m := range chain.leaking {
				require.Contains(t, slices.Collect(maps.Values(target.restored(chain.url, m.at))), aborted, m.name)
			}
		})
	}
}

// B4, B5: the second import is undecided in the link that introduces the span for the first one's abort.
// Its rows are in the next, and appear at exactly their commit timestamp.
func TestSecondImportBeforeTheNextLinkHidesNoAbortAndLosesNoRow(t *testing.T) {
	t.Parallel()
	c := start(t, 1, s3test.Start(t))
	c.split("m/010")
	c.write(numbered("m/", 20, 5, "live"))
	first := c.hold(numbered("m/", 20, 2, "aborted"))
	c.backUp()
	require.NoError(t, c.db.AbortImport(t.Context(), first))
	rows := numbered("m/", 20, 3, "committed")
	second := c.hold(rows)
	link := c.backUp()
	requireIntroduced(t, link, numbered("m/", 20, 2, ""))

	at, err := c.db.CommitImport(t.Context(), second)
	require.NoError(t, err)
	moments := []moment{c.at("undecided", link.End), c.at("just before the commit", at-1)}
	maps.Copy(c.record, rows)
	require.Empty(t, c.backUp().Introduced)
	c.requireRestores(append(moments, c.at("at the commit", at))...)
}

// A restored row carries no tag of the import that first wrote it, so a second chain needs no outcome
// from the first cluster.
func TestRestoreOfARestoreHasNoStaleImportTags(t *testing.T) {
	t.Parallel()
	source := start(t, 1, s3test.Start(t))
	rows := numbered("m/", 20, 2, "imported")
	_, err := source.db.CommitImport(t.Context(), source.hold(rows))
	require.NoError(t, err)
	source.hold(numbered("m/", 20, 3, "undecided"))
	source.backUp()

	second := start(t, 1, source.blobs)
	result, err := second.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest})
	require.NoError(t, err)
	second.requireFingerprint(result, "")
	second.record = rows
	second.write(state{"m/003": "written after the restore"})
	_, err = second.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.ErrorIs(t, err, waybill.ErrRefused, "the URL is the first cluster's")

	const secondURL = "s3://test/second"
	link, err := second.db.Backup(t.Context(), secondURL, waybill.BackupOptions{})
	require.NoError(t, err)
	require.Equal(t, "second/links/000001-000000.manifest", link.Manifest)
	_, err = second.db.Restore(t.Context(), secondURL, waybill.RestoreOptions{AsOf: result.Timestamp - 1, IntoPrefix: []byte("~")})
	require.ErrorIs(t, err, waybill.ErrNotCovered, "a restore brings no past")
	require.Equal(t, numbered("m/", 20, 2, "imported"), second.restored(secondURL, result.Timestamp))
	catalog, err := archive.Load(t.Context(), second.store(secondURL))
	require.NoError(t, err)
	before, err := catalog.Plan(uint64(result.Timestamp-1), span.Set{keys.Users})
	require.NoError(t, err)
	for row, err := range archive.State(t.Context(), second.store(secondURL), before) {
		require.Fail(t, "a row appears before the restore", "%q %v", row.Key, err)
	}
	require.Equal(t, second.record, second.restored(secondURL, waybill.Latest))
}
