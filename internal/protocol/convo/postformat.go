package convo

// A post is what a source tells its desk on the boards:
//
//	content  is a postContent
//	pieces   are the content, cut up and numbered
//	boxes    carry one piece each, under the generation's key for the round, and look like a tip's

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

const (
	// MaxPostBody is the size of the longest message that fits in a post, once it is packed.
	MaxPostBody = 4096

	// A piece begins with its post's random number, its index and the number of pieces.
	postNumberSize = 4
	postHeaderSize = postNumberSize + 2
	postDataSize   = TipPieceSize - postHeaderSize

	maxPostContent = 1 + (1 + maxEntries*idSize) + 8 + (1 + namedDelivered*idSize) + settingSize + (idSize + 8 + 2 + MaxPostBody) + maxClaimSize

	// MaxPostPieces is how many pieces the longest post has.
	MaxPostPieces = (maxPostContent + postDataSize - 1) / postDataSize
)

// The flags in a content's first byte. They say which parts follow.
const (
	postUnopened = 1 << iota
	postLacking
	postSetting
	postRecord
	postRenewal
	postContinues
	postFirst // the claim has its second ID
)

// A postContent always has the first two fields, which are about the newest row that the source has opened.
type postContent struct {
	stored    idList // the entries that the source holds
	unopened  bool   // it could not take another
	forgotten uint64 // only in that case; see inbox.forgotten

	lacking idList // the records that the desk calls delivered, and that the source does not hold
	setting []byte

	id        []byte // of a record
	notBefore uint64 // no copy of the source has sent that record before this round
	body      []byte

	renewal []byte

	continues []byte // see outbox.Continues
}

func (p *postContent) encode() []byte {
	var flags uint8
	for i, set := range []bool{p.unopened, p.lacking != nil, p.setting != nil, p.id != nil, p.renewal != nil, p.continues != nil, len(p.continues) > rawIDSize} {
		if set {
			flags |= 1 << i
		}
	}

	b := cryptobyte.NewBuilder([]byte{flags})
	p.stored.encode(b)
	if p.unopened {
		b.AddUint64(p.forgotten)
	}
	if p.lacking != nil {
		p.lacking.encode(b)
	}
	b.AddBytes(p.setting)
	if p.id != nil {
		b.AddBytes(p.id)
		b.AddUint64(p.notBefore)
		b.AddUint16(uint16(len(p.body)))
		b.AddBytes(p.body)
	}
	b.AddBytes(p.renewal)
	b.AddBytes(p.continues)
	return b.BytesOrPanic()
}

func decodePost(s cryptobyte.String) (p postContent, ok bool) {
	var flags uint8
	ok = s.ReadUint8(&flags) && p.stored.decode(&s, maxEntries)
	p.unopened = flags&postUnopened != 0
	if p.unopened {
		ok = ok && s.ReadUint64(&p.forgotten)
	}
	if flags&postLacking != 0 {
		ok = ok && p.lacking.decode(&s, namedDelivered)
	}
	if flags&postSetting != 0 {
		ok = ok && s.ReadBytes(&p.setting, settingSize)
	}
	if flags&postRecord != 0 {
		ok = ok && s.ReadBytes(&p.id, idSize) && s.ReadUint64(&p.notBefore) && s.ReadUint16LengthPrefixed((*cryptobyte.String)(&p.body))
	}
	if flags&postRenewal != 0 {
		ok = ok && s.ReadBytes(&p.renewal, renewalSize)
	}
	if flags&postContinues != 0 {
		size := rawIDSize
		if flags&postFirst != 0 {
			size = maxClaimSize
		}
		ok = ok && s.ReadBytes(&p.continues, size)
	}
	return p, ok
}

// cutPost returns a content's pieces, one after another.
func cutPost(number [postNumberSize]byte, content []byte) []byte {
	count := (len(content) + postDataSize - 1) / postDataSize
	pieces := make([]byte, count*TipPieceSize)
	for i := range count {
		piece := pieces[i*TipPieceSize:][:TipPieceSize]
		copy(piece, append(number[:], byte(i), byte(count)))
		copy(piece[postHeaderSize:], content[i*postDataSize:])
	}
	return pieces
}

// PostPieceSize is the size of a PostPiece.
const PostPieceSize = 4 + TipPieceSize

// A PostPiece is what a desk has found in one box: the tag of the generation that opened it, and the piece. It
// holds a part of the text in the clear.
type PostPiece [PostPieceSize]byte

// Post is the same for all pieces of one post.
func (p PostPiece) Post() uint64 { return binary.BigEndian.Uint64(p[:]) }

// Index is the piece's number, which is below Count.
func (p PostPiece) Index() int { return int(p[4+postNumberSize]) }

// Count is how many pieces the post has, which is at most MaxPostPieces.
func (p PostPiece) Count() int { return int(p[4+postNumberSize+1]) }

func (p PostPiece) generation() uint32 { return binary.BigEndian.Uint32(p[:]) }

// joinPost returns nil unless the pieces are just those of one post.
func joinPost(pieces []PostPiece) (content []byte) {
	sorted := slices.SortedFunc(slices.Values(pieces), func(a, b PostPiece) int { return a.Index() - b.Index() })
	defer clear(sorted)
	for i, p := range sorted {
		if p.Post() != sorted[0].Post() || p.Index() != i || p.Count() != len(sorted) {
			return nil
		}
		content = append(content, p[4+postHeaderSize:]...)
	}
	return content
}

// A postKey is for one round's box.
//
// The box is encrypted with a synthetic IV: its MAC also selects the pad. So two copies of a source
// that send different pieces in one round use different pads.
type postKey TipKey

func newPostKey(up *ladder, round uint64) (k postKey, ok bool) {
	secret, ok := up.at(round)
	return derive(secret[:], nil, "post"), ok
}

func (k *postKey) check(piece []byte) []byte {
	key := derive(k[:], nil, "post check")
	return boxMAC(key[:], piece)
}

func (k *postKey) crypt(piece, check []byte) []byte {
	pad := must(hkdf.Key(sha256.New, k[:], check, labelPrefix+"post box", TipPieceSize))
	subtle.XORBytes(pad, pad, piece)
	return pad
}

func (k *postKey) seal(round uint64, piece []byte) *exchange.BoxContent {
	marker := (*TipKey)(k).marker(round)
	check := k.check(piece)
	return (*exchange.BoxContent)(slices.Concat(marker[:], k.crypt(piece, check), check))
}

// find returns the piece that a board has under this key, or nil.
func (k *postKey) find(b TipBoard) []byte {
	for _, box := range b.candidates((*TipKey)(k)) {
		check := box[markerSize+TipPieceSize:]
		if piece := k.crypt(box[markerSize:][:TipPieceSize], check); hmac.Equal(k.check(piece), check) {
			return piece
		}
	}
	return nil
}
