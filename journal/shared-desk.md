# A desk that several journalists share

**Problem.** A desk was one person at one browser, with a secret that changed at each start. A newsroom needs it to run unattended, and needs to give and take away access.
The options below were weighed by argument, except where a figure is given.

## Who has access

| option | against it |
|---|---|
| each journalist has a copy of the store | Two copies put three onions in one mailbox, which no noise covers. |
| a login form, with a session in the page's memory | Each reload needs a new login, since the page stores nothing. A process that takes the port can show a false form, so it resists that no better. |
| listen on the network, with TLS and client certificates | It puts a web server that holds every conversation on the network, and adds a certificate authority to run. |
| **a lasting secret for each journalist in the path, on loopback, through SSH** | The secret is in the browser's history unless the window is private. The SSH key is the second factor. |

The store keeps a hash of each secret. A revoked secret is remembered, so that its holder gets a clear message and not the 404 that a stranger gets. Each user's `Proof` header is
different; with the single one that there was before, a revoked journalist could have impersonated the desk to the others. The endpoints are in two lists, and the journalists' list has
nothing that shows on the network or spends a privacy budget.

The `sshd` settings in the guide were tried with OpenSSH from Debian 12: the tunnel worked, and a shell and a tunnel to another port were refused.

## The tunnel is a side channel

The page's long poll answers when the state changes. On loopback nobody sees that. Through a tunnel, an observer of the newsroom's links would see in which round a source's message arrived, or when a source fell silent.
That is the signal that the noise exists to hide: block a suspect, and watch the tunnel. The page made it worse by posting "read" as soon as a message came.

So a journalist's page is paced. It gets the whole state every 3 s on the clock, padded to a power of two of at least 128 KiB, and it marks messages read only when the journalist touches the page.
Through a real tunnel three answers in a row had 131,072 bytes each, and the second and third took 2.98 and 2.99 s. It costs 44 KB a second for each open page, and up to 3 s of delay, against rounds of 30 s.

What is left: the size doubles when the state crosses a power of two, and a journalist's own actions show. Hiding those needs cover traffic from the browser. The guide says so, and tells newsrooms to keep the tunnel on their own cable.

*Later:* anybody could knock until the size was about to double, so requests now have [a fixed space of their own](messenger-review.md), and an update takes 256 KiB.

## Locking

The obvious lock closes the store. That stops the lines, and so shows the network when the user left the keyboard, which is often just after they wrote. Our lock leaves the store open, and shuts out the
owner's page and commands until the passphrase is given. The keys stay in memory, so it protects against a passer-by and not against a seizure, and the lock screen says that.

## Lines

A desk used to start with one line, so its second source made the owner add another, and the network saw it. It now starts with 32, which cost 4.6 GB a month beside the 13 GB of boards. The number is a guess at a small newsroom's open conversations, not a measurement.

## Drafts

The browser's storage would keep a draft on the disk unencrypted, and the store would write to the disk at each pause in typing. They are kept in the server's memory, which survives a reload and nothing more.
