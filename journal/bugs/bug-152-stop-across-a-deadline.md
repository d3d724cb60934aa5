# Bug 152: a gateway that was stopped across a deadline made a TLS uploader hang up

**Found by** a developer, in the records of the deep overload of [bug 33](bug-33-overload.md).

**How it showed.** In two of five runs, one upload over TLS was refused as *closed*, which makes a client leave its gateway. In one of them the client had sent its onion twice, so the refusal was not final.
The overloaded gateways gave it no new connection for 36 periods, and it could not ask for its outcome meanwhile.

**Cause.** A gateway reads its clock twice for an upload. The first reading says which round is open. The second is an upper bound, which shows whether the machine has been suspended.
If the process was merely stopped between the two, and the deadline passed, the gateway took that for a suspension. We found this by reading. The record shows only the refusal, just after the deadline.

**Fix.** Before it says *closed*, the gateway reads its ordinary clock again. If that has passed the deadline too, it judges the upload by the new time, and so refuses it as *late*.

**Test.** `gateway.TestAStopAcrossTheDeadlineMakesAnUploadLateAndNotClosed`. The deep overload's test also fails now if any uploader stops asking.

**Cost.** None. The gateway takes no upload that it would have refused before.
