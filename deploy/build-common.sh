# What build-deb and build-image have in common. After sourcing this, they have:
#   $root     the repository
#   $out      the directory for the result: the first argument, or target/dist
#   $work     an empty directory, which is removed at exit
#   $tree     a directory in it, for the files to be shipped, which has usr/bin/shardwright
#   $version  that program's version
# The program is the one that SHARDWRIGHT_BINARY names, or else a fresh one from build-program.

set -euo pipefail
umask 022

if [[ $# -gt 1 || ${1-} == -* ]]; then
    echo "usage: [SHARDWRIGHT_BINARY=FILE] $0 [OUTPUT_DIRECTORY]" >&2
    exit 2
fi

root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
target=$(realpath -m "${CARGO_TARGET_DIR:-$root/target}")
out=$(realpath -m "${1:-$target/dist}")
built=${SHARDWRIGHT_BINARY:-$("$root/deploy/build-program")}

# Files get the last commit's time, so that the same program always gives the same result.
: "${SOURCE_DATE_EPOCH:=$(git -C "$root" log -1 --format=%ct 2>/dev/null || date +%s)}"
export SOURCE_DATE_EPOCH

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
tree=$work/tree
mkdir -p "$out" "$tree/usr/bin"
# The line tables are most of the file. The symbols stay, so that a backtrace names its functions.
strip --strip-debug -o "$tree/usr/bin/shardwright" "$built"
chmod 755 "$tree/usr/bin/shardwright"
version=$("$tree/usr/bin/shardwright" --version | cut -d ' ' -f 2)
