"""Keys of several parts, which are the same in all clients."""

import re
from urllib.parse import quote, unquote_to_bytes

from waybill._data import Bytes, Span, to_bytes
from waybill._errors import invalid


def _escaped(part: str | int) -> str:
    if isinstance(part, str):
        return quote(to_bytes(part), safe="$&+=:@")
    if type(part) is not int or not 0 <= part < 1 << 64:
        raise invalid(f"a key's part is a str, or an int from 0 and below 2**64, and not {part!r}")
    return f"{part:020d}"


def key_of(first: str, *more: str | int) -> bytes:
    """Joins parts with slashes. Keys that share their first parts lie together, and numbers sort by their value."""
    return "/".join(map(_escaped, (first, *more))).encode()


def keys_under(first: str, *more: str | int) -> Span:
    """Returns the keys that have these parts and more."""
    return Span.prefix(key_of(first, *more) + b"/")


def parts_of(key: Bytes) -> list[str]:
    """Returns a key's parts as texts. A number keeps its leading zeros."""
    whole = to_bytes(key)
    try:
        if not re.search(rb"%(?![0-9A-Fa-f]{2})", whole):
            return [unquote_to_bytes(part).decode() for part in whole.split(b"/")]
    except UnicodeDecodeError:
        pass
    raise invalid(f"the key {whole!r} is not made of parts")
