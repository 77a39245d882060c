package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/test/overlay"
)

// chosenBug is the variable of the environment that names the one bug which a program has switched on.
const chosenBug = "WAYBILL_PLANTED"

// switches lets many bugs share a build, since compiling takes far longer than their tests. For each function that a bug
// edits, the file gets an edited copy, and the original passes its calls on to that while the bug is chosen.
type switches map[string]*switchedFile

type switchedFile struct {
	source
	// inserts go at offsets of the text, and add no line. copies go at its end.
	inserts map[int]string
	copies  string
}

// source is a parsed file.
type source struct {
	text string
	*ast.File
}

func parse(text string) (source, error) {
	file, err := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution)
	return source{text, file}, err
}

func (s source) offset(p token.Pos) int { return int(p - s.FileStart) }

func (s source) between(from, to token.Pos) string { return s.text[s.offset(from):s.offset(to)] }

// change is a function before and after a bug's edits.
type change struct {
	path           string
	before, after  source
	original, copy *ast.FuncDecl
}

// add reports false, and adds nothing, unless the bug's edits all lie in the bodies of functions that can pass their calls on.
func (s switches) add(b bug, root string, id int) bool {
	edited, err := b.sources(root)
	if err != nil {
		return false
	}
	var changes []change
	for _, path := range slices.Sorted(maps.Keys(edited)) {
		more, ok := changedFunctions(path, edited[path])
		if !ok {
			return false
		}
		changes = append(changes, more...)
	}
	for i, c := range changes {
		if s[c.path] == nil {
			s[c.path] = &switchedFile{source: c.before, inserts: map[int]string{}}
		}
		file, name := s[c.path], fmt.Sprintf("planted%d_%d", id, i)
		file.inserts[file.offset(c.original.Body.Lbrace)+1] += fmt.Sprintf(" if %sOn { %s };", name, passOn(c.original, name))
		file.copies += fmt.Sprintf("\nvar %sOn = plantedOS.Getenv(%q) == \"%d\"\n\n%s%s%s\n",
			name, chosenBug, id, c.after.between(c.copy.Pos(), c.copy.Name.Pos()), name, c.after.between(c.copy.Name.End(), c.copy.End()))
	}
	return len(changes) > 0
}

func changedFunctions(path, edited string) (changes []change, ok bool) {
	unedited := overlay.Files{}
	if unedited.Read(path) != nil {
		return nil, false
	}
	before, errBefore := parse(unedited[path])
	after, errAfter := parse(edited)
	if errBefore != nil || errAfter != nil || len(before.Decls) != len(after.Decls) {
		return nil, false
	}
	for i, old := range before.Decls {
		now := after.Decls[i]
		if before.between(old.Pos(), old.End()) == after.between(now.Pos(), now.End()) {
			continue
		}
		c := change{path: path, before: before, after: after}
		c.original, _ = old.(*ast.FuncDecl)
		if c.copy, _ = now.(*ast.FuncDecl); !c.canPassOn() {
			return nil, false
		}
		changes = append(changes, c)
	}
	return changes, true
}

func (c change) canPassOn() bool {
	if c.original == nil || c.copy == nil || c.original.Type.TypeParams != nil {
		return false
	}
	return c.before.between(c.original.Pos(), c.original.Body.Pos()) == c.after.between(c.copy.Pos(), c.copy.Body.Pos()) &&
		!slices.Contains(slices.Concat(names(c.original.Recv), names(c.original.Type.Params)), "_") &&
		!strings.Contains(c.after.between(c.copy.Pos(), c.copy.End()), "recover()") // It works only in the function that was deferred.
}

// names has "_" for a parameter that has none.
func names(list *ast.FieldList) (all []string) {
	if list == nil {
		return nil
	}
	for _, field := range list.List {
		if len(field.Names) == 0 {
			all = append(all, "_")
		}
		for _, name := range field.Names {
			all = append(all, name.Name)
		}
	}
	return all
}

// passOn returns the statements by which a function has another of the same signature do its work.
func passOn(f *ast.FuncDecl, to string) string {
	args := strings.Join(names(f.Type.Params), ", ")
	if params := f.Type.Params.List; len(params) > 0 {
		if _, variadic := params[len(params)-1].Type.(*ast.Ellipsis); variadic {
			args += "..."
		}
	}
	call := fmt.Sprintf("%s(%s)", strings.Join(append(names(f.Recv), to), "."), args)
	if f.Type.Results == nil {
		return call + "; return"
	}
	return "return " + call
}

func (s switches) files() overlay.Files {
	files := overlay.Files{}
	for path, file := range s {
		text := file.text
		for _, at := range slices.Backward(slices.Sorted(maps.Keys(file.inserts))) {
			text = text[:at] + file.inserts[at] + text[at:]
		}
		clause := file.offset(file.Name.End())
		files[path] = text[:clause] + `; import plantedOS "os"` + text[clause:] + file.copies
	}
	return files
}
