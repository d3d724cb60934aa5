#!/usr/bin/env python3
"""Audit files, a store with one old file, and journalists' access, on a healthy network with rounds of 1 s.

    python3 audit/files.py bin /dev/shm/files --seed 1    # about 2 minutes, 5 cores; Linux
    python3 audit/files.py bin /dev/shm/files --plants    # tests the audit: each fault in files_plants.py must fail its check

Each case has messengers of its own, and ends at its first violation. The exit status is 0 only if there was none.
"""
import argparse, os, random, shutil, signal, sys, threading, time, traceback, urllib.error, urllib.request, zipfile
from pathlib import Path

import device, files_plants
from device import User, must, pair, running, within

PASSPHRASE = "correct horse battery staple five six"


def received_files(u):
    """Returns the bytes of every file that has arrived."""
    numbers = [m["number"] for m in u.messages(False) if "file" in m]
    return [Path(must(u.run("save", u.contact, n, f"{u.name}/saved{n}"))["saved"]).read_bytes() for n in numbers]


def is_delivered(u):
    return all(m["state"] == "delivered" for m in u.messages(True))


def transfer(name, r):
    """A file goes each way, and each side is killed twice while it moves."""
    a, b = pair(name, r)
    sent = {u: r.randbytes(2000) for u in (a, b)}
    for u in a, b:
        Path(f"{u.name}/file").write_bytes(sent[u])
        must(u.run("send", u.contact, "--file", f"{u.name}/file", "--original"))
    assert within(90, lambda: "incomingFile" in must(b.run("inbox"))["contacts"][0]), "the file did not start"
    assert must(a.run("inbox"))["contacts"][0]["renewals"] > 0, "the file started before the keys were renewed"
    for u in a, b, a, b:
        time.sleep(r.uniform(1, 4))
        u.kill(), u.start()
    assert not is_delivered(a), "untested: the kills came too late"
    for u, v in (a, b), (b, a):
        assert within(90, lambda: is_delivered(u)), f"not delivered: {u.messages(True)}"
        assert received_files(v) == [sent[u]], "a delivered file is missing, changed or doubled"


def conversion(name, r):
    """A document has the word SECRET in its name, and in four hidden places."""
    a, b = pair(name, r)
    schemas = "http://schemas.openxmlformats.org"
    word = f'xmlns:w="{schemas}/wordprocessingml/2006/main"'
    path, preview = f"{a.name}/SECRET.docx", Path(f"{a.name}/preview")
    with zipfile.ZipFile(path, "w") as z:
        z.writestr("[Content_Types].xml", f'<Types xmlns="{schemas}/package/2006/content-types"><Override PartName="/word/document.xml" '
                   'ContentType="application/vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"/></Types>')
        z.writestr("_rels/.rels", f'<Relationships xmlns="{schemas}/package/2006/relationships"><Relationship Id="a" '
                   f'Type="{schemas}/officeDocument/2006/relationships/officeDocument" Target="word/document.xml"/></Relationships>')
        z.writestr("docProps/core.xml", '<coreProperties xmlns:dc="http://purl.org/dc/elements/1.1/"><dc:creator>SECRET</dc:creator></coreProperties>')
        z.writestr("word/comments.xml", f'<w:comments {word}><w:comment w:id="1"><w:p><w:r><w:t>SECRET</w:t></w:r></w:p></w:comment></w:comments>')
        z.writestr("word/document.xml", f"<w:document {word}><w:body><w:p><w:r><w:t>plain\u200b words</w:t></w:r>"
                   "<w:r><w:rPr><w:vanish/></w:rPr><w:t>SECRET</w:t></w:r><w:del><w:r><w:delText>SECRET</w:delText></w:r></w:del></w:p></w:body></w:document>")
    must(a.run("send", a.contact, "--file", path, "--preview", preview))
    must(a.run("send", a.contact, "--file", path))
    must(a.run("send", a.contact, text="mark\u200bed"))
    ok, refusal = a.run("send", a.contact, text=f"it is {PASSPHRASE}")
    assert not ok and "passphrase" in refusal["error"], f"the passphrase was not refused: {refusal}"
    assert within(120, lambda: is_delivered(a)), f"not delivered: {a.messages(True)}"
    assert received_files(b) == [preview.read_bytes()], "the file differs from its preview"
    assert preview.read_text().strip() == "plain words", f"the file has other words: {preview.read_text()}"
    assert "SECRET" not in str(b.messages(False)) and "marked" in b.texts(False), f"a name or a mark arrived: {b.messages(False)}"


def old_file(name, r, file):
    """One of the store's two files is put back. A restore over the store must be refused too."""
    a, b = pair(name, r)
    b.kill(), shutil.copy(f"{b.name}/store/{file}", f"{b.name}/old"), must(b.run("backup", f"{b.name}/backup")), b.start()
    theirs, mine = a.send(r, 30)["text"], b.send(r, 30)["text"]
    assert within(60, lambda: is_delivered(a) and is_delivered(b)), "they were not delivered"
    b.kill(), shutil.copy(f"{b.name}/old", f"{b.name}/store/{file}")
    assert not b.run("restore", f"{b.name}/backup", "--direct")[0], "a restore replaced a store"
    b.start()
    assert (b.texts(False), b.texts(True, "delivered")) == ([theirs], [mine]), "a message is lost"


def can_read(url, contact):
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{url}api/contacts/{contact}/messages", timeout=30).close()
    except urllib.error.HTTPError:
        return False
    return True


class Desk(User):
    def run(self, *args, **more):
        return super().run(*args, *(("--desk", "Desk", "--lines", 2) if args[0] == "init" else ()), **more)


def journalists(name, r):
    desk = Desk(name)
    contact = must(desk.run("invite", "source"))["id"]
    ana, ben = (must(desk.run("journalist", "add", who))["url"] for who in ("Ana", "Ben"))
    stranger = ana.rsplit("/", 2)[0] + "/" + "a" * 26 + "/"
    def readers(): return [url for url in (ana, ben, stranger) if can_read(url, contact)]
    assert readers() == [ana, ben], f"the readers at first: {readers()}"
    must(desk.run("restrict", contact, "Ana"))
    assert readers() == [ana], f"the readers after a restriction: {readers()}"
    must(desk.run("journalist", "revoke", "Ana"))
    assert readers() == [], f"the readers after a revocation: {readers()}"


def run(seed, plants):
    device.P = 1
    device.launch("network", "deaddrop-lab", "dev", "--clients", 20, "--period", "1s")
    device.NETWORK = next(Path.cwd().glob("deaddrop-dev-*/*/network.toml"))
    cases, bad = [(transfer,), (transfer,), (conversion,), (old_file, "pages.1"), (old_file, "pages.2"), (journalists,)], []
    if plants:
        by_name = {case[0].__name__: case for case in cases}
        cases = [by_name[plant.case] for plant in files_plants.PLANTS]
        files_plants.install()
    def guarded(i, case, *args):
        name, failure = f"{case.__name__}{i}", ""
        try: case(name, random.Random(f"{seed} {name}"), *args)
        except Exception: failure = traceback.format_exc()
        if plants and f"AssertionError: {files_plants.PLANTS[i].check}" not in failure:
            bad.append(name), print("NOT CAUGHT", name, failure, flush=True)
        elif failure and not plants:
            bad.append(name), print("BROKEN", name, failure, flush=True)
    threads = [threading.Thread(target=guarded, args=(i, *case), daemon=True) for i, case in enumerate(cases)]
    for t in threads: t.start(), time.sleep(1)
    for t in threads: t.join()
    print(f"{len(cases) - len(bad)} of {len(cases)}", "plants were caught" if plants else "cases held")
    return 1 if bad else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs"), parser.add_argument("folder"), parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--plants", action="store_true")
    args = parser.parse_args()
    device.BIN = Path(args.programs).resolve()
    os.mkdir(args.folder), os.chdir(args.folder)
    os.environ.update(DEADDROP_PASSPHRASE=PASSPHRASE, TMPDIR=os.getcwd(), HOME=os.getcwd())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    try:
        sys.exit(run(args.seed, args.plants))
    finally:
        for process in list(running.values()): process.send_signal(signal.SIGINT)
        for process in list(running.values()): process.wait()
