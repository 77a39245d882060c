package protocol

// RevertJobs lets a revert run as a job. An earlier owner would take it for an import of no rows, and report success.
const RevertJobs Feature = V6
