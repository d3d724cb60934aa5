# Bug 1185: Any web page can flood the WebSocket port through its visitors

**Open.** We know of no fix that keeps the site's privacy, and there is no expected failure.

**Found by** a model, [by reading](../capacity-attacked.md).

**How it shows.** A hostile page makes its visitors' browsers connect and upload, from as many prefixes as it has visitors. That is the wide flood which [the draw](../fair-draw.md) cannot tell from clients.

**Cause.** The port takes a connection from any page.

**Why a list of origins is no fix.** The readers' site [hides its origin](bug-914-browsers-named-the-site-to-every-position.md), because the header told every position which newsroom a visitor was reading. A hostile page can hide its own in the same way. Any token that the site could show in its place is public, since the site is.
A quota for all WebSockets together would protect the other clients, but would make it cheaper to shut out exactly the sources who have only a browser.
