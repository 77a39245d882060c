# 4082: An export's folder could not be read as one

**Found** by an independent tester. pyarrow and `import run` failed on `manifest.json`, and an export was refused by an empty folder of a bucket.

**Cause.** Readers skip only names that start with `_` or a dot. A listing showed the empty object that marks a folder, and only some of its callers knew that.

**Fix.** The manifest is `_manifest.json`. A job keeps the old name until protocol 8, since an earlier node may adopt it, and both names are read. An import takes a local export's folder or manifest, and checks the files against that. Listings leave markers out.

**Test.** `TestAnExportsFolderImportsIfItIsWhole`, `TestAJobBesideAnEarlierReleaseGivesTheManifestThatOnesName` and `TestAListingHasNoMarkersOfFolders`.

**Cost.** Scripts that wait for `manifest.json` need the new name. An export in a bucket is still imported by its files' URLs.
