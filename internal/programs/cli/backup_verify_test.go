package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyMissesLostLastLinksOnlyWithNeitherHeadNorCluster(t *testing.T) {
	url, bucket := backupBucket(t)
	s, offline := clusterShell(t), silentShell(t)
	type link struct{ Head, Manifest string }
	first, last := decoded[link](s, "backup", "create", url), decoded[link](s, "backup", "create", url)
	require.Contains(t, offline.ok("backup", "list", url, "--json"), last.Head)
	require.Equal(t, last.Head, decoded[link](s, "backup", "verify", url).Head)

	require.NoError(t, os.Remove(filepath.Join(bucket, last.Manifest)))
	require.NoError(t, os.Remove(filepath.Join(bucket, strings.NewReplacer("links", "heads", ".manifest", "").Replace(last.Manifest))))
	require.Contains(t, s.fails(1, "damaged", "backup", "verify", url), last.Head)
	require.Contains(t, offline.fails(1, "damaged", "backup", "verify", url, "--expect", last.Head), last.Head)
	offline.ok("backup", "verify", url, "--expect", first.Head)
	offline.run(1, "backup", "verify", url, "--expect", "not a head")
	printed, _ := offline.run(0, "backup", "verify", url)
	require.Contains(t, printed, "whether later links were lost is not known")
	s.run(1, "status")
}
