package archive

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

func signerOf(seed byte) chain.Signer {
	return chain.Signer(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize)))
}

// signedChain returns a chain that ends at 30.
func signedChain(t *testing.T, signer chain.Signer) (blob.Store, chain.Chain) {
	store := blobtest.NewMemory().Store()
	for end := hlc.Timestamp(10); end <= 30; end += 10 {
		m := draft(t, store, pack.Limits{}, end, put("a", end-5, "true"))
		if m.Link == 0 {
			signer.Begin(m, nil)
		}
		signer.Sign(m)
		publish(t, store, m)
	}
	catalog, err := Load(t.Context(), store)
	require.NoError(t, err)
	return store, catalog[0]
}

// B13: each case only adds files, which readers then prefer.
func TestExpectedHeadProvesWhatIsRead(t *testing.T) {
	signed := func(m *chainpb.Manifest, root []*chainpb.Ref, by chain.Signer) (string, chain.Message) {
		m.Root, m.Key = root, by.Key()
		by.Sign(m)
		return chain.Link{Manifest: m}.Name(), m
	}
	for name, add := range map[string]func(chain.Chain, []*chainpb.Ref, chain.Signer) (string, chain.Message){
		"a new chain": func(c chain.Chain, root []*chainpb.Ref, by chain.Signer) (string, chain.Message) {
			m := c.Links[0].CloneVT()
			m.Chain, m.End = 2, c.Last().End
			return signed(m, root, by)
		},
		"a merged link": func(c chain.Chain, root []*chainpb.Ref, by chain.Signer) (string, chain.Message) {
			m, _ := c.DraftMerged(chain.Run{First: 1, Last: 2})
			m.Root = root
			by.SignMerged(m)
			return chain.MergedName(m), m
		},
		"a joined link": func(c chain.Chain, root []*chainpb.Ref, by chain.Signer) (string, chain.Message) {
			m, _ := c.DraftJoined(chain.Run{First: 1, Last: 2})
			return signed(m, root, by)
		},
		"a base": func(c chain.Chain, root []*chainpb.Ref, by chain.Signer) (string, chain.Message) {
			m, _ := c.DraftBase(2)
			return signed(m, root, by)
		},
	} {
		for _, signers := range [][2]chain.Signer{{signerOf(1), signerOf(1)}, {signerOf(1), signerOf(2)}, {signerOf(1), nil}, {nil, nil}} {
			cluster, author := signers[0], signers[1]
			t.Run(fmt.Sprintf("%s/%.2x/%.2x", name, cluster.Key(), author.Key()), func(t *testing.T) {
				store, c := signedChain(t, cluster)
				head, err := chain.ParseHead(c.Last().Head())
				require.NoError(t, err)
				report, err := Verify(t.Context(), store, head)
				require.NoError(t, err)
				require.Empty(t, report.Unproven)

				file, manifest := add(c, draft(t, store, pack.Limits{}, 99, put("a", 25, "added")).Root, author)
				require.NoError(t, store.Put(t.Context(), file, chain.Encode(manifest)))
				state, err := read(t, store, 30)
				require.NoError(t, err)
				require.Equal(t, []string{"a=added"}, state)

				switch report, err = Verify(t.Context(), store, head); {
				case cluster == nil:
					require.NoError(t, err)
					require.Contains(t, report.Unproven, file)
				case slices.Equal(cluster, author):
					require.NoError(t, err)
					require.Empty(t, report.Unproven)
				default:
					require.True(t, api.HasCode(err, api.Code_DAMAGED), "%v", err)
					require.ErrorContains(t, err, file)
				}
			})
		}
	}
}

// A folder once held a copy of another cluster's backup, which had more chains.
func TestHeadOfAnUnsignedChainRulesOutAnotherClustersChain(t *testing.T) {
	store, c := signedChain(t, nil)
	m := c.Links[0].CloneVT()
	m.Cluster, m.Chain = "another", 2
	publish(t, store, m)
	_, err := Verify(t.Context(), store, c.Last().Hash)
	require.ErrorContains(t, err, "comes from cluster another")
}
