package watchdog_test

import (
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/watchdog"
)

func TestProcessThatWaitsOrSpinsForEverIsEnded(t *testing.T) {
	for _, script := range []string{"exec sleep 600", "while :; do :; done"} {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", "ulimit -c 0; "+script)
		_, err := watchdog.Output(cmd, 200*time.Millisecond)
		require.ErrorContains(t, err, "hung for 200ms", script)
	}
}

func TestProcessThatIsHeldBackPastTheLimitIsSpared(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what holds a process back")
	}
	cmd := exec.CommandContext(t.Context(), "sh", "-c", "(while sleep 2; do kill -CONT $$ || exit; done) >&- 2>&- & kill -STOP $$; echo done")
	output, err := watchdog.Output(cmd, time.Second)
	require.NoError(t, err)
	require.Equal(t, "done\n", string(output))
}
