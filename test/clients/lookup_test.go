//go:build clients

package clients

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

func TestLookups(t *testing.T) {
	t.Parallel()
	playScenes(t, languages, time.Second, map[string]func(*stage){"pages": lookupPages, "in a transaction": lookupInTransaction})
}

// depot needs escapes in JSON.
var depot = []byte("Ø \"1\"\\\n😀")

func atDepot(n int) []byte { return fmt.Appendf(nil, `{"depot":%q,"n":%d}`, depot, n) }

// indexed returns the name of an index of the scene's keys. It has so many rows, whose order is the reverse of their keys'.
func (s *stage) indexed(rows int) (name string, inOrder []string) {
	name, txn := rand.Text(), waybill.NewTxn().Put(s.key("other"), []byte(`{"depot":"other","n":1}`))
	for n := range rows {
		key := s.key(fmt.Sprint(9999 - n))
		inOrder = append(inOrder, string(key))
		txn.Put(key, atDepot(n))
	}
	_, err := s.cluster.db.Exec(s.Context(), txn)
	require.NoError(s, err)
	_, err = s.cluster.db.CreateIndex(s.Context(), waybill.Index{Name: name, Prefix: []byte(s.prefix), Fields: []string{"depot", "n"}}, waybill.IndexOptions{})
	require.NoError(s, err)
	return name, inOrder
}

func lookupPages(s *stage) {
	index, all := s.indexed(2300)
	lookUp := func(index string, atLeast, limit int, order string) (keys []string, err error) {
		_, err = s.start("lookup", index, depot, atLeast, limit, order).end(func(item []string) { keys = append(keys, string(unhex(item[0]))) })
		return keys, err
	}
	backwards := slices.Clone(all)
	slices.Reverse(backwards)
	for _, c := range []struct {
		atLeast, limit int
		order          string
		want           []string
	}{{0, 0, "-", all}, {10, 2000, "-", all[10:2010]}, {0, 1001, "reverse", backwards[:1001]}, {2300, 0, "-", nil}} {
		keys, err := lookUp(index, c.atLeast, c.limit, c.order)
		require.NoError(s, err)
		require.Equal(s, c.want, keys)
	}
	_, err := lookUp("none", 0, 0, "-")
	require.Equal(s, "not_found", codeOf(err))
}

// N4: the first run's own delete empties the only page that the node reads at first. A row then enters the result behind its back.
func lookupInTransaction(s *stage) {
	index, all := s.indexed(3)
	var runs [][]string
	_, err := s.transact("update", func(r *run) error {
		if err := errors.Join(r.Delete([]byte(all[0])), r.Delete([]byte(all[1])), r.Put(s.key("own"), atDepot(-1))); err != nil {
			return err
		}
		got, err := r.ask("lookup", index, depot, 2)
		var keys []string
		for _, word := range got {
			keys = append(keys, string(unhex(word)))
		}
		if runs = append(runs, keys); len(runs) == 1 && err == nil {
			_, err = s.cluster.db.Put(s.Context(), s.key("entered"), atDepot(1))
		}
		return err
	})
	require.NoError(s, err)
	own := string(s.key("own"))
	require.Equal(s, [][]string{{own, all[2]}, {own, string(s.key("entered"))}}, runs)
}
