package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/test/known"
)

// asReleased writes the last link again, without the fields that 6de72b7 did not have.
func (c *cluster) asReleased() {
	links := c.catalog().Links()
	last := links[len(links)-1]
	m := last.CloneVT()
	m.Earlier, m.Key, m.SignedFrom, m.Signature = nil, nil, 0, nil
	for _, outcome := range m.Ledger {
		outcome.OwnIds = false
	}
	c.remove(last.ID().ManifestName(), last.ID().HeadName())
	_, err := archive.Publish(c.t.Context(), c.store(chainURL), m)
	require.NoError(c.t, err)
}

func TestReleasedLinkBringsBackNoOutcomeThatARestoreHadEnded(t *testing.T) {
	if known.Issue(t, "Links of earlier releases lack two records") {
		return
	}
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	c, next := start(t, 1, blobs), start(t, 1, blobs)
	early := c.exec(pay("early")).Timestamp
	c.exec(pay("late"))
	c.backUp()
	c.write(state{"paid": ""})
	restored := c.restore(waybill.RestoreOptions{AsOf: early})
	c.backUp()
	c.asReleased()

	next.restore(waybill.RestoreOptions{AsOf: restored.Timestamp})
	next.exec(pay("late"))
	require.Equal(t, state{"paid": "200"}, next.scan(""))
}

func TestLossOfTheChainBeforeAReleasedOneIsNoticed(t *testing.T) {
	if known.Issue(t, "Links of earlier releases lack two records") {
		return
	}
	c := seeded(t, 1)
	c.backUp()
	c.backUpInFull()
	c.asReleased()
	c.remove(chain.ID{Chain: 1}.ManifestName(), chain.ID{Chain: 1}.HeadName())
	_, err := archive.Verify(t.Context(), c.store(chainURL))
	require.ErrorIs(t, err, waybill.ErrDamaged)
}
