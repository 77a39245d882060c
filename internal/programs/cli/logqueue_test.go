package cli

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestLogThatIsNotReadStopsNobodyAndCountsItsLoss(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const lines = 3000
		reader, stderr := io.Pipe()
		logger := (&app{stderr: stderr}).logger(slog.LevelInfo)
		for range lines {
			logger.Info(strings.Repeat("x", 1000))
		}
		log, kept := bufio.NewScanner(reader), 0
		for log.Scan() && strings.HasSuffix(log.Text(), "x") {
			kept++
		}
		require.Greater(t, kept, 900)
		require.Equal(t, fmt.Sprintf(`level=WARN msg="log lines were dropped" lines=%d`, lines-kept), log.Text())
	})
}
