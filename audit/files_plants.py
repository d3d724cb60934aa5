"""Faults that files.py --plants puts between its cases and the real messenger, at least one for each check.

A fault takes a function that runs a command, the user, and the command's arguments. It returns what the case is to see.
"""
import re, shutil
from collections import namedtuple
from pathlib import Path

from device import User

Plant = namedtuple("Plant", "case check fault")  # check is how the failed assertion's message begins


def ignored(*words):
    """The command reports success, and does nothing."""
    return lambda run, u, args: (True, {}) if args[:len(words)] == words else run()


def in_contacts(change):
    def fault(run, u, args):
        ok, out = run()
        for contact in out["contacts"] if ok and args[0] == "inbox" else []:
            change(contact)
        return ok, out
    return fault


def in_messages(change):
    return in_contacts(lambda contact: [change(m) for m in contact["messages"] or []])


def added_to_files(*words):
    """The commands that have one of these words write a file that ends with SECRET."""
    def fault(run, u, args):
        result = run()
        if any(word in args for word in words):
            with open(args[-1], "ab") as f:
                f.write(b"SECRET")
        return result
    return fault


def refuses_no_text(run, u, args):
    ok, out = run()
    return ok or args[0] == "send", out


def both_files_go_back(run, u, args):
    """The case makes a backup before the messages, and tries a restore after them. Its messenger is down both times."""
    for file in "pages.1", "pages.2":
        if args[0] == "backup": shutil.copy(Path(u.name, "store", file), Path(u.name, file))
        if args[0] == "restore": shutil.copy(Path(u.name, file), Path(u.name, "store", file))
    return run()


PLANTS = [
    Plant("transfer", "the file did not start", in_contacts(lambda c: c.pop("incomingFile", None))),
    Plant("transfer", "the file started before", in_contacts(lambda c: c.update(renewals=0))),
    Plant("transfer", "untested", in_messages(lambda m: m.update(state="delivered"))),
    Plant("transfer", "not delivered", in_messages(lambda m: m.update(state="queued"))),
    Plant("transfer", "a delivered file is", added_to_files("save")),
    Plant("transfer", "a delivered file is", in_contacts(lambda c: c.update(messages=2 * (c["messages"] or [])))),
    Plant("conversion", "the passphrase was not refused", refuses_no_text),
    Plant("conversion", "not delivered", in_messages(lambda m: m.update(state="queued"))),
    Plant("conversion", "the file differs from its preview", added_to_files("save")),
    Plant("conversion", "the file has other words", added_to_files("save", "--preview")),
    Plant("conversion", "a name or a mark", in_messages(lambda m: m.get("file", {}).update(name="SECRET.txt"))),
    Plant("conversion", "a name or a mark", in_messages(lambda m: m.update(text=m["text"].replace("marked", "mark\u200bed")))),
    Plant("old_file", "they were not delivered", in_messages(lambda m: m.update(state="queued"))),
    Plant("old_file", "a restore replaced a store", ignored("restore")),
    Plant("old_file", "a message is lost", both_files_go_back),
    Plant("journalists", "the readers at first", lambda run, u, args: (True, {"id": "nobody"}) if args[0] == "invite" else run()),
    Plant("journalists", "the readers after a restriction", ignored("restrict")),
    Plant("journalists", "the readers after a revocation", ignored("journalist", "revoke")),
]


def install():
    """Gives each user the fault of its case, whose number is in the user's name."""
    real = User.run
    def run(u, *args, **more):
        return PLANTS[int(re.search(r"\d+", u.name)[0])].fault(lambda: real(u, *args, **more), u, args)
    User.run = run
