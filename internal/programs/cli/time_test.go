package cli_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrintedTimeNamesItsCommit(t *testing.T) {
	s := clusterShell(t)
	s.ok("put", "a", "before")
	s.ok("put", "a", "after")
	printed, _, _ := strings.Cut(s.ok("history", "a"), "\t")
	forms := regexp.MustCompile(`^(\d+) \((.*)\)$`).FindStringSubmatch(printed)
	require.Len(t, forms, 3, printed)
	for _, at := range forms {
		require.Equal(t, "after\n", s.ok("get", "a", "--as-of", at), at)
	}

	url, _ := backupBucket(t)
	s.ok("backup", "create", url)
	ends := regexp.MustCompile(`\((.*?)\)`).FindAllStringSubmatch(s.ok("backup", "windows", url), -1)
	require.Len(t, ends, 2)
	for _, end := range ends {
		s.ok("backup", "scan", url, "--as-of", end[1])
	}
}
