package known

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyATestThatFailsShowsAnIssue(t *testing.T) {
	for name, c := range map[string]struct {
		body  func(*testing.T)
		shown bool
	}{
		"fails":           {func(t *testing.T) { t.Error("a bug") }, true},
		"fails otherwise": {func(t *testing.T) { t.Error("no free port") }, false},
		"panics":          {func(*testing.T) { panic("a bug") }, true},
		"passes":          {func(t *testing.T) { t.Log("a bug") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(showing) == t.Name() {
				c.body(t)
				return
			}
			shown, output, _ := runApart(t, regexp.MustCompile("a bug"))
			require.Equal(t, c.shown, shown, "%s", output)
		})
	}
}
