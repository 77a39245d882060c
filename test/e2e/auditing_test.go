package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The page's commands get a copy of the chain, after the cluster and its blob server have gone.
func TestAuditingPageAnswersFromAChainAlone(t *testing.T) {
	t.Parallel()
	d := &drill{Cluster: startCluster(t), t: t, dir: t.TempDir()}
	field := func(name, commands string) string {
		return regexp.MustCompile(`"` + name + `":"(\w+)"`).FindStringSubmatch(d.run(commands))[1]
	}
	d.run(`waybill put shipment/1 packed; waybill put shipment/1/event/1 weighed; waybill backup create "$URL"`)
	at := field("timestamp", "waybill now --json")
	aborted := field("job", `printf 'key,value\nshipment/1,Atlantis\n' > bad.csv; waybill import run bad.csv --on-existing replace --hold --json`)
	d.run(`waybill backup create "$URL"; waybill import abort ` + aborted)
	committed := field("job", `printf 'key,value\nshipment/1,loaded\nshipment/2,new\n' > good.csv; waybill import run good.csv --on-existing replace --json`)
	live := d.run(`waybill delete shipment/2 > /dev/null; waybill changes --prefix shipment/ --json --since ` + at + ` | grep -v resolved`)
	head := field("head", `waybill backup create "$URL" --json`)
	manifests, err := filepath.Glob(filepath.Join(d.Blob.Command[slices.Index(d.Blob.Command, "--dir")+1], "*", "*", "links"))
	require.NoError(t, err)
	chain := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(chain, os.DirFS(filepath.Dir(manifests[0]))))
	for _, n := range d.Nodes {
		n.Kill()
	}
	d.Blob.Kill()

	variables := []string{"URL=file://" + chain, "T=" + at, "HEAD=" + head}
	ask := func(heading string) string {
		return paste(t, d.dir, strings.Join(blocks(t, "docs/tasks/audit.md", heading), ""), variables...)
	}
	require.Contains(t, ask("Is the chain whole?"), head)
	require.Regexp(t, "^packed\nshipment/1/event/1\tweighed\n.*\tput\tloaded\timport "+committed+"\n.*\tput\tpacked\n$", ask("What was this shipment at 14:05?"))
	require.Equal(t, "shipment/1\tis\tloaded\twas\tpacked\n", ask("What has changed since?"))
	sheet, err := os.ReadFile(filepath.Join(d.dir, "changes.csv"))
	require.NoError(t, err)
	require.Regexp(t, `(?s)shipment/1,loaded,.*`+committed+`.*shipment/2,new,.*shipment/2,,true`, string(sheet))
	require.NotContains(t, string(sheet), "Atlantis")
	require.Equal(t, live, paste(t, d.dir, `waybill backup changes "$URL" --prefix shipment/ --since "$T" --json | grep -v resolved`, variables...))
	require.Regexp(t, `\n`+aborted+` +aborted .* 1 +import\n`+committed+` +committed .* 2 +import\n$`, ask("Which imports ran or aborted?"))

	for _, newest := range []string{"links/000001-000002.manifest", "heads/000001-000002"} {
		require.NoError(t, os.Remove(filepath.Join(chain, newest)))
	}
	require.Contains(t, paste(t, d.dir, "! "+blocks(t, "docs/tasks/audit.md", "Is the chain whole?")[0], variables...), "damaged")
}
