package protocol

// RunningRecovery lets ranges be recovered while all survivors run.
const RunningRecovery Feature = V7

// SparedKeys lets a merged range record which of its keys had no part in a loss. An earlier node stops at that field of the state.
const SparedKeys Feature = V8
