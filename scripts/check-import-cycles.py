#!/usr/bin/env python3
"""Prints the import cycles among each crate's source files, and fails if one is too large.

A file imports another if it names an item that the other defines, also through a re-export.
Declaring a module and re-exporting an item are no imports. Tests are left out.
"""

import argparse
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

MAX_CYCLE_FILE_COUNT = 5
CRATES = Path(__file__).resolve().parent.parent / "crates"
COMMENT_OR_STRING = re.compile(r'//[^\n]*|\'\\?"\'|"(?:\\.|[^"\\])*"', re.DOTALL)
TEST_MODULE = re.compile(
    r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+(?:;| \{.*?^\})", re.MULTILINE | re.DOTALL
)
USE = re.compile(r"\b(pub(?:\([^)]*\))? )?use ([^;]+);")
DEFINITION = re.compile(
    r"^(?:pub\S* )?(?:async |const |unsafe )*(?:fn|struct|enum|trait|type|const|static) (\w+)",
    re.MULTILINE,
)

ItemPath = tuple[str, ...]


def expand_use(tree: str) -> Iterator[tuple[str, ItemPath]]:
    """Yields the local name and the path of each item in the argument of `use`."""
    prefixes: list[ItemPath] = [()]
    for text, delimiter in re.findall(r"([^{},]*)([{},]|$)", tree):
        path_text, _, alias = text.strip().partition(" as ")
        segments = tuple(it for it in path_text.split("::") if it and it != "self")
        if delimiter == "{":
            prefixes.append(prefixes[-1] + segments)
            continue
        if path_text:
            path = prefixes[-1] + segments
            yield alias or path[-1], path
        if delimiter == "}":
            prefixes.pop()


@dataclass
class Module:
    file: Path
    definitions: set[str]
    aliases: dict[str, ItemPath] = field(default_factory=dict)
    glob_imports: list[ItemPath] = field(default_factory=list)
    used_paths: set[ItemPath] = field(default_factory=set)


def load_modules(file: Path, path: ItemPath, modules: dict[ItemPath, Module]) -> None:
    source = TEST_MODULE.sub("", COMMENT_OR_STRING.sub("", file.read_text()))
    module = modules[path] = Module(file, set(DEFINITION.findall(source)))
    for _, tree in USE.findall(source):
        for name, target in expand_use(tree):
            if name == "*":
                module.glob_imports.append(target[:-1])
            else:
                module.aliases[name] = target
    # A method, a field and a variable that are named like an imported item do not count.
    pattern = r"(?<![.\w:])(?:\w+(?:::\w+)+|[A-Z]\w*|\w+(?=\())"
    module.used_paths = {tuple(it.split("::")) for it in re.findall(pattern, USE.sub("", source))}
    directory = file.parent if file.stem in ("lib", "main", "mod") else file.with_suffix("")
    for name in re.findall(r"^(?:pub\S* )?mod (\w+);", source, re.MULTILINE):
        for child in (directory / f"{name}.rs", directory / name / "mod.rs"):
            if child.exists():
                load_modules(child, (*path, name), modules)


def resolve_path(
    modules: dict[ItemPath, Module], start: ItemPath, path: ItemPath, depth: int = 0
) -> ItemPath | None:
    """Returns the module that is `path` or defines it, or `None` for an item of another crate."""
    if not path:
        return start
    if depth > 12:
        return None
    name, rest, module = path[0], path[1:], modules[start]
    scope = {"crate": (), "super": start[:-1], "self": start}.get(name, (*start, name))
    if scope in modules:
        return resolve_path(modules, scope, rest, depth)
    if name in module.definitions:
        return start
    if name in module.aliases:
        return resolve_path(modules, start, module.aliases[name] + rest, depth + 1)
    # The first segment of a glob import is never itself the result of one.
    globs = [it for it in module.glob_imports if it[0] != name and depth < 4]
    results = (resolve_path(modules, start, it + path, depth + 2) for it in globs)
    return next((it for it in results if it is not None), None)


def list_imports(root: Path) -> dict[Path, dict[Path, set[str]]]:
    """Returns the names that each file of the crate uses from each other file."""
    modules: dict[ItemPath, Module] = {}
    load_modules(root, (), modules)
    imports: dict[Path, dict[Path, set[str]]] = {it.file: {} for it in modules.values()}
    for start, module in modules.items():
        for path in module.used_paths:
            target = resolve_path(modules, start, path)
            if target is None or target == start:
                continue
            if names := set(path) & modules[target].definitions:
                imports[module.file].setdefault(modules[target].file, set()).update(names)
    return imports


def list_cycles(imports: dict[Path, dict[Path, set[str]]]) -> set[frozenset[Path]]:
    """Returns each largest set of files that all import each other, directly or indirectly."""
    reachable = {file: set(targets) for file, targets in imports.items()}
    for middle in imports:
        for targets in reachable.values():
            if middle in targets:
                targets |= reachable[middle]
    cycles = (frozenset(it for it in reachable[file] if file in reachable[it]) for file in imports)
    return {cycle for cycle in cycles if cycle}


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--max-file-count", type=int, default=MAX_CYCLE_FILE_COUNT)
    max_file_count = parser.parse_args().max_file_count
    large_cycle_count = 0
    for root in sorted([*CRATES.glob("*/src/lib.rs"), *CRATES.glob("*/src/main.rs")]):
        imports = list_imports(root)
        for cycle in sorted(list_cycles(imports), key=min):
            if len(cycle) <= max_file_count:
                continue
            large_cycle_count += 1
            print(f"{root.parent.parent.name}: a cycle of {len(cycle)} files")
            for file in sorted(cycle):
                targets = (
                    f"{it.relative_to(root.parent)} ({', '.join(sorted(imports[file][it]))})"
                    for it in sorted(cycle & imports[file].keys())
                )
                print(f"  {file.relative_to(root.parent)} imports {', '.join(targets)}")
    if large_cycle_count:
        raise SystemExit(f"{large_cycle_count} cycles have more than {max_file_count} files")


if __name__ == "__main__":
    run_command()
