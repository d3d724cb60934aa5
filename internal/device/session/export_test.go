package session

const MaxMessages = maxMessages
