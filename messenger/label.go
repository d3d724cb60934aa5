package messenger

// label is all that is known of a message's fate, in words. The page, the commands and the exports print it,
// and add no judgement of their own. The page's catalogues translate every string in this file.
func (m Message) label() string {
	switch {
	case m.State == Cancelled && m.MayHaveArrived:
		return "cancelled, but it may already have arrived"
	case m.State == Delivered && m.MayBeMissing:
		return "delivered, but possibly missing after a restore"
	case m.State == Queued && m.MayHaveArrived:
		return "queued, and not confirmed yet"
	case m.State == Queued && m.isTip && (m.Next == NeedsKnock || m.Next == NeedsNewStart):
		return "not posted in full"
	case m.State == Failed && m.refusal == refusedAsUnknown:
		return "failed, because their deaddrop is too old to receive files"
	case m.State == Failed && m.refusal == refusedForRoom:
		return "failed, because they have no room for more files"
	case m.State == Failed && m.refusal == refusedByUser:
		return "failed, because they stopped the transfer"
	case m.State == Failed && m.refusal == refusedAsRepeat:
		return "failed, but it may have arrived before a restore"
	}
	return labels[m.State]
}

// Only the label of Cancelled may deny that a message has arrived. A queued one may have left before its
// partner went away, and a failed one may have been read as a tip, or delivered before a restore.
var labels = map[MessageState]string{
	Queued:    "queued",
	Held:      "held until you confirm it, but it may already have arrived",
	Sending:   "sending",
	Posted:    "posted, and not yet confirmed by the newsroom",
	Published: "published, and not yet confirmed by the source",
	Delivered: "delivered",
	Failed:    "failed, and never confirmed",
	Cancelled: "cancelled",
	Received:  "received",
}
