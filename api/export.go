package api

// KindExport is the Job.Kind of exports to Parquet.
const KindExport = "export"
