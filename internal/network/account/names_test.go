package account

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamesShareTheClientsPlaces(t *testing.T) {
	const places, forClients = 64, 64 - 64/keptShare
	withBook(t, places, func(t *testing.T, b *Book) {
		fill := func(name string) (taken int) {
			for ; taken <= places; taken++ {
				a := arrive(b)
				a.SetName(name)
				if !a.Raise(Client) {
					break
				}
			}
			return taken
		}
		require.Equal(t, forClients, fill("batch"))
		require.Equal(t, forClients/2, fill("ledger"))
		require.Zero(t, fill("batch"))
		require.Equal(t, map[string]int{"batch": forClients / 2, "ledger": forClients / 2}, b.clients)
	})
}
