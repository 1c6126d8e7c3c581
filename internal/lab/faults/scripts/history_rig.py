"""A home with one friend and some history on its page, which loses its disk."""
import os
import time

from handrig import Node, Wire, befriend
from people_rig import api, body_of
from plain_rig import covered, need, within


def town():
    home, hub, clinic = Node("home"), Node("hub"), Node("clinic")
    befriend(hub, clinic)
    return home, hub, clinic, Wire(home, hub, buffer_s=1)


def write(home, clinic, count, size, query=""):
    need(api(home, "PUT", "/v1/conversations?" + query)[0] == 200, "conversations are kept")
    texts = [b"SECRET-" + os.urandom(size // 2).hex().encode() for _ in range(count)]
    for text in texts:
        within(30, lambda: api(home, "POST", "/v1/conversations/clinic?" + query, text)[0] == 202, "the page sends")
    within(30, lambda: texts[-1] in clinic.inbox(), "the mail arrives")
    time.sleep(4)
    covered(home)
    return texts


def shown(home):
    """The texts that were sent, and the last page. None unless the answer is 200."""
    entries, cursor = [], ""
    while True:
        code, page = api(home, "GET", f"/v1/conversations?after={cursor}")
        if code != 200:
            return None, page
        entries, cursor = ([] if page.get("afresh") else entries) + page["entries"], page["cursor"]
        if not page.get("more"):
            return [body_of(e) for e in entries if e["kind"] == "sent"], page
