package contact

// ShowPaid notes, without a write, that a request has paid with a later knock.
func (c *Contact) ShowPaid() {
	if c.Now().Unpaid {
		c.show(func(s *Snapshot) { s.Unpaid = false })
	}
}
