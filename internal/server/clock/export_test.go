package clock

import "time"

func (c *Clock) SetWall(wall func() time.Time) { c.wall = wall }
