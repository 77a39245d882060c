package lease

// Condition is what is known of a replica that bears on its holding a lease.
type Condition struct {
	// Leaving says that it does not vote, or is about to stop voting.
	Leaving bool
	// Odd says that a majority has agreed against its rows, and Damaged that it waits for a copy in their place (R12).
	Odd, Damaged bool
	// WrongClock says that its clock disagrees with the holder's, and another follower's does not. It would step down at once.
	WrongClock bool
	// Backlogged says that it has much to apply before it could serve.
	Backlogged bool
}

// Standing says how fit a replica is to hold a lease. A higher one is fitter.
type Standing int

const (
	// Unfit replicas are handed no lease, and campaign last. One may still have to win, since its log is the longest. It then hands off.
	Unfit Standing = iota
	// LastResort replicas get a lease only if no fit one can take it.
	LastResort
	// Fit is any other.
	Fit
)

// Standing decides for every way in which a lease can come to a replica. Unless that is fit, it also says why.
func (c Condition) Standing() (_ Standing, why string) {
	switch {
	case c.Leaving:
		return Unfit, "it has no voting replica"
	case c.Damaged:
		return Unfit, "its replica is damaged, and waits for a copy"
	case c.Odd:
		return Unfit, "its replica differs from the others"
	case c.WrongClock:
		return Unfit, "its clock disagrees with the others'"
	case c.Backlogged:
		return LastResort, "it is catching up"
	}
	return Fit, ""
}
