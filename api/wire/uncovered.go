package wire

// StandbyCovers is in the message with which a standby's range refuses a time. Its window ends with its data, not with its clock.
const StandbyCovers = "this standby covers"
