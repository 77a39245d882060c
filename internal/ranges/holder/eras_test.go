package holder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/ranges/command"
)

// Bug 4220.
func TestOnlyAReadIsToldToNameAnotherTime(t *testing.T) {
	for _, cause := range []command.Cause{command.GivenUp, command.WhileEmpty} {
		era := command.Era{Cause: cause, From: 8, Until: 20}
		advice := func(use command.Use) string { return explain(era) + remedy(use, era) }
		require.Contains(t, advice(command.ReadAt), "such as 7")
		for _, use := range []command.Use{command.FollowFrom, command.FollowBare, command.ImportOn} {
			require.NotContains(t, advice(use), "such as")
			require.Regexp(t, "from a new (scan|snapshot)", advice(use))
		}
	}
}
