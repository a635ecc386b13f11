# What the examples that play in a browser share. Its arguments are the further tools that one needs.

port=${PORT:-9400}
balancer_port=$((port + 10))
cache_port=$((port + 11))
front_port=$((port + 12))
PATH=$PATH:/usr/sbin
export no_proxy=127.0.0.1

step() { printf '\n== %s\n' "$*"; }
fail() { echo "FAILED: $*" >&2; exit 1; }
# Repeats a command until it succeeds.
await() {
    local deadline=$((SECONDS + 120))
    until "$@"; do
        ((SECONDS < deadline)) || fail "gave up waiting for: $*"
        sleep 0.2
    done
}

for tool in ffmpeg nginx chromium curl jq "$@"; do
    command -v $tool >/dev/null || fail "this example needs $tool"
done
hls_js=${HLS_JS:-$here/../../target/hls/node_modules/hls.js/dist/hls.min.js}
[ -e "$hls_js" ] || fail "this example needs hls.js: run \`scripts/test install\`, or set HLS_JS"
if [ -z "${SHARDWRIGHT:-}" ]; then
    (cd "$here/../.." && cargo build --release)
    SHARDWRIGHT=$here/../../target/release/shardwright
fi
shardwright() { "$SHARDWRIGHT" "$@"; }

work=$(mktemp -d)
clean_up() {
    (($? == 0)) || tail -n 20 "$work"/*.log >&2
    # A front whose servers have gone ends only at a second signal.
    for _ in 1 2; do kill $(jobs -p) 2>/dev/null || true; sleep 0.1; done
    wait
    # Chromium's helpers go on writing for a moment.
    await rm -rf "$work" 2>/dev/null
}
trap clean_up EXIT
export SHARDWRIGHT_CLUSTER=$work/cluster/cluster.json

start_cluster_and_front() {
    "$SHARDWRIGHT" cluster up --nodes 5 --dir "$work/cluster" --port "$port" \
        --trusted-proxies 127.0.0.1 >"$work/cluster.log" 2>&1 &
    await test -e "$SHARDWRIGHT_CLUSTER"
    "$SHARDWRIGHT" front --listen 127.0.0.1:$front_port >"$work/front.log" 2>&1 &
    await curl -fso /dev/null http://127.0.0.1:$front_port/shardwright/health
}

# Serves $work/page, and caches what it fetches from this port.
start_cache() {
    mkdir "$work/page"
    cp "$hls_js" "$work/page/hls.min.js"
    sed "s/CACHE_PORT/$cache_port/; s/BALANCER_PORT/$1/" "$here/../browser/cache.conf" >"$work/cache.conf"
    nginx -e stderr -p "$work" -c cache.conf 2>"$work/nginx.log" &
}

start_browser() {
    # No name resolves, so the browser reaches nothing but the cache. A long TMPDIR would stop it.
    TMPDIR=/tmp chromium --headless --no-sandbox --disable-gpu --no-proxy-server --enable-logging=stderr \
        --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.0.0.1' --remote-debugging-port=0 \
        --user-data-dir="$work/browser" "http://127.0.0.1:$cache_port/" >"$work/browser.log" 2>&1 &
    browser=$!
}

reports() { sed -n 's/.*"player: \(.*\)\.", source.*/\1/p' "$work/browser.log"; }
kill_server() { kill -9 "$(jq -e ".nodes[$1].pid" "$SHARDWRIGHT_CLUSTER")"; }
