package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// lose removes a file, and returns what puts it back.
func (c *cluster) lose(name string) (putBack func()) {
	data, err := c.store(chainURL).Get(c.t.Context(), name)
	require.NoError(c.t, err)
	c.remove(name)
	return func() { require.NoError(c.t, c.store(chainURL).Put(c.t.Context(), name, data)) }
}

// threeLinks returns a moment within each link of a new chain.
func (c *cluster) threeLinks() (within []moment) {
	for _, value := range []string{"first", "second", "third"} {
		c.write(state{"k/000": value})
		within = append(within, c.now(value))
		c.backUp()
	}
	return within
}

func (c *cluster) requireWindowEnds(ends ...uint64) {
	c.t.Helper()
	var got []uint64
	for _, w := range c.catalog().Windows(nil) {
		got = append(got, w.End)
	}
	require.Equal(c.t, ends, got)
}

func (c *cluster) verify() error {
	_, err := archive.Verify(c.t.Context(), c.store(chainURL))
	return err
}

// B14, here and below.
func TestDamageThatAnyoneMeetsLeavesTheWindowsUntilItIsMended(t *testing.T) {
	for name, meet := range map[string]func(c *cluster) error{
		"verify": (*cluster).verify,
		"a backup": func(c *cluster) error {
			_, err := c.db.Backup(c.t.Context(), chainURL, waybill.BackupOptions{})
			return err
		},
		"a restore": func(c *cluster) error {
			_, err := c.db.Restore(c.t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("~")})
			return err
		},
		"a compaction": func(c *cluster) error {
			_, err := c.db.CompactBackup(c.t.Context(), chainURL)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1)
			within := c.threeLinks()
			links := c.catalog().Links()
			putBack := c.lose(links[1].Root[0].Object)
			require.ErrorIs(t, meet(c), waybill.ErrDamaged)
			c.requireWindowEnds(links[0].End)
			c.awaitProblem("link 1 of chain 1 is damaged")

			putBack()
			c.requireRestores(within...)
			c.requireWindowEnds(uint64(c.backUp().End))
			c.awaitProblem("")
		})
	}
}

func TestFullBackupReachesBackOverKnownDamageWhichStaysKnown(t *testing.T) {
	c := seeded(t, 1)
	within := c.threeLinks()
	putBack := c.lose(c.catalog().Links()[1].Root[0].Object)
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.ErrorIs(t, err, waybill.ErrDamaged)
	full, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)
	require.Contains(t, full.Reason, "link 1 of chain 1 is damaged")
	require.ErrorIs(t, c.catalog()[0].KnownDamage(), waybill.ErrDamaged)
	c.requireWindowEnds(uint64(full.End))
	c.requireRestores(within...)
	c.awaitProblem("")

	// The newer chain is no longer preferred once it is the damaged one.
	putBack()
	c.lose(c.catalog()[1].Last().Root[0].Object)
	require.ErrorIs(t, c.verify(), waybill.ErrDamaged)
	c.requireWindowEnds(c.catalog()[0].Last().End)
	c.requireRestores(within...)
}

func TestLostOrChangedManifestIsAProblemAtOnce(t *testing.T) {
	c := seeded(t, 1)
	c.threeLinks()
	for link := range uint32(3) {
		c.awaitProblem("")
		name := chain.ID{Chain: 1, Link: link}.ManifestName()
		putBack := c.lose(name)
		c.awaitProblem(name + ") is missing")
		require.NoError(t, c.store(chainURL).Put(t.Context(), name, []byte("other")))
		c.awaitProblem(name + ") is cut off")
		putBack()
	}
}

// B13.
func TestRestoreThatExpectsAHeadRefusesAChainThatLostItsEnd(t *testing.T) {
	c := seeded(t, 1)
	first, last := c.backUp(), c.backUp()
	c.remove(chain.ID{Chain: 1, Link: 1}.ManifestName(), chain.ID{Chain: 1, Link: 1}.HeadName())
	heir := start(t, 1, c.blobs)
	restore := func(head string) error {
		_, err := heir.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, Expect: []string{head}})
		return err
	}
	require.ErrorIs(t, restore(""), waybill.ErrInvalid)
	require.ErrorIs(t, restore(last.Head), waybill.ErrDamaged)
	require.Empty(t, heir.scan(""))
	require.NoError(t, restore(first.Head))
	require.Equal(t, c.record, heir.scan(""))
}
