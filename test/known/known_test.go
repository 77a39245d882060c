package known

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyATestThatFailsShowsAnIssue(t *testing.T) {
	for name, c := range map[string]struct {
		body  func(*testing.T)
		shown bool
	}{
		"fails":  {func(t *testing.T) { t.Fail() }, true},
		"panics": {func(*testing.T) { panic("a bug") }, true},
		"passes": {func(*testing.T) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(showing) == t.Name() {
				c.body(t)
				return
			}
			shown, output, _ := runApart(t)
			require.Equal(t, c.shown, shown, "%s", output)
		})
	}
}
