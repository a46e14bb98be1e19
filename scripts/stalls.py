#!/usr/bin/env python3
"""The longest wait of any payment through each failure at peak, on this machine.

usage: stalls.py CONCLAVE [INSTANCES DISKS CONNECTIONS RATE PORT]
The ledger gets $HISTORY past transfers. The processes' logs are kept in $LOGS, if that is set.
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time

program, *given = sys.argv[1:]
instances, disks, connections, rate, port = given + ["8", "24", "3000", "40000", "17000"][len(given):]
scratch = tempfile.TemporaryDirectory()
os.environ["CONCLAVE_DIR"] = f"{scratch.name}/cluster"
SECONDS, RESULT = 92, f"{scratch.name}/run.json"


def run(words):
    return subprocess.run([program, *words.split()], capture_output=True, text=True, check=True).stdout


def status():
    return json.loads(run("status --json"))


def hub_pid():
    all = status()["instances"]
    hub = next(it["activity"]["transactions"]["hub"]["node"] for it in all if it["activity"])
    return all[hub - 1]["pid"]


def kill_hub():
    os.kill(hub_pid(), signal.SIGKILL)


def pause_hub():
    pid = hub_pid()
    os.kill(pid, signal.SIGSTOP)
    time.sleep(3)
    os.kill(pid, signal.SIGCONT)


def restart_in_turn():
    for instance in range(1, int(instances) + 1):
        run(f"instances restart {instance}")


def kill_everything():
    all = status()
    for process in all["instances"] + all["disks"]:
        os.kill(process["pid"], signal.SIGKILL)
    time.sleep(0.5)
    run("up --detach")


# Each begins at its second, or when the one before has ended.
PHASES = [(0, "no fault", None), (25, "hub killed", kill_hub), (35, "next hub killed", kill_hub),
          (42, "both rejoin", lambda: run("up --detach")), (47, "all restarted in turn", restart_in_turn),
          (72, "hub paused", pause_hub), (83, "everything killed", kill_everything)]
try:
    run(f"up --detach --instances {instances} --disks {disks} --cache 2GiB --port {port}")
    run(f"bench --case customers --history {os.environ.get('HISTORY', 0)} --steps load --quiet")
    flags = f"--rate {rate} --connections {connections} --warmup 0s --patience 1s --duration {SECONDS}s --json {RESULT}"
    start = int(time.time()) + 4
    bench = subprocess.Popen([program, *f"bench --case customers --steps run --quiet --start-at {start} {flags}".split()],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    began = []
    for second, name, act in PHASES:
        time.sleep(max(0, start + second - time.time()))
        began.append(time.time() - start)
        act and act()
    bench.wait()
    cuts = ",".join(f"{int(4 * second) / 4}" for second in began[1:])
    told = [line for line in run(f"bench --merge {RESULT} --phases {cuts}").splitlines() if line.startswith("from")]
    for (_, name, _), line in zip(PHASES, told):
        print(f"{name:22} {line}")
    print(run(f"bench --case customers --steps verify --quiet --acknowledged {RESULT}").splitlines()[-1])
    for epoch in status()["history"]:
        if epoch["evicts"] or epoch["events"][0] == "cold start":
            steps = [round(epoch[f"{step}_ms"] or 0) for step in ["detection", "fencing", "recovery"]]
            print("detection, fencing and recovery", steps, "ms:", epoch["events"][0])
finally:
    run("down")
    if "LOGS" in os.environ:
        shutil.copytree(f"{scratch.name}/cluster/logs", os.environ["LOGS"], dirs_exist_ok=True)
