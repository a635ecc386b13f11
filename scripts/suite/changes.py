"""Which tests with real servers are new or changed since a revision.

A test counts as changed if its own text is, or that of anything in its file which it uses, however
indirectly. Changes to other files, such as the harness, are not followed.
"""

import re
import subprocess
from collections.abc import Collection

from binaries import Test, suites
from jobs import ROOT, Failed

# After rustfmt, an item at the top of a file starts in the first column, after an empty line.
BETWEEN_ITEMS = re.compile(r"\n\n(?=\S)")
DEFINITION = re.compile(
    r"^(?:pub\S* )?(?:async |const )?"
    r"(?:fn|const|static|struct|enum|type|macro_rules!|impl\S*(?: .* for)?) (\w+)",
    re.MULTILINE,
)


def git(*arguments: str) -> str:
    done = subprocess.run(["git", *arguments], capture_output=True, text=True, check=False)
    if done.returncode:
        raise Failed(f"git {' '.join(arguments)}: {done.stderr.strip()}")
    return done.stdout


def items(source: str) -> set[str]:
    code = re.sub(r"^ *//.*\n", "", source, flags=re.MULTILINE)
    return {item.strip() for item in BETWEEN_ITEMS.split(code)}


def words(text: str) -> set[str]:
    return set(re.findall(r"\w+", text))


def affected_words(old: str, new: str) -> set[str]:
    """All words of the affected items. Not only functions' names, since macros make some tests."""
    affected: set[str] = set()
    found = items(new) - items(old)
    while found:
        affected |= found
        names = set(DEFINITION.findall("\n".join(found)))
        found = {item for item in items(new) - affected if names & words(item)}
    return words("\n".join(affected))


def changed_tests(tests: Collection[Test], base: str) -> list[Test]:
    fork = git("merge-base", base, "HEAD").strip()
    existed = git("ls-tree", "-r", "--name-only", fork, "tests").splitlines()
    files = git("diff", "--name-only", "--diff-filter=d", fork, "--", "tests/*.rs").splitlines()
    files += git("ls-files", "--others", "--exclude-standard", "tests/*.rs").splitlines()
    changed = set()
    for file in files:
        path = ROOT / file
        old = git("show", f"{fork}:{file}") if file in existed else ""
        affected = affected_words(old, path.read_text())
        _, binary, *modules = file.removesuffix(".rs").split("/")
        prefix = "".join(f"{module}::" for module in modules if module not in ["mod", "main"])
        ids = [suite.binary_id for suite in suites() if suite.name == binary]
        changed |= {
            test
            for test in tests
            if test.binary_id in ids
            and test.name.startswith(prefix)
            and test.name.rpartition("::")[2] in affected
        }
    return sorted(changed, key=str)
