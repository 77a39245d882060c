package protocol

// RunningRecovery lets ranges be recovered while all survivors run.
const RunningRecovery Feature = V7
