# shellcheck shell=bash
# Shared functions of the reproduction scripts. The working directory must be a checkout of Spillway.
# Each script runs in its own network and PID namespaces, so its ports cannot collide and its processes end with it.
set -euo pipefail

ingest_address=127.0.0.1:26080
steering_address=127.0.0.1:26301
failures=()
library_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
export PYTHONPATH=$library_directory PYTHONDONTWRITEBYTECODE=1

# build_player_site builds web/dist, which git ignores, once for each state of the checkout. The lock serializes scripts that run in parallel.
build_player_site() {
  local source_digest
  source_digest=$({ git rev-parse HEAD && git diff HEAD; } | sha256sum)
  (
    flock 9
    [[ $(cat web/dist/reports.digest 2>/dev/null) != "$source_digest" ]] || exit 0
    { npm ci --prefer-offline --no-audit && npm run build; } >"$scratch/npm.log" 2>&1 || abort_case "the player's build failed: $(tail -n 1 "$scratch/npm.log")"
    echo "$source_digest" >web/dist/reports.digest
  ) 9<package.json
}

# enter_sandbox [hls.js] [shaka] [video.js] builds spillway and the named dependencies, then runs the calling script again in new namespaces.
# shellcheck disable=SC2120 # The arguments are optional.
enter_sandbox() {
  if [[ -n ${REPRO_SCRATCH:-} ]]; then
    scratch=$REPRO_SCRATCH
    PATH=$scratch:$PATH
    cd "$scratch"
    ip link set lo up
    return
  fi
  scratch=$(mktemp -d)
  trap '[[ -n ${REPRO_KEEP:-} ]] || rm -rf "$scratch"' EXIT
  [[ -z ${REPRO_KEEP:-} ]] || echo "scratch directory: $scratch"
  local dependency build_flags=()
  for dependency in "$@"; do
    case $dependency in
    hls.js)
      [[ -n ${SPILLWAY_BINARY:-} ]] || build_player_site
      build_flags=(-tags release)
      ;;
    video.js)
      ln -sfn "$PWD/node_modules" "$scratch/node_modules"
      ;;
    shaka)
      ln -sfn "$PWD/node_modules" "$scratch/node_modules"
      ln -s "$scratch/node_modules/shaka-packager/bin/packager-linux-$(node -p process.arch)" "$scratch/packager"
      ;;
    esac
  done
  if [[ -n ${SPILLWAY_BINARY:-} ]]; then cp "$SPILLWAY_BINARY" "$scratch/spillway"; else go build "${build_flags[@]}" -o "$scratch/spillway" ./cmd/spillway; fi
  local exit_status=0
  REPRO_SCRATCH=$scratch timeout --signal KILL 160 unshare --net --pid --fork --kill-child --mount-proc bash "$(realpath "$0")" || exit_status=$?
  [[ $exit_status != 137 ]] || echo "FAIL: the script exceeded its timeout of 160 s"
  exit "$exit_status"
}

# write_configuration [VIEWER_HOST [LISTEN_HOST]] describes 3 origin replicas, 1 shield, 1 steering node and 2 edges.
write_configuration() {
  local viewer_host=${1:-127.0.0.1} index
  local listen_host=${2:-$viewer_host}
  steering_address=$viewer_host:26301
  {
    echo "origins:"
    for index in 1 2 3; do
      echo "  - {name: origin-$index, address: '127.0.0.1:2610$index', data_directory: data/origin-$index}"
    done
    echo "regions:"
    echo "  - name: main"
    echo "    shields: [{name: shield-1, address: '127.0.0.1:26201'}]"
    echo "    steering: [{name: steering-1, address: '127.0.0.1:26311', viewer_address: '$viewer_host:26301', viewer_listen_address: '$listen_host:26301'}]"
    echo "    edges:"
    for index in $(seq "${edge_count:-2}"); do
      echo "      - {name: edge-$index, address: '127.0.0.1:2641$index', viewer_address: '$viewer_host:2640$index'," \
        "viewer_listen_address: '$listen_host:2640$index', capacity: 1Gbps, max_viewers: 1000}"
    done
  } >spillway.yaml
}

start_cluster() {
  [[ -f spillway.yaml ]] || write_configuration 127.0.0.1
  spillway init >init.log
  spillway cluster 2>cluster.log &
  cluster_pid=$!
  spillway status --wait 40s >status.log || { cat status.log; abort_case "the cluster is not ready after 40 s"; }
}

# start_publisher [FLAG...] sets ingest_token, and ingest_url, to which a channel name is appended.
start_publisher() {
  spillway publish --listen "$ingest_address" "$@" 2>publisher.log &
  wait_until 15 grep --quiet 'waiting for an encoder' publisher.log || abort_case "the publisher does not listen after 15 s"
  ingest_token=$(<spool/ingest.token)
  ingest_url=http://$ingest_address/token/$ingest_token/ingest
}

# shellcheck disable=SC2120 # The arguments are optional.
start_deployment() {
  start_cluster
  start_publisher "$@"
}

# wait_until TIMEOUT_SECONDS COMMAND... returns 1 if COMMAND has not succeeded within the timeout.
wait_until() {
  local deadline=$((SECONDS + $1))
  shift
  until "$@"; do
    ((SECONDS < deadline)) || return 1
    sleep 0.2
  done
}

run_ffmpeg() { ffmpeg -nostdin -hide_banner -loglevel error -y "$@"; }

# encode_source FILE SECONDS [OPTION...] writes 160x90 H.264 at 25 frames/s with a keyframe every 2 s, and AAC. OPTION overrides these.
encode_source() {
  local output_file=$1 duration=$2
  shift 2
  run_ffmpeg -f lavfi -i "testsrc2=size=160x90:rate=${frame_rate:-25}" -f lavfi -i sine=frequency=440:sample_rate=48000 -t "$duration" \
    -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 50 -sc_threshold 0 -c:a aac -b:a 32k "$@" "$output_file"
}

# push_file CHANNEL FILE [OPTION...] pushes all streams of FILE in real time as one rendition, without encoding.
push_file() {
  local channel=$1 input_file=$2
  shift 2
  run_ffmpeg -re -i "$input_file" -map 0 -c copy -f hls -hls_time 2 -method PUT -ignore_io_errors 1 "$@" "$ingest_url/$channel/index.m3u8"
}

# push_variants CHANNEL FILE STREAM_MAP ts|m4s [OPTION...] pushes FILE in real time with a multivariant playlist, as docs/guides/ingest.md describes.
push_variants() {
  local channel=$1 input_file=$2 stream_map=$3 extension=$4 container_options=()
  shift 4
  [[ $extension == ts ]] || container_options=(-hls_segment_type fmp4 -hls_fmp4_init_resend 1)
  run_ffmpeg -re -i "$input_file" -map 0 -c copy -b:v 300k -b:a 32k -f hls -hls_time 2 -var_stream_map "$stream_map" "${container_options[@]}" \
    -master_pl_name master.m3u8 -master_pl_publish_rate 5 -method PUT -ignore_io_errors 1 "$@" \
    -hls_segment_filename "$ingest_url/$channel/%v/%d.$extension" "$ingest_url/$channel/%v/index.m3u8"
}

# upload_file CHANNEL PATH FILE [CURL_OPTION...] sends one PUT, and appends its status code and PATH to uploads.log.
upload_file() {
  local channel=$1 upload_path=$2 input_file=$3
  shift 3
  curl --silent --output /dev/null --write-out "%{http_code} $upload_path\n" --upload-file "$input_file" "$@" "$ingest_url/$channel/$upload_path" >>uploads.log
}

print_ingest_status() {
  curl --silent --header "Authorization: Bearer $ingest_token" "http://$ingest_address/status" | sed -E 's/,"last_[a-z]+_time":"[^"]*"//g'
}

# get_metrics PORT prints /metrics of the node whose address has PORT.
get_metrics() {
  curl --silent --cacert secrets/ca.crt --cert secrets/monitor.crt --key secrets/monitor.key --connect-to "::127.0.0.1:$1" https://node.spillway.internal/metrics
}

# sum_metric PATTERN PORT... adds the samples whose series match PATTERN.
sum_metric() {
  local pattern=$1 port
  shift
  for port in "$@"; do get_metrics "$port"; done | awk -v pattern="^$pattern" '$0 ~ pattern {sum += $NF} END {printf "%d\n", sum}'
}

fetch_url() { curl --silent --globoff --compressed --max-time 10 --cacert secrets/ca.crt "$@"; }

# get_join_url CHANNEL prints the URL of the multivariant playlist.
get_join_url() { echo "https://$steering_address/hls/$(spillway token "$1" --protocol hls)/$1/index.m3u8"; }

# get_playlist_url CHANNEL live|replay joins, and prints the URL of the lowest rendition's media playlist on the primary edge.
get_playlist_url() { fetch_url "$(get_join_url "$1")" | awk -v name="$2.m3u8" '/^https:/ && !count++ {sub(/live.m3u8$/, name); print}'; }

has_channel() { fetch_url --fail --output /dev/null "$(get_join_url "$1")"; }

# get_audio_replay_url CHANNEL prints the URL of the replay playlist with the channel's audio: the first audio track's, or else the lowest rendition's.
get_audio_replay_url() {
  local track_url
  track_url=$(fetch_url "$(get_join_url "$1")" | sed -nE '/TYPE=AUDIO/s/.*URI="(https:[^"]*)live.m3u8".*/\1replay.m3u8/p' | awk 'NR == 1')
  echo "${track_url:-$(get_playlist_url "$1" replay)}"
}

# count_replay_audio_frames CHANNEL prints the number of audio frames in the channel's replay.
count_replay_audio_frames() {
  download_replay "$1" "$1.audio" "$(get_audio_replay_url "$1")"
  count_frames "$1.audio" a:0
}

# download_replay CHANNEL FILE [PLAYLIST_URL] concatenates the segments of the replay playlist that are no gaps, and saves the playlist as FILE.m3u8.
download_replay() {
  local playlist_url name
  : >"$2"
  : >"$2.m3u8"
  playlist_url=${3:-$(get_playlist_url "$1" replay)}
  [[ -n $playlist_url ]] || return 0
  fetch_url "$playlist_url" >"$2.m3u8"
  while read -r name; do
    fetch_url --fail "${playlist_url%/*}/$name" >>"$2" || true
  done < <(awk -F'"' '/^#EXT-X-MAP/ {print $2} /^#EXT-X-GAP/ {is_gap = 1} /^[^#]/ {if (!is_gap) print; is_gap = 0}' "$2.m3u8")
}

# print_timeline PLAYLIST prints each duration, with "gap:" before a gap and "|" for a discontinuity.
print_timeline() { awk -F'[:,]' '/^#EXT-X-DISCONTINUITY$/ {printf "| "} /^#EXT-X-GAP/ {printf "gap:"} /^#EXTINF/ {printf "%s ", $2} END {print ""}' "$1"; }

# count_frames FILE STREAM_SPECIFIER prints the number of frames that ffprobe decodes.
count_frames() {
  { ffprobe -loglevel quiet -select_streams "$2" -count_frames -show_entries stream=nb_read_frames -of csv=p=0 "$1" || true; } |
    awk -F, '$1 + 0 > count {count = $1 + 0} END {print count + 0}'
}

count_matches() { grep --count --extended-regexp -- "$1" "$2" || true; }

# count_events FILE TYPE counts the events of TYPE in the output of watch --json.
count_events() { count_matches "\"event\":\"$2\"" "$1"; }

summarize_events() { { grep --only-matching '"event":"[a-z_]*"' "$1" || true; } | cut -d'"' -f4 | sort | uniq -c | xargs; }

# start_browser [CHROMIUM_FLAG...] starts Chromium before the stream, because its start is slow on a busy machine. It needs enter_sandbox hls.js.
# For each line "OUTPUT_FILE SECONDS URL" in browser.requests it opens URL, and measures from the first played frame, or after 20 s without one.
# shellcheck disable=SC2120 # The arguments are optional.
start_browser() {
  mkfifo browser.requests
  python3 "$library_directory/browser.py" "https://$steering_address/player/" "$@" &
  wait_until 60 test -e browser.ready || abort_case "Chromium has not loaded the player page after 60 s"
}

# play_in_browser CHANNEL SECONDS [FRAGMENT_SUFFIX] plays CHANNEL on the player page, and writes CHANNEL.browser.json. It needs start_browser.
play_in_browser() {
  echo "$1.browser.json $2 https://$steering_address/player/?$1#channel=$1&token=$(spillway token "$1" --protocol hls)${3:-}" >browser.requests
  wait_until $(($2 + 40)) test -e "$1.browser.json" || abort_case "Chromium has no result for channel $1"
  cut -c 1-1200 "$1.browser.json"
}

count_browser_events() { { grep --only-matching --extended-regexp "\"($2):" "$1.browser.json" || true; } | wc -l; }

# get_browser_field CHANNEL FIELD prints a numeric or Boolean result of play_in_browser as an integer.
get_browser_field() { get_result_field "$1.browser.json" "$2"; }

# get_page_url CHANNEL hls|webtransport prints the URL of the player page with that transport.
get_page_url() {
  echo "https://$steering_address/player/?$1-$2#channel=$1&token=$(spillway token "$1" --protocol hls)&udp_token=$(spillway token "$1")&transport=$2"
}

# get_key_digest prints the digest of the viewer certificate's key, which Chromium needs to accept it for WebTransport.
get_key_digest() { openssl x509 -in secrets/viewer.crt -pubkey -noout | openssl pkey -pubin -outform der | openssl dgst -sha256 -binary | base64; }

# get_edge_pid URL prints the process ID of the edge that serves URL.
get_edge_pid() { pgrep --parent "$cluster_pid" --full " edge-$(sed -E 's|https://[^:]*:2640(.).*|\1|' <<<"$1")"; }

# get_result_field FILE FIELD prints a field of a JSON result, with a number or Boolean as an integer.
get_result_field() {
  python3 -c 'import json, sys; value = json.load(open(sys.argv[1])).get(sys.argv[2]) or 0; print(value if isinstance(value, str) else round(value))' "$1" "$2"
}

# trust_authority makes secrets/ca.crt the system's trust store. The mount is private to this script's mount namespace.
trust_authority() {
  mount --bind secrets/ca.crt /etc/ssl/certs/ca-certificates.crt
  export HOME=$scratch
}

# play_in_player vlc|mpv|playbin|playbin3 SECONDS URL NAME writes the measurements to NAME.json, and the player's messages to NAME.json.log.
play_in_player() {
  python3 "$library_directory/players.py" "$1" "$2" "$3" "$4.json"
  echo "$4: $(<"$4.json")"
}

# encode_ladder FILE SECONDS [OPTION...] writes three H.264 renditions, 160x90 at 100 kbit/s to 480x270 at 600 kbit/s, and one AAC stream.
encode_ladder() {
  local output_file=$1 duration=$2
  shift 2
  encode_source "$output_file" "$duration" -map 0 -map 0 -map 0 -map 1 -s:v:1 320x180 -s:v:2 480x270 -b:v:0 100k -b:v:1 300k -b:v:2 600k "$@"
}

# push_ladder CHANNEL FILE ts|m4s [OPTION...] pushes a file of encode_ladder with separate audio.
push_ladder() {
  local channel=$1 input_file=$2 extension=$3
  shift 3
  push_variants "$channel" "$input_file" 'v:0,agroup:a v:1,agroup:a v:2,agroup:a a:0,agroup:a' "$extension" -b:v:0 100k -b:v:1 300k -b:v:2 600k "$@"
}

# create_viewer_namespace sets viewer_namespace_pid. Its interface viewer0 is linked to server0.
create_viewer_namespace() {
  unshare --net sleep 200 &
  viewer_namespace_pid=$!
  sleep 0.5
  ip link add server0 type veth peer name viewer0 netns "$viewer_namespace_pid"
  ip link set server0 up
  run_as_viewer ip link set viewer0 up
  run_as_viewer ip link set lo up
}

run_as_viewer() { nsenter --target "$viewer_namespace_pid" --net "$@"; }

# expect_value DESCRIPTION ACTUAL OPERATOR EXPECTED records a failure unless `test ACTUAL OPERATOR EXPECTED` holds.
expect_value() {
  if test "$2" "$3" "$4"; then
    echo "ok: $1: $2"
  else
    failures+=("$1: got $2, expected $3 $4")
    echo "not ok: ${failures[-1]}"
  fi
}

# expect_all_frames CHANNEL SOURCE_FILE compares the video frames in the channel's replay with those in SOURCE_FILE.
expect_all_frames() {
  download_replay "$1" "$1.replay"
  expect_value "$1: video frames in the replay" "$(count_frames "$1.replay" v:0)" -eq "$(count_frames "$2" v:0)"
}

abort_case() {
  echo "FAIL: $1"
  exit 1
}

# finish_case FIGURE prints FIGURE or the recorded failures as the last line, and exits.
finish_case() {
  if ((${#failures[@]} > 0)); then
    abort_case "$(printf '%s; ' "${failures[@]}" | sed 's/; $//')"
  fi
  echo "PASS: $1"
  exit 0
}
