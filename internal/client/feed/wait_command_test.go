package feed_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/cli"
)

func TestWaitCommandTellsAQuietKeyFromAnOutage(t *testing.T) {
	c := start(t, 1)
	endpoint := c.Endpoints()[0]
	wait := func(meanwhile func()) (int, string) {
		var printed strings.Builder
		exited := make(chan int)
		args := []string{"wait", "k", "--after", c.began.String(), "--timeout", "3s", "--json", "--endpoints", endpoint}
		go func() { exited <- cli.Run(c.ctx, args, nil, &printed, &printed) }()
		time.Sleep(time.Second)
		meanwhile()
		code := <-exited
		return code, printed.String()
	}

	code, printed := wait(func() {})
	require.Equal(t, 3, code, printed)
	require.Contains(t, printed, `"not_found"`)

	code, printed = wait(func() { c.began = c.put([]byte("k"), "packed").Timestamp })
	require.Zero(t, code, printed)
	require.Contains(t, printed, "packed")

	code, printed = wait(func() { c.Crash(0) })
	require.Equal(t, 1, code, printed)
	require.Contains(t, printed, `"unavailable"`)
}
