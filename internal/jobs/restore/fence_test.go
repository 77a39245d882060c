package restore_test

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
)

// S12, in all of this file.

func beforeUpgrade(cfg *server.Config) {
	cfg.Protocol = protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.Oldest}
}

func (c *cluster) standby(options ...func(*server.Config)) *cluster {
	c.backUp()
	standby := start(c.t, 1, c.blobs, options...)
	require.NoError(c.t, failureOf(standby.db.StartStandby(c.t.Context(), chainURL)))
	return standby
}

func (c *cluster) promoteBy(mode waybill.PromoteMode) error {
	return failureOf(c.db.PromoteStandby(c.t.Context(), waybill.PromoteOptions{Mode: mode}))
}

func TestNoFenceIsPromisedBeforeBothUpgradesAreFinished(t *testing.T) {
	for name, pair := range map[string]func(*testing.T) *cluster{
		"primary": func(t *testing.T) *cluster { return seeded(t, 1, beforeUpgrade).standby() },
		"standby": func(t *testing.T) *cluster { return seeded(t, 1).standby(beforeUpgrade) },
	} {
		t.Run(name, func(t *testing.T) {
			c := pair(t)
			require.ErrorContains(t, c.promoteBy(waybill.Takeover), "--unfenced")
			require.ErrorContains(t, c.promoteBy(waybill.Switch), "upgrade finish")
			require.NoError(t, c.promoteBy(waybill.Unfenced))
		})
	}
}

// A node of that release could come to own the job, and obey an order long after it was given.
func TestStandbyAtTheLastReleasesVersionLeavesNoFence(t *testing.T) {
	atV7 := func(cfg *server.Config) {
		cfg.Protocol = protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.V7}
	}
	t.Run("standby", func(t *testing.T) {
		c := seeded(t, 1).standby(atV7)
		require.ErrorContains(t, c.promoteBy(waybill.Takeover), "upgrade finish")
		require.ErrorContains(t, c.promoteBy(waybill.Switch), "upgrade finish")
		require.NoError(t, c.promoteBy(waybill.Drill))
	})
	t.Run("a primary at it may switch", func(t *testing.T) {
		require.NoError(t, seeded(t, 1, atV7).standby().promoteBy(waybill.Switch))
	})
}

func TestFenceForAnotherClusterStopsNothing(t *testing.T) {
	primary := seeded(t, 1)
	primary.backUp()
	_, won, err := archive.Say(t.Context(), primary.store(chainURL), &chainpb.Word{}, &chainpb.Word{Kind: chainpb.Word_FENCE, Primary: "0123456789abcdef", End: 1})
	require.True(t, won, err)
	primary.putBack(primary.copyDisks(0))
	primary.write(state{"k": "v"})
}

func TestReadsOfAFencedPrimarySayWhatItIs(t *testing.T) {
	var address string
	primary := seeded(t, 1, func(cfg *server.Config) {
		var err error
		cfg.HTTP, err = socket.Listen("127.0.0.1:0")
		require.NoError(t, err)
		address = cfg.HTTP.Addr().String()
	})
	header := func() string {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/v1/get", strings.NewReader(`{"key":"k/000"}`))
		require.NoError(t, err)
		req.Header.Set("Content-Type", "application/json")
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, http.StatusOK, resp.StatusCode)
		return resp.Header.Get("waybill-fenced")
	}
	c := primary.standby()
	require.Empty(t, header())
	at, err := c.db.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Switch})
	require.NoError(t, err)
	primary.eventually("the header", func() bool { return header() == strconv.FormatUint(uint64(at), 10) })
}
