"""A second home with the name of a first, from a copy of the authority's folder."""
import base64
import shutil
import zlib

from handrig import Node, tmp

STAMPS = 63


def stamp(node: Node) -> int:
    """Stands for a new node's record in the directory: see stampOf in internal/mesh/directory."""
    card = base64.b32decode(node.cli("friend", "card").split("-")[-1].upper())
    name = bytes([len(node.name)]) + node.name.encode()
    keys_and_signature, first_era = card.partition(name)[2][:128], b"\1"
    return zlib.crc32(name + keys_and_signature + first_era) % STAMPS


def namesake(first: Node, same_stamp: bool) -> Node:
    """tmp()/copy must lack the name. Keys are random, so they are drawn until their stamp is as asked."""
    while True:
        shutil.rmtree(tmp() / "draw", ignore_errors=True)
        shutil.copytree(tmp() / "copy", tmp() / "draw")
        second = Node(first.name, authority="draw")
        if (stamp(second) == stamp(first)) == same_stamp:
            return second
