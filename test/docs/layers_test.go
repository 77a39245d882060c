package docs

import (
	"go/build"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// layerOf returns the name by which the architecture page knows a package, or "" if it is not a layer's.
func layerOf(path string) string {
	const module = "github.com/tallowmere/waybill"
	if path == module {
		return "waybill"
	}
	rest, internal := strings.CutPrefix(path, module+"/internal/")
	if !internal {
		return ""
	}
	name, _, _ := strings.Cut(rest, "/")
	return name
}

func TestPurePackagesImportNoWayToDoIO(t *testing.T) {
	pure := regexp.MustCompile("`(\\w+)` \\(pure\\)|(`.*`) \\(all pure\\)").FindAllStringSubmatch(read(t, "docs/architecture.md"), -1)
	require.NotEmpty(t, pure)
	for _, match := range pure {
		for _, name := range regexp.MustCompile(`\w+`).FindAllString(match[1]+match[2], -1) {
			pkg, err := build.ImportDir("../../internal/"+name, 0)
			require.NoError(t, err)
			for _, path := range pkg.Imports {
				require.NotRegexp(t, `^(os|net|context)$|pebble|grpc|/(mvcc|raftlog|rpc|blob|route|kv)$`, path, name)
			}
		}
	}
}

func TestImportsPointDownTheArchitecturesTable(t *testing.T) {
	page, err := os.ReadFile("../../docs/architecture.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(page), "| Layer |")
	table, _, _ = strings.Cut(table, "\n\n")
	depth := map[string]int{}
	for row, line := range strings.Split(table, "\n") {
		for _, name := range regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(line, -1) {
			depth[name[1]] = row
		}
	}

	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../..", "../../internal/...").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		from := layerOf(paths[0])
		require.Contains(t, depth, from, "the table lacks a package")
		for _, path := range paths[1:] {
			if to := layerOf(path); to != "" {
				require.LessOrEqual(t, depth[from], depth[to], "%s imports %s", paths[0], path)
			}
		}
	}
}
