package waybill_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

func TestKeysAreThoseOfAllClients(t *testing.T) {
	vectors, err := os.ReadFile("clients/keys.tsv")
	require.NoError(t, err)
	last := ""
	for _, line := range strings.Split(strings.TrimSuffix(string(vectors), "\n"), "\n")[1:] {
		fields := strings.Split(line, "\t")
		key, want := waybill.NewKey(fields[1][2:]), []string{fields[1][2:]}
		for _, field := range fields[2:] {
			shorter, part := key, field[2:]
			if key = shorter.Text(part); field[0] == 'n' {
				n, err := strconv.ParseUint(part, 10, 64)
				require.NoError(t, err)
				key, part = shorter.Number(n), fmt.Sprintf("%020d", n)
			}
			want = append(want, part)
			require.True(t, shorter.Under().Contains(key))
			require.False(t, shorter.Under().Contains(shorter))
			_ = shorter.Text("a sibling shares no memory")
		}
		require.Equal(t, fields[0], string(key))
		require.Greater(t, fields[0], last)
		last = fields[0]
		parts, err := key.Parts()
		require.NoError(t, err)
		require.Equal(t, want, parts)
	}
	_, err = waybill.Key("100%").Parts()
	require.ErrorIs(t, err, waybill.ErrInvalid)
}
