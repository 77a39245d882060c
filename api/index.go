package api

// KindIndex is the kind of the jobs that fill and drop indexes.
const KindIndex = "index"
