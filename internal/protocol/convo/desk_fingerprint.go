package convo

// DeskFingerprint returns the fingerprint on the cards of the desk with this identity key.
func DeskFingerprint(identity []byte) string { return digits(derive(identity, nil, "fingerprint")) }
