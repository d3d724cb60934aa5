#!/usr/bin/env python3
"""Runs the scale model once with a shortage, for ../late-rounds.md. It needs root, and runs from the root of a checkout.

    LAB=path/to/deaddrop-lab journal/trials/shortage.py links|workers|next|cores LOAD

It prints each round's percent of the clients that got in, and its latency. A marks an abort, and S a stall.
LOWAT=16384 sets net.ipv4.tcp_notsent_lowat on position 1's machines, and KEEP=1 keeps the run's folder.
"""
import json, os, re, signal, subprocess, sys, tempfile, time, datetime, shutil
kind, load = sys.argv[1], float(sys.argv[2])
lab = os.environ.get("LAB", "./lab")
ENOUGH = {"workers": 8, "next": 3.3}  # Mbit/s from each machine of position 1
text = open("workloads/scale/overload-%s.toml" % ("gateways" if kind == "cores" else "links")).read()
if kind == "links":
    text = text.replace("2.381", "%.3f" % (load / 0.525))
elif kind == "cores":
    text = text.replace("factor = 9.8", "factor = %.2f" % (0.4 / (0.012 + 0.036 / load)))
else:
    text = text[:text.index("[[fault]]")]
text = text.replace("rounds = 6", "rounds = " + os.environ.get("ROUNDS", "6"))
tmp = tempfile.mkdtemp(prefix="narrow-")
open(tmp + "/w.toml", "w").write(text)
bench = subprocess.Popen([lab, "bench", tmp + "/w.toml", "--json", "--keep"], env=dict(os.environ, TMPDIR=tmp), stdout=open(tmp + "/out", "w"), stderr=open(tmp + "/err", "w"))
def read(p):
    try: return open(p).read()
    except OSError: return ""
def inside(pid, *a, input=None):
    return subprocess.run(["nsenter", "-t", str(pid), "-n", *a], input=input, text=True, capture_output=True, check=True).stdout
if kind in ENOUGH:
    while not (m := re.search(r"measuring rounds (\d+) to", read(tmp + "/err"))):
        if bench.poll() is not None: sys.exit(read(tmp + "/err")[-300:])
        time.sleep(0.2)
    d = next(f"{tmp}/{x}" for x in os.listdir(tmp) if x.startswith("deaddrop-bench-"))
    genesis = datetime.datetime.fromisoformat(re.search(r"^(?:genesis|begin\w*) = \"?([0-9T:.Z+-]+)", read(d + "/network.toml"), re.M)[1]).timestamp()
    workers = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        a = read(f"/proc/{pid}/cmdline").split("\0")
        if len(a) > 2 and a[1] == "node" and a[2].startswith(d + "/") and (w := re.search(r"/worker(\d+)\.p(\d)/", a[2])):
            workers[int(w[2]), int(w[1])] = int(pid)
    ip = lambda pid: re.search(r"inet ([\d.]+)", inside(pid, "ip", "-4", "address", "show", "dev", "eth0"))[1]
    ports = {int(p) for pid in workers.values() for l in inside(pid, "ss", "-ltnpH").splitlines() if f"pid={pid}," in l for p in re.findall(r":(\d+)\s", l)[:1]}
    queue = os.environ.get("QUEUE", 60_000 if kind == "next" else 150_000)
    rate = ENOUGH[kind] / load * 1000
    rules = [f"qdisc add dev slow root tbf rate {rate:.0f}kbit burst 32k limit {queue}", "qdisc add dev eth0 clsact"]
    for port in ports:
        for end in ("sport", "dport"):
            for to in ([ip(p) for (pos, _), p in workers.items() if pos == 2] if kind == "next" else ["0.0.0.0/0"]):
                rules.append(f"filter add dev eth0 egress protocol ip prio 1 u32 match ip protocol 6 0xff match ip dst {to} match ip {end} {port} 0xffff action mirred egress redirect dev slow")
    time.sleep(max(genesis + int(m[1]) * 30 - 17 - time.time(), 0))
    for (pos, _), pid in workers.items():
        if pos == 1:
            inside(pid, *"ip link add name slow mtu 9000 up type ifb".split())
            if lowat := os.environ.get("LOWAT"):
                inside(pid, "sh", "-c", f"echo {lowat} > /proc/sys/net/ipv4/tcp_notsent_lowat")
            if mtu := os.environ.get("MTU", "1500" if kind == "next" else ""):
                inside(pid, "ip", "link", "set", "eth0", "gso_max_segs", "1")
                for other in workers.values():
                    if other != pid:
                        inside(pid, "ip", "route", "replace", ip(other), "dev", "eth0", "mtu", "lock", mtu)
            inside(pid, "tc", "-batch", "-", input="\n".join(rules) + "\n")
bench.wait()
try:
    r = json.loads(read(tmp + "/out").splitlines()[-1])
    cell = lambda x: "%s%.0f/%.0f" % ("" if x["verdict"] == "committed" else x["verdict"][0].upper(), 100 * x["in"] / max(x["due"], 1), x.get("latency_p999_s") or 0)
    if os.environ.get("KEEP"): print(tmp)
    rows = [x for x in r["by_round"] if x["round"] > 0]
    print(kind + "*" * ("LOWAT" in os.environ), sys.argv[2], *map(cell, rows), "v%s" % r["violations"], "lag%.1f" % (r.get("generator_lag_s") or 0))
except Exception as e:
    print(kind, load, "failed", repr(e), tmp, read(tmp + "/err")[-100:])
    sys.exit(0)
if not os.environ.get("KEEP"): shutil.rmtree(tmp, ignore_errors=True)
