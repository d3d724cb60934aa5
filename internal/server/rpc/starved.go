package rpc

// SetStarved gives the client a function that says whether its node is starved. It must not block.
// The client makes its calls as usual. Its users read the answer, to skip the polls and pings that they can spare.
func (c *Client) SetStarved(starved func() bool) { c.starved.Store(&starved) }

// Starved reports whether the node is starved now.
func (c *Client) Starved() bool {
	starved := c.starved.Load()
	return starved != nil && (*starved)()
}
