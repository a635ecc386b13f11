"""The checks that run no test. Each is made even if an earlier one has failed."""

from collections.abc import Mapping, Sequence

from jobs import ROOT, TARGET, Failed, Job

# These were written before Python was checked. Any other file of Python is checked.
UNCHECKED = ROOT / ".config/unchecked-python.txt"
NOT_SOURCE = ["target", "dist", "shardwright-data", TARGET.name]


def run_all(job: Job, commands: Sequence[Sequence[str]], env: Mapping[str, str]) -> None:
    failed = [" ".join(command[:8]) for command in commands if job.status(*command, env=env)]
    if failed:
        raise Failed("\n".join(f"failed: {command}" for command in failed))


# With a directory of their own, these do not wait for the lock of the tests' build.
CARGO_ENV = {"CARGO_TARGET_DIR": str(TARGET / "lint"), "CARGO_INCREMENTAL": "0"}


def rust(job: Job) -> None:
    selections = [
        "--workspace --all-targets",
        # `--all-targets` leaves out the suites that run only when they are named.
        "--workspace --test interop",
        "-p shardwright-core -p shardwright-sim --features flaws --all-targets",
    ]
    clippy = [f"cargo clippy --quiet --locked {it} -- -D warnings".split() for it in selections]
    run_all(job, [*clippy, ["cargo", "fmt", "--all", "--check"]], CARGO_ENV)


def server_refuses_flaws(job: Job) -> None:
    if job.status("cargo", "check", "--locked", "--workspace", "--all-features", env=CARGO_ENV) == 0:
        raise Failed("the server compiles with the simulator's flaws")
    if "must not be built with the simulator's flaws" not in job.output():
        raise Failed("the server fails to compile for another reason than the simulator's flaws")


def python_files() -> list[str]:
    tops = [it for it in ROOT.iterdir() if it.name not in NOT_SOURCE and it.name[0] != "."]
    found = set()
    for path in (path for top in tops for path in [top, *top.rglob("*")]):
        if path.is_symlink() or not path.is_file():
            continue
        with path.open("rb") as file:
            first_line = file.readline(100)
        if path.suffix == ".py" or (first_line.startswith(b"#!") and b"python" in first_line):
            found.add(str(path.relative_to(ROOT)))
    return sorted(found - set(UNCHECKED.read_text().splitlines()))


def python(job: Job) -> None:
    files, programs = python_files(), TARGET / "linters/bin"
    ruff = [f"{programs}/ruff", "--config=.config/ruff.toml"]
    mypy = [f"{programs}/mypy", "--config-file=.config/mypy.ini"]
    # One at a time, since scripts in different directories have the same names as modules.
    commands = [[*ruff, "check", *files], *([*mypy, file] for file in files)]
    caches = {"RUFF_NO_CACHE": "true", "MYPY_CACHE_DIR": str(TARGET / "linters/cache")}
    run_all(job, commands, caches)
