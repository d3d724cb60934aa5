# Bug 277: a new FileStore's folder was not synced

**Found by** a review of the code at commit 0695a79b.

**How it showed.** It was not seen. A power cut soon after a line's first start could lose its folder, although `Save` had returned, and with it the keys to a pending reply.

**Cause.** `OpenFileStore` made the folder, and did not sync the folders above it.

**Fix.** `durable.MkdirAll` syncs the parent of each folder that it makes.

**Tests.** None shows it, because that needs a power cut on a file system that does not order these writes.

**Cost.** A few syncs when a store is opened.
