package account

// SetName is told the name in the connection's certificate, before it is raised.
func (a *Account) SetName(name string) {
	if a == nil {
		return
	}
	a.book.mu.Lock()
	defer a.book.mu.Unlock()
	if a.is() < Client {
		a.name = name
	}
}

// countName notes that an account has taken or left the places of its standing.
func (a *Account) countName(change int) {
	if b := a.book; a.is() == Client {
		if b.clients[a.name] += change; b.clients[a.name] == 0 {
			delete(b.clients, a.name)
		}
	}
}

// greediestBeside returns the idlest client of the name with the most places. It is nil if that would leave the name with fewer than a newcomer's.
// So one name may have all places, until another wants some.
func (b *Book) greediestBeside(newcomer string) *Account {
	most := newcomer
	for name, n := range b.clients {
		if n > b.clients[most] {
			most = name
		}
	}
	if b.clients[most] < b.clients[newcomer]+2 {
		return nil
	}
	// The clients have just been put in order of idleness.
	for e := b.accounts[Client].Front(); e != nil; e = e.Next() {
		if a := e.Value.(*Account); a.name == most {
			return a
		}
	}
	return nil
}
