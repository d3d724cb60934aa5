# Bug 1183: The WebSocket port refused some proxies' and browsers' requests

**Fixed.**

**Found by** an independent reviewer, a model, who compared the code with other systems' documents.

**How it showed.** Behind a proxy that adds the client's port to `X-Forwarded-For`, every client got 400. A browser with 4,000 bytes of cookies for the gateway's domain was cut off.

**Cause.** The address was parsed without a port, and a request could have 4 KiB.

**Fix.** A port is accepted and ignored, and a request may have 16 KiB. The Kubernetes manifests now pass the WebSocket port, and their guide says that a gateway in a pod's network needs `pace_datagrams`, because it cannot see its host's queue. The manifests have still never been applied.

**Test.** Three new cases in `websocket_test.go`.

**Cost.** A stranger can make a node read 12 KiB more for each connection.
