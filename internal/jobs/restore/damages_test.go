package restore_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// threeChains makes a backup with lost history before its last chain, and returns a time within each link.
func threeChains(t *testing.T) (*cluster, []waybill.Timestamp) {
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	var times []waybill.Timestamp
	link := func(backUp func() waybill.Link) {
		c.write(state{"k": fmt.Sprint("version ", len(times))})
		_, err := c.db.CommitImport(t.Context(), c.hold(state{fmt.Sprint("imported/", len(times)): "v"}))
		require.NoError(t, err)
		times = append(times, c.now("").at)
		backUp()
	}
	link(c.backUp)
	link(c.backUp)
	link(c.backUpInFull)
	saved := c.coldCopy()
	link(c.backUp)
	c.putBack(saved)
	link(c.backUp)
	link(c.backUp)
	times = append(times, waybill.Latest)
	require.Len(t, c.catalog(), 3)
	return c, times
}

// eachDamage loses or spoils each file in turn, with and without a note of that.
func (c *cluster) eachDamage(check func(damage string)) {
	for _, name := range c.objects("") {
		for kind, harm := range map[string]func(string) func(){" lost": c.lose, " spoilt": c.spoil} {
			putBack := harm(name)
			check(name + kind)
			if c.verify() != nil && len(c.objects(chain.FlawsPrefix)) > 0 {
				check(name + kind + " and noted")
			}
			putBack()
			require.NoError(c.t, c.verify())
		}
	}
	// Only a head that was kept elsewhere shows the loss of all files of the very last link.
	links := c.catalog().Links()
	for _, l := range links[:len(links)-1] {
		putManifestBack, putHeadBack := c.lose(l.Name()), c.lose(l.ID().HeadName())
		check(fmt.Sprint("all of ", l.ID(), " lost"))
		putManifestBack()
		putHeadBack()
	}
}

// copyOfStorage keeps the backup's files as they are now, and apart from the notes that readers leave.
func (c *cluster) copyOfStorage() *blobtest.Faulty {
	other := &cluster{t: c.t, blobs: blobtest.NewFaulty(blobtest.NewMemory().Open)}
	for _, name := range c.objects("") {
		data, err := c.store(chainURL).Get(c.t.Context(), name)
		require.NoError(c.t, err)
		require.NoError(c.t, other.store(chainURL).Put(c.t.Context(), name, data))
	}
	return other.blobs
}

// loadAll restores a backup as of each of some times, and promotes a standby of it.
func loadAll(t *testing.T, blobs *blobtest.Faulty, times []waybill.Timestamp) map[string]answer {
	standby := start(t, 1, blobs)
	heir := start(t, 1, standby.copyOfStorage())
	answers := map[string]answer{}
	for i, at := range times {
		prefix := fmt.Sprint(i, "/")
		_, err := heir.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: at, IntoPrefix: []byte(prefix)})
		rows := heir.scan(prefix)
		require.True(t, err == nil || len(rows) == 0, "a failed restore left rows: %v", err)
		answers[fmt.Sprint("a restore at time ", i)] = answer{rows, err}
	}
	_, err := standby.db.StartStandby(t.Context(), chainURL)
	if err == nil {
		_, err = standby.db.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Drill})
	}
	if answers["a promotion"] = (answer{nil, err}); err == nil {
		answers["a promotion"] = answer{standby.scan(""), nil}
	}
	return answers
}

// P8.
func TestEveryRestoreAndPromotionOfADamagedBackupIsWholeOrFails(t *testing.T) {
	t.Parallel()
	c, times := threeChains(t)
	whole := loadAll(t, c.copyOfStorage(), times)
	require.Equal(t, answer{c.scan(""), nil}, whole["a promotion"])
	var loaded, refused atomic.Int32
	t.Cleanup(func() { require.Positive(t, min(loaded.Load(), refused.Load())) })
	c.eachDamage(func(damage string) {
		blobs := c.copyOfStorage()
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			for what, given := range loadAll(t, blobs, times) {
				if given.err == nil {
					loaded.Add(1)
					require.Equal(t, whole[what], given, what)
				} else {
					refused.Add(1)
					stays := what == "a promotion" && errors.Is(given.err, waybill.ErrRefused)
					require.True(t, stays || errors.Is(given.err, waybill.ErrDamaged) || errors.Is(given.err, waybill.ErrNotCovered), "%s: %v", what, given.err)
				}
			}
		})
	})
}
