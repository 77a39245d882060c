package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMissingStartIsRefusedWithWhatToType(t *testing.T) {
	s := silentShell(t)
	for advice, args := range map[string][]string{
		`--after "$(waybill now)"`: {"wait", "nokey"},
		"or --follow":              {"changes"},
		"such as --since -1h":      {"backup", "changes", "s3://backups/ledger?endpoint=http://" + s.endpoints},
	} {
		_, stderr := s.run(2, args...)
		require.Contains(t, stderr, advice)
	}
}
