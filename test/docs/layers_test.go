package docs

import (
	"go/build"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "github.com/tallowmere/waybill"

// listed is a package in the guide's table.
type listed struct {
	row  int
	pure bool
}

// packageTable returns the table's packages by their directories, which are named from the module's root.
func packageTable(t *testing.T) map[string]listed {
	_, table, _ := strings.Cut(read(t, guide), "| Folder |")
	table, _, _ = strings.Cut(table, "\n\n")
	packages := map[string]listed{}
	for row, line := range strings.Split(table, "\n")[2:] {
		cells := strings.Split(line, "|")
		folder := strings.Trim(cells[1], " `")
		for _, name := range regexp.MustCompile("(\\*?)`(\\w+)`").FindAllStringSubmatch(cells[2], -1) {
			dir := "."
			if folder != "" {
				dir = path.Join("internal", folder, name[2])
			}
			packages[dir] = listed{row: row, pure: name[1] != ""}
		}
	}
	return packages
}

// listedAs returns the directory by which the table knows a package, or "" if it is outside the table.
func listedAs(importPath string) string {
	if importPath == module {
		return "."
	}
	if !strings.HasPrefix(importPath, module+"/internal/") {
		return ""
	}
	elements := strings.Split(strings.TrimPrefix(importPath, module+"/"), "/")
	return path.Join(elements[:min(3, len(elements))]...)
}

func TestListedPackagesExistAndPureOnesImportNoWayToDoIO(t *testing.T) {
	pure := 0
	for dir, p := range packageTable(t) {
		pkg, err := build.ImportDir(path.Join("../..", dir), 0)
		require.NoError(t, err)
		if !p.pure {
			continue
		}
		pure++
		for _, imported := range pkg.Imports {
			require.NotRegexp(t, `^(os|net|context)$|pebble|grpc|/(mvcc|raftlog|rpc|blob|route|kv)$`, imported, dir)
		}
	}
	require.NotZero(t, pure)
}

func TestImportsPointDownTheGuidesTable(t *testing.T) {
	packages := packageTable(t)
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../..", "../../internal/...").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		from := listedAs(paths[0])
		require.Contains(t, packages, from, "the table lacks a package")
		for _, imported := range paths[1:] {
			if to := listedAs(imported); to != "" {
				require.LessOrEqual(t, packages[from].row, packages[to].row, "%s imports %s", paths[0], imported)
			}
		}
	}
}
