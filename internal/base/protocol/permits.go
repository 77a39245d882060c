package protocol

// Permits lets followers replace a silent holder before its support has run out. An earlier node would go on serving.
const Permits Feature = V7

// PollsNameOrders lets an heir's poll say that the last holder ordered it to succeed.
const PollsNameOrders Feature = V8
