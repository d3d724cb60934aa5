# Bug 446: the desk's systemd unit made long PDFs fail

**Found by** a review of the design.

**How it showed.** Under the equivalent of the unit's `MemoryDenyWriteExecute=yes`, a PDF of 108 pages reached the limit of 60 s. It took 16 s without that setting, and the manual allows 500 pages.

**Cause.** PDFium runs in wazero, which compiles it to machine code. If the kernel refuses executable memory, wazero falls back to its interpreter and says nothing. The converter is a child of the desk, so it inherits the restriction.

**Fix.** The desk's unit no longer has the setting, and the nodes' units keep it. A socket-activated unit for the converter would have kept it for the desk too. We did not build that, since it adds a second way to start conversions and needs Unix sockets, which the desk is denied.

**Tests.** `docs.TestTheDesksUnitLetsPDFsBeCompiled` reads the unit. `.ci/deploy` holds it to the same exposure score as before. The unit was not run under systemd.

**Cost.** An exploit of memory corruption in the desk could make memory executable. The setting was a weak barrier there, because the desk can write files and map them.
