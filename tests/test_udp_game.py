"""Minetest's server moves as a process image while its own client plays on."""

import json
import subprocess
from pathlib import Path
from typing import Any

from cluster import wait_until
from forwarded_server import TIMEOUT_S, get_service_directory
from lab import Lab
from sidecar_commands import wrap_in_sidecar

MINETEST = "/usr/games/minetest"
PORT = 30_000
MOVE_COUNT = 3
# The lab has no route to the internet either.
SETTINGS = """
server_announce = false
serverlist_url =
contentdb_url =
update_information_url =
ipv6_server = false
mg_name = singlenode
video_driver = null
enable_shaders = false
enable_sound = false
fps_max = 10
fps_max_unfocused = 10
viewing_range = 20
"""
# It reports counters that exist only in the server's memory. A new yaw is input from the client,
# which logs the position that it gets in return.
GAME_SCRIPT = """
local state = {join_count = 0, leave_count = 0, turn_count = 0}
minetest.register_on_joinplayer(function() state.join_count = state.join_count + 1 end)
minetest.register_on_leaveplayer(function() state.leave_count = state.leave_count + 1 end)
minetest.register_globalstep(function()
  local player = minetest.get_player_by_name("player")
  if player and player:get_look_horizontal() ~= state.yaw then
    state.yaw, state.turn_count = player:get_look_horizontal(), state.turn_count + 1
    state.ip = minetest.get_player_ip("player")
    minetest.safe_file_write(minetest.get_worldpath() .. "/state.json", minetest.write_json(state))
    player:set_pos({x = state.turn_count, y = 0, z = 0})
  end
end)
"""
START_SCRIPT = f"""
mkdir -p world/game/mods/observer
echo 'name = observer' > world/game/game.conf
printf 'gameid = observer\\nbackend = sqlite3\\n' > world/world.mt
printf %s "$1" > minetest.conf
printf %s "$2" > world/game/mods/observer/init.lua
HOME=$PWD exec {MINETEST} --server --config minetest.conf --world world --port $PORT
"""


def test_minetest_client_plays_on_through_moves(lab: Lab, tmp_path: Path) -> None:
    server = ["sh", "-c", START_SCRIPT, "sh", SETTINGS, GAME_SCRIPT]
    command = wrap_in_sidecar(server, "--forward=127.0.0.1:0")
    lab.run_command("service", "create", "game", f"--listen=udp://0.0.0.0:{PORT}", "--", *command)
    (tmp_path / "client.conf").write_text(SETTINGS)
    log_file = tmp_path / "client.log"
    options = f"--address {lab.gateways[0].public_ip} --port {PORT} --name player --config"
    with lab.enter_namespace("clients-1"), log_file.open("w") as log:
        client = subprocess.Popen(
            [MINETEST, "--go", "--random-input", "--info", *options.split(), "client.conf"],
            cwd=tmp_path,
            env={"HOME": str(tmp_path)},
            stdout=log,
            stderr=log,
        )

    def wait_for_turns(min_count: int) -> Any:
        """Return the server's state once the client has sent, and heard of, `min_count` turns."""

        def has_answer() -> bool:
            assert client.poll() is None, log_file.read_text()[-2000:]
            # The client's unit is a tenth of the server's.
            return f"MOVE_PLAYER pos=({10 * min_count}," in log_file.read_text(errors="replace")

        wait_until(has_answer, f"the answer to turn {min_count}", TIMEOUT_S)
        return json.loads((get_service_directory(lab, "game") / "world/state.json").read_text())

    with client:
        try:
            state = wait_for_turns(3)
            assert state["ip"].startswith("100.64.")
            for _ in range(MOVE_COUNT):
                assert lab.run_json("move", "game")["mode"] == "move"
                state = wait_for_turns(int(wait_for_turns(1)["turn_count"]) + 3)
                assert (state["join_count"], state["leave_count"]) == (1, 0)
        finally:
            client.kill()
