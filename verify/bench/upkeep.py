#!/usr/bin/env python3
"""Measures the scrub and a repair on five one-core nodes, and what they cost queries. Wants Linux, seven cores, psql and pgbench."""

import argparse
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

NODES = 5
VICTIM = NODES - 1
SECONDS_UNTIL_REPAIR = 30
NODE_BYTES = 900 << 30

TABLE = """CREATE TABLE noise PARTITION BY HASH (id) PARTITIONS 20 AS
    SELECT n AS id, n * n AS a, n * 7919 % 100000007 * n AS b, n * 104729 % 100000007 * n AS c
    FROM (SELECT CAST(n AS BIGINT) AS n FROM generate_series(1, 60000000) AS s(n)) AS numbers"""
QUERIES = {
    "lookups": "SELECT * FROM noise WHERE id = :id",
    "scans": "SELECT max(a % 1000), max(b % 1000), max(c % 1000) FROM noise WHERE id BETWEEN :id AND :id + 1000000",
}
LOOKUPS_PER_SECOND = 50

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("dir", type=Path, help="takes 6 GB, and is loaded only once")
parser.add_argument("--port", type=int, default=5439)
parser.add_argument("--scanners", type=int, default=0, help="clients that scan without pause, beside the lookups")
parser.add_argument("--tideline", default=Path(__file__).parents[2] / "tideline", help="the launcher of the build to measure")
options = parser.parse_args()
url = f"postgresql://tideline@127.0.0.1:{options.port}/tideline"


def tideline(command, *more):
    subprocess.run([options.tideline, command, "--dir", options.dir, *map(str, more)], check=True, stdout=subprocess.DEVNULL)


def sql(text):
    return subprocess.check_output(["psql", url, "-Atc", text], text=True).strip()


def wait_until(query, answer):
    while sql(query) != answer:
        time.sleep(0.2)
    return time.time()


def wait_until_settled():
    wait_until("SELECT to_compact + to_move + under_replicated FROM system.storage", "0")


def pid(node):
    return int((options.dir / f"node-{node}.pid").read_text())


def pin_nodes():
    """Each gets a core, so that upkeep and queries must share it. The clients get the rest."""
    cores = sorted(os.sched_getaffinity(0))
    for node in range(NODES):
        subprocess.run(["taskset", "-acp", str(cores[node]), str(pid(node))], stdout=subprocess.DEVNULL)
    os.sched_setaffinity(0, cores[NODES:])
    return cores


def files(node):
    """The real ones. Ids that begin with 3 are the padding's."""
    return sorted((options.dir / f"node-{node}/storage/segments").glob("0*.segment"))


def pad(node):
    """Links make the node seem to hold 900 GB. Their ids are of an upload yet to come, so it keeps and scrubs them."""
    real = files(node)
    for number in range(NODE_BYTES * len(real) // sum(file.stat().st_size for file in real)):
        file = real[number % len(real)]
        os.link(file, file.with_name(f"3{number:015x}{file.name[16:]}"))


def scrubbed_bytes():
    """What the scrubbing threads of the survivors have read. Older builds scrub on the thread that watches peers."""
    total = 0
    for node in range(VICTIM):
        for task in Path(f"/proc/{pid(node)}/task").iterdir():
            try:
                if (task / "comm").read_text().startswith(("storage-scrub", "storage-watch")):
                    total += int((task / "io").read_text().split()[1])
            except OSError:
                pass  # The thread has ended.
    return total


def start_clients(logs, kind, count, *more):
    (logs / "sql").mkdir(exist_ok=True)
    (logs / "sql" / kind).write_text(f"\\set id random(1, 59000000)\n{QUERIES[kind]};\n")
    command = ["pgbench", "-n", "-l", "--log-prefix", kind, "-f", f"sql/{kind}", "-T", 3600, "-c", count, *more, url]
    return subprocess.Popen(list(map(str, command)), cwd=logs, stdout=subprocess.DEVNULL)


def print_latencies(logs, kind, when, start, end):
    records = [line.split() for log in logs.glob(f"{kind}.*") for line in log.read_text().splitlines()]
    millis = sorted(int(each[2]) / 1000 for each in records if start <= int(each[4]) + int(each[5]) / 1e6 < end)
    if millis:
        median, p99 = (millis[int(len(millis) * share)] for share in (0.5, 0.99))
        print(f"{len(millis)} {kind} {when}, {len(millis) / (end - start):.1f} a second: median {median:.0f} ms, p99 {p99:.0f}")


def load():
    tideline("up", "--nodes", NODES, "--port", options.port, "--memory", "768m", "--cores", 1)
    sql(TABLE)
    wait_until_settled()
    time.sleep(10)  # What compaction replaced is deleted.
    tideline("down")
    for node in range(VICTIM):
        pad(node)


def measure(logs):
    clients = [start_clients(logs, "lookups", 8, "--rate", LOOKUPS_PER_SECOND)]
    if options.scanners:
        clients.append(start_clients(logs, "scans", options.scanners))
    time.sleep(5)
    lost_bytes = sum(file.stat().st_size for file in files(VICTIM))
    os.kill(pid(VICTIM), signal.SIGKILL)
    noticed = wait_until(f"SELECT state <> 'up' FROM system.nodes WHERE node = {VICTIM}", "t")
    time.sleep(8)
    calm_from, read_before = time.time(), scrubbed_bytes()
    time.sleep(20)
    calm_until = time.time()
    print(f"Scrub: {(scrubbed_bytes() - read_before) / VICTIM / (calm_until - calm_from) / 2**20:.1f} MB/s on each node")
    began = noticed + SECONDS_UNTIL_REPAIR
    ended = wait_until("SELECT under_replicated FROM system.storage", "0")
    print(f"Repair: {lost_bytes >> 20} MB in {ended - began:.1f} s, {lost_bytes / VICTIM / (ended - began) / 2**20:.0f} MB/s from each source")
    for client in clients:
        client.send_signal(signal.SIGALRM)  # It ends as if its time were up, and so flushes its log.
        client.wait()
    for kind in QUERIES:
        print_latencies(logs, kind, "before it", calm_from, calm_until)
        print_latencies(logs, kind, "during it", began, ended)


logs = Path(tempfile.mkdtemp())
try:
    if not options.dir.exists():
        load()
    tideline("up")
    wait_until_settled()
    all_cores = pin_nodes()
    measure(logs)
    os.sched_setaffinity(0, all_cores)
    tideline("up")
    wait_until_settled()
    time.sleep(3)  # The stand-in copies are deleted.
finally:
    tideline("down")
    shutil.rmtree(logs)
