package contact

// A source posts under its new keys as soon as its renewal is on the boards. Its contact at the desk gets those keys
// only when the renewal has been saved and shown, and a desk that is catching up searches many boards before that.

import "github.com/harborline/deaddrop/internal/protocol/convo"

// A WholePost is all the pieces of a post, and the round of the last.
type WholePost struct {
	Pieces []convo.PostPiece
	Round  uint64
}

// A preview is what a conversation will be once it has been shown some posts. It is never stored.
type preview struct {
	from, talk *convo.Conversation
	posts      int
}

// FindPieces returns a source's pieces on a board, under any key that it has once it is shown the given posts, oldest first.
func (c *Contact) FindPieces(board convo.TipBoard, unshown []WholePost, offers convo.Offers) []convo.PostPiece {
	talk := c.Now().Talk
	if len(unshown) == 0 {
		c.preview.Store(nil)
		return talk.FindPieces(board)
	}

	p := c.preview.Load()
	if p == nil || p.from != talk || p.posts != len(unshown) {
		p = &preview{from: talk, talk: talk.Clone(), posts: len(unshown)}
		for _, post := range unshown {
			p.talk.HandlePost(post.Pieces, post.Round, offers)
		}
		c.preview.Store(p)
	}
	return p.talk.FindPieces(board)
}
