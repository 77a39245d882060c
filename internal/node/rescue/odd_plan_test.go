package rescue

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
)

func TestPlansWithoutOddRows(t *testing.T) {
	odd := func(r *Replica) { r.Odd, r.Index = span.Set{keys.UserSpan([]byte("g"), []byte("m"))}, r.Index+1 }
	for name, c := range map[string]struct {
		replicas []*Replica
		want     string
	}{
		"a range with a majority keeps its finding": {[]*Replica{on(1, 4, 1, "", "", 1, 2, 3).with(odd), on(2, 4, 1, "", "", 1, 2, 3)}, ""},
		"the keys start empty":                      {[]*Replica{on(1, 4, 1, "", "", 1, 3, 4).with(odd)}, `"" on 1;"g" empty;"m" on 1;`},
		"a replica that is behind gives its rows": {
			[]*Replica{on(1, 4, 1, "", "", 1, 2, 3, 4).with(odd), on(2, 4, 1, "", "", 1, 2, 3, 4)}, `"" on 1;"g" on 2;"m" on 1;`,
		},
		"unless those are odd too": {
			[]*Replica{on(1, 4, 1, "", "", 1, 2, 3, 4).with(odd), on(2, 4, 1, "", "", 1, 2, 3, 4).with(odd)}, `"" on 1;"g" empty;"m" on 1;`,
		},
		"a recovery was interrupted": {[]*Replica{on(1, 4, 1, "", "", 1).with(odd)}, `"" on 1;"g" empty;"m" on 1;`},
	} {
		t.Run(name, func(t *testing.T) {
			plan, err := NewPlan(surveysOf(c.replicas...), []uint32{3, 4, 5})
			require.NoError(t, err)
			require.Equal(t, c.want == "", plan.checkOddRows() == nil)
			require.NoError(t, plan.DropOddRows())
			require.NoError(t, plan.checkOddRows())
			got := ""
			for _, change := range plan.Changes {
				if got += fmt.Sprintf("%q ", keys.Bare(change.Span.Start)); change.From == nil {
					got += "empty;"
				} else {
					got += fmt.Sprintf("on %d;", change.Store)
				}
			}
			require.Equal(t, c.want, got)
		})
	}
}

// It would overlap the empty range that takes its place.
func TestReplicaThatIsOddInAllItsKeysIsRemoved(t *testing.T) {
	odd := on(1, 4, 1, "", "", 1, 3, 4).with(func(r *Replica) { r.Odd = span.Set{keys.Users} })
	plan, err := NewPlan(surveysOf(odd), []uint32{3, 4, 5})
	require.NoError(t, err)
	require.NoError(t, plan.DropOddRows())
	require.Equal(t, []share.Spent{{Piece: share.Piece{ID: 4, Span: keys.Users}}}, plan.shareOf(1, plan.common()).Spent)
}

func TestOddRowsOfTheClustersOwnTablesCannotBeDropped(t *testing.T) {
	surveys := surveysOf(on(1, 4, 1, "", "", 1, 3, 4))[:1]
	surveys[0].Replicas[0].Odd = span.Set{keys.Systems}
	plan, err := NewPlan(surveys, []uint32{2, 3, 4, 5})
	require.NoError(t, err)
	require.ErrorContains(t, plan.checkOddRows(), "the cluster's own keys")
	require.ErrorContains(t, plan.DropOddRows(), "restore a backup into a new cluster")
}
