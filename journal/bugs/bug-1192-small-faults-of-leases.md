# Bug 1192: Two faults that leases have brought

**Open.** No fix has been tried, and there is no expected failure.

**Found by** an independent tester, a model, on real processes that skipped days.

- An operator folder that is restored from before `rekey` renews only the withdrawn key's lease, and `renew` does not say so. Messages stop within a week, until the operator runs `accept` and `renew`. Since [bug 1260](bug-1260-a-missing-lease-warned-no-operator.md), `status` and the alerts show the lease's end. The cause is in `certifier`, in `internal/ops/operator/keys.go`.
- While a missing lease holds a tip, the cause is shown, but the tip still reads *sending*, with an estimate of its time.
