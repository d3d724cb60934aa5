#!/usr/bin/env python3
"""Audit what a messenger does when its own machine fails: a wrong clock or a full disk. Also disappearing, cancelled and held messages.

    audit/wrongclock.sh bin/wrong
    python3 audit/device.py bin/wrong /dev/shm/device --seed 1    # about 3 minutes, 4 cores; Linux, and root to mount the disks that fill

Each case has a pair of messengers of its own, on one healthy network with rounds of 2 s. What they show goes to record.json.
The checker reads only that, and must then also catch violations planted in copies of it.
The exit status is 0 only if no promise was broken and every plant was caught.
"""
import argparse, copy, json, os, random, re, signal, struct, subprocess, sys, threading, time, traceback, urllib.request
from pathlib import Path

P, LIFE, DAY = 2, 50, 86400  # seconds: the period, and the lifetime of a disappearing message
NOTICE, DRAIN = 8, 45  # rounds: for a warning to come or go; for the queues to empty once all is well
record, running, mounts = [], {}, []


def warns_of_clock(status):
    return status["clockWrong"] or status.get("datesDisagree", False)


def within(seconds, test):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end:
        time.sleep(0.5)
    return got


def must(result):
    assert result[0], result[1]
    return result[1]


def launch(name, program, *args, **env):
    with open(f"{name}.log", "w") as log:
        running[name] = subprocess.Popen([BIN / program, *map(str, args)], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | env)
    url = within(90, lambda: re.search(r'http://[^\s"]+', Path(f"{name}.log").read_text()))
    assert url, Path(f"{name}.log").read_text()
    return url[0]


class User:
    def __init__(self, name, small_disk=False):
        self.name, self.sent = name, []
        os.mkdir(name)
        if small_disk:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", name], check=True)
            mounts.append(name)
        Path(f"{name}.clock").write_bytes(bytes(8))
        must(self.run("init", "--network", NETWORK))
        self.start()

    def run(self, *args, text=""):
        r = subprocess.run([BIN / "deaddrop", *map(str, args), "--store", f"{self.name}/store", "--json"], input=text, capture_output=True, text=True, timeout=120)
        return r.returncode == 0, json.loads(r.stdout) if r.stdout.startswith("{") else r.stdout + r.stderr

    def start(self):
        self.url = launch(self.name, "deaddrop", "chat", "--store", f"{self.name}/store", "--json", AUDIT_CLOCK=f"{self.name}.clock")

    def kill(self):
        assert running[self.name].poll() is None, f"{self.name} ended by itself"
        running[self.name].kill(), running[self.name].wait()

    def set_clock(self, seconds):
        assert ".clock" in Path(f"/proc/{running[self.name].pid}/maps").read_text(), "build the programs with wrongclock.sh"
        with open(f"{self.name}.clock", "r+b") as f:
            f.write(struct.pack("q", int(seconds * 1e9)))

    def set_lifetime(self, seconds):
        """Does what the page does, since no command sets a lifetime."""
        origin = re.match("http://[^/]+", self.url)[0]
        request = urllib.request.Request(f"{self.url}api/contacts/{self.contact}/expiry", json.dumps({"seconds": seconds}).encode(),
                                         {"Content-Type": "application/json", "Origin": origin})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).close()

    def send(self, r, size):
        """Returns the message, or None if the command failed."""
        text = r.randbytes(size // 2).hex()
        ok, out = self.run("send", self.contact, text=text)
        self.sent.append(dict(text=text, ok=ok))
        return out if ok else None

    def status(self):
        return must(self.run("inbox", "--requests"))["status"]  # which prints no message, and so starts no lifetime

    def messages(self, mine):
        return [m for c in must(self.run("inbox"))["contacts"] for m in c["messages"] or [] if m["mine"] == mine]

    def texts(self, mine, state=None):
        return [m["text"] for m in self.messages(mine) if state in (None, m["state"])]

    def drain(self):
        within(DRAIN * P, lambda: all(m["state"] in ("delivered", "cancelled") for m in self.messages(True)))


def pair(name, r, small_disk=False):
    a, b = User(name + "-a", small_disk), User(name + "-b", small_disk)
    invitation = must(a.run("invite", "b"))
    a.contact, b.contact = invitation["id"], must(b.run("join", "a", text=invitation["invitation"]))["id"]
    assert within(60 * P, lambda: all(must(u.run("inbox"))["contacts"][0]["state"] == "active" for u in (a, b))), "they did not meet"
    return a, b


def settle(name, a, b):
    """Records what has become of every message, once all is well again."""
    a.drain(), b.drain(), time.sleep(4 * P)
    for u, v in (a, b), (b, a):
        record.append(dict(kind="end", case=name, sent=u.sent, queue=u.messages(True), got=v.texts(False)))


def lifetime(name, r, fault):
    """Both sides have a disappearing message. The fault hits the reader, just after the message was shown."""
    a, b = pair(name, r)
    a.set_lifetime(LIFE)
    earliest, text = time.time(), a.send(r, 30)["text"]
    assert within(20 * P, lambda: a.texts(True, "delivered")), "it was not delivered"
    delivered = time.time()
    time.sleep(3 * P)
    unread = time.time()
    assert b.texts(False) == [text], "the reader lacks it"
    shown = time.time()
    if fault == "kill":
        b.kill(), time.sleep(3 * P), b.start()
    elif fault == "pause":
        running[b.name].send_signal(signal.SIGSTOP), time.sleep(5 * P), running[b.name].send_signal(signal.SIGCONT)
    elif fault:
        b.set_clock(fault), time.sleep(10 * P), b.set_clock(0)
    time.sleep(4 * P)
    while time.time() < shown + LIFE + 6 * P:
        for u, mine, first, last in (a, True, earliest, delivered), (b, False, unread, shown):
            before, there = time.time(), text in u.texts(mine)
            record.append(dict(kind="life", case=u.name, there=there, least=before - last, most=time.time() - first))
        time.sleep(1)


def cancel(name, r):
    a, b = pair(name, r)
    for i in range(10):
        message = a.send(r, r.choice([30, 200, 600]))
        time.sleep(r.uniform(0, 3 * P))
        a.sent[-1]["cancelled"] = a.run("cancel", a.contact, message["number"])[0]
        record.extend(dict(kind="cancelled", case=name, text=m["text"]) for m in a.messages(True) if m["state"] == "cancelled" and not m.get("mayHaveArrived"))
        if i % 3 == 2:
            u = r.choice([a, b])
            u.kill(), u.start()
    a.send(r, 30), settle(name, a, b)


def restore(name, r):
    """Two messages are queued in a backup, and one is then cancelled. After the restore, the user confirms only the other."""
    a, b = pair(name, r)
    b.kill()
    unwanted, wanted = a.send(r, 30), a.send(r, 30)
    must(a.run("backup", f"{a.name}/backup")), must(a.run("cancel", a.contact, unwanted["number"]))
    a.kill(), os.rename(f"{a.name}/store", f"{a.name}/abandoned"), time.sleep(3 * P)
    must(a.run("restore", f"{a.name}/backup", "--direct"))
    a.start(), b.start()
    later = a.send(r, 30)["text"]
    assert within(DRAIN * P, lambda: later in b.texts(False)), "a new message did not pass the held ones"
    record.append(dict(kind="held", case=name, held=[unwanted["text"], wanted["text"]], shown=a.texts(True, "held"), got=b.texts(False)))
    must(a.run("confirm", a.contact, wanted["number"]))
    assert within(DRAIN * P, lambda: b.texts(False).count(wanted["text"]) == 1), "the confirmed message did not arrive"
    time.sleep(4 * P)
    record.append(dict(kind="held", case=name, held=[unwanted["text"]], shown=a.texts(True, "held"), got=b.texts(False)))


def full_disk(name, r):
    """One side's disk fills while both write. It is killed before there is room again."""
    a, b = pair(name, r, small_disk=True)
    with open(f"{b.name}/hog", "wb", buffering=0) as hog:
        for size in 4000, 30, 4000, 30, 30, 4000:
            try:
                while hog.write(bytes(4096)): pass
            except OSError: pass
            a.send(r, 60), b.send(r, 60), time.sleep(2 * P)
            while size > 1000 and len(b.sent) < 3000 and (m := b.send(r, size)):  # until the store itself has to grow
                b.run("cancel", b.contact, m["number"])
    refused = sum(not s["ok"] for s in b.sent)
    assert refused, "the full disk refused nothing"
    warned = bool(b.status().get("warnings"))
    b.kill(), time.sleep(2 * P), os.remove(f"{b.name}/hog")
    record.append(dict(kind="disk", case=name, warned=warned, delivered=a.texts(True, "delivered"), stored=b.texts(False)))
    b.start(), settle(name, a, b)


def wrong_clock(name, r, seconds):
    a, b = pair(name, r)
    b.set_clock(seconds)
    a.send(r, 30), b.send(r, 30), time.sleep((NOTICE + 4) * P)
    # Only a clock that is days wrong can be outside the certificates' dates.
    warned = warns_of_clock(b.status()) if abs(seconds) > DAY else b.status()["clockWrong"]
    during = dict(warned=warned, delivered=bool(b.texts(True, "delivered")), partner_warned=warns_of_clock(a.status()))
    b.set_clock(0)
    a.send(r, 30), b.send(r, 30)
    record.append(dict(during, kind="clock", case=name, cleared=within(NOTICE * P, lambda: not warns_of_clock(b.status()))))
    settle(name, a, b)


def check(record):
    """Returns the violations, each as a promise and its evidence."""
    bad = []
    def hold(promise, ok, *what):
        if not ok: bad.append((promise, " ".join(map(str, (e["case"], *what)))[:400]))
    for e in record:
        if e["kind"] == "error":
            hold("the run", False, e["error"])
        elif e["kind"] == "life":
            hold("not erased early", e["there"] or e["most"] > LIFE - 1, f"gone after at most {e['most']:.1f} s")
            hold("gone after its lifetime", not e["there"] or e["least"] < LIFE + P, f"shown after {e['least']:.1f} s")
        elif e["kind"] == "cancelled":
            hold("cancelled stays away", not any(e["text"] in end["got"] for end in record if end["kind"] == "end"), e["text"][:12])
        elif e["kind"] == "held":
            hold("held stays away", e["shown"] == e["held"] and not set(e["held"]) & set(e["got"]), e)
        elif e["kind"] == "disk":
            hold("delivered means stored", set(e["delivered"]) <= set(e["stored"]), e["delivered"], e["stored"])
            hold("full disk reported", e["warned"])
        elif e["kind"] == "clock":
            hold("wrong clock reported", e["warned"] or e["delivered"])
            hold("right clock not called wrong", e["cleared"] and not e["partner_warned"], e)
        elif e["kind"] == "end":
            states, got = {m["text"]: m for m in e["queue"]}, e["got"]
            hold("queued survives", all(s["text"] in states for s in e["sent"] if s["ok"]))
            hold("once, in order", got == [s["text"] for s in e["sent"] if s["text"] in got], [text[:12] for text in got])
            for text, m in states.items():
                if m["state"] == "cancelled":
                    hold("cancelled stays away", text not in got or m.get("mayHaveArrived"), text[:12])
                else:
                    hold("all arrives", m["state"] == "delivered" and text in got, text[:12], m["state"], text in got)
    return bad


PLANTS = [  # a promise, the events to pick from, and what to do to the first of them
    ("not erased early", lambda e: e["kind"] == "life" and e["there"], lambda e: e.update(there=False)),
    ("gone after its lifetime", lambda e: e["kind"] == "life" and e["least"] > LIFE + P, lambda e: e.update(there=True)),
    ("cancelled stays away", lambda e: e["kind"] == "end" and e["case"].startswith("cancel") and e["sent"], lambda e: e.update(got=[s["text"] for s in e["sent"]])),
    ("held stays away", lambda e: e["kind"] == "held", lambda e: e["got"].extend(e["held"])),
    ("delivered means stored", lambda e: e["kind"] == "disk", lambda e: e["delivered"].append("planted")),
    ("full disk reported", lambda e: e["kind"] == "disk", lambda e: e.update(warned=False, case="planted")),
    ("wrong clock reported", lambda e: e["kind"] == "clock", lambda e: e.update(warned=False, delivered=False, case="planted")),
    ("right clock not called wrong", lambda e: e["kind"] == "clock", lambda e: e.update(partner_warned=True)),
    ("queued survives", lambda e: e["kind"] == "end" and e["queue"], lambda e: e["queue"].clear()),
    ("once, in order", lambda e: e["kind"] == "end" and e["got"], lambda e: e["got"].append(e["got"][0])),
    ("all arrives", lambda e: e["kind"] == "end" and e["got"], lambda e: e["got"].pop())]


def judge(record):
    bad, missed = check(record), []
    for promise, evidence in bad:
        print("BROKEN", promise + ":", evidence)
    for promise, pick, spoil in PLANTS:
        changed = copy.deepcopy(record)
        for e in [e for e in changed if pick(e)][:1]:
            spoil(e)
        if not any(v[0] == promise and v not in bad for v in check(changed)):
            missed.append(promise)
    print(f"{len(bad)} violations in {len(record)} observations; planted violations: {len(PLANTS) - len(missed)} of {len(PLANTS)} caught", *missed)
    return 1 if bad or missed else 0


def run(seed):
    global NETWORK
    launch("network", "deaddrop-lab", "dev", "--clients", 20, "--period", f"{P}s")
    NETWORK = next(Path.cwd().glob("deaddrop-dev-*/*/network.toml"))
    cases = [(lifetime, fault) for fault in (None, "kill", "pause", 120, -120, 3 * DAY, 800 * DAY)] + [(cancel,), (cancel,), (full_disk,)]
    cases += [(wrong_clock, seconds) for seconds in (0.7 * P, -0.7 * P, 20, -20, 3 * DAY, -3 * DAY, 800 * DAY)] + [(restore,)]
    def guarded(i, case, *args):
        name = "_".join(map(str, (case.__name__, i, *args)))
        try: case(name, random.Random(f"{seed} {name}"), *args)
        except Exception: record.append(dict(kind="error", case=name, error=traceback.format_exc()[-300:]))
    threads = [threading.Thread(target=guarded, args=(i, *case), daemon=True) for i, case in enumerate(cases)]
    for t in threads: t.start(), time.sleep(1)  # Opening a store takes much processor time.
    for t in threads: t.join()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs"), parser.add_argument("folder"), parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    BIN = Path(args.programs).resolve()
    os.mkdir(args.folder), os.chdir(args.folder)
    os.environ.update(DEADDROP_PASSPHRASE="correct horse battery staple five six", TMPDIR=os.getcwd(), HOME=os.getcwd())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    try:
        run(args.seed)
    finally:
        for process in list(running.values()): process.send_signal(signal.SIGCONT), process.send_signal(signal.SIGINT)
        for process in list(running.values()): process.wait()
        for name in mounts: subprocess.run(["umount", name])
        Path("record.json").write_text(json.dumps(record))
    sys.exit(judge(record))
