"""Damages the files of a running process in place, as a failing disk does."""

from testbed import SetupError


def flip_bit(path, pattern, offset):
    """Inverts the lowest bit of the byte at offset in each occurrence of pattern. Old pages may hold further copies."""
    contents = path.read_bytes()
    index = contents.find(pattern)
    if index < 0:
        raise SetupError(f"{path.name} does not contain {pattern!r}")
    with path.open("r+b") as file:
        while index >= 0:
            file.seek(index + offset)
            file.write(bytes([contents[index + offset] ^ 1]))
            index = contents.find(pattern, index + 1)
