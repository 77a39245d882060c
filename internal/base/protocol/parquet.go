package protocol

// ExactParquet has nodes read Parquet with its partition folders and its writer's notes, and write times with nine digits.
// An earlier node would make other rows of the same file, or take it for text.
const ExactParquet Feature = V8

// SkippedManifests has an export's job name its manifest so that readers of Parquet skip it. An earlier node that adopted the job
// would take that file for a stranger's.
const SkippedManifests Feature = V8
