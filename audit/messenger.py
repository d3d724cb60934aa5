#!/usr/bin/env python3
"""Audit the messenger and the operators' commands as a black box, from the documents alone.

    go build -o /tmp/bin/ ./cmd/...    # deaddrop-server must be beside deaddrop
    python3 audit/messenger.py /tmp/bin/deaddrop /tmp/run1 --seed 1    # about 6 minutes, 4 cores, 8 GB; Linux, with ss
    python3 audit/messenger.py --check /tmp/run1                   # check a record again

Three operators set up a network with 2 s rounds. On it run 47 messengers, one of them a desk, each behind a SOCKS5 proxy that
notes every TLS record and HTTP request, and 300 idle lines. After a calm spell, nodes and messengers are killed, paused, cut off, revoked and
given old or empty disks, and an edition is published. The nodes' first certificates expire before the faults begin, so from then
on they depend on renewals from the replicas. Meanwhile sources post tips, partners renew their keys, three stores are restored
from backups, and the gateways are starved of processor time. The seed draws the faults and the traffic, but not the scheduler's timing.
All that is sent and shown goes to record.jsonl. The checker reads only that, and must then also catch violations planted in copies
of it. The exit status is 0 only if no promise was broken and every plant was caught.
"""
import argparse, calendar, collections, copy, hashlib, json, os, random, re, shutil, signal, socket, ssl, statistics
import subprocess, sys, threading, time, traceback, urllib.error, urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

P, CALM, STORM, TALK = 2, (5, 17), 38, 200  # period; the rounds whose wire is compared; when faults begin and sends end (s)
READY, SHUT, SLACK = 60, 10, 25  # seconds to be ready; "in seconds" for a revocation; rounds to drain, on top of one a piece
RENEW, EXPIRY = 20, 32  # when the operators renew, and when the nodes' first certificates expire (s)
MARK, PASS = "Qz7leak", "Qz7leak horse battery staple five"  # MARK is in every text, name and passphrase
HOST = "127.%d.%d." % (64 + os.getpid() // 250 % 60, os.getpid() % 250)
events, procs, nodes, users, cut = [], {}, {}, {}, set()
office, over = threading.RLock(), threading.Event()
now = lambda: time.time() - GENESIS
until = lambda t: time.sleep(max(0, t - now()))
draw = lambda name: random.Random(f"{SEED} {name}")
digest = lambda text: hashlib.sha256(text.encode()).hexdigest()[:12]
pieces_of = lambda size: -(-(size + 4) // 71)  # a record is a 4-byte ID and the text, and a round carries 71 bytes
note = lambda kind, **e: events.append(dict(e, kind=kind, t=now()))
expect = lambda promise, ok, what, saw="": note("expect", promise=promise, ok=bool(ok), what=what, saw=str(saw)[:300])

def command_line(args):
    """Picks the program that has the command args[0]."""
    for_operators = args[0] in ("node", "ledger", "operator", "status", "doctor")
    return [BIN + "-server" if for_operators else BIN, *map(str, args)]


def dd(*args, text="", env={}):
    """Runs one command, and returns whether it succeeded and its JSON, or else its output."""
    r = subprocess.run(command_line(args), input=text, capture_output=True, text=True, timeout=120, env=os.environ | env)
    return r.returncode == 0, json.loads(r.stdout) if r.stdout.startswith("{") else r.stdout + r.stderr

def must(result):
    assert result[0], result[1]
    return result[1]

def refused(what, result, why):
    expect("refusals", not result[0] and re.search(why, str(result[1])), what, result[1])

def op(p, *args):
    with office: return dd("operator", *args, "--dir", f"office{p}", "--json")

def within(seconds, test):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end: time.sleep(0.25)
    return got

def spawn(job, *args):
    def guarded():
        try: job(*args)
        except Exception: expect("the run", False, job.__name__, traceback.format_exc()[-300:])
    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread

def launch(name, *args):
    with open(f"logs/{name}.log", "a") as log:
        procs[name] = subprocess.Popen(command_line(args), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

def kill(*names):
    for name in names:
        expect("no crash", procs[name].poll() is None, f"{name} ran until it was killed", procs[name].returncode)
        procs[name].kill(), procs[name].wait()

def pause(name, during):
    procs[name].send_signal(signal.SIGSTOP), during(), procs[name].send_signal(signal.SIGCONT)

# ---- Operators, and faults of nodes

def sign(p, file, *more):
    ok, shown = dd("operator", "show", file, "--json")  # A draft that does not parse has no hash, and sign must refuse it too.
    return op(p, "sign", file, "--approve", shown["draft"] if ok else "aaaaa", *more)

def sign_all(file):
    return [must(sign(p, file))["file"] for p in (1, 2, 3)]

def entry(name, address, ledger=None):
    return f'{name} = {{ address = "{address}"' + (f', ledger = "{ledger}"' if ledger else "") + " }\n"

def edit_inventory(p, pattern, text, keep=True):
    """Replaces the first match in an operator's inventory, and has the operator check the result."""
    file = Path(f"office{p}/inventory.toml")
    old = file.read_text()
    file.write_text(re.sub(pattern, text, old, count=1))
    result = op(p, "part")
    if not keep: file.write_text(old)
    return result

def enrol(p, into, *args):
    for name, folder in must(op(p, "enrol", *args, "--into", into))["folders"].items():
        data, file = Path(f"data{p}", Path(folder).name), Path(folder, "node.toml")
        metrics = nodes[name]["metrics"] if name in nodes else f"{HOST}{p}:{17100 + len(nodes)}"
        data.mkdir(parents=True, exist_ok=True)
        file.write_text(f'metrics = "{metrics}"\n' + file.read_text())
        nodes[name] = dict(file=file, data=data, metrics=metrics)

def set_up():
    global GENESIS
    for p, floor in (1, 200), (2, 400), (3, 400):
        entries = [entry(f"replica{i}", f"{HOST}{p}:1700{i}", f"{HOST}{p}:1701{i}") for i in range(3)]
        entries += [entry(f"worker{i}", f"{HOST}{p}:1702{i}") for i in range(4)]
        entries += [entry(f"gateway{i}", f"{HOST}1:1703{i}") for i in range(3) if p == 1]
        Path(f"inventory{p}.toml").write_text(f'data = "{Path.cwd()}/data{p}"\n[nodes]\n' + "".join(entries))
        must(dd("operator", "init", f"office{p}", "--inventory", f"inventory{p}.toml", "--position", p, "--floor", floor, "--root", f"root{p}.pem"))
    first = must(op(1, "draft", "1.toml", "--part", "office2/position2.part.toml", "--part", "office3/position3.part.toml", "--name", "Audit",
                    "--period", f"{P}s", "--noise", 500, "--capacity", 1000, "--retention", "1h", "--begin", "15s"))
    GENESIS = calendar.timegm(time.strptime(first["begins"], "%Y-%m-%dT%H:%M:%SZ"))
    copies = sign_all("1.toml")
    refused("accept with two signatures", op(1, "accept", *copies[:2]), "sign")
    for p in 1, 2, 3: must(op(p, "accept", *copies)), enrol(p, f"machines{p}", "--life", f"{int(EXPIRY - now())}s")
    shutil.copy("office1/network.toml", "network.toml")
    for name, n in nodes.items():
        if "replica" in name: must(dd("ledger", "init", n["file"]))
        launch(name, "node", n["file"])
    return first["fingerprint"]

def get(name, path):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{nodes[name]['metrics']}{path}", timeout=3) as r:
            return r.status, r.read().decode()
    except urllib.error.HTTPError as e: return e.code, e.read().decode()
    except OSError as e: return 0, str(e)

status = lambda p: dd("status", f"office{p}/node.toml", "--json")
shown = lambda name: next(n["state"] for n in status(name[-1])[1]["nodes"] if n["id"] == name)

def back(*names):
    for name in names:
        if name not in procs or procs[name].poll() is not None: launch(name, "node", nodes[name]["file"])
    for name in names:
        expect("readiness", within(READY, lambda: get(name, "/readyz")[0] == 200), f"{name} is ready again", get(name, "/readyz"))

def disk(name, old=None):
    shutil.rmtree(nodes[name]["data"])
    shutil.copytree(old, nodes[name]["data"]) if old else nodes[name]["data"].mkdir()

def fault(how, name, seconds):
    note("fault", how=how, who=name)
    if how == "pause": pause(name, lambda: time.sleep(seconds))
    elif how == "cut": cut.add(17030 + int(name[7])), time.sleep(seconds), cut.discard(17030 + int(name[7]))
    elif how == "revoke": revoke(name)
    else:
        kill(name), time.sleep(seconds / 2)
        expect("status", shown(name) != "ready", f"dead {name} is not shown as ready")
        if how != "kill": disk(name, f"old/{name}" if how == "old" else None)
    back(name)

enrolled = lambda name: nodes[name]["file"].parent / "cert.pem"
renewed = lambda name: Path(f"office{name[-1]}/certs/{name}.pem")

class Link:
    """As much of the servers' protocol as a call with no body needs (docs/api.md)."""
    REQUEST, ANSWER = 1, 2

    def __init__(self, connection):
        self.connection, self.input, self.call = connection, connection.makefile("rb"), 0
        connection.sendall(b"deaddrop-calls1\n")

    def get(self, path):
        """Returns the status, or None if the connection ends with no answer."""
        self.call += 1
        self.connection.sendall(bytes([self.REQUEST]) + self.call.to_bytes(8, "big") + (5 + len(path)).to_bytes(4, "big") + bytes(5) + path)
        while len(header := self.input.read(13)) == 13:
            payload = self.input.read(int.from_bytes(header[9:], "big"))
            if header[0] == self.ANSWER and int.from_bytes(header[1:9], "big") == self.call: return int.from_bytes(payload[5:], "big")

def caller(name, certificate):
    """Returns a function that calls an address with a node's key, and gives the connection if an answer comes, with that status if one is named."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(certificate, nodes[name]["file"].parent / "key.pem")
    def ask(at, link=None, path=b"/", answer=None):
        try:
            link = link or Link(tls.wrap_socket(socket.create_connection(at, 2)))
            code = link.get(path)
            return link if code and answer in (None, code) else None
        except OSError: return None
    return ask

def renewal():
    """Renews every certificate and copies none, so a node that later loses its disk has only an expired one."""
    first = {name: enrolled(name).read_text() for name in nodes}
    until(RENEW)
    for p in 1, 2, 3: must(op(p, "renew"))
    until(EXPIRY + 2)
    for name in list(nodes):
        worker, new, old = (HOST + name[-1], 17023), caller(name, renewed(name)), caller(name, enrolled(name))
        expect("renewal", enrolled(name).read_text() == first[name], f"{name}'s cert.pem stays as it is")
        expect("renewal", new(worker, path=b"/echo", answer=200), f"a worker serves {name}'s new certificate")
        # A worker holds the renewal of its own key, so that key gets as far as an error. No other finishes the handshake.
        shut_out = old(worker, path=b"/echo", answer=503) if name.startswith("worker3.") else not old(worker)
        expect("renewal", shut_out, f"a worker refuses {name}'s expired certificate")
        expect("renewal", get(name, "/readyz")[0] == 200, f"{name} is ready after its first certificate has expired")

def revoke(name):
    """Holds the node's key as a thief would, with a connection open to each other replica and to a worker of each position."""
    p, ask, certificate = name[-1], caller(name, renewed(name)), renewed(name).read_text()
    targets = [(HOST + p, 17000 + i) for i in range(3) if name != f"replica{i}.p{p}"] + [(HOST + q, 17023) for q in "123"]
    held = {at: s for at in targets if (s := ask(at))}
    expect("revocation", len(held) >= 2, f"{name}'s key opens doors before it is revoked", list(held))
    must(op(p, "revoke", name[:-3]))
    let_in = lambda: [at for at, s in held.items() if ask(at, s) or ask(at)]
    expect("revocation", within(SHUT, lambda: not let_in()), f"{name} is shut out, on open connections too", let_in())
    expect("revocation", within(SHUT, lambda: shown(name) != "ready"), f"revoked {name} is not shown as ready")
    must(op(p, "renew"))
    expect("renewal", not renewed(name).exists() or renewed(name).read_text() == certificate, f"revoked {name} is not renewed")
    kill(name), disk(name), enrol(p, f"again{p}", name[:-3]), back(name)
    expect("revocation", not any(map(ask, targets)), f"{name}'s old key stays out once the name has a new one")

def lane(p):
    """One position's faults, one node at a time. The three lanes run side by side."""
    r = draw(f"lane {p}")
    plan = [(how, role) for how in ("kill", "pause", "old", "empty") for role in ("replica", "worker")]
    plan += [(how, "gateway") for how in ("kill", "pause", "cut")] if p == 1 else []
    plan += [("revoke", {1: "worker", 2: "replica", 3: "worker"}[p])]
    r.shuffle(plan)
    for i, (how, role) in enumerate(plan):
        if p == 1 and i == 4:  # The desk is away, and every copy of the boards that it has yet to read is lost in turn.
            for w in range(4): fault("empty", f"worker{w}.p1", 0)
            users["desk"].may_return.set()
        fault(how, f"{role}{r.randrange(3)}.p{p}", r.uniform(1, 6))
        time.sleep(r.uniform(0, 2) if p == 1 else r.uniform(3, 7))

def starve(name, seconds):
    """Lets a node run for 2 ms at a time, and for about 1% of the time."""
    end = now() + seconds
    while now() < end: pause(name, lambda: time.sleep(random.uniform(0.1, 0.3))), time.sleep(0.002)

def disasters():
    r = draw("disasters")
    note("fault", how="overload", who="gateways")
    for t in [spawn(starve, f"gateway{i}.p1", 6 * P) for i in range(3)]: t.join()
    time.sleep(4 * P)
    p = r.randint(1, 3)
    a, b, c = r.sample([f"replica{i}.p{p}" for i in range(3)], 3)
    note("fault", how="no majority", who=f"p{p}"), kill(a, b)
    since = now()
    time.sleep(6 * P)
    ok, view = status(p)
    expect("status", not ok and view["state"] == "stalled", "no majority is shown as stalled, with status 1", view["state"])
    disk(a, f"old/{a}"), launch(a, "node", nodes[a]["file"]), time.sleep(3 * P)
    for name in a, c:
        expect("readiness", get(name, "/readyz")[0] not in (0, 200) and get(name, "/healthz")[0] == 200, f"{name} waits for {b}")
    note("stall", since=since), back(a, b, c), time.sleep(4 * P)
    everyone = [n for n in nodes if n[-1] == "1"]
    note("fault", how="kill all", who="p1"), kill(*everyone), time.sleep(r.uniform(0, 3)), back(*everyone), time.sleep(3 * P)
    p = r.randint(1, 3)
    three = r.sample([f"replica{i}.p{p}" for i in range(3)], 3)
    note("fault", how="two disks lost", who=f"p{p}"), kill(*three), disk(three[0]), disk(three[1])
    since, first = now(), int(now() / P) + 8
    refused("a new ledger from a round that has been", dd("ledger", "replace", nodes[three[0]]["file"], "--from", first - 9, "--stolen", "none"), "round")
    for name in three: must(dd("ledger", "replace", nodes[name]["file"], "--from", first, "--stolen", "none"))
    back(*three), until((first - 1) * P), note("stall", since=since)

def edition():
    must(edit_inventory(1, r"\Z", entry("worker4", f"{HOST}1:17024"))), must(edit_inventory(1, "worker0 = {", "worker0 = { drained = true,"))
    refused("removing a worker that keeps boards", edit_inventory(1, "worker0.*", "", keep=False), "needed")
    with office:
        must(op(1, "draft", "2.toml", "--noise", 800, "--begin", "30s")), must(op(1, "draft", "rival.toml", "--noise", 900, "--begin", "30s"))
        copies = sign_all("2.toml")
        refused("a second draft under one number", sign(2, "rival.toml"), "sign")
        refused("publishing with two signatures", op(1, "publish", *copies[:2]), "sign")
    note("fault", how="edition", who="2")
    for p in 1, 2, 3: must(op(p, "publish", *copies))
    enrol(1, "machines1", "worker4"), launch("worker4.p1", "node", nodes["worker4.p1"]["file"])
    time.sleep(32)
    with office:
        late = must(op(1, "draft", "3.toml", "--noise", 900, "--begin", f"{7 * P}s"))
        copies = sign_all("3.toml")
    until((late["from"] - 3) * P)
    refused("publishing in the last four periods", op(1, "publish", *copies), "late|soon")

def refusals():
    must(op(1, "draft", "good.toml", "--noise", 600, "--begin", "1h"))
    good = Path("good.toml").read_text()
    keys, earlier = re.findall(r'signing_key = "(.*)"', good), good.index("[[earlier]]")
    for what, text, why in [
            ("noise under the floor", good.replace("noise = 600", "noise = 399"), "floor"),
            ("a moved worker", good.replace(f"{HOST}2:17020", "127.0.0.9:17020", 1), "part"),
            ("another's signing key", good.replace(keys[1], keys[2], 1), "part|key"),
            ("a changed past", good[:earlier] + good[earlier:].replace("noise = 500", "noise = 501"), "earlier|past|edition"),
            ("a dropped past", good[:earlier], "earlier|past|edition"),
            ("another period", good.replace('period = "2s"', 'period = "3s"'), "network"),
            ("a beginning too soon", re.sub(r"from = \d+", f"from = {int(now() / P) + 2}", good, 1), "soon|begun"),
            ("an expiry too far", re.sub(r"expires = (\d+)", lambda m: f"expires = {int(m[1]) + 2}", good, 1), "two years|2 years"),
            ("a beginning too far", re.sub(r"from = \d+", f"from = {91 * 86400 // P}", good, 1), "90 days")]:
        Path("bad.toml").write_text(text)
        refused("signing " + what, sign(2, "bad.toml"), why)
    refused("signing another draft than was read", op(2, "sign", "good.toml", "--approve", "aaaaa"), "draft")
    refused("signing with another's root", sign(2, "good.toml", "--root", "root3.pem"), "root")
    refused("a new period", op(1, "draft", "x.toml", "--period", "3s", "--begin", "1h"), "never change")
    refused("draining a replica", edit_inventory(2, "replica0 = {", "replica0 = { drained = true,", keep=False), "never")
    refused("removing a worker that is not drained", edit_inventory(2, "worker0.*", "", keep=False), "drain")
    refused("a fourth replica", edit_inventory(2, r"\Z", entry("replica3", "127.0.0.9:1", "127.0.0.9:2"), keep=False), "exactly 3")
    refused("a gateway at position 2", edit_inventory(2, r"\Z", entry("gateway0", "127.0.0.9:1"), keep=False), "no gateways")
    Path("bad.toml").write_text(Path("network.toml").read_text().replace("noise = 500", "noise = 499"))
    refused("a changed network file", dd("init", "--store", "no1", "--network", "bad.toml"), "sign")
    Path("bad.toml").write_text(re.sub(r"expires = (\d+)", lambda m: f"expires = {int(m[1]) + 1}", Path("network.toml").read_text()))
    refused("a network file with a later expiry", dd("init", "--store", "no3", "--network", "bad.toml"), "sign")
    Path("bad.toml").write_text(re.sub(r"expires = .*\n", "", Path("network.toml").read_text()))
    refused("a network file with no expiry", dd("init", "--store", "no4", "--network", "bad.toml"), "expir|format")
    refused("another fingerprint", dd("init", "--store", "no2", "--network", "network.toml", "--fingerprint", "-".join(["aaaaa"] * 6)), "fingerprint")
    refused("10,001 characters", users["pair0a"].run("send", MARK + "pair0b", text="a" * 10001), "10,000")
    refused("a second chat on one store", users["idle0"].run("chat"), "running|in use")

# ---- Messengers

class User:
    def __init__(self, name, fingerprint, *more):
        self.name, self.store, self.up, self.busy, self.may_return = name, f"stores/{name}", False, threading.Lock(), threading.Event()
        must(self.run("init", "--network", "network.toml", "--fingerprint", fingerprint, *more))
        self.proxy, self.partners, users[name] = socket.create_server(("127.0.0.1", 0)), [], self
        spawn(self.serve), self.start()

    def run(self, *args, **more):
        return dd(*args, "--store", self.store, "--json", **more)

    def start(self):
        log = Path(f"logs/{self.name}.log")
        pages = lambda: log.read_text().count('"url"') if log.exists() else 0
        for _ in range(20):  # A command that ran while chat was down may still hold the store.
            before = pages()
            launch(self.name, "chat", "--store", self.store, "--json", "--socks5", "127.0.0.1:%d" % self.proxy.getsockname()[1])
            within(60, lambda: pages() > before or procs[self.name].poll() is not None)
            if pages() > before: break
        self.up = True

    def serve(self):
        while True: spawn(self.tunnel, self.proxy.accept()[0])

    def tunnel(self, near):
        read = lambda s, n: s.recv(n, socket.MSG_WAITALL)
        def records(a, way):
            while len(head := read(a, 5)) == 5:
                body = read(a, int.from_bytes(head[3:], "big"))
                note("wire", who=self.name, way=way, size=len(body) - 17, gateway=port)  # 17: TLS 1.3's type and tag
                yield head + body
        def plain_http(a, way):
            while data := a.recv(1 << 16):
                if way == "up": note("file", who=self.name, way=way, paths=re.findall(r"GET (\S+)", data.decode("latin-1")))
                yield data
        def pump(a, b, way):
            try:
                for data in parts(a, way):
                    while self.name in cut or port in cut: time.sleep(0.1)
                    b.sendall(data)
                b.shutdown(socket.SHUT_RDWR)
            except OSError: b.close()
        try:
            method = 2 if 2 in read(near, read(near, 2)[1]) else 0
            near.sendall(bytes([5, method]))
            if method: read(near, read(near, 2)[1]), read(near, read(near, 1)[0]), near.sendall(b"\1\0")
            host = socket.inet_ntoa(read(near, 4)) if read(near, 4)[3] == 1 else read(near, read(near, 1)[0]).decode()
            port = int.from_bytes(read(near, 2), "big")
            far = socket.create_connection((host, port))
            for s in near, far: s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            near.sendall(b"\5\0\0\1" + bytes(6))
            parts = plain_http if near.recv(1, socket.MSG_PEEK) == b"G" else records
        except (OSError, IndexError): return near.close()
        spawn(pump, far, near, "down"), pump(near, far, "up")

    def view(self, *more):
        since, (ok, out) = now(), self.run("inbox", *more)
        if not ok: return note("blind", who=self.name, new=bool(more), error=out)
        note("new" if more else "view", who=self.name, since=since, status=out["status"], contacts={c["id"]: dict(
            state=c["state"], safety=c.get("safetyNumber"), out=[[digest(m["text"]), m["state"]] for m in c["messages"] if m["mine"]],
            renewals=c["renewals"], told=bool(c.get("problem")), missing=[digest(m["text"]) for m in c["messages"] if m.get("mayBeMissing")],
            got=[digest(m["text"]) for m in c["messages"] if not m["mine"]]) for c in out["contacts"]})
        return out

    def send(self, contact, size, r, *more):
        text = f"{MARK}{r.getrandbits(48):x} " + "".join(r.choices([MARK, " ", "é", "\n", "語", "😀", "<b>", "\t", '"'], k=size))
        text, since = text.encode()[:size].decode(errors="ignore"), now()
        text += "." * (size - len(text.encode()))
        ok, out = self.run("send", contact, *more, text=text)
        # send drops the line ends that close its standard input. A --wait that fails may still say that the message is saved.
        note("send", who=self.name, contact=contact, text=digest(text.rstrip("\n")), size=size, since=since,
             ok=ok or "is saved" in str(out), delivered=ok and bool(more), error=None if ok else out)

def talk(u, contact, pieces, gap, first=0):
    r = draw(f"talk {u.name} {u.partners}")
    if first: u.send(contact, first, r)
    while pieces > 0 and now() < TALK:
        size = r.choice([20, 30, 66, 67, 68, 138, 139, 280, 351, 352, 700]) if "canary" not in u.name else 30
        u.send(contact, size, r, *(["--wait", "8s"] if r.random() < 0.2 and "canary" not in u.name else []))
        pieces -= pieces_of(size)
        time.sleep(gap if "canary" in u.name else min(r.expovariate(1 / gap) * (r.random() < 0.7), max(0, TALK - now())))

def meet(u, partner, contact):
    u.partners.append(partner), note("meet", who=u.name, contact=contact["id"], partner=partner)
    return contact["id"]

def introduce(a, b):
    invitation = must(users[a].run("invite", MARK + b))
    return meet(users[a], b, invitation), meet(users[b], a, must(users[b].run("join", MARK + a, text=invitation["invitation"])))

def pair(a, b, first, pieces, gap):
    ids = introduce(a, b)
    for t in [spawn(talk, users[a], ids[0], pieces[0], gap, first), spawn(talk, users[b], ids[1], pieces[1], gap)]: t.join()

def source(u, card, when):
    until(when)
    with u.busy: contact = meet(u, "desk", must(u.run("knock", "--name", MARK + "desk", text=card)))
    talk(u, contact, 8, 20)

def tipper(u, card, when):
    r = draw(f"tip {u.name}")
    text, file = " ".join(f"{MARK}{r.getrandbits(32):x}" for _ in range(r.choice([2, 10, 25]))), Path(f"{u.name}.tip")
    file.write_text(text), until(when)
    with u.busy:
        since, contact = now(), meet(u, "desk", must(u.run("knock", "--name", MARK + "desk", "--tip", file, text=card)))
    note("send", who=u.name, contact=contact, text=digest(text), size=len(text), since=since, ok=True, delivered=False, tip=True)
    talk(u, contact, 4, 20)

def restore(u, v, stale):
    """Backs up u's store, lets u and v talk, and puts the backup in its place. A stale backup is from before their keys were first renewed."""
    r, sides = draw(f"restore {u.name}"), list(zip((u, v), introduce(u.name, v.name)))
    both = lambda test: within(TALK, lambda: time.sleep(P) or all(test(w.view()["contacts"][0]) for w in (u, v)))
    renewed_keys = lambda: both(lambda c: c["renewals"])
    def exchange():
        for w, contact in sides * 2: w.send(contact, r.choice([30, 139, 280]), r)
        both(lambda c: all(m["state"] == "delivered" for m in c["messages"] if m["mine"]))
    exchange(), stale or renewed_keys()
    must(u.run("backup", f"{u.store}.backup")), exchange(), renewed_keys()
    u.up = False
    kill(u.name), u.view()
    old, u.store = u.store, f"{u.store}.restored"
    must(u.run("restore", f"{old}.backup")), note("restore", who=u.name, partner=v.name, stale=stale)
    u.start(), exchange()

def desk(u):
    r = draw("desk")
    while not over.wait(1):
        for c in ((u.up and u.view("--new")) or {}).get("contacts", []):
            if c["state"] == "request" and c.get("tip", {}).get("state") == "arriving" and ord(c["id"][-1]) % 2 and now() < TALK:
                continue  # It accepts about half of the tips before they are whole.
            if c["state"] == "request": u.run("accept", c["id"], "--name", MARK + c["id"])
            elif c["messages"] and now() < TALK: u.send(c["id"], r.choice([30, 100]), r)

def upset(u, how, seconds):
    with u.busy:
        note("fault", how=how, who=u.name)
        if how == "pause": return pause(u.name, lambda: time.sleep(seconds))
        if how == "cut": return cut.add(u.name), time.sleep(seconds), cut.discard(u.name)
        u.up = False
        kill(u.name), time.sleep(seconds)
        for name in u.partners: users[name].view()  # All that they now call delivered must be on the dead one's disk.
        u.view()
        if how == "away": u.may_return.wait(120)
        u.start()

def watch(u):
    while not over.wait(draw(u.name).uniform(2, 4)):
        if u.up: u.view()

def leaks(*folders):
    return [str(f) for folder in folders for f in Path(folder).rglob("*") if f.is_file() and MARK.encode() in f.read_bytes()]

def last_checks():
    for name in nodes:
        text = get(name, "/metrics")[1]
        Path(f"logs/{name}.metrics").write_text(text)
        odd = re.findall(r"(?m)^(?!deaddrop_|#).+|^deaddrop_moment_seconds.* \d+\.\d\d+$", text)
        expect("logs and metrics", text and not odd and get(name, "/debug/pprof/")[0] == 404, f"{name}: own metrics only, in tenths", odd)
        told = re.findall(r"127\.0\.0\.1:\d+.*|panic.*", Path(f"logs/{name}.log").read_text()) if "gateway" in name else []
        expect("logs and metrics", not told, f"{name} logs no client's address", told)
        expect("readiness", get(name, "/readyz")[0] == 200, f"{name} is ready at the end", get(name, "/readyz"))
    for name in "replica0.p1", "worker1.p3", "gateway0.p1":
        ok, out = dd("doctor", nodes[name]["file"], "--json")
        expect("status", ok, f"doctor passes {name}", out)
    sockets = subprocess.run(["ss", "-Htunap"], capture_output=True, text=True).stdout.splitlines()
    # A UDP socket need not be connected, so any of them counts as direct.
    direct = lambda name: [s for s in sockets if f"pid={procs[name].pid}," in s and (s.startswith("udp") or HOST in s.split()[5])]
    expect("socks5", direct("crowd") and not any(map(direct, users)), "only the crowd, which has no proxy, connects directly",
           {name: direct(name)[:1] for name in ["crowd", *users] if direct(name)})
    for u in users.values(): expect("edition", u.view()["status"]["edition"] == 2, f"{u.name} has followed to edition 2")
    u, v = users["pair1a"], users["pair1b"]
    must(dd("wipe", "--yes", "--store", u.store, env={"DEADDROP_PASSPHRASE": ""})), time.sleep(1)
    since = now()
    kill(v.name)
    refused("a wrong passphrase", v.run("inbox", env={"DEADDROP_PASSPHRASE": "wrong"}), "passphrase")
    refused("chat without the proxy, once it has had one", v.run("chat"), "proxy")
    until(since + 3 * P)
    sent = [e for e in events if e["kind"] in ("wire", "file") and e["who"] == u.name and e["way"] == "up" and e["t"] > since]
    expect("wipe", not sent and not list(Path(u.store).glob("*")) and not u.run("inbox")[0], "nothing is left, shown or sent", sent)
    kill(*(n for n in procs if n not in (u.name, v.name)))
    Path("planted").mkdir(), Path("planted/x").write_text("x" + MARK)
    found = leaks("stores", "data1", "data2", "data3", "old", "logs", "tmp", "planted")
    expect("no plaintext", found == ["planted/x"], "no text, name or passphrase in a store, node or log", found)

def run():
    fingerprint, r = set_up(), draw("cast")
    cast = [["desk", "--desk", "Times", "--lines", 18]] + [[f"source{i}"] for i in range(12)] + [[f"idle{i}"] for i in range(4)]
    cast += [[f"{pair}{side}"] for pair in [f"pair{i}" for i in range(9)] + ["canary"] for side in "ab"]
    cast += [[f"tipsource{i}"] for i in range(4)] + [[f"restored{i}{side}"] for i in range(3) for side in "ab"]
    list(ThreadPoolExecutor(4).map(lambda c: User(c[0], fingerprint, *c[1:]), cast))
    launch("crowd", "chat", "--store", "stores/crowd", "--network", "network.toml", "--lines", 300)
    card, talkers = must(users["desk"].run("card"))["card"], [spawn(pair, "canarya", "canaryb", 0, (99, 0), 2 * P)]
    for i in range(9):
        pieces = (0, 20) if i == 0 else (r.choice([5, 25, 45]), r.choice([0, 10, 45]))
        talkers.append(spawn(pair, f"pair{i}a", f"pair{i}b", {0: 4000, 1: 1500}.get(i, 0), pieces, r.choice([4, 12, 25])))
    for i in range(12):
        talkers.append(spawn(source, users[f"source{i}"], card, r.uniform(*[(12, 22), (STORM, STORM + 12), (60, 170)][i % 3])))
    talkers += [spawn(tipper, users[f"tipsource{i}"], card, r.uniform(12, 30) + 25 * i) for i in range(4)]
    talkers += [spawn(restore, users[f"restored{i}a"], users[f"restored{i}b"], i == 0) for i in range(3)]
    spawn(renewal), spawn(desk, users["desk"]), [spawn(watch, u) for u in users.values()]
    until(CALM[1] * P + 1), refusals(), until(STORM)
    for name, n in nodes.items(): pause(name, lambda: shutil.copytree(n["data"], f"old/{name}"))
    def storm():
        for t in [spawn(lane, p) for p in (1, 2, 3)] + [spawn(lambda: (time.sleep(r.uniform(5, 40)), edition()))]: t.join()
        disasters()
    upsets, s = [spawn(upset, users["desk"], "away", 28 * P)], draw("upsets")
    faults, victims = spawn(storm), sorted(n for n in users if not re.match("canary|restored", n))
    while faults.is_alive():
        u, how, seconds = users[s.choice(victims + ["desk"] * 2)], s.choice(["kill"] * 4 + ["pause", "cut"]), s.uniform(0, 6)
        if not u.busy.locked(): upsets.append(spawn(upset, u, how, seconds))
        time.sleep(s.expovariate(1 / 1.5))
    for t in upsets + talkers: t.join()
    drain(), over.set(), time.sleep(2), users["desk"].view("--new"), last_checks()

def drain():
    """With all faults over, waits a round for each piece of the longest queue, and SLACK more."""
    def left():
        contacts = [(u, c) for u in users.values() if "restored" not in u.name for c in u.view()["contacts"]]
        return contacts, max(sum(pieces_of(len(m["text"].encode())) - (m["sent"] + 4) // 71 + 1 for m in c["messages"]
                                 if m["mine"] and m["state"] != "delivered") for _, c in contacts)
    contacts, pieces = left()
    for u, c in contacts:  # A knock whose three tries have all failed is the user's to repeat. One that was posted is not.
        if "source" in u.name and c["state"] not in ("knocking", "waiting", "active"):
            note("fault", how=f"knock again after {c['state']}", who=u.name), u.run("knock", "--again", c["id"])
    note("fault", how=f"all healed, {pieces} pieces to go", who="")
    within((pieces + SLACK) * P, lambda: time.sleep(P) or left()[1] == 0)

# ---- The checker, which sees only the record

def check(record):
    """Returns how many checks each promise had, and its violations."""
    count, bad, of = collections.Counter(), collections.defaultdict(list), collections.defaultdict(list)
    def hold(promise, ok, *what):
        count[promise] += 1
        if not ok: bad[promise].append(" ".join(map(str, what)))
    for e in record: of[e["kind"]].append(e)
    for e in of["expect"]: hold(e["promise"], e["ok"], f"{e['t']:.1f}", e["what"], e["saw"])
    views, sends, ends = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list)
    for e in of["view"]:
        hold("right clock not called wrong", not e["status"].get("clockWrong"), f"{e['t']:.1f}", e["who"], e["status"])
        views[e["who"]].append(e)
    for e in of["send"]: sends[e["who"], e["contact"]].append(e)
    last = {(who, i): c for who, vs in views.items() for i, c in vs[-1]["contacts"].items()}
    for key, c in last.items(): ends[c["safety"]].append(key)
    at = lambda e, i: e["contacts"].get(i, dict(out=[], got=[]))
    peer = {a: b for safety, two in ends.items() if safety and len(two) == 2 for a, b in (two, two[::-1])}
    for e in of["meet"]:
        hold("knocks" if e["partner"] == "desk" else "right person", peer.get((e["who"], e["contact"]), [0])[0] == e["partner"], e)
    hold("knocks", len(views["desk"][-1]["contacts"]) == sum(e["partner"] == "desk" for e in of["meet"]), "not one contact a source")
    for e in of["restore"]: check_restore(e, views, of["send"], hold)
    for e in (e for e in of["send"] if e.get("tip")):
        there = last.get(peer.get((e["who"], e["contact"])), dict(got=[]))
        hold("tips", there["got"].count(e["text"]) == 1, e["who"], "the desk shows", there["got"])
    for (who, i), c in last.items():
        if (who, i) in peer and "restored0" not in who:
            turns = [v["contacts"][i]["renewals"] for v in views[who] if i in v["contacts"]]
            hold("key renewal", abs(turns[-1] - last[peer[who, i]]["renewals"]) <= 1 and (turns[-1] or "restored" not in who), who, turns[-1])
            count["conversations with renewed keys"] += turns[-1] > 0
        if "restored" in who: continue
        mine, out = sends[who, i], [text for text, _ in c["out"]]
        hold("queued survives", out == [s["text"] for s in mine if s["ok"] or s["text"] in out], who, i, "queue is not what was sent")
        theirs = [text for text, _ in last[peer[who, i]]["out"]] if (who, i) in peer else []
        long = {s["text"] for s in sends[peer[who, i]] if s["size"] > 1000} if (who, i) in peer else set()
        hold("all arrives", len(c["got"]) == len(theirs) and in_order(c["got"], theirs, long) and all(s == "delivered" for _, s in c["out"]), who, i, c["state"], len(c["got"]), "of", len(theirs))
        told = [(v["t"], {t for t, s in at(v, i)["out"] if s == "delivered"}) for v in views[who]]
        told += [(s["t"], {s["text"]}) for s in mine if s["delivered"]]
        for v in views[who]:
            got, queue, where = at(v, i)["got"], dict(at(v, i)["out"]), (who, i, f"at {v['t']:.1f}")
            hold("right person", set(got) <= set(theirs), *where, "has a text that its partner did not send")
            hold("once, in order", in_order(got, theirs, long), *where, got, theirs)
            hold("queued survives", all(s["text"] in queue for s in mine if s["ok"] and s["t"] < v["since"]), *where)
            hold("nothing goes back", all(len(at(w, i)["got"]) <= len(got) for w in views[who] if w["t"] < v["since"]) and
                 all(queue.get(x) == "delivered" for t, xs in told if t < v["since"] for x in xs), *where)
        other, j = peer.get((who, i), (None, None))
        for v in views.get(other, []):
            got = set(at(v, j)["got"])
            hold("delivered means stored", all(xs <= got for t, xs in told if t < v["since"]), who, "to", other, f"at {v['t']:.1f}")
            for e in (e for e in of["stall"] if e["since"] < v["t"] < e["t"]):
                for s in (s for s in mine if e["since"] < s["since"] < v["t"]): hold("stall", s["text"] not in got, who, v["t"])
        if who == "desk":  # A call that died with the desk may have marked messages that it never printed.
            read, lost = [x for e in of["new"] for x in at(e, i)["got"]], any(e["new"] for e in of["blind"])
            hold("inbox --new", read == [x for x in c["got"] if x in read or not lost], i, read, c["got"])
    check_wire(of["wire"], hold)
    for who in set(views) - {"desk"}:  # A run fetches the edition once, at a random time.
        fetched = [path for e in of["file"] if e["who"] == who and CALM[0] <= e["t"] / P < CALM[1] for path in e["paths"]]
        hold("equal wire", fetched in ([], ["/edition"]), who, "fetched", fetched)
    for promise in "stall", "delivered means stored", "equal wire", "inbox --new", "revocation", "renewal", "wipe", "tips", "restores", "conversations with renewed keys":
        hold("the run", count[promise], promise, "was never put to the test")
    return count, bad

def check_restore(e, views, sends, hold):
    """A restore may lose what came after the backup, and both users must be told. Nothing is mangled, doubled or wrongly delivered."""
    seen = {who: [c for v in views[who] for c in v["contacts"].values()] for who in (e["who"], e["partner"])}
    for who, other in (e["who"], e["partner"]), (e["partner"], e["who"]):
        sent, end = [s for s in sends if s["who"] == who], seen[who][-1]
        later, arrived = [s["text"] for s in sent if s["since"] > e["t"]], seen[other][-1]["got"]
        for c in seen[other]: hold("restores", c["got"] == [s["text"] for s in sent if s["text"] in c["got"]], other, "shows", c["got"])
        delivered = {text for c in seen[who] for text, state in c["out"] if state == "delivered"}
        hold("restores", delivered <= {text for c in seen[other] for text in c["got"]}, who, "calls a text delivered that never arrived")
        hold("restores", later and all(text in arrived and text in delivered for text in later), who, "sent", later, "afterwards")
        hold("restores", end["told"], who, "is not told")
        if who == e["partner"]:
            lost = delivered - set(arrived)
            hold("restores", lost and lost <= set(end["missing"]), who, "has lost", lost, "and marked", end["missing"])

def in_order(got, sent, long):
    """Each text that arrived was the oldest one outstanding, except that a short text may overtake long ones."""
    waiting = list(sent)
    for text in got:
        if text != next((x for x in waiting if x == text or text in long or x not in long), None): return False
        waiting.remove(text)
    return True

def check_wire(wire, hold):
    """In the calm rounds, idle, talking and knocking clients send one upload at a fixed offset, and get the same bytes.

    They are behind a proxy, so each also sends one keep-alive of the same length, 5/8 of a period later.
    Besides that, a client claims after the deadline if its Outcome has not come yet. Each claim earns one more Outcome, which may say *pending*.
    All Outcomes have one length, so a client is known to have its round's last word once it has more Outcomes than it has sent claims."""
    UPLOAD, CLAIM, OUTCOME = 325, 85, 132  # each with its length before it
    lines, down = collections.defaultdict(list), {}
    for e in wire: lines[e["who"]].append(e)
    for who in sorted(set(lines) - {"desk"}):
        times = [e["t"] / P for e in lines[who] if (e["way"], e["size"]) == ("up", UPLOAD) and CALM[0] <= e["t"] / P < CALM[1]]
        middle = statistics.median_high([t % 1 for t in times if t % 1 >= 0.5] or [0])
        calm = [e for e in lines[who] if CALM[0] <= e["t"] / P - middle + 0.15 < CALM[1]]
        claims = [e["t"] / P for e in calm if (e["way"], e["size"]) == ("up", CLAIM)]
        requests = [(e["t"] / P, e["size"]) for e in calm if e["way"] == "up" and e["size"] != CLAIM]
        up, keep_alives = requests[::2], requests[1::2]
        hold("equal wire", [(int(t), size) for t, size in up] == [(r, UPLOAD) for r in range(*CALM)], who, up)
        punctual = all(size == UPLOAD and abs(t - r - middle - 5 / 8) < 0.1 for r, (t, size) in enumerate(keep_alives, CALM[0]))
        hold("equal wire", len(keep_alives) == len(up) and punctual, who, "keep-alives", keep_alives)
        hold("equal wire", 0.5 <= middle <= 0.87 and all(abs(t % 1 - middle) < 0.1 for t, _ in up), who, "offsets", up)
        sizes = [e["size"] for e in calm if e["way"] == "down"]
        arrivals = [e["t"] / P for e in calm if (e["way"], e["size"]) == ("down", OUTCOME)]
        before = lambda times, t: sum(int(t) <= other < t for other in times)  # in the same period
        hold("equal wire", all(before(arrivals, max(int(t), t - 0.02)) <= before(claims, t) for t in claims), who, "claimed after its outcome", claims)
        hold("equal wire", len(up) <= len(arrivals) <= len(up) + len(claims), who, "outcomes", arrivals)
        down[who] = sum(size for size in sizes if size != OUTCOME)
    hold("equal wire", len(down) == 46 and len(set(down.values())) == 1, "bytes received", down)

def plants(record):
    """Violations to plant, one at a time: each is a promise, the events to pick from, and what to do to the last of them."""
    one = lambda e: next(iter(e["contacts"].values()))
    view = lambda who, lo=0, hi=1e9: lambda e: e["kind"] == "view" and e["who"] == who and lo < e["t"] < hi
    wire = lambda way: lambda e: e["kind"] == "wire" and (e["who"], e["way"]) == ("pair0a", way) and e["t"] < 20 and e["size"] > 194
    stall = next(e for e in record if e["kind"] == "stall")
    sent = [e["text"] for e in record if e["kind"] == "send" and e["who"] == "canarya"]
    return [("once, in order", view("canaryb"), lambda e: one(e)["got"].append(sent[-1])),
            ("once, in order", view("canaryb"), lambda e: one(e)["got"].reverse()),
            ("right person", view("pair0b"), lambda e: one(e)["got"].append(sent[0])),
            ("all arrives", view("canaryb"), lambda e: one(e)["got"].pop()),
            ("queued survives", view("pair0a", hi=30), lambda e: one(e)["out"].clear()),
            ("delivered means stored", view("pair0a", hi=30), lambda e: one(e)["out"][0].__setitem__(1, "delivered")),
            ("nothing goes back", view("canaryb", hi=100), lambda e: one(e)["got"].clear()),
            ("stall", view("canaryb", hi=stall["t"]), lambda e: one(e).update(got=sent)),
            ("tips", view("desk"), lambda e: [c["got"].extend(c["got"]) for c in e["contacts"].values()]),
            ("restores", view("restored1a"), lambda e: one(e)["got"].append(one(e)["got"][0])),
            ("restores", view("restored1a"), lambda e: one(e).update(told=False)),
            ("restores", view("restored1b"), lambda e: one(e)["missing"].clear()),
            ("restores", view("restored0b"), lambda e: one(e)["out"].append([sent[0], "delivered"])),
            ("key renewal", view("restored1b"), lambda e: one(e).update(renewals=0)),
            ("knocks", view("desk"), lambda e: e["contacts"].popitem()),
            ("inbox --new", lambda e: e["kind"] == "new" and any(c["got"] for c in e["contacts"].values()),
             lambda e: [c["got"].extend(c["got"]) for c in e["contacts"].values()]),
            ("equal wire", wire("up"), lambda e: e.update(size=435)), ("equal wire", wire("up"), lambda e: e.update(t=e["t"] - 0.3)),
            ("equal wire", wire("down"), lambda e: e.update(way="up", size=next(w["size"] for w in record if w["kind"] == "wire"))),
            ("equal wire", lambda e: wire("up")(e) and e["t"] / P % 1 < 0.5, lambda e: e.update(t=e["t"] + 0.3)),
            ("equal wire", wire("down"), lambda e: e.update(size=e["size"] + 1))]

def judge(record):
    count, bad = check(record)
    tally = lambda kind, key: dict(collections.Counter(key(e) for e in record if e["kind"] == kind))
    print("faults:", tally("fault", lambda e: re.sub(r"\d.*|(?<=canary).", "", e["who"]) + " " + e["how"]))
    print("sends that succeeded:", tally("send", lambda e: e["ok"]), "views:", tally("view", lambda e: "live" if e["status"]["running"] else "disk"))
    for promise in sorted(count):
        print(f"{'BROKEN' if bad[promise] else 'held':6} {promise}: {len(bad[promise])} of {count[promise]} checks failed")
        for line in bad[promise][:4]: print("         ", line[:400])
    missed, planted = [], plants(record)
    for promise, pick, spoil in planted:
        changed, i = list(record), max(i for i, e in enumerate(record) if pick(e))
        changed[i] = copy.deepcopy(record[i])
        spoil(changed[i])
        if set(check(changed)[1][promise]) <= set(bad[promise]): missed.append(promise)
    print(f"planted violations: {len(planted) - len(missed)} of {len(planted)} caught", *missed)
    return 1 if missed or any(bad.values()) else 0

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary", nargs="?"), parser.add_argument("folder")
    parser.add_argument("--seed", type=int, default=1), parser.add_argument("--check", action="store_true")
    args = parser.parse_args()
    folder = Path(args.folder).resolve()
    if not args.check:
        BIN, SEED, GENESIS = os.path.abspath(args.binary), args.seed, time.time()
        folder.mkdir(parents=True), os.chdir(folder), [os.mkdir(d) for d in ("logs", "stores", "tmp")]
        os.environ.update(DEADDROP_PASSPHRASE=PASS, TMPDIR=str(folder / "tmp"), HOME=str(folder / "tmp"))
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
        print(must(dd("version")).strip(), "seed", SEED, flush=True)
        try: run()
        finally:
            for proc in list(procs.values()): proc.kill()
            Path("record.jsonl").write_text("".join(json.dumps(e) + "\n" for e in list(events)))
    sys.exit(judge([json.loads(line) for line in (folder / "record.jsonl").open()]))
