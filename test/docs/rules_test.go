package docs

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	design = "docs/design/architecture.md"
	guide  = "internal/README.md"
)

// statedRules gives the file that states each rule, as an item of a package's comment that starts with the rule's label.
func statedRules(t *testing.T) map[string]string {
	item, stated := regexp.MustCompile(`(?m)^//   - ([A-Z]\d{1,2}): `), map[string]string{}
	for _, file := range filesIn(t, "/doc.go", "internal") {
		for _, found := range item.FindAllStringSubmatch(read(t, file), -1) {
			assert.NotContains(t, stated, found[1], "%s states a rule again", file)
			stated[found[1]] = file
		}
	}
	return stated
}

func TestEveryRuleThatIsCitedIsStated(t *testing.T) {
	stated, label := statedRules(t), regexp.MustCompile(`\b[ABFHILMNRSTUWX]\d{1,2}\b`)
	check := func(file, text string) {
		for _, rule := range label.FindAllString(text, -1) {
			assert.NotEmpty(t, stated[rule], "%s cites %s, which no doc.go states", file, rule)
		}
	}
	comment := regexp.MustCompile(`// .*`)
	for _, file := range filesIn(t, ".go", "internal") {
		check(file, strings.Join(comment.FindAllString(read(t, file), -1), " "))
	}
	check(design, read(t, design))
}

func TestDesignLeadsToEveryRuleAndCitesOnlyFilesThatExist(t *testing.T) {
	page := read(t, design)
	for rule, file := range statedRules(t) {
		assert.True(t, strings.Contains(page, "](../../"+file+")"), "%s has no link to %s, which states %s", design, file, rule)
	}
	for _, file := range append(filesIn(t, "/doc.go", "internal"), design, guide) {
		for _, found := range regexp.MustCompile("[ `(](\\w+/\\w+\\.go)\\b").FindAllStringSubmatch(read(t, file), -1) {
			files, err := fs.Glob(root, "internal/*/"+found[1])
			require.NoError(t, err)
			assert.Len(t, files, 1, "%s cites %s", file, found[1])
		}
	}
}
