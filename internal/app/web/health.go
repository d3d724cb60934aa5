package web

// health answers even while the messenger is locked, because its lines run on, and a monitor has no passphrase.
func (s *Server) health(Request) (any, error) {
	open := s.open.Load()
	if open == nil {
		return nil, ErrPageLocked
	}

	h := open.m.Health()
	if open.access("").Err() != nil {
		h.Err = ""
		if len(h.Warnings) > 0 {
			h.Warnings = []string{"There are warnings. Unlock the messenger to read them."}
		}
	}
	return h, nil
}
