package session

const MaxFrames = maxFrames
