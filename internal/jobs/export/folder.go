package export

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallowmere/waybill/api"
)

// FilesToImport replaces each local export among an import's files with its Parquet files, and fails if it is not whole.
// An export is named by its folder or by its manifest, which a shell's FOLDER/* has beside the files. Those then come only once.
func FilesToImport(names []string) (files []string, _ error) {
	named := map[string]bool{}
	for _, name := range names {
		named[filepath.Clean(name)] = true
	}
	for _, name := range names {
		m, dir := readLocalManifest(name), filepath.Dir(name)
		if info, err := os.Stat(name); err == nil && info.IsDir() {
			m, dir = manifestIn(name), name
			if m == nil {
				return nil, api.Errorf(api.Code_INVALID, "%s is a directory with no %s, and so no whole export; name the files to import", name, ManifestName)
			}
		}
		if m == nil {
			files = append(files, name)
			continue
		}
		listed, err := m.filesIn(dir)
		if err != nil {
			return nil, err
		}
		files = append(files, slices.DeleteFunc(listed, func(file string) bool { return named[file] })...)
	}
	return files, nil
}

func manifestIn(dir string) *manifest {
	for _, name := range manifestNames {
		if m := readLocalManifest(filepath.Join(dir, name)); m != nil {
			return m
		}
	}
	return nil
}

// readLocalManifest returns nil for anything else, such as JSON Lines of the same name.
func readLocalManifest(name string) *manifest {
	if !slices.Contains(manifestNames, filepath.Base(name)) {
		return nil
	}
	if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	var m manifest
	if json.NewDecoder(file).Decode(&m) != nil || m.Format != 1 || m.Export == "" || len(m.Files) == 0 {
		return nil
	}
	return &m
}

// filesIn returns the paths of a folder's Parquet files, which must be exactly those that are listed.
func (m *manifest) filesIn(dir string) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, api.Errorf(api.Code_INVALID, "%v", err)
	}
	listed := map[string]bool{}
	for _, file := range m.Files {
		path := filepath.Join(dir, filepath.Base(file.Name))
		if info, err := os.Stat(path); err != nil || uint64(info.Size()) != file.Bytes {
			return nil, api.Errorf(api.Code_INVALID, "%s is missing, or has not the %d bytes that its export's manifest lists; copy it again", path, file.Bytes)
		}
		listed[file.Name], paths = true, append(paths, path)
	}
	for _, entry := range entries {
		// A Mac leaves a hidden twin of each file on some disks.
		if name := entry.Name(); filepath.Ext(name) == ".parquet" && name[0] != '.' && !listed[name] {
			return nil, api.Errorf(api.Code_INVALID, "%s is no file of the export in its folder; remove it, or name the files to import", filepath.Join(dir, name))
		}
	}
	return paths, nil
}
