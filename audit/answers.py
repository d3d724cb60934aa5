#!/usr/bin/env python3
"""Audit waiting answers through the commands, while zones fail with their table servers.

    go build -o /tmp/bin/ ./cmd/...
    python3 audit/answers.py /tmp/bin/deaddrop /tmp/run1 --seed 1    # about 6 minutes, 2 cores; Linux
    python3 audit/answers.py --check /tmp/run1                       # check a record again

Each position has three zones, each with a replica, a worker and a table server. An edition lists a desk, which gives none of its
sources a line. The desk answers and the sources post while one zone of each position is wiped, paused or rolled back, while all
table servers are killed, and while the messengers are killed. As in messenger.py, the checker reads only record.jsonl, and must
also catch planted violations.
"""
import argparse, calendar, collections, copy, json, os, shutil, signal, sys, threading, time
from pathlib import Path
import messenger as m
from messenger import HOST, MARK, P, dd, draw, expect, must, nodes, note, now, op, procs, spawn, within

ISSUE, LEAD, ATTEMPT = 4, 3, 30  # from docs/answers.md: N and L in rounds, and the longest attempt to read in seconds
SOURCES, IDLE_LINES = 6, 100
DRAIN = 4 * 4 * ISSUE * P  # four scheduled reads
calm = threading.Event()

class Messenger:
    def __init__(self, name, *more):
        self.name, self.busy, self.written = name, threading.RLock(), 0
        must(self.run("init", "--network", "network.toml", *more)), self.start()

    def run(self, *args):
        with self.busy: return dd(*args, "--store", f"stores/{self.name}", "--json")

    def start(self):
        log = Path(f"logs/{self.name}.log")
        log.touch()
        before = log.read_text().count('"url"')
        m.launch(self.name, "chat", "--store", f"stores/{self.name}", "--json")
        assert within(60, lambda: log.read_text().count('"url"') > before), f"{self.name} did not start"

    def crash(self):
        with self.busy: note("fault", how="kill", who=self.name), m.kill(self.name), self.view(), self.start()

    def send(self, to):
        with self.busy:
            self.written += 1
            text = f"{MARK} {self.name} to {to}, number {self.written}: "
            r = draw(text)
            text += r.randbytes(r.randint(1, 600 if self.name == "desk" else 40)).hex()
            note("send", who=self.name, to=to, text=text), must(self.run("send", to, text)), note("queued", who=self.name, to=to, text=text)
        return text

    def view(self):
        with self.busy:
            began = now()
            contacts = {c["name"]: c for c in must(self.run("inbox"))["contacts"] if c["state"] != "request"}
            for name, c in contacts.items():
                note("view", who=self.name, of=name, began=began, parked=c["parked"], got=received(c),
                     out={x["text"]: x["state"] for x in c["messages"] if x["mine"]})
        return contacts

    def post(self):
        """Posts what the messenger offers to post, as a user would."""
        c = self.view()["desk"]
        due = [x["number"] for x in c["messages"] if x.get("canPost")]
        if due and not c["offline"].get("posting"): note("post", who=self.name, result=self.run("post", "desk", due[0]))
        return due or c["offline"].get("posting")

received = lambda contact: [x["text"] for x in contact["messages"] if not x["mine"]]

def set_up():
    for p in 1, 2, 3:
        text = f'data = "{Path.cwd()}/data{p}"\n[nodes]\n'
        for i in range(3):
            text += f'replica{i} = {{ address = "{HOST}{p}{i}:17000", ledger = "{HOST}{p}{i}:17001", zone = "z{i}" }}\n'
            for port, role in enumerate(["worker", "table"] + ["gateway"] * (p == 1), 17002):
                text += f'{role}{i} = {{ address = "{HOST}{p}{i}:{port}", zone = "z{i}" }}\n'
        Path(f"inventory{p}.toml").write_text(text)
        must(dd("operator", "init", f"office{p}", "--inventory", f"inventory{p}.toml", "--position", p, "--floor", 500, "--root", f"root{p}.pem"))
    first = must(op(1, "draft", "1.toml", "--part", "office2/position2.part.toml", "--part", "office3/position3.part.toml", "--name", "Audit",
                    "--period", f"{P}s", "--noise", 500, "--capacity", 1000, "--retention", "1h", "--table-rounds", ISSUE, "--begin", "10s"))
    m.GENESIS = calendar.timegm(time.strptime(first["begins"], "%Y-%m-%dT%H:%M:%SZ"))
    copies = m.sign_all("1.toml")
    for p in 1, 2, 3: must(op(p, "accept", *copies)), m.enrol(p, f"machines{p}")
    shutil.copy("office1/network.toml", "network.toml")
    for name, n in nodes.items():
        if "replica" in name: must(dd("ledger", "init", n["file"]))
        m.launch(name, "node", n["file"])

def list_desk(desk):
    must(op(1, "draft", "2.toml", "--desk", must(desk.run("listing"))["key"] + ":256", "--begin", "24s"))
    copies = m.sign_all("2.toml")
    for p in 1, 2, 3: must(op(p, "publish", *copies))
    expect("listing", within(60, lambda: must(desk.run("listing"))["state"] == "served"), "the desk is served")

def meet(desk, sources):
    Path("card").write_text(must(desk.run("card"))["card"])
    for s in sources:
        Path("tip").write_text(text := f"{MARK} tip of {s.name}")
        note("send", who=s.name, to="desk", text=text), must(s.run("knock", "card", "--name", "desk", "--tip", "tip"))
    m.until(3 * P), list_desk(desk)
    tips = lambda: [c for c in must(desk.run("inbox"))["contacts"] if c["messages"]]
    assert within(150, lambda: time.sleep(1) or len(tips()) == len(sources)), "the tips did not arrive"
    for c in tips(): must(desk.run("accept", c["id"], "--name", received(c)[0].split()[-1], "--parked"))

def talk(who, partners):
    r = draw(who.name)
    while not calm.wait(r.uniform(1, 5)):
        if who.name == "desk": who.send(r.choice(partners)), who.view()
        elif not who.post(): who.send("desk"), who.post()
        if r.random() < (0.04 if who.name == "desk" else 0.08): who.crash()

def probe(desk, visitor, what):
    """An answer must reach a source that starts once it is ready. It may miss one block, and the desk is not killed meanwhile."""
    crash, desk.crash = desk.crash, lambda: None
    text = desk.send(visitor.name)
    time.sleep((2 * ISSUE + LEAD) * P)
    desk.crash = crash
    visitor.start()
    began = now()
    expect("answers wait", within(ATTEMPT, lambda: text in received(visitor.view()["desk"])), f"an answer is written and read {what}")
    note("probe", what=what, seconds=now() - began), m.kill(visitor.name)

def faults(desk, visitor):
    r = draw("faults")
    zone = lambda z: [name for name in nodes if int(name[-4]) == (z + int(name[-1])) % 3]
    plan = [("empty", z) for z in range(3)] + [("pause", r.randrange(3)), ("old", old := r.randrange(3))]
    for name in zone(old): m.pause(name, lambda: time.sleep(0.05) or shutil.copytree(nodes[name]["data"], f"old/{name}"))
    r.shuffle(plan)
    for how, z in plan:
        time.sleep(r.uniform(P, ISSUE * P)), note("fault", how=how, who=f"zone {z}")
        for name in zone(z): procs[name].send_signal(signal.SIGSTOP) if how == "pause" else m.kill(name)
        probe(desk, visitor, f"while zone {z} is down ({how})")
        for name in zone(z): procs[name].send_signal(signal.SIGCONT) if how == "pause" else m.disk(name, f"old/{name}" if how == "old" else None)
        m.back(*zone(z)), desk.crash()

    # With the desk off, only the table servers' disks have this answer.
    text, tables = desk.send(visitor.name), [name for name in nodes if "table" in name]
    expect("answers wait", within((2 * ISSUE + LEAD) * P, lambda: desk.view()[visitor.name]["messages"][-1]["state"] == "published"), "an answer is published")
    with desk.busy:
        m.kill("desk"), time.sleep(LEAD * P), note("fault", how="kill, and one zone empty", who="all table servers"), m.kill(*tables)
        for name in set(tables) & set(zone(r.randrange(3))): m.disk(name)
        m.back(*tables), visitor.start()
        expect("answers wait", within(ATTEMPT, lambda: text in received(visitor.view()["desk"])), "a published answer outlasts its desk and every table server")
        desk.start()

def drain(desk, sources):
    def settled():
        at_desk, left = desk.view(), 0
        for s in sources:
            answers = {x["text"]: x["state"] for x in at_desk[s.name]["messages"] if x["mine"]}
            busy, c = s.post(), s.view()["desk"]
            if not busy and any(answers.get(text) != "delivered" for text in received(c)): s.run("post", "desk", "--receipt")
            left += any(x["state"] != "delivered" for x in c["messages"] + at_desk[s.name]["messages"] if x["mine"])
        return not left or time.sleep(2 * P)
    within(DRAIN, settled)

def run():
    set_up()
    desk = Messenger("desk", "--desk", "Gazette", "--lines", 1)
    Messenger("crowd", "--desk", "Crowd", "--lines", IDLE_LINES)
    visitor, *sources = everyone = [Messenger(f"source{i}") for i in range(SOURCES + 1)]
    meet(desk, everyone), m.kill(visitor.name)
    talkers = [spawn(talk, who, [s.name for s in sources]) for who in [desk] + sources]
    faults(desk, visitor), calm.set()
    for t in talkers: t.join()
    drain(desk, everyone), m.kill(*procs)
    for folder in "data1", "data2", "data3", "stores", "logs":
        found = [str(f) for f in Path(folder).rglob("*") if f.is_file() and MARK.encode() in f.read_bytes()]
        expect("no plaintext", not found, f"{folder} holds no text", found)

def check(record):
    count, bad = collections.Counter(), collections.defaultdict(list)
    def rule(promise, ok, what):
        count[promise] += 1
        if not ok: bad[promise].append(what)
    sent, queued, delivered, last = collections.defaultdict(list), collections.defaultdict(set), collections.defaultdict(dict), {}
    for e in record:
        if e["kind"] == "expect": rule(e["promise"], e["ok"], f"{e['t']:.0f} s: {e['what']}: {e['saw']}")
        if e["kind"] == "send": sent[e["who"], e["to"]].append(e["text"])
        if e["kind"] == "queued": queued[e["who"], e["to"]].add(e["text"])
        if e["kind"] != "view": continue
        out, back, got, where = (e["who"], e["of"]), (e["of"], e["who"]), e["got"], f"{e['t']:.0f} s: {e['who']}'s view of {e['of']}"
        rule("right person", set(got) <= set(sent[back]), where)
        rule("once", len(got) == len(set(got)), where)
        rule("nothing goes back", out not in last or set(last[out]["got"]) <= set(got), where)
        rule("queued survives", queued[out] <= set(e["out"]), where)
        rule("delivered means stored", all(text in got for text, t in delivered[back].items() if t < e["began"]), where)
        if e["who"] == "desk": rule("no line", e["parked"], where)
        for text, state in e["out"].items():
            if state == "delivered": delivered[out].setdefault(text, e["t"])
        last[out] = e
    for (who, to), texts in sent.items():
        for text in texts:
            rule("all arrives", text in last[to, who]["got"], text[:50])
            rule("all is confirmed", last[who, to]["out"].get(text) == "delivered", f"{text[:50]} is {last[who, to]['out'].get(text)}")
    return count, bad

PLANTS = {"right person": lambda e: e["got"].append("another's text"), "once": lambda e: e["got"].extend(e["got"]),
          "nothing goes back": lambda e: e["got"].clear(), "delivered means stored": lambda e: e["got"].clear(),
          "all arrives": lambda e: e["got"].pop(), "queued survives": lambda e: e["out"].popitem(),
          "all is confirmed": lambda e: e["out"].update(dict.fromkeys(e["out"], "posted"))}

def judge(record):
    count, bad = check(record)
    print("faults:", dict(collections.Counter(e["who"].rstrip(" 0123456789") + " " + e["how"] for e in record if e["kind"] == "fault")))
    print("seconds from a start to the answer:", *(f"{e['seconds']:.1f}" for e in record if e["kind"] == "probe"))
    for promise in sorted(count):
        print(f"{'BROKEN' if bad[promise] else 'held':6} {promise}: {len(bad[promise])} of {count[promise]} checks failed")
        for line in bad[promise][:6]: print("         ", line[:400])
    missed, i = [], max(i for i, e in enumerate(record) if e["kind"] == "view")
    for promise, spoil in PLANTS.items():
        spoil(changed := copy.deepcopy(record[i]))
        if set(check(record[:i] + [changed] + record[i + 1:])[1][promise]) <= set(bad[promise]): missed.append(promise)
    print(f"planted violations: {len(PLANTS) - len(missed)} of {len(PLANTS)} caught", *missed)
    return 1 if missed or any(bad.values()) else 0

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary", nargs="?"), parser.add_argument("folder")
    parser.add_argument("--seed", type=int, default=1), parser.add_argument("--check", action="store_true")
    args = parser.parse_args()
    folder = Path(args.folder).resolve()
    if not args.check:
        m.BIN, m.SEED, m.GENESIS = os.path.abspath(args.binary), args.seed, time.time()
        folder.mkdir(parents=True), os.chdir(folder), [os.mkdir(d) for d in ("logs", "stores", "tmp")]
        os.environ.update(DEADDROP_PASSPHRASE=m.PASS, TMPDIR=str(folder / "tmp"), HOME=str(folder / "tmp"))
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
        print(must(dd("version")).strip(), "seed", m.SEED, flush=True)
        try: run()
        finally:
            calm.set()
            for proc in list(procs.values()): proc.kill()
            Path("record.jsonl").write_text("".join(json.dumps(e) + "\n" for e in list(m.events)))
    sys.exit(judge([json.loads(line) for line in (folder / "record.jsonl").open()]))
