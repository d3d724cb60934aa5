# Bug 503: A gateway could keep a client dialling without a pause

**Fixed.** Only a stolen or broken gateway could cause it.

**Found by** `.ci/explore`, in `session.FuzzGatewayStream`.

**How it showed.** Each connection brought a Welcome with the status *accepted*, and then bytes that were no message. The client dialled about 100 times in three periods, and sent its onion or a claim each time.

**Cause.** Any Answer with that status ended the backoff of dials, even one that answered no upload.

**Fix.** Only the Answer to an upload does (`core/receive.go`).

**Tests.** The fuzzer's input is in `internal/device/session/testdata`.
