"""A random value that only the log shows must not refuse a move."""

from libraries_support import Cluster, check_control, report_result

SOURCE = """
import asyncio, logging, uuid
from fastapi import FastAPI
from splice_sdk import asgi

app, WORKER_ID = FastAPI(), %s

async def log_heartbeats(worker_id):
    while True:
        await asyncio.sleep(1)
        logging.debug(worker_id)

@app.on_event("startup")
async def start_heartbeats():
    asyncio.create_task(log_heartbeats(WORKER_ID))

asgi.run(app)
"""

with Cluster() as cluster:
    cluster.create_python_service("constant", SOURCE % "'worker'")
    check_control(True, cluster.move_service("constant"))
    cluster.create_python_service("random", SOURCE % "uuid.uuid4().hex")
    result = cluster.run_command("move", "random", check=False)
report_result(not result.returncode, "a completed move", " ".join(result.stderr.split()))
