package wire

// StandbyCovers is in the message with which a standby's range refuses a time. Its window ends with its data, not with its clock.
const StandbyCovers = "this standby covers"

// BeforeFounding is in the message with which a range refuses a time only because the cluster did not exist yet. The range then has all of its history.
const BeforeFounding = "it was founded at the first of those times"
